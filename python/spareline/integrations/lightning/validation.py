"""Splits a validation's batches over the groups, if all that it logs can be added up.

Every group runs the first batch, which shows what is logged. Means, sums and torchmetrics whose
states are sums can be shared. With anything else, with a step that keeps more than it logs, or with
a hook of the script's that may expect all batches, every group validates on all of them.
"""

from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from itertools import islice
from typing import Any

import numpy as np
import torch
from lightning.pytorch import Callback, LightningModule
from lightning.pytorch.callbacks import WeightAveraging
from torch import Tensor
from torch.utils.data import BatchSampler, DataLoader, DistributedSampler, SequentialSampler
from torchmetrics import Metric
from torchmetrics.utilities.data import dim_zero_sum

from spareline import Run
from spareline.integrations.hooks import names_in, overrides
from spareline.pytorch import torch_compat
from spareline.world import data_parallel_size

_NUMBERS_MAX = 1000
# A step that calls one of these may fill a file, which its first batch does not show.
_WRITING = {"open", "write", "writerow", "writerows", "write_text", "save", "dump", "to_csv"}
_LIGHTNINGS_OWN = frozenset(vars(LightningModule()))
_LOADER_OPTIONS = (
    "num_workers",
    "collate_fn",
    "pin_memory",
    "timeout",
    "worker_init_fn",
    "multiprocessing_context",
    "prefetch_factor",
)

#: The attributes in which a validation adds up, by a name that is the same in every group.
_Sums = dict[str, tuple[Metric, str]]


