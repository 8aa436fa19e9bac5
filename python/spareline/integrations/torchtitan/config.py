"""What becomes of each setting of a torchtitan recipe: it is kept, translated or refused."""

import logging
from collections.abc import Iterator
from typing import Any

from torchtitan.components import data
from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.components.checkpointer.torch_checkpointing import TorchCheckpointingManager
from torchtitan.components.data.collators import TextCollator
from torchtitan.components.data.text_datasets import TextProcessor
from torchtitan.distributed.cuda_graph import cuda_graphs_supported
from torchtitan.models.common.aux_loss import AuxLoss
from torchtitan.models.common.linear.async_linear import (
    AsyncColumnParallelLinear,
    AsyncRowParallelLinear,
)
from torchtitan.models.common.moe.moe import BatchWiseLoadBalanceLoss, QuantileBalancedTopKRouter
from torchtitan.models.common.moe.token_dispatcher import (
    DeepEPTokenDispatcher,
    HybridEPTokenDispatcher,
)
from torchtitan.trainer import Trainer

from spareline.errors import refusal
from spareline.parallel import replica_group
from spareline.parallel.kinds import ProcessGroups, native_groups_for

#: These keep a communicator, or the memory of other ranks.
_NATIVE_MODULES: list[Any] = [
    DeepEPTokenDispatcher,
    HybridEPTokenDispatcher,
    AsyncColumnParallelLinear,
    AsyncRowParallelLinear,
]
#: Parts of a model that are refused, with the reason and the remedy.
_REFUSED_MODULES: list[tuple[Any, str, str]] = [
    (
        QuantileBalancedTopKRouter,
        "its histograms are not summed over the groups",
        "use TokenChoiceTopKRouter",
    ),
]

_log = logging.getLogger(__name__)


def check(config: Trainer.Config) -> None:
    """Refuses a recipe that would train differently under Spareline, before the host joins."""
    for setting, reason, remedy in _unsupported(config):
        raise refusal(f"{setting} is not supported, because {reason}", remedy)


def process_groups(config: Trainer.Config) -> ProcessGroups | None:
    """`None` if the recipe can do with either kind."""
    return next(map(native_groups_for, _needs_native_groups(config)), None)


def check_objectives(config: Trainer.Config) -> None:
    """Refuses losses that may count other tokens than the main one, in however rare a batch."""
    loader = config.dataloader
    if loader.num_mtp_layers > 0:
        cause = "the multi-token losses count other tokens than the main loss"
    elif any(config.model.traverse(AuxLoss.Config)) and (part := next(_may_mask(loader), None)):
        cause = (
            f"the loader's {part} may leave tokens out of the main loss that the auxiliary loss "
            "counts"
        )
    else:
        return
    raise refusal(
        f"{cause}, so they cannot be normalized over all groups as in plain torchtitan",
        "to make each a mean within its group, which is exact if they count the same tokens, "
        "return with_spareline(config, normalize_losses_per_group=True) from the recipe",
    )


def experts_counted_per_group(config: Any, groups: int) -> set[int]:
    """The numbers of experts in the losses that go by one group's loads, if the user allows it."""
    found = {name: it for name, it, *_ in config.model.traverse(BatchWiseLoadBalanceLoss.Config)}
    for name in found if groups > 1 else ():
        cause = f"the BatchWiseLoadBalanceLoss at model.{name} needs the loads of all groups"
        if not config.count_experts_per_group:
            raise refusal(
                f"{cause} during the forward pass, and would see only its own group's",
                "to accept that, return with_spareline(config, count_experts_per_group=True) from "
                "the recipe; docs/TORCHTITAN.md has the measured difference",
            )
        if is_balanced():
            raise refusal(
                f'{cause}, and with global_batch = "balanced" a fault would change which it sees',
                'set global_batch to "constant"',
            )
    return {it.num_experts for it in found.values()}


def _may_mask(config: Any) -> Iterator[str]:
    """The parts of a loader that are not known to give a label to every token but padding."""
    kind = type(config)
    if kind is data.GrainDataLoader.Config:
        parts = [config.dataset, config.collator]
    elif kind in (data.ConcatThenSplitPackingConfig, data.FirstFitPackingConfig):
        parts = [config.dataset]
    elif kind is data.DatasetMixConfig:
        parts = [each.dataset for each in config.datasets]
    elif kind is data.DatasetConcatConfig:
        parts = config.datasets
    elif kind is data.SingleDatasetConfig:
        parts = [config.processor or config.source]
    else:
        parts = []
        if kind not in (TextProcessor.Config, TextCollator.Config):
            yield kind.__qualname__
    for part in parts:
        yield from _may_mask(part)


