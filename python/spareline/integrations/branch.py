"""Tells the steps that led to the present weights from those that a rewind has abandoned."""

from collections.abc import Sequence
from typing import Any

from spareline import Commit


def note_rewind(counters: dict[str, Any], commit: Commit) -> None:
    """Call it in each commit. The counters are in the run's state, so they are rewound too."""
    branch = Branch(counters.get("rewinds", ()))
    if (unused := commit.log_step - commit.step) > branch.unused_at(commit.step):
        counters["rewinds"] = [*branch.rewinds, [commit.step, unused]]


class Branch:
    def __init__(self, rewinds: Sequence[Sequence[int]]) -> None:
        #: The first step after each rewind, and by how much `log_step` exceeds `step` from then on.
        self.rewinds = list(map(list, rewinds))

    @classmethod
    def of(cls, counters: dict[str, Any], log_step: int) -> "Branch":
        """A run may end right after a rewind, so that no commit has noted it."""
        branch, step = cls(counters.get("rewinds", ())), counters["step"]
        if log_step - step > branch.unused_at(step):
            branch.rewinds.append([step + 1, log_step - step])
        return branch

    def unused_at(self, step: int) -> int:
        return max((unused for first, unused in self.rewinds if first <= step), default=0)

    def has(self, step: int, log_step: int) -> bool:
        """The rewind itself has a number in the log, and the step before the next update."""
        return log_step - step in (self.unused_at(step), self.unused_at(step + 1))

    def last_shared_step(self, other: "Branch") -> int:
        ours, theirs = (set(map(tuple, it.rewinds)) for it in (self, other))
        return min(first for first, _ in ours ^ theirs) - 1
