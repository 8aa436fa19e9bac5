"""A shuffle for streams that can be resumed without losing samples."""

import copy
import random
from collections.abc import Iterator
from itertools import islice
from typing import Any

from torch.utils.data import IterableDataset, get_worker_info

from spareline.data.batch import derive_seed
from spareline.errors import refusal


class BlockShuffle(IterableDataset[Any]):
    """Cuts a dataset into blocks of `size` samples, and shuffles each block.

    A shuffle buffer holds samples that its `state_dict` leaves out, so resuming it skips them. The
    state of this class is that of `dataset` at the start of the block, so it is small and exact.

    Args:
        dataset: An iterable with `state_dict` and `load_state_dict`, such as a streaming Hugging
            Face dataset that has not been shuffled.
        size: The number of samples in a block. Resuming reads one block.
        seed: Pass `shard.seed`, for another order in each shard and epoch.
    """

    def __init__(self, dataset: Any, size: int, *, seed: int = 0) -> None:
        if size < 1:
            raise refusal(f"the size of a block is {size}", "pass one sample or more")
        self._dataset, self._size, self._seed = dataset, size, seed
        self._position: dict[str, Any] = _beginning()
        self._resume_from: dict[str, Any] | None = None

    def __iter__(self) -> Iterator[Any]:
        self._position, self._resume_from = self._resume_from or _beginning(), None
        if self._position["dataset"] is not None:
            self._dataset.load_state_dict(copy.deepcopy(self._position["dataset"]))
        return self._shuffled(iter(self._dataset))

    def state_dict(self) -> dict[str, Any]:
        return dict(self._resume_from or self._position)

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._resume_from = dict(state)

    def _shuffled(self, samples: Iterator[Any]) -> Iterator[Any]:
        worker = getattr(get_worker_info(), "id", 0)
        while block := list(islice(samples, self._size)):
            position = self._position
            random.Random(derive_seed(self._seed, worker, position["block"])).shuffle(block)
            for sample in block[position["yielded"] :]:
                position["yielded"] += 1
                yield sample
            state = copy.deepcopy(self._dataset.state_dict())
            self._position = {"dataset": state, "block": position["block"] + 1, "yielded": 0}


def _beginning() -> dict[str, Any]:
    return {"dataset": None, "block": 0, "yielded": 0}
