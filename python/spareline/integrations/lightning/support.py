"""Which parts of Lightning work under Spareline. All that are not named here do."""

import inspect
import math
from typing import Any

from lightning.pytorch import Callback, LightningModule, callbacks
from lightning.pytorch.callbacks.spike import SpikeDetection
from lightning.pytorch.plugins import AsyncCheckpointIO, TorchCheckpointIO
from torch import nn
from torch.utils.data import IterableDataset, SequentialSampler
from torchmetrics import Metric

from spareline.errors import refusal
from spareline.integrations.hooks import overrides
from spareline.state.model import exclude_from_state

_TUNE_FIRST = "tune in a script of its own, and set the result here"
_STEPS = "use max_steps or max_epochs"

#: For each callback: why it is refused, and what to do instead.
_REFUSED_CALLBACKS: dict[type, tuple[str, str]] = {
    callbacks.StochasticWeightAveraging: (
        "it replaces the scheduler and adds an epoch",
        "use WeightAveraging",
    ),
    callbacks.BaseFinetuning: (
        "it adds parameters to the optimizer during the run",
        "give the optimizer all parameters, and set requires_grad in on_train_epoch_start",
    ),
    callbacks.ModelPruning: ("it changes which tensors the model has", "prune before training"),
    callbacks.GradientAccumulationScheduler: (
        "the step log decides the samples by a fixed batch size",
        "use accumulate_grad_batches",
    ),
    callbacks.BatchSizeFinder: ("each host could find another size", _TUNE_FIRST),
    callbacks.LearningRateFinder: ("it trains outside the run", _TUNE_FIRST),
    callbacks.Timer: ("each process has its own clock, also for max_time", _STEPS),
    callbacks.ThroughputMonitor: ("it fails when a step is redone", "see `spareline status`"),
    SpikeDetection: ("it ends one process, which a spare then replaces", "remove it"),
}


def check_trainer(trainer: Any, *, is_sharded: bool) -> None:
    """Call it before the callbacks' `setup`."""
    module, connector = trainer.lightning_module, trainer._accelerator_connector
    for callback in trainer.callbacks:
        for kind, (reason, hint) in _REFUSED_CALLBACKS.items():
            if isinstance(callback, kind):
                raise refusal(f"the callback {kind.__name__} is not supported: {reason}", hint)
    for is_refused, name, hint in [
        (trainer.fast_dev_run, "fast_dev_run", "try the script without this strategy"),
        (trainer.overfit_batches, "overfit_batches", "train on a Subset"),
        (connector._layer_sync, "sync_batchnorm", "remove it: groups do not meet in a pass"),
        (
            trainer.precision not in ("32-true", "bf16-mixed", "bf16-true", "16-true"),
            f"precision={trainer.precision!r}",
            'use "bf16-mixed", "bf16-true" or "32-true"',
        ),
        (
            trainer.reload_dataloaders_every_n_epochs,
            "reload_dataloaders_every_n_epochs",
            "use one loader for the whole run",
        ),
        (
            trainer._val_check_time_interval is not None,
            "val_check_interval as a time",
            "give it as a number of batches",
        ),
        (
            not module.automatic_optimization,
            "automatic_optimization=False",
            "use one optimizer, or write the loop with spareline.Run",
        ),
        (
            overrides(module, LightningModule, "optimizer_step"),
            "overriding optimizer_step",
            "use a scheduler for the learning rate, and on_before_optimizer_step for gradients",
        ),
        (
            "dataloader_iter" in inspect.signature(module.training_step).parameters,
            "training_step(dataloader_iter)",
            "take a batch",
        ),
    ]:
        if is_refused:
            raise refusal(f"{name} is not supported under Spareline", hint)
    if is_sharded:
        _check_sharded(trainer)
    if not can_rename(io := in_foreground(trainer.strategy.checkpoint_io)):
        for callback in trainer.checkpoint_callbacks:
            if isinstance(callback, callbacks.ModelCheckpoint) and _overwrites(callback, trainer):
                raise refusal(
                    f"{type(io).__name__} writes in place, and a ModelCheckpoint uses a name more "
                    "than once, so a process that dies or pauses in a save could leave a torn or "
                    "an older model under it",
                    "put {step} into its filename and leave out save_last, or use Lightning's "
                    "own TorchCheckpointIO",
                )


