"""When each bucket leaves: what a host learns from its own passes, and what a lane agrees on.

Nothing in PyTorch says when a gradient is final: the loop may call `backward` again, or edit
`grad`. So a host counts how often autograd accumulates into each bucket, and takes the bucket for
ready when the count reaches that of recent passes with as many micro-batches, if those are known.
It also notes when that was.

Each step's report carries those moments, and the latest of each is the lane's schedule for the next
step. A schedule decides only how much of the exchange overlaps the pass, and never the result.
"""

import logging
from collections import deque
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from operator import add

#: The place and the turn of a bucket that waits for `Run.step`.
AFTER_THE_PASS = (1 << 31) - 1

# A bucket waits for the most accumulations of this many passes. To send it late costs less than
# to send it twice.
_PASSES_REMEMBERED = 16
_HOLD_PASSES_MAX = 1024

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Schedule:
    #: For each bucket, how many of the group's own NCCL collectives are launched before it.
    places: Sequence[int]
    #: For each bucket, how many accumulations precede it. This orders the buckets of one place.
    turns: Sequence[int]
    #: The buckets after which some host found its link idle when the next one came.
    pauses: Collection[int] = ()
    #: Whether some host has lately seen damage, so that the report must follow the whole sum.
    is_wary: bool = False

    def order(self) -> list[int]:
        indices = range(len(self.places))
        return sorted(indices, key=lambda index: (self.places[index], self.turns[index], -index))


class Forecast:
    """Counts what happens in each pass. Call `begin`, the `count_` methods and `end`, in turn."""

    def __init__(self, buckets: int) -> None:
        #: The schedule that would have suited the latest pass.
        self.wish = Schedule([AFTER_THE_PASS] * buckets, [AFTER_THE_PASS] * buckets)
        #: How many collectives the group has launched on this host in the present pass.
        self.collectives = 0
        #: The counts of recent passes by their number of micro-batches, and those for this pass.
        self._histories: dict[int | None, deque[list[int]]] = {}
        self._history: deque[list[int]] = deque()
        self._expected, self._arrivals = [-1] * buckets, [0] * buckets
        #: The place and the turn of each bucket's latest accumulation.
        self._moments = [(0, 0)] * buckets
        self._turn = self._passes = 0
        #: For a bucket that the loop edits: the pass from which it may leave early again, and for
        #: how many passes it was held back.
        self._held: dict[int, tuple[int, int]] = {}
        #: The buckets whose count in the latest pass was not the expected one.
        self._miscounted: set[int] = set()
        self._warnings: set[str] = set()

    def begin(self, microbatches: int | None = None) -> list[int]:
        """Returns the buckets that are ready already, because no recent pass has reached them."""
        buckets = len(self._expected)
        self._history = self._histories.setdefault(microbatches, deque(maxlen=_PASSES_REMEMBERED))
        self._expected = list(map(max, zip(*self._history, strict=True))) or [-1] * buckets
        self._arrivals, self._moments = [0] * buckets, [(0, 0)] * buckets
        self.collectives = self._turn = 0
        return list(filter(self._is_ready, range(buckets)))

    def count_accumulation(self, bucket: int) -> bool:
        """Returns whether the bucket has just become ready."""
        self._turn += 1
        self._arrivals[bucket] += 1
        self._moments[bucket] = self.collectives, self._turn
        return self._is_ready(bucket)

    def count_ahead(self, accumulations: Iterable[int]) -> None:
        """So many, by bucket, will come without `count_accumulation`. A negative one takes back."""
        self._arrivals = list(map(add, self._arrivals, accumulations))

    def count_collective(self) -> None:
        self.collectives += 1

    def end(self, early: Collection[int]) -> None:
        """`early` has the buckets that could have left during the pass."""
        counts = enumerate(zip(self._arrivals, self._expected, strict=True))
        self._miscounted = {index for index, (seen, expected) in counts if seen != expected}
        is_first = not self._history
        moments = [
            moment if is_first or index in early else (AFTER_THE_PASS, AFTER_THE_PASS)
            for index, moment in enumerate(self._moments)
        ]
        self.wish = Schedule([place for place, _ in moments], [turn for _, turn in moments])
        # The bucket of the small parameters leaves last in any case.
        if not is_first and self._miscounted - {0}:
            self._warn(
                "passes differ in how often they accumulate into a parameter, so some gradients "
                "are sent after the backward pass, or twice. To avoid that, call backward() "
                "equally often for every batch, and reach the same parameters"
            )
        self._passes += 1
        self._history.append(self._arrivals)

    def note_guess(self, bucket: int, *, was_right: bool) -> None:
        """Holds back a bucket that the loop has edited, for longer each time that it does."""
        if was_right:
            self._held.pop(bucket, None)
        elif bucket not in self._miscounted:
            passes = min(4 * self._held.get(bucket, (0, 1))[1], _HOLD_PASSES_MAX)
            self._held[bucket] = self._passes + passes, passes
            self._warn(
                "the loop changes gradients after the backward pass, so they cannot be sent "
                "during it. Scale the loss instead, or pass run.step(divide_by=...); for a "
                "pipeline schedule, pass scale_grads=False"
            )

    def _is_ready(self, bucket: int) -> bool:
        return (
            self._arrivals[bucket] == self._expected[bucket]
            and self._passes >= self._held.get(bucket, (0, 0))[0]
        )

    def _warn(self, reason: str) -> None:
        if reason not in self._warnings:
            self._warnings.add(reason)
            _log.warning("steps are exact, but slower than they could be: %s", reason)


class Countdown:
    """Lets autograd's hook return at once in the micro-batches before the last.

    Whoever starts it counts those accumulations in advance, and takes back what `stop` gives.
    """

    def __init__(self, forecast: Forecast, members: Sequence[Sequence[int]]) -> None:
        self._forecast, self._members = forecast, members
        #: For each parameter, how many more accumulations the hook only subtracts from this.
        self.left = [0] * sum(map(len, members))

    def start(self, counts: Sequence[int]) -> None:
        self.left[:] = counts
        self._forecast.count_ahead(self._left_by_bucket())

    def stop(self) -> list[int]:
        """Returns the accumulations that have not come."""
        left = self.left.copy()
        if any(left):
            self._forecast.count_ahead(-each for each in self._left_by_bucket())
            self.left[:] = [0] * len(left)
        return left

    def _left_by_bucket(self) -> list[int]:
        return [sum(map(self.left.__getitem__, each)) for each in self._members]
