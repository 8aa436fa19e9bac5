"""How a resize deals a stream's shards out anew.

A stream keeps its shards for life. Each rank reads its share of them in turn, and after a resize it
has another share. The log says how many batches each group has used between the resizes, and the
place of every shard follows from that. So any host finds any batch, as it does without a resize.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple


class Deal(NamedTuple):
    """The shares that the groups have between two resizes."""

    groups: int
    #: For each earlier deal, how many batches each of its groups has used.
    used: tuple[tuple[int, ...], ...]

    @classmethod
    def of(cls, groups: int, used: Iterable[Iterable[int]]) -> "Deal":
        return cls(groups, tuple(map(tuple, used)))

    @property
    def earlier(self) -> "Deal":
        return Deal(len(self.used[-1]), self.used[:-1])

    @property
    def first_groups(self) -> int:
        """How many the run began with."""
        return len(self.used[0]) if self.used else self.groups

    def first_batch(self, group: int, at_start: Callable[[int], int]) -> int:
        """All groups count on from the furthest, so that no shard goes back to an earlier phase."""
        if not self.used:
            return at_start(group)
        first = max(at_start(each) + used for each, used in enumerate(self.used[0]))
        return first + sum(map(max, self.used[1:]))

    def used_earlier(self, group: int) -> int:
        return sum(used[group] for used in self.used if group < len(used))

    def share(self, group: int, count: int, together: int) -> int:
        """The group's part of the micro-batches, of which each of the first groups had `count`."""
        pieces = count // together * self.first_groups
        own = pieces * (group + 1) // self.groups - pieces * group // self.groups
        return max(1, own) * together


class StreamPlace(NamedTuple):
    """Where a resized run's stream has the batch of a `BatchId`."""

    deal: Deal
    group: int
    #: What that group's number for the batch has more than the `BatchId`.
    shift: int = 0
