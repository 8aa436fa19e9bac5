"""Micro-batches that Spareline can see, and so can share out among the groups."""

import random
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from spareline.data.batch import BatchId, seed_everything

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


class Place(NamedTuple):
    """That of a micro-batch in its batch, which is the pass's own or an absent group's."""

    nth: int
    is_own: bool


class DealtMicrobatches(Microbatches):
    """Those of one pass. Each has the same random numbers, whichever group computes it.

    A later loop goes on in those numbers, and the code around a loop goes on in its own.
    """

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._seeds: list[int] = []
        self._places: list[Place] = []
        #: The micro-batch whose numbers the generators give, and how to go on in the others'.
        self._drawing: int | None = None
        self._paused: dict[int | None, Callable[[], None]] = {}

    def add(self, batch: list[Any], batch_id: BatchId, places: range) -> None:
        """The group's own batch comes first."""
        self.extend(batch[nth] for nth in places)
        self._seeds += [batch_id.seed_for(f"micro{nth}/{batch_id.rng_stream}") for nth in places]
        is_own = not self._places
        self._places += [Place(nth, is_own) for nth in places]

    def __iter__(self) -> Iterator[Any]:
        return self._seeding(enumerate(super().__iter__()))

    def by_place(self) -> Generator[tuple[Place, Any], None, None]:
        order = sorted(range(len(self)), key=self._places.__getitem__)
        return self._seeding((nth, (self._places[nth], self[nth])) for nth in order)

    def _seeding(self, numbered: Iterable[tuple[int, Any]]) -> Generator[Any, None, None]:
        outer = self._drawing
        try:
            for nth, each in numbered:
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

    def end_pass(self) -> None:
        self._seeds = []


def by_place(batch: list[Any]) -> Generator[tuple[Place, Any], None, None]:
    """The first micro-batches of all batches, then the second ones. Of each, the own is last."""
    if isinstance(batch, DealtMicrobatches):
        return batch.by_place()
    return ((Place(nth, is_own=True), each) for nth, each in enumerate(batch))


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