class SharedValidation:
    def __init__(self, trainer: Any, run: Run, accept_changes: Callable[[], None]) -> None:
        self._trainer, self._run, self._accept_changes = trainer, run, accept_changes
        self._loop = trainer.fit_loop.epoch_loop.val_loop
        self._plain_step = self._loop._evaluation_step

    def step(self, batch: Any, batch_index: int, loader_index: int, iterator: object) -> None:
        """Takes the place of the loop's own. After the first batch, it may do all the others."""
        loader = self._loader_to_split() if batch_index == 0 and iterator is None else None
        before = {} if loader is None else dict(_marks(self._trainer.lightning_module))
        self._plain_step(batch, batch_index, loader_index, iterator)
        if loader is not None and not self._keeps_more(before) and self._share(loader):
            raise StopIteration

    def _keeps_more(self, before: dict[tuple[int, str], object]) -> bool:
        """Whether the batch has left something in the model that the groups would not add up."""
        logged = {id(it.value) for it in self._logged().values()}
        now = _marks(self._trainer.lightning_module)
        return any(key[0] not in logged and before.get(key) != mark for key, mark in now)

    def _share(self, loader: Any) -> bool:
        if not (sums := self._sums()):
            return False
        first = {name: getattr(*place).clone() for name, place in sums.items()}
        sizes = [it.numel() for it in first.values()]
        if sum(sizes) > _NUMBERS_MAX:
            return False
        name = f"{list(sums)} of {self._loop.max_batches[0]} batches"
        total = self._run.adapter.share_evaluation(name, partial(self._validate, loader, sums))
        self._accept_changes()
        is_whole = total is not None and "has others" not in total
        rest = torch.zeros(sum(sizes))
        # Lightning goes on to add up the ranks.
        if total and is_whole and getattr(loader.sampler, "rank", 0) == 0:
            rest = total["sums"]
        for (name, own), theirs in zip(first.items(), rest.split(sizes), strict=True):
            setattr(*sums[name], own + theirs.view_as(own).to(own))
        return is_whole

    def _validate(self, loader: Any, sums: _Sums, index: int, count: int) -> dict[str, Any]:
        """The loader's sampler has split the samples among the ranks already."""
        ranks = self._trainer.strategy._data_parallel_ranks()
        batches = list(enumerate(islice(loader.batch_sampler, self._loop.max_batches[0])))
        own = dict(batches[1 + index // ranks :: count // ranks])
        options = {name: getattr(loader, name) for name in _LOADER_OPTIONS}
        share = DataLoader(loader.dataset, batch_sampler=list(own.values()), **options)
        for place in sums.values():
            setattr(*place, torch.zeros_like(getattr(*place)))
        known = self._logged()
        self._accept_changes()
        for batch_index, batch in zip(own, share, strict=True):
            self._plain_step(batch, batch_index, 0, None)
        others = [result for key, result in self._logged().items() if key not in known]
        for result in others:
            result.reset()
        values = torch.cat([getattr(*it).flatten().double().cpu() for it in sums.values()])
        return {"has others": True} if others else {"sums": values}

    def _logged(self) -> dict[str, Any]:
        return dict(self._loop._results.valid_items())

    def _sums(self) -> _Sums | None:
        sums: _Sums = {}
        for key, result in sorted(self._logged().items()):
            meta, metric = result.meta, result if result.is_tensor else result.value
            if result.is_tensor:
                adds = meta.is_mean_reduction or meta.is_sum_reduction
                is_synced = meta.sync.should and not meta.sync.rank_zero_only
            else:
                adds = set(metric._reductions.values()) == {dim_zero_sum}
                adds &= not list(metric.children())
                adds &= all(isinstance(it, Tensor) for it in metric._defaults.values())
                is_synced = metric.sync_on_compute
            if meta.on_step or not adds or (self._run.adapter.is_sharded and not is_synced):
                return None
            sums |= {f"{key}.{state}": (metric, state) for state in metric._defaults}
        return sums

    def _loader_to_split(self) -> Any:
        loader, *others = self._loop._combined_loader.flattened
        ranks = self._trainer.strategy._data_parallel_ranks()
        is_plain = type(loader) is DataLoader and type(loader.batch_sampler) is BatchSampler
        can_split = (
            data_parallel_size((0, ranks)) > ranks
            and is_plain
            and loader.batch_sampler.sampler is loader.sampler
            and type(loader.sampler) in (SequentialSampler, DistributedSampler)
            and getattr(loader.sampler, "num_replicas", 1) == ranks
            and not (others or _has_hooks(self._trainer))
            and _WRITING.isdisjoint(names_in(self._trainer.lightning_module.validation_step))
        )
        return loader if can_split else None


def _marks(model: LightningModule) -> Iterator[tuple[tuple[int, str], object]]:
    """They change when a metric is updated, or when an attribute collects or counts."""
    for module in model.modules():
        if isinstance(module, Metric):
            yield (id(module), ""), module.update_count
    for name, value in vars(model).items():
        if name not in _LIGHTNINGS_OWN:
            yield (id(model), name), _mark(value)


def _mark(value: object, depth: int = 2) -> object:
    if isinstance(value, Metric):
        return value.update_count
    if isinstance(value, Tensor):
        # Nothing counts the writes to a tensor that a validation has made.
        return object() if value.is_inference() else (id(value), torch_compat.count_writes(value))
    if isinstance(value, list | dict | set | deque):
        items = islice(value.values() if isinstance(value, dict) else value, depth and _NUMBERS_MAX)
        return len(value), [_mark(it, depth - 1) for it in items]
    return repr(value) if isinstance(value, int | float | np.ndarray | np.generic) else None


def _has_hooks(trainer: Any) -> bool:
    def has_any(owner: object, base: type) -> bool:
        hooks = [it for it in dir(base) if it.startswith("on_validation_")]
        return any(overrides(owner, base, it) for it in [*hooks, "on_train_epoch_end"])

    def is_lightnings(callback: object) -> bool:
        swaps_weights = isinstance(callback, WeightAveraging)
        return type(callback).__module__.startswith("lightning.") and not swaps_weights

    return has_any(trainer.lightning_module, LightningModule) or any(
        has_any(it, Callback) for it in trainer.callbacks if not is_lightnings(it)
    )
