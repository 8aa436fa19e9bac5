"""A trainer's training data, as one list of micro-batches for each optimizer step."""

import copy
import math
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from itertools import islice
from typing import Any, cast

from torch.utils.data import (
    BatchSampler,
    DataLoader,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
    SequentialSampler,
)

from spareline.data.loader import COUNTS_EPOCHS
from spareline.data.microbatches import Microbatches
from spareline.data.stream import Stream, StreamShard
from spareline.errors import refusal
from spareline.world import data_parallel_size

_END = object()


class TrainingData:
    """Stands in for the training loader, with the length that it would have under DDP.

    The length is rounded up to whole optimizer steps, because Spareline's batches are all full.
    """

    def __init__(
        self,
        loader: object,
        *,
        accumulation: int,
        ranks: int,
        shuffle: bool = False,
        by_sampler: bool = False,
    ) -> None:
        """`ranks` counts one group's batches. `shuffle` overrides a loader that does not.

        `by_sampler` says that the trainer would split the samples by a `DistributedSampler`.
        Otherwise it would deal out whole batches, as Accelerate does.
        """
        if not isinstance(loader, DataLoader) or loader.batch_size is None:
            raise refusal(
                f"the training data is a {type(loader).__name__} without a batch_size",
                "use one DataLoader with a batch_size, and no batch_sampler",
            )
        self.dataset: Any = loader.dataset
        self.batch_size, self.sampler = loader.batch_size, loader.sampler
        self.given, self.collate_fn = loader, loader.collate_fn
        self.batch_sampler, self.accumulation = loader.batch_sampler, accumulation
        #: Surrounds each load for a hook, whose changes to the dataset are not the hook's.
        self.loading: Callable[[], AbstractContextManager[None]] = nullcontext
        #: Whether a hook has read to the end of a share, and one group's shares are not all.
        self.has_given_part, self._ranks = False, ranks
        self.loader = _with_plain_sampler(loader, shuffle=shuffle)
        self._size = data_parallel_size((0, ranks))
        self._round_share: Callable[[float], float] = float
        if by_sampler and not isinstance(self.dataset, IterableDataset):
            drops = getattr(loader.sampler, "drop_last", False)
            self._round_share = math.floor if drops else math.ceil

    def __len__(self) -> int:
        # For a stream without a length this raises the TypeError that the trainers expect.
        # A DistributedSampler pads each rank's share before the loader drops an incomplete batch.
        batches = self._round_share(len(self.dataset) / self._size) / self.batch_size
        whole = math.floor(batches) if self.loader.drop_last else math.ceil(batches)
        return math.ceil(whole / self.accumulation) * self.accumulation

    def __iter__(self) -> Iterator[Any]:
        """The trainer's own loop gets nothing, because the run decides which batch comes next."""
        caller = sys._getframe(1).f_globals.get("__name__", "")
        return iter(()) if caller.startswith("lightning.") else self._loaded(self._share())

    def _loaded(self, batches: Iterator[Any]) -> Iterator[Any]:
        while True:
            with self.loading():
                batch = next(batches, _END)
            if batch is _END:
                self.has_given_part = self._size > self._ranks
                return
            yield batch

    def _share(self) -> Iterator[Any]:
        """What a hook gets: as under DDP, one rank's batches. All groups have the same."""
        rank = getattr(self.sampler, "rank", 0) % self._size
        if isinstance(self.dataset, IterableDataset):
            whole = Stream(self.loader).open(StreamShard(0, 1, 0, 0)).batches
            return islice(whole, rank, None, self._size)
        loader, shuffle = copy.copy(self.loader), type(self.loader.sampler) is RandomSampler
        sampler = DistributedSampler[Any](self.dataset, self._size, rank, shuffle=shuffle)
        batches = BatchSampler(sampler, self.batch_size, loader.drop_last)
        vars(loader).update(batch_sampler=batches, persistent_workers=False)
        return iter(loader)

    def source(self, *, counts_epochs: bool) -> DataLoader[Any] | Stream:
        """A source for `Run.train`, each of whose batches is a step's list of micro-batches."""
        if isinstance(self.dataset, IterableDataset):
            stream = Stream(self.loader, microbatches=self.accumulation)
            if counts_epochs:
                setattr(stream, COUNTS_EPOCHS, True)
            return stream
        loader = copy.copy(self.loader)
        # A DataLoader refuses assignments to these attributes.
        vars(loader).update(
            batch_size=self.batch_size * self.accumulation,
            drop_last=loader.drop_last and self.accumulation == 1,
            collate_fn=_Split(self.loader.collate_fn, self.batch_size, self.accumulation),
        )
        if counts_epochs:
            setattr(loader, COUNTS_EPOCHS, True)
        return loader


def _with_plain_sampler(loader: DataLoader[Any], *, shuffle: bool) -> DataLoader[Any]:
    """A trainer's `DistributedSampler` covers one group, so it says only whether to shuffle."""
    sampler, dataset = loader.sampler, cast(Any, loader.dataset)
    if type(sampler) is DistributedSampler and sampler.dataset is dataset:
        shuffle = sampler.shuffle
    elif type(sampler) is not SequentialSampler or sampler.data_source is not dataset:
        return loader
    loader = copy.copy(loader)
    vars(loader)["sampler"] = (RandomSampler if shuffle else SequentialSampler)(dataset)
    return loader


class _Split:
    def __init__(self, collate: Callable[[Any], Any], size: int, count: int) -> None:
        self._collate, self._size, self._count = collate, size, count

    def __call__(self, samples: Any) -> Microbatches:
        if self._count == 1:
            return Microbatches([self._collate(samples)])
        if not isinstance(samples, list):
            raise refusal(
                f"the dataset's __getitems__ returns a {type(samples).__name__}, which cannot be "
                "cut into micro-batches",
                "return a list of samples",
            )
        starts = range(0, len(samples), self._size)
        return Microbatches(self._collate(samples[start : start + self._size]) for start in starts)
