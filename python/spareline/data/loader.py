"""Batches from the user's DataLoader, in the order that the step log asks for."""

import ctypes
import signal
import sys
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, cast

from torch.utils import data

from spareline.data.batch import BatchId, seed_everything
from spareline.errors import refusal

_PR_SET_PDEATHSIG = 1


class BatchLoader:
    """A loader like the user's, whose workers prefetch the batches that a group will need next."""

    def __init__(self, loader: data.DataLoader[Any]) -> None:
        self._batches = _Batches(loader)
        self._upcoming = _Upcoming()
        self._expected: BatchId | None = None
        workers = loader.num_workers > 0
        self._loader = data.DataLoader(
            self._batches,
            batch_size=None,
            sampler=self._upcoming,
            collate_fn=_unchanged,
            num_workers=loader.num_workers,
            pin_memory=loader.pin_memory,
            timeout=loader.timeout,
            worker_init_fn=partial(_start_worker, loader.worker_init_fn),
            multiprocessing_context=loader.multiprocessing_context,
            prefetch_factor=loader.prefetch_factor,
            persistent_workers=workers,
        )
        # Starts the workers now, so that a spare has them ready.
        self._iterator = iter(self._loader)

    def facts(self) -> list[tuple[str, str]]:
        return [
            ("len(dataset)", str(self._batches.samples)),
            ("batch_size", str(self._batches.size)),
            ("shuffle", str(self._batches.shuffle)),
        ]

    def __call__(self, batch_id: BatchId) -> Any:
        if batch_id != self._expected:
            self._upcoming.first = batch_id
            self._iterator = iter(self._loader)
        self._expected = batch_id.following()
        return next(self._iterator)


class _Upcoming(data.Sampler[BatchId]):
    """One group's parts, one after another."""

    def __init__(self) -> None:
        self.first: BatchId | None = None

    def __iter__(self) -> Iterator[BatchId]:
        batch_id = self.first
        while batch_id is not None:
            yield batch_id
            batch_id = batch_id.following()


class _Batches(data.Dataset[Any]):
    """A dataset of whole batches, indexed by batch_id."""

    def __init__(self, loader: data.DataLoader[Any]) -> None:
        self._dataset = cast(Any, loader.dataset)
        self._collate = loader.collate_fn
        self.shuffle = _shuffles(loader)
        assert loader.batch_size is not None
        self.size = loader.batch_size
        self.samples = len(self._dataset)

    def __getitem__(self, batch_id: BatchId) -> Any:
        # Augmentation must not depend on which worker loads the batch, or on what it loaded before.
        seed_everything(batch_id.seed_for("data"))
        indices = batch_id.indices(self.size, self.samples, shuffle=self.shuffle)
        if fetch := getattr(self._dataset, "__getitems__", None):
            return self._collate(fetch(indices))
        return self._collate([self._dataset[index] for index in indices])


def _shuffles(loader: data.DataLoader[Any]) -> bool:
    sampler: Any = loader.sampler
    if isinstance(loader.dataset, data.IterableDataset):
        cause = "an IterableDataset cannot go back to a batch for a replay"
    elif loader.batch_size is None:
        cause = "the loader has no batch_size"
    elif len(loader.dataset) == 0:  # type: ignore[arg-type]
        cause = "the dataset is empty"
    elif type(sampler) is data.DistributedSampler:
        return bool(sampler.shuffle)
    elif type(sampler) in (data.RandomSampler, data.SequentialSampler):
        return type(sampler) is data.RandomSampler
    else:
        cause = f"the step log decides the samples, so a {type(sampler).__name__} would be ignored"
    raise refusal(
        cause,
        "pass DataLoader(dataset, batch_size, shuffle=...) over a map-style dataset, "
        "or a function from a spareline.BatchId to its batch",
    )


def _start_worker(theirs: Callable[[int], None] | None, index: int) -> None:
    # A worker that outlived a killed trainer could keep its sockets open, and hide its death.
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if theirs is not None:
        info = data.get_worker_info()
        assert info is not None and isinstance(info.dataset, _Batches)
        # Their function expects to find their dataset there.
        object.__setattr__(info, "dataset", info.dataset._dataset)
        theirs(index)


def _unchanged(batch: Any) -> Any:
    return batch