def for_one_group(config: Trainer.Config, groups: int, run_seed: int) -> None:
    """Changes a recipe for the whole run into one for each of its replica groups."""
    parallelism, training = config.parallelism, config.training
    if (replicas := parallelism.data_parallel_replicate_degree) not in (1, groups):
        raise refusal(
            f"parallelism.data_parallel_replicate_degree is {replicas}, but the run has {groups} "
            "replica groups, which take the place of that dimension",
            f"set it to {groups} or to 1, or start the run with --groups {replicas}",
        )
    parallelism.data_parallel_replicate_degree = 1

    if (tokens := training.num_tokens_per_train_step) > 0:
        if tokens % groups:
            raise refusal(
                f"training.num_tokens_per_train_step is {tokens}, which {groups} replica groups "
                "cannot share equally",
                "choose a multiple of the number of groups",
            )
        training.num_tokens_per_train_step = tokens // groups

    if config.debug.seed is None:
        # torchtitan would draw a seed in each group, and the groups would build different models.
        config.debug.seed = run_seed

    if _has_graphs(config) and not training.cuda_graph_per_microbatch_group and is_balanced():
        _log.warning(
            'CUDA graphs are off, because global_batch = "balanced" changes the number of '
            "micro-batches; set training.cuda_graph_per_microbatch_group to keep them"
        )
        training.disable_cuda_graphs = True

    if (checkpointer := config.checkpointer) is not None:
        if not checkpointer.load_only:
            _log.warning(
                "Spareline's checkpoints replace those of checkpointer.interval, so torchtitan "
                "only loads the first checkpoint and exports the final weights"
            )
        if not (checkpointer.load_only or checkpointer.last_save_model_only):
            _log.warning(
                "torchtitan's last checkpoint will have all but the data loaders' states; for one "
                "that has those too, use `python -m spareline.convert torchtitan`"
            )
        checkpointer.keep_latest_k = 0
        if isinstance(checkpointer, CheckpointManager.Config):
            checkpointer.async_mode = "disabled"
        else:
            checkpointer.load_only = True  # To save, it needs a store that proxies do not have.


def _needs_native_groups(config: Trainer.Config) -> Iterator[str]:
    for module in _NATIVE_MODULES:
        for name, *_ in config.model.traverse(module.Config):
            yield f"the {module.__name__} at model.{name}"
    if config.parallelism.fsdp_symm_mem_scope is not None:
        yield "parallelism.fsdp_symm_mem_scope"
    if config.dist_moe_runtime is not None:
        yield "dist_moe_runtime"
    if _has_graphs(config):
        yield "training.disable_cuda_graphs=False"


def _has_graphs(config: Trainer.Config) -> bool:
    return not config.training.disable_cuda_graphs and bool(cuda_graphs_supported())


def is_balanced() -> bool:
    return (group := replica_group.current()) is not None and group.slot.is_balanced


def _unsupported(config: Trainer.Config) -> Iterator[tuple[str, str, str]]:
    yield from _unsupported_in_update(config.optim)
    if config.checkpointer is not None:
        yield from _unsupported_in_checkpointer(config.checkpointer)
    for module, reason, remedy in _REFUSED_MODULES:
        for name, *_ in config.model.traverse(module.Config):
            yield f"the {module.__name__} at model.{name}", reason, remedy
    if config.training.enable_cpu_offload:
        yield (
            "training.enable_cpu_offload",
            "a host keeps its parameters and buffers on one device",
            "turn it off, and shard over more ranks",
        )
    if config.comm.backend != "default":
        yield (
            f"comm.backend={config.comm.backend!r}",
            "a run needs real ranks",
            "run it with plain torchtitan",
        )
    if config.create_seed_checkpoint:
        yield (
            "create_seed_checkpoint",
            "it trains nothing",
            "create the checkpoint with plain torchtitan",
        )
    if config.sdc_replayer is not None:
        yield (
            "sdc_replayer",
            "a replacement rank would replay other steps than the rest of its group",
            "set it to None",
        )
    if not getattr(config.dataloader, "repeat", True):
        yield (
            "dataloader.repeat=False",
            "the groups would run out of data at different steps",
            "set it to True, and limit training.steps",
        )


def _unsupported_in_update(optim: Any) -> Iterator[tuple[str, str, str]]:
    if optim.max_norm == 0:
        yield "optim.max_norm=0", "it makes every gradient zero", 'use float("inf") not to clip'
    if optim.ema is not None:
        yield (
            "optim.ema",
            "its sharded averages would not be part of the run's state",
            "set it to None, and average exported checkpoints",
        )


def _unsupported_in_checkpointer(checkpointer: Any) -> Iterator[tuple[str, str, str]]:
    if not issubclass(checkpointer._owner, CheckpointManager | TorchCheckpointingManager):
        yield (
            f"the {checkpointer._owner.__name__} at checkpointer",
            "Spareline does not know where it keeps the loaders' states",
            "use CheckpointManager.Config or TorchCheckpointingManager.Config",
        )
    begins_whole = checkpointer.load_step > 0 or not checkpointer.initial_load_model_only
    if checkpointer.exclude_from_loading and not begins_whole:
        yield (
            "checkpointer.exclude_from_loading",
            "a run resumes with all of its state",
            "change the schedule with --new-settings; to leave states out of the checkpoint that a "
            "new run begins with, also set load_step or initial_load_model_only=False",
        )
    if checkpointer.enable_first_step_checkpoint and not checkpointer.load_only:
        yield (
            "checkpointer.enable_first_step_checkpoint",
            "torchtitan saves only after the last step",
            "turn it off, and save when you want to with `spareline checkpoint save`",
        )
    if checkpointer.purge_exempt is not None and not checkpointer.load_only:
        yield (
            "checkpointer.purge_exempt",
            "it would not keep any of Spareline's checkpoints",
            "set it to None, and set the run's pin_checkpoint_every_steps",
        )
