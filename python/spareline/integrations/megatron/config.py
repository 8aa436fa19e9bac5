"""Refuses, by name, each of Megatron's settings that a run could not honour."""

from collections.abc import Mapping, Sequence
from typing import Any

from megatron.core.distributed import DistributedDataParallel
from megatron.core.optimizer import ChainedOptimizer, MegatronOptimizer
from megatron.core.optimizer.layer_wise_optimizer import LayerWiseDistributedOptimizer

from spareline.data.microbatches import OR_CONSTANT
from spareline.errors import refusal
from spareline.parallel.kinds import native_groups_for

_LOSS_SCALE = "a loss scale would follow one group's gradients; train in bfloat16"
_QUANTIZED = "quantized weights cannot be filled from their masters without a collective"
_OVERFLOW = "only Megatron's own loop repeats a pass whose tokens did not fit"
_ONE_GROUP = "it would see only one group's tokens"
_ONE_NORM = "the run clips all gradients by one norm"
_ALONE = "a rank must be able to update without the others"
_LAYER_SHARDED = 'it would take a shard for the whole matrix; "duplicated" is the same update'

_OPTIMIZERS = "adam", "sgd", "muon"

# Unless these have their defaults, they need native process groups.
_NATIVE = "cuda_graph_impl", "tp_comm_overlap", "symmetric_ar_type", "use_ring_exchange_p2p"

# These must have their defaults.
_OF_MODEL = {
    "fp16": _LOSS_SCALE,
    "fp8_param": _QUANTIZED,
    "fp4_param": _QUANTIZED,
    "moe_expert_rank_capacity_factor": _OVERFLOW,
    "moe_paged_stash": _OVERFLOW,
    "moe_megakernel_backend": "Spareline does not know where that kernel keeps its weights",
    "gtp_weight_remat_size": "its prefetches cannot be reset after a fault",
    "expert_gtp_weight_remat_size": "its prefetches cannot be reset after a fault",
    "qk_clip": _ONE_GROUP,
    "mtp_detach_heads": _ONE_NORM,
}
_OF_DDP = {
    "fp8_param_gather": _QUANTIZED,
    "fp4_param_gather": _QUANTIZED,
    "grad_buffer_offload": "the gradients must stay in their memory",
}
_OF_OPTIMIZER = {
    "fp16": _LOSS_SCALE,
    "loss_scale": _LOSS_SCALE,
    "optimizer_cpu_offload": "that optimizer keeps its state where it would not be saved",
    "use_precision_aware_optimizer": "that optimizer reads no `grad`, and has masters of its own",
    "overlap_param_gather_with_optimizer_step": _ALONE,
    "embedding_min_norm": _ALONE,
    "dsa_indexer_clip_grad": _ONE_NORM,
    "grad_norm_skip_threshold": "every committed step is applied",
    "log_num_zeros_in_grad": "nothing would count them",
}


def check_model(chunks: Sequence[Any]) -> None:
    for chunk in chunks:
        if not isinstance(chunk, DistributedDataParallel):
            raise refusal(
                f"the model is a {type(chunk).__name__}",
                "wrap each chunk in megatron.core.distributed.DistributedDataParallel",
            )
        config = chunk.config
        _check(config, _OF_MODEL)
        _check(chunk.ddp_config, _OF_DDP)
        _check_process_groups(config, chunk.ddp_config)
        if config.fp8 and config.fp8_recipe == "delayed":
            _refuse(config, "fp8_recipe", "its history of scales would not be saved")
        if "quantile_balancing" in config.moe_router_load_balancing_type:
            _refuse(config, "moe_router_load_balancing_type", _ONE_GROUP)
        if config.finalize_model_grads_func is None:
            raise refusal(
                "finalize_model_grads_func is not set, so the schedule would reduce no gradient",
                "set it to finalize_model_grads in the model's config, and remove your own call",
            )


def check_balanced(config: Any, together: int) -> None:
    """For a run that shares out micro-batches, always `together` of them at a time."""

    def refuse(name: str, reason: str, hint: str) -> None:
        cause = f'global_batch is "balanced", but {name} is {getattr(config, name)!r}, {reason}'
        raise refusal(cause, f"{hint}, {OR_CONSTANT}")

    if not config.calculate_per_token_loss:
        refuse(
            "calculate_per_token_loss",
            "so a group with more micro-batches would give each of them less weight",
            "turn it on",
        )
    for name in "hidden_dropout", "attention_dropout", "moe_input_jitter_eps":
        if getattr(config, name):
            refuse(name, "whose random numbers would depend on which groups are out", "turn it off")
    if config.cuda_graph_impl != "none":
        refuse("cuda_graph_impl", "whose graphs are for one number of them", "turn it off")
    if "global_aux_loss" in config.moe_router_load_balancing_type:
        name = "moe_router_load_balancing_type"
        refuse(name, "whose loads would depend on which groups are out", 'use "seq_aux_loss"')
    size = config.microbatch_group_size_per_vp_stage
    if config.virtual_pipeline_model_parallel_size and together % size:
        refuse(
            "virtual_pipeline_model_parallel_size",
            f"and that schedule takes {size} micro-batches at a time",
            f"train on a spareline.Stream(..., together={size})",
        )


def chained_in(optimizer: Any) -> list[Any]:
    if not isinstance(optimizer, MegatronOptimizer):
        raise refusal(
            f"the optimizer is a {type(optimizer).__name__}", "build it by get_megatron_optimizer"
        )
    if type(optimizer) is LayerWiseDistributedOptimizer:
        if optimizer.config.layer_wise_param_layout != "padded":
            _refuse(optimizer.config, "layer_wise_param_layout", "it gathers through the gradients")
    elif type(optimizer) is not ChainedOptimizer:
        return [optimizer]
    return [it for each in optimizer.chained_optimizers for it in chained_in(each)]


def checked_optimizers(optimizer: Any) -> list[Any]:
    """Those that are chained in it."""
    chained = chained_in(optimizer)
    for each in chained:
        _check(each.config, _OF_OPTIMIZER)
        if isinstance(each, ChainedOptimizer) or each.config.optimizer not in _OPTIMIZERS:
            _refuse(each.config, "optimizer", "only Adam, SGD and Muon are supported")
        if each.config.muon_tp_mode == "layer_sharded":
            _refuse(each.config, "muon_tp_mode", _LAYER_SHARDED)
        if each.config.clip_grad != chained[0].config.clip_grad:
            _refuse(each.config, "clip_grad", "another optimizer of the chain has another")
    return chained


def _check_process_groups(config: Any, ddp_config: Any) -> None:
    names = [it for it in _NATIVE if getattr(config, it) != getattr(type(config), it)]
    names += ["moe_token_dispatcher_type"] * (config.moe_token_dispatcher_type == "flex")
    for name in names + ["nccl_ub"] * ddp_config.nccl_ub:
        native_groups_for(name)


def _check(config: Any, reasons: Mapping[str, str]) -> None:
    for name, reason in reasons.items():
        if getattr(config, name) != getattr(type(config), name):
            _refuse(config, name, reason)


def _refuse(config: Any, name: str, reason: str) -> None:
    raise refusal(
        f"{type(config).__name__}.{name} is {getattr(config, name)!r}, but {reason}",
        "change that setting; docs/MEGATRON.md lists what is supported",
    )
