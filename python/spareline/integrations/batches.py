"""A trainer's training data, as one list of micro-batches for each optimizer step."""

import copy
import math
from collections.abc import Callable, Iterator
from typing import Any

from torch.utils.data import DataLoader, IterableDataset

from spareline.connection import setting
from spareline.data.batch import BatchId
from spareline.data.stream import Stream
from spareline.errors import refusal


def count_groups() -> int:
    """A trainer needs this to plan its schedule, long before the host has joined the run."""
    groups = setting("GROUPS")
    if groups is None or not groups.isdigit():
        raise refusal(
            "SPARELINE_GROUPS is not set, so the trainer cannot know how many steps an epoch has",
            "start the script with `spareline run`, or set it to the run's number of groups",
        )
    return int(groups)


class TrainingData:
    """Stands in for the training loader, with the length that it would have under DDP.

    The length is rounded up to whole optimizer steps, because Spareline's batches are all full.
    """

    def __init__(self, loader: object, *, accumulation: int, ranks: int) -> None:
        if not isinstance(loader, DataLoader) or loader.batch_size is None:
            raise refusal(
                f"the training data is a {type(loader).__name__} without a batch_size",
                "use one DataLoader with a batch_size, and no batch_sampler",
            )
        self.dataset: Any = loader.dataset
        self.batch_size = loader.batch_size
        self.accumulation = accumulation
        self.loader = loader
        self._groups, self._ranks = count_groups(), ranks

    def __len__(self) -> int:
        # For a stream without a length this raises the TypeError that the trainers expect.
        batches = len(self.dataset) / (self.batch_size * self._groups * self._ranks)
        whole = math.floor(batches) if self.loader.drop_last else math.ceil(batches)
        return math.ceil(whole / self.accumulation) * self.accumulation

    def __iter__(self) -> Iterator[Any]:
        """The trainer's own loop gets nothing, because the run decides which batch comes next."""
        return iter(())

    def source(self) -> DataLoader[Any] | Stream:
        """A source for `Run.train`, each of whose batches is a step's list of micro-batches."""
        if isinstance(self.dataset, IterableDataset):
            return Stream(self.loader, microbatches=self.accumulation)
        loader = copy.copy(self.loader)
        # A DataLoader refuses assignments to these attributes.
        vars(loader).update(
            batch_size=self.batch_size * self.accumulation,
            collate_fn=_Split(self.loader.collate_fn, self.batch_size, self.accumulation),
        )
        return loader

    def check(self, batch_id: BatchId) -> None:
        if (batch_id.groups, batch_id.ranks) != (self._groups, self._ranks):
            raise refusal(
                f"the trainer planned its epochs for {self._groups} groups of {self._ranks} "
                f"data-parallel ranks, but the run has {batch_id.groups} of {batch_id.ranks}",
                "set SPARELINE_GROUPS to the run's number of groups, and shard the model with "
                "FSDP2 over all of a group's data-parallel ranks",
            )


class _Split:
    def __init__(self, collate: Callable[[Any], Any], size: int, count: int) -> None:
        self._collate, self._size, self._count = collate, size, count

    def __call__(self, samples: Any) -> list[Any]:
        if self._count == 1:
            return [self._collate(samples)]
        if not isinstance(samples, list):
            raise refusal(
                f"the dataset's __getitems__ returns a {type(samples).__name__}, which cannot be "
                "cut into micro-batches",
                "return a list of samples",
            )
        starts = range(0, len(samples), self._size)
        return [self._collate(samples[start : start + self._size]) for start in starts]
