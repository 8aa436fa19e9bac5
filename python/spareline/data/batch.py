"""Which samples and which random numbers each part of a step gets.

Both follow from the run's seed, the group and the number of earlier steps that list the group.
The step log alone thus decides them: a group that sits out skips nothing, and any host can redo
any group's part.
"""

import operator
import random
from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import cache
from hashlib import blake2b
from typing import NamedTuple

import numpy as np
import torch

from spareline.data.deals import StreamPlace
from spareline.errors import refusal

_MASK = (1 << 64) - 1


class Sizes(NamedTuple):
    """The size of each of a shard's batches."""

    #: The first batch of each size, with that size, in order.
    changes: tuple[tuple[int, int], ...]

    @classmethod
    def of(cls, size: int | Mapping[int, int]) -> "Sizes":
        if not isinstance(size, Mapping):
            return cls(((0, operator.index(size)),))
        pairs = sorted(size.items())
        is_valid = any(size.values()) and not any(it < 0 or it % 1 or at % 1 for at, it in pairs)
        if not is_valid or pairs[0][0] != 0:
            raise refusal(
                f"the schedule of sizes is {size}",
                "map the first batch of each size to that size, from 0 on, as in {0: 8, 1000: 16}",
            )
        before = [None, *(it for _, it in pairs)]
        news = (pair for pair, last in zip(pairs, before, strict=False) if pair[1] != last)
        return cls(tuple((int(first), int(it)) for first, it in news))

    @property
    def is_constant(self) -> bool:
        return len(self.changes) == 1

    def until(self, batch: int) -> "Sizes":
        return Sizes(tuple(it for it in self.changes if it[0] <= max(batch, 0)))

    def at(self, batch: int) -> int:
        return self.until(batch).changes[-1][1]

    def before(self, batch: int) -> int:
        """How many samples the batches before this one have."""
        changes = self.until(batch).changes
        ends = [*(first for first, _ in changes[1:]), batch]
        return sum((end - first) * size for (first, size), end in zip(changes, ends, strict=True))

    def __str__(self) -> str:
        return str(self.at(0) if self.is_constant else dict(self.changes))


class Request(NamedTuple):
    """A call of `BatchId.indices`."""

    sizes: Sizes
    samples: int
    #: The batch's number as a schedule counts it.
    batch: int
    shards: int


_requests: list[Request] | None = None


@contextmanager
def noting_requests() -> Iterator[list[Request]]:
    """The list gets those of all threads, until the block ends or another begins inside it."""
    global _requests
    outer, _requests = _requests, []
    try:
        yield _requests
    finally:
        _requests = outer


class Redealing(NamedTuple):
    """Gives a run from the store the samples that the earlier run has not used, in their order."""

    #: Counts the samples before our first one. Without a `size`, it counts batches.
    first: int
    #: That of the earlier run's batches, or 0 if they are as large as ours.
    size: int
    #: How many batches each of its shards had got through.
    used: tuple[int, ...]
    #: Where each shard's count began, if a resize has dealt its batches out by that count.
    begun: tuple[int, ...] = ()
    #: Each size that we ask for, with the earlier run's. `first` counts in the first of them.
    sizes: tuple[tuple[int, int], ...] = ()

    def their_size(self, ours: int) -> int:
        if self.sizes and ours and ours not in dict(self.sizes):
            raise refusal(
                f"indices() is asked for the size {ours}, but --from-store has changed the batch "
                "size, and what the earlier run would have asked for here is not known",
                "give each dataset a batch function of its own, as in {1: load_web, 5000: "
                "load_books}, or keep the earlier run's shape and batch size",
                halts_run=True,
            )
        return dict(self.sizes).get(ours, self.size or ours)

    def first_position(self, our_size: int) -> int:
        """That of our first sample."""
        unit = self.sizes[0][0] if self.sizes else our_size if self.size else 1
        return self.first * our_size // (unit or 1)

    def positions(self, ours: list[int], our_size: int) -> list[int]:
        """Where in the earlier run's order the samples at these positions of ours are."""
        size, first = self.their_size(our_size), self.first_position(our_size)
        used = np.array(self.used)

        @cache
        def nth_unused(nth: int) -> int:
            batch = _nth_unused(used, nth)
            return batch + (self.begun[batch % len(used)] * len(used) if self.begun else 0)

        def move(position: int) -> int:
            batch, offset = divmod(position - first, size)
            # A script may make the id of a batch before our first one.
            return position if batch < 0 else nth_unused(batch) * size + offset

        return [move(position) for position in ours]


def _nth_unused(used: np.ndarray, nth: int) -> int:
    """A turn has one batch for each shard. A shard that was absent has left its latest ones."""

    def unused_before(turn: int) -> int:
        return int(np.maximum(turn - used, 0).sum())

    if nth >= unused_before(turns := int(used.max())):
        return nth + int(used.sum())
    turn = bisect_right(range(turns), nth, key=unused_before) - 1
    return turn * len(used) + int(np.flatnonzero(used <= turn)[nth - unused_before(turn)])


