"""Splits the trainer's own evaluations over the groups, if their result is only a loss.

`compute_metrics` needs all predictions in one process, and an override or a callback may collect
more than the loss. With any of those, the main group evaluates alone.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import torch
import transformers
from torch import Tensor
from torch.utils.data import IterableDataset, Subset
from transformers.trainer_utils import EvalLoopOutput, has_length

from spareline import Run
from spareline.integrations.hooks import overrides, replaced
from spareline.world import data_parallel_size

_METHODS = (
    "_maybe_log_save_evaluate",
    "_evaluate",
    "evaluate",
    "evaluation_loop",
    "get_eval_dataloader",
    "_get_dataloader",
    "_get_eval_sampler",
    "prediction_step",
    "compute_loss",
)


class SharedLoss:
    def __init__(self, trainer: Any, run: Run) -> None:
        self._trainer, self._run = trainer, run
        self._ranks: int = trainer._data_parallel_ranks()
        is_shared = data_parallel_size((0, self._ranks)) > self._ranks and _is_only_a_loss(trainer)
        given = _datasets(trainer) if is_shared else {}
        batch_size = trainer.args.eval_batch_size * self._ranks
        #: The datasets that every group has, by the prefix of their metrics.
        self._datasets = {k: v for k, v in given.items() if _can_cut(v, batch_size)}
        #: The loader that the trainer is about to evaluate, and its dataset.
        self._opened: tuple[object, object] = None, None

    def help(self) -> None:
        """For the groups other than the main one, in a step that the trainer evaluates."""
        for prefix, dataset in _datasets(self._trainer).items():
            if dataset is self._datasets.get(prefix):
                self._total(prefix)

    @contextmanager
    def leading(self) -> Iterator[None]:
        """For the main group, around the trainer's code that evaluates a step."""
        trainer, plain = self._trainer, self._trainer.get_eval_dataloader

        def note(dataset: Any = None) -> Any:
            loader, is_name = plain(dataset), isinstance(dataset, str)
            self._opened = loader, trainer.eval_dataset[dataset] if is_name else dataset
            return loader

        with (
            replaced(trainer, "get_eval_dataloader", note),
            replaced(self, "_opened", (None, None)),
        ):
            yield

    def output(self, loader: object, prefix: str) -> EvalLoopOutput | None:
        """The result of `evaluation_loop`. `None` if this group must run that by itself."""
        (opened, dataset), self._opened = self._opened, (None, None)
        is_shared = loader is opened and dataset is self._datasets.get(prefix, ())
        if not is_shared or self._trainer.compute_metrics or (total := self._total(prefix)) is None:
            return None
        is_filtered = self._trainer.args.logging_nan_inf_filter and total.get("finite count")
        kind = "finite" if is_filtered else "all"
        loss = {f"{prefix}_loss": total[f"{kind} sum"] / total[f"{kind} count"]} if total else {}
        nothing: Any = None
        return EvalLoopOutput(nothing, nothing, loss, len(self._datasets[prefix]))

    def _total(self, prefix: str) -> dict[str, Any] | None:
        dataset = self._datasets[prefix]
        name = f"{prefix}_loss of {len(dataset)} samples"
        return self._run.adapter.share_evaluation(name, partial(self._evaluate, dataset))

    def _evaluate(self, dataset: Any, index: int, count: int) -> dict[str, Any]:
        """The trainer splits the group's part among its ranks, and gives each all of the losses."""
        trainer, args = self._trainer, self._trainer.args
        (part, rank), size = divmod(index, self._ranks), args.eval_batch_size
        samples = _samples(len(dataset), size * self._ranks, part, count // self._ranks)
        if not samples:
            return {}
        is_table = any(it.__module__.startswith("datasets.") for it in type(dataset).__mro__)
        subset = dataset.select(samples) if is_table else Subset(dataset, samples)
        with replaced(args, "dataloader_persistent_workers", False):
            loader = trainer._get_dataloader(subset, "Evaluation", size, trainer._get_eval_sampler)
        gathered: list[Tensor] = []

        def gather(values: Tensor) -> Tensor:
            gathered.append(plain(values))
            return gathered[-1]

        plain = trainer.gather_function
        with replaced(trainer, "gather_function", gather):
            transformers.Trainer.evaluation_loop(trainer, loader, "Evaluation", True)
        if rank > 0 or not gathered:
            return {}
        finite = (losses := torch.cat(gathered).double())[losses.isfinite()]
        sums = {"all sum": losses.sum(), "finite sum": finite.sum()}
        return sums | {"all count": len(losses), "finite count": len(finite)}


def _samples(length: int, batch_size: int, part: int, parts: int) -> list[int]:
    """A batch's loss is a mean over its tokens, so each part has batches of the whole dataset.

    An incomplete batch is filled up with the first samples, so it goes to the part that has those.
    """
    whole = length // batch_size
    start, stop = (-(-whole * it // parts) * batch_size for it in (part, part + 1))
    return [*range(start, stop), *range(whole * batch_size, length if part == 0 else 0)]


def _datasets(trainer: Any) -> dict[str, Any]:
    if isinstance(given := trainer.eval_dataset, dict):
        return {f"eval_{name}": dataset for name, dataset in given.items()}
    return {} if given is None else {"eval": given}


def _can_cut(dataset: Any, batch_size: int) -> bool:
    has_indices = has_length(dataset) and not isinstance(dataset, IterableDataset)
    return has_indices and len(dataset) > batch_size


def _is_only_a_loss(trainer: Any) -> bool:
    subclasses = [it for it in type(trainer).__mro__ if it is not transformers.Trainer]
    owners = [trainer, *(it for it in subclasses if not it.__module__.startswith("spareline."))]
    sees_batches = any(
        overrides(it, transformers.TrainerCallback, "on_prediction_step")
        for it in trainer.callback_handler.callbacks
        if not type(it).__module__.startswith("transformers.")
    )
    return not (
        sees_batches
        or trainer.compute_metrics is not None
        or trainer.args.eval_use_gather_object
        or trainer.args.train_sampling_strategy == "group_by_length"
        or any(name in vars(owner) for owner in owners for name in _METHODS)
    )
