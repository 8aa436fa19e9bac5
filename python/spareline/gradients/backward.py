"""Watches backward passes, and offers each bucket of gradients as soon as it seems to be final.

Nothing in PyTorch says when a gradient is final: the loop may call `backward` again, or edit
`grad`. So the watcher counts how often autograd accumulates into each bucket, and offers the bucket
when the count reaches that of recent passes. `all_reduce` finds out whether that guess was right.
"""

import logging
import threading
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field
from functools import partial

import torch
from torch import Tensor

from spareline.gradients.layout import Layout
from spareline.gradients.sum_buffer import record_event
from spareline.tensors import local

# A bucket waits for the most accumulations of this many passes. To send it late costs less than
# to send it twice.
_PASSES_REMEMBERED = 16
_HOLD_PASSES_MAX = 1024

_log = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class Offer:
    """The gradients of one bucket. They are the loop's own tensors, and are only ever read."""

    #: `None` for a parameter that the pass has not reached.
    tensors: list[Tensor | None]
    #: On a GPU, the tensors may be read after this event.
    event: "torch.cuda.Event | None"

    @property
    def reached(self) -> list[bool]:
        return [each is not None for each in self.tensors]


@dataclass(frozen=True)
class Summary:
    """What is known of a gradient only after its pass. The device has finished computing it."""

    #: One for each bucket.
    fingerprints: Tensor
    #: The notes and the carried bytes of `Layout`.
    notes: Tensor
    carried: Tensor


@dataclass(eq=False)
class Gradient:
    """The gradient of one batch. Its fields are filled in this order as its pass goes on."""

    #: The step, and the group that the batch belongs to. `None` in a warm-up pass.
    batch: tuple[int, int] | None
    #: The guesses, by bucket.
    early: dict[int, Offer] = field(default_factory=dict)
    #: Every bucket as the loop has left it, or nothing while the loop's body runs.
    final: list[Offer] = field(default_factory=list)
    summary: Summary | None = None


class BackwardWatcher:
    def __init__(self, layout: Layout, device: torch.device) -> None:
        #: Notified after each offer.
        self.changed = threading.Condition()
        #: The gradient of the latest pass.
        self.gradient = Gradient(None)
        count = len(layout.buckets)
        #: When each bucket was ready in the latest pass, as a share of the pass. It is above 1 for
        #: a bucket that had to wait for `Run.step`.
        self.ready_at = [0.0] * count
        self._buckets = [[layout.parameters[i] for i in each.members] for each in layout.buckets]
        self._device = device
        self._is_watching = False
        self._history: deque[list[int]] = deque(maxlen=_PASSES_REMEMBERED)
        self._expected, self._arrivals, self._last_arrival = [-1] * count, [0] * count, [0] * count
        self._clock = self._passes = 0
        #: For a bucket that the loop edits: the pass from which it may leave early again, and for
        #: how many passes it was held back.
        self._held: dict[int, tuple[int, int]] = {}
        #: The buckets whose count in the latest pass was not the expected one.
        self._miscounted: set[int] = set()
        self._warnings: set[str] = set()
        self._hooks = [
            parameter.register_post_accumulate_grad_hook(partial(self._on_accumulated, index))
            for index, bucket in enumerate(self._buckets if count > 1 else [])
            for parameter in bucket
        ]

    def begin(self, batch: tuple[int, int] | None) -> None:
        """A pass follows. No parameter may have a gradient."""
        count = len(self._buckets)
        self._arrivals, self._last_arrival, self._clock = [0] * count, [0] * count, 0
        self.gradient, self._is_watching = Gradient(batch), True
        for index, expected in enumerate(self._expected if self._hooks else []):
            if expected == 0:
                self._offer(index)

    def forget(self) -> None:
        """Lets go of the latest gradient."""
        self.gradient, self._is_watching = Gradient(None), False

    def end(self) -> Gradient:
        """Offers every bucket as it is now. The gradients must not change any more."""
        gradient, self._is_watching = self.gradient, False
        final = [
            [None if p.grad is None else local(p.grad).to_dense() for p in bucket]
            for bucket in self._buckets
        ]
        # Making a sparse gradient dense queues work, so the event must come after that.
        event = record_event(self._device)
        with self.changed:
            gradient.final = [Offer(tensors, event) for tensors in final]
            self.changed.notify_all()
        self._learn(gradient)
        return gradient

    def note_wrong_guesses(self, gradient: Gradient, wrong: Collection[int]) -> None:
        """Holds back the buckets that the loop has edited, for longer each time that it does."""
        if gradient is not self.gradient:
            return
        for index in gradient.early:
            if index not in wrong:
                self._held.pop(index, None)
            elif index not in self._miscounted:
                passes = min(4 * self._held.get(index, (0, 1))[1], _HOLD_PASSES_MAX)
                self._held[index] = self._passes + passes, passes
                self._warn(
                    "the loop changes gradients after the backward pass, so they cannot be sent "
                    "during it. Scale the loss instead, or pass run.step(divide_by=...); for a "
                    "pipeline schedule, pass scale_grads=False"
                )

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()

    def _on_accumulated(self, index: int, _: Tensor) -> None:
        if self._is_watching:
            self._clock += 1
            self._arrivals[index] += 1
            self._last_arrival[index] = self._clock
            if self._arrivals[index] == self._expected[index]:
                self._offer(index)

    def _offer(self, index: int) -> None:
        bucket = self._buckets[index]
        is_held = self._passes < self._held.get(index, (0, 0))[0]
        if not is_held and all(map(_can_leave_early, bucket)):
            tensors = [None if p.grad is None else local(p.grad) for p in bucket]
            # FSDP2 calls the hook on the stream of its reduce-scatter, so this event follows that.
            offer = Offer(tensors, record_event(self._device))
            with self.changed:
                self.gradient.early[index] = offer
                self.changed.notify_all()

    def _learn(self, gradient: Gradient) -> None:
        counts = enumerate(zip(self._arrivals, self._expected, strict=True))
        self._miscounted = {index for index, (seen, expected) in counts if seen != expected}
        is_first = not self._history
        self.ready_at = [
            last / max(self._clock, 1) + (not is_first and index not in gradient.early)
            for index, last in enumerate(self._last_arrival)
        ]
        # The bucket of the small parameters leaves last in any case.
        if not is_first and self._miscounted - {0}:
            self._warn(
                "passes differ in how often they accumulate into a parameter, so some gradients "
                "are sent after the backward pass, or twice. To avoid that, call backward() "
                "equally often for every batch, and reach the same parameters"
            )
        self._passes += 1
        self._history.append(self._arrivals)
        self._expected = [max(counts) for counts in zip(*self._history, strict=True)]

    def _warn(self, reason: str) -> None:
        if reason not in self._warnings:
            self._warnings.add(reason)
            _log.warning("steps are exact, but slower than they could be: %s", reason)


def _can_leave_early(parameter: Tensor) -> bool:
    """A sparse gradient cannot be read while it grows, and a partial one is yet to be reduced."""
    gradient = parameter.grad
    return gradient is None or (
        gradient.layout == torch.strided
        and getattr(gradient, "placements", None) == getattr(parameter, "placements", None)
    )
