"""What becomes of each setting of a torchtitan recipe: it is kept, translated or refused."""

import logging
from collections.abc import Iterator
from typing import Any

from torchtitan.components.optim.optim import GradientClipper, Optim
from torchtitan.components.optim.optimizer import OptimizersContainer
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

_CANNOT_RECONNECT = "its connections cannot be made again when a rank is replaced"
_USE_ALL_TO_ALL = "use AllToAllTokenDispatcher"
_NO_ASYNC_TP = "leave out AsyncTensorParallelTransform"
#: Parts of a model that are refused, with the reason and the remedy.
_REFUSED_MODULES: list[tuple[Any, str, str]] = [
    (DeepEPTokenDispatcher, _CANNOT_RECONNECT, _USE_ALL_TO_ALL),
    (HybridEPTokenDispatcher, _CANNOT_RECONNECT, _USE_ALL_TO_ALL),
    (AsyncColumnParallelLinear, _CANNOT_RECONNECT, _NO_ASYNC_TP),
    (AsyncRowParallelLinear, _CANNOT_RECONNECT, _NO_ASYNC_TP),
    (
        BatchWiseLoadBalanceLoss,
        "it needs the expert loads of all groups during the forward pass",
        "use MicrobatchWiseLoadBalanceLoss",
    ),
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

    if not training.disable_cuda_graphs:
        _log.warning("CUDA graphs are off, because they would replay a lost rank's connections")
    training.disable_cuda_graphs = True
    training.cuda_graph_per_microbatch_group = config.optim.enable_cuda_graph = False

    if (checkpointer := config.checkpointer) is not None:
        if not checkpointer.load_only:
            _log.warning(
                "Spareline's checkpoints replace those of checkpointer.interval, so torchtitan "
                "only loads the initial weights and exports the final ones"
            )
        checkpointer.keep_latest_k, checkpointer.async_mode = 0, "disabled"


def _unsupported(config: Trainer.Config) -> Iterator[tuple[str, str, str]]:
    yield from _unsupported_in_update(config.optim)
    if config.checkpointer is not None:
        yield from _unsupported_in_checkpointer(config.checkpointer)
    for module, reason, remedy in _REFUSED_MODULES:
        for name, *_ in config.model.traverse(module.Config):
            yield f"the {module.__name__} at model.{name}", reason, remedy
    if config.parallelism.fsdp_symm_mem_scope is not None:
        yield "parallelism.fsdp_symm_mem_scope", _CANNOT_RECONNECT, "set it to None"
    if config.dist_moe_runtime is not None:
        yield "dist_moe_runtime", _CANNOT_RECONNECT, _USE_ALL_TO_ALL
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
    """Spareline clips and steps the optimizers itself, so code that replaces that would not run."""
    for name, config, standard, methods in [
        ("optim", optim, Optim, ["step", "_update"]),
        ("optim.optimizer", optim.optimizer, OptimizersContainer, ["step"]),
        ("optim.gradient_clipper", optim.gradient_clipper, GradientClipper, ["clip_grad_norm_"]),
    ]:
        if any(getattr(config._owner, each) is not getattr(standard, each) for each in methods):
            yield (
                f"the {config._owner.__name__} at {name}",
                "Spareline clips the gradient and steps the optimizers itself",
                f"use torchtitan's {standard.__name__}",
            )
    if optim.max_norm == 0:
        yield "optim.max_norm=0", "it makes every gradient zero", 'use float("inf") not to clip'
    if optim.ema is not None:
        yield (
            "optim.ema",
            "its sharded averages would not be part of the run's state",
            "set it to None, and average exported checkpoints",
        )


def _unsupported_in_checkpointer(checkpointer: Any) -> Iterator[tuple[str, str, str]]:
    if checkpointer.load_step > 0:
        yield (
            "checkpointer.load_step",
            "a run resumes from Spareline's own checkpoints",
            "give that step's folder as checkpointer.initial_load_path, to start from its weights",
        )
    if checkpointer.initial_load_path and not checkpointer.initial_load_model_only:
        yield (
            "checkpointer.initial_load_model_only=False",
            "a new run takes only the weights from a torchtitan checkpoint",
            "set it to True",
        )
    if not (checkpointer.last_save_model_only or checkpointer.load_only):
        yield (
            "checkpointer.last_save_model_only=False",
            "the optimizer and the data positions are saved in Spareline's own checkpoints",
            "set it to True",
        )