@dataclass(frozen=True)
class BatchId:
    """One rank's piece of one group's contribution to a step."""

    #: The group whose data this is. In a replay it need not be this host's own.
    group: int
    #: How many earlier steps list that group, plus its batches that were skipped.
    batch: int
    #: The data-parallel rank in the group. Tensor-parallel ranks and pipeline stages share theirs.
    rank: int
    groups: int
    #: How many data-parallel ranks a group has.
    ranks: int
    run_seed: int
    #: Tells apart ranks that get the same batch, if the script gave them different seeds.
    rng_stream: int = 0
    #: The number of groups that train now, if the run has been resized. The fields above keep the
    #: layout that the run began with: `group` and `batch` name a batch that no step has used yet.
    resized_groups: int | None = None
    #: False in a run that began before seeds were kept apart. Its replays need the seeds it had.
    has_distinct_seeds: bool = True
    #: One for each change of shape up to `--from-store`, oldest first. Only `indices` follows them.
    redealings: tuple[Redealing, ...] = field(default=(), repr=False)
    #: Set if the run reads a stream, and has been resized.
    in_stream: StreamPlace | None = field(default=None, repr=False)

    @property
    def seed(self) -> int:
        """What `torch`, `random` and `numpy.random` are seeded with when the loop's body starts."""
        return self.seed_for(f"compute{self.rng_stream or ''}")

    def seed_for(self, purpose: str) -> int:
        seed = derive_seed(self.run_seed, self.group, self.batch, self.rank, purpose)
        if not self.has_distinct_seeds:
            return seed
        return made_distinct(seed, self._position, self.run_seed, purpose)

    @property
    def _position(self) -> int:
        """Counts the pieces of all groups and ranks."""
        return (self.batch * self.groups + self.group) * self.ranks + self.rank

    def indices(
        self, size: int | Mapping[int, int], samples: int, *, shuffle: bool = True
    ) -> list[int]:
        """The `size` indices that this part takes from a dataset of `samples`.

        The epochs, one after another, are cut into batches and dealt to the groups in turn. So
        every epoch has each sample exactly once, whatever pace the groups keep.

        Args:
            size: The same in every batch, or a schedule that maps the first `batch` of each size
                to that size, such as `{0: 8, 1000: 16}`. Any other change of it is refused. In a
                mixture, a dataset may have the size 0 for a time.
        """
        sizes = Sizes.of(size)
        batch, shard, shards = self._place_in_schedule()
        if _requests is not None:
            _requests.append(Request(sizes, samples, batch, self.groups * self.ranks))
        size = sizes.at(batch)
        if sizes.is_constant:
            positions = list(range(self._position * size, (self._position + 1) * size))
            for redealing in reversed(self.redealings):
                positions, size = redealing.positions(positions, size), redealing.their_size(size)
        elif any(it.size for it in self.redealings):
            raise refusal(
                "indices() was given a schedule, but --from-store has changed the batch size",
                "keep one size, or go on from the store again with another",
            )
        else:
            first = sizes.before(batch) * shards + shard * size
            positions = list(range(first, first + size))
        places = [divmod(position, samples) for position in positions]
        if not shuffle:
            return [index for _, index in places]
        keys = {epoch: derive_seed(self.run_seed, epoch, "shuffle") for epoch in dict(places)}
        return [_permute(index, samples, keys[epoch]) for epoch, index in places]

    def _place_in_schedule(self) -> tuple[int, int, int]:
        """The batch, the shard and the number of shards, in the shape of a chain's first run."""
        position, shards = self._position, self.groups * self.ranks
        for redealing in reversed(self.redealings):
            if redealing.size:
                break
            [position], shards = redealing.positions([position], 1), len(redealing.used)
        return *divmod(position, shards), shards

    def following(self) -> "BatchId":
        """The batch that the same group will probably need next."""
        position = self.batch * self.groups + self.group + (self.resized_groups or self.groups)
        batch, group = divmod(position, self.groups)
        return replace(self, group=group, batch=batch)


def derive_seed(*words: object) -> int:
    text = "/".join(map(str, words))
    return int.from_bytes(blake2b(text.encode(), digest_size=8).digest(), "little") >> 1


def made_distinct(seed: int, position: int, *series: object) -> int:
    """`seed` with low 32 bits that no other of 2^32 positions in this series has.

    PyTorch's generator for CPUs and NumPy's global one use only those bits. Among hashes, two of
    them would be equal after some 77,000 batches.
    """
    cycle, place = divmod(position, 1 << 32)
    return seed >> 32 << 32 | _permute(place, 1 << 32, derive_seed(*series, cycle))


def _seed_torch(seed: int) -> None:
    # torch.manual_seed would record a stack trace for every kind of device that is not in use.
    torch.default_generator.manual_seed(seed)
    if torch.cuda.is_initialized():
        torch.cuda.manual_seed_all(seed)


#: One for each global generator.
SEEDERS: tuple[Callable[[int], None], ...] = (
    _seed_torch,
    random.seed,
    lambda seed: np.random.seed(seed % (1 << 32)),
)


def seed_everything(seed: int) -> None:
    for seeder in SEEDERS:
        seeder(seed)


def _permute(index: int, count: int, key: int) -> int:
    """A Feistel network over 0..count: a shuffle that needs no table, however large the dataset."""
    half_bits = ((count - 1).bit_length() + 1) // 2
    half = (1 << half_bits) - 1
    while True:
        left, right = index >> half_bits, index & half
        for turn in range(4):
            mixed = (right + key + (turn << 56)) * 0x9E3779B97F4A7C15 & _MASK
            mixed = (mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93 & _MASK
            left, right = right, left ^ (mixed >> 32 & half)
        index = left << half_bits | right
        # The network permutes up to four times too many values. Going on leads back into range.
        if index < count:
            return index