def in_foreground(io: Any) -> Any:
    return (io.checkpoint_io or TorchCheckpointIO()) if isinstance(io, AsyncCheckpointIO) else io


def can_rename(io: Any) -> bool:
    """Whether a checkpoint is just the file at its path. Another writer may put it anywhere."""
    return all(
        getattr(getattr(io, name), "__func__", None) is getattr(TorchCheckpointIO, name)
        for name in ("save_checkpoint", "remove_checkpoint")
    )


def _overwrites(callback: callbacks.ModelCheckpoint, trainer: Any) -> bool:
    name = callback.filename or "{step}"
    by_epoch = callback.every_n_epochs and repr(trainer.val_check_interval) == "1.0"
    is_unique = "{step" in name or (by_epoch and "{epoch" in name) or callback.save_top_k == 0
    return not is_unique or bool(
        callback.save_last and "{step" not in callback.CHECKPOINT_NAME_LAST
    )


def check_prepared(trainer: Any, loader: Any) -> None:
    """Call it once the trainer has its data and its schedulers."""
    if len(trainer.optimizers) != 1 or type(trainer.optimizers[0]).__name__ == "_MockOptimizer":
        raise refusal("configure_optimizers gave no optimizer", "return one optimizer")
    for config in trainer.lr_scheduler_configs:
        if config.reduce_on_plateau:
            raise refusal(
                f"{type(config.scheduler).__name__} depends on a metric that not every host has",
                "use a schedule that depends only on the step",
            )
    if trainer.num_training_batches == math.inf:
        validates_by_epoch = trainer.enable_validation and trainer.val_check_batch == math.inf
        by_epoch = any(config.interval == "epoch" for config in trainer.lr_scheduler_configs)
        if trainer.max_epochs != -1 or validates_by_epoch or by_epoch:
            raise refusal(
                "max_epochs, validation or a scheduler counts epochs, but the stream has no "
                "length, and each group reaches its end at another step",
                "set limit_train_batches to the length of an epoch, or count in steps with "
                "max_steps and val_check_interval",
            )
    accumulation = trainer.accumulate_grad_batches
    intervals = {"limit_train_batches": trainer.num_training_batches}
    if trainer.enable_validation:
        intervals["val_check_interval"] = trainer.val_check_batch
    for name, batches in intervals.items():
        if batches != math.inf and batches % accumulation:
            raise refusal(
                f"{name} comes to {batches} batches, which ends in the middle of a step",
                f"give it as a multiple of accumulate_grad_batches, which is {accumulation}",
            )
    sampler = loader.sampler
    is_ordered = isinstance(sampler, SequentialSampler) or not getattr(sampler, "shuffle", True)
    is_limited = repr(trainer.limit_train_batches) != "1.0"
    if is_limited and is_ordered and not isinstance(loader.dataset, IterableDataset):
        raise refusal(
            "with limit_train_batches and without shuffling, Lightning repeats the first batches, "
            "but Spareline would go on through the dataset",
            "train on a Subset",
        )


def _check_sharded(trainer: Any) -> None:
    """A rank applies a step alone, so only Spareline itself can take a norm over all ranks."""
    module = trainer.lightning_module
    hooks: list[tuple[Any, type, str]] = [(module, LightningModule, "configure_gradient_clipping")]
    hooks += [(module, LightningModule, "on_before_optimizer_step")]
    hooks += [(each, Callback, "on_before_optimizer_step") for each in trainer.callbacks]
    names = [f"{type(o).__name__}.{hook}" for o, base, hook in hooks if overrides(o, base, hook)]
    if any(isinstance(each, callbacks.WeightAveraging) for each in trainer.callbacks):
        names.append("WeightAveraging")
    if names:
        raise refusal(
            f"{names[0]} is not supported for a sharded model",
            "remove it; to clip, use gradient_clip_val",
        )


def exclude_metrics(model: nn.Module) -> None:
    for module in model.modules():
        if isinstance(module, Metric):
            exclude_from_state(module)
