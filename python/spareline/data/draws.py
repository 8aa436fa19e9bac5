"""Seeds the global generators for each read of a stream, alike in all shards.

A generator's seed follows from how many reads of the epoch have drawn from it. So shards agree on
their n-th shuffle of a list of files, although they reach it after different numbers of batches.
"""

import random
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch

from spareline.data.batch import SEEDERS, derive_seed, made_distinct
from spareline.data.stream import StreamShard


def _numpys_state() -> object:
    state: Any = np.random.get_state(legacy=False)
    return [np.asarray(it).tolist() for it in state["state"].values()]


#: In the order of `SEEDERS`.
_STATES: tuple[Callable[[], object], ...] = (
    lambda: torch.get_rng_state().numpy().tobytes(),
    random.getstate,
    _numpys_state,
)


class Draws:
    def __init__(self, shard: StreamShard, *, are_counted: bool) -> None:
        self._shard = shard
        #: `None` if every read counts, as in a stream that an earlier version has begun.
        self.counts: Sequence[int] | None = [0] * len(SEEDERS) if are_counted else None

    @contextmanager
    def reading(self, offset: int) -> Iterator[None]:
        for seed, count in zip(SEEDERS, self.counts or [offset] * len(SEEDERS), strict=True):
            seed(self._seed(count))
        if torch.cuda.is_initialized():  # Its draws are not watched, so every read counts.
            torch.cuda.manual_seed_all(self._seed(offset))
        before = [state() for state in _STATES]
        yield
        if self.counts is not None:
            each = zip(self.counts, _STATES, before, strict=True)
            self.counts = [count + (state() != was) for count, state, was in each]

    def _seed(self, count: int) -> int:
        shard = self._shard
        seed = derive_seed(shard.run_seed, shard.epoch, count, "stream")
        if shard.has_distinct_seeds:
            seed = made_distinct(seed, count, shard.run_seed, shard.epoch, "stream")
        return seed
