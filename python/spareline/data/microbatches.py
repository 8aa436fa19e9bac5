"""Micro-batches that Spareline can see, and so can share out among the groups."""

import random
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from spareline.data.batch import BatchId, seed_everything
from spareline.heuristics import Check

OR_CONSTANT = 'or start the run with global_batch = "constant"'


class Microbatches(list[Any]):
    """A batch that is a list of micro-batches. A batch function or a `collate_fn` may return one.

    With `global_batch = "balanced"`, the step function also gets some micro-batches of the groups
    that are absent. So it must take all that the list has, add up their losses without dividing,
    and pass `divide_by` to `Run.step`.
    """


class Piece(NamedTuple):
    """The share of a batch that one group computes: from `start / whole` up to `stop / whole`."""

    batch_id: BatchId
    start: int = 0
    stop: int = 1
    whole: int = 1

    def places(self, count: int, together: int) -> range:
        """Those of its micro-batches, if the batch has `count`."""
        first, end = (count // together * it // self.whole for it in (self.start, self.stop))
        return range(first * together, end * together)


class DealtMicrobatches(Microbatches):
    """Those of one pass. Each has the same random numbers, whichever group computes it.

    A later loop goes on in those numbers, and the code around a loop goes on in its own.
    """

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._seeds: list[int] = []
        #: How many are the group's own, and the places that the body has asked for.
        self._own, self._taken = 0, set[int]()
        #: The micro-batch whose numbers the generators give, and how to go on in the others'.
        self._drawing: int | None = None
        self._paused: dict[int | None, Callable[[], None]] = {}

    def add(self, batch: list[Any], batch_id: BatchId, places: range) -> None:
        """The group's own batch comes first."""
        self.extend(batch[nth] for nth in places)
        self._seeds += [batch_id.seed_for(f"micro{nth}/{batch_id.rng_stream}") for nth in places]
        self._own = self._own or len(self)

    def __iter__(self) -> Iterator[Any]:
        outer = self._drawing
        try:
            for nth, each in enumerate(super().__iter__()):
                self._taken.add(nth)
                self._draw_for(nth if nth < len(self._seeds) else outer)
                yield each
        finally:
            self._draw_for(outer)

    def _draw_for(self, nth: int | None) -> None:
        if self._seeds and nth != self._drawing:
            self._paused[self._drawing], self._drawing = _pause_generators(), nth
            if nth is None or nth in self._paused:
                self._paused.pop(nth)()
            else:
                seed_everything(self._seeds[nth])

    def __getitem__(self, key: Any) -> Any:
        places = range(len(self))[key]
        self._taken.update(places if isinstance(places, range) else [places])
        return super().__getitem__(key)

    def end_pass(self) -> None:
        """Refuses a body that has counted to its usual number."""
        count, self._seeds = len(self._seeds), []
        if self._own < count == len(self) and self._taken == set(range(self._own)):
            Check.BATCH_SIZE.refuse(
                f"the step function was given {count} micro-batches, but has taken only the first "
                f"{self._own}, so the samples of an absent group would be lost",
                f"loop over the whole list, {OR_CONSTANT}",
                halts_run=True,
            )


def _pause_generators() -> Callable[[], None]:
    """The result takes those of `seed_everything` back to where they are now."""
    generators = [torch.default_generator, *torch.cuda.default_generators]
    states = [it.get_state() for it in generators]
    python, numpy = random.getstate(), np.random.get_state()

    def resume() -> None:
        for generator, state in zip(generators, states, strict=True):
            generator.set_state(state)
        random.setstate(python)
        np.random.set_state(numpy)

    return resume
