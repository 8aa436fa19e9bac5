"""What Megatron's expert layers keep from one pass to the next."""

from collections.abc import Sequence
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
from megatron.core import parallel_state
from torch import Tensor

from spareline import Commit
from spareline.errors import refusal


def reset_shared_experts(chunks: Sequence[Any]) -> None:
    """Overlapped ones note how far their layer has got, and would refuse the next pass."""
    for module in (it for chunk in chunks for it in chunk.modules()):
        if (state := getattr(module, "_overlap_state", None)) is not None:
            held = [it for it in vars(module) if it.startswith("cached_") or it == "gate_score"]
            vars(module).update(dict.fromkeys(held), _overlap_state=type(state).IDLE)


class GlobalAuxLoss:
    """Megatron's loss over the global batch's loads, of which a pass sees only its own group's."""

    def __init__(self, chunks: Sequence[Any], groups: int, *, is_allowed: bool) -> None:
        modules = (it for chunk in chunks for it in chunk.modules())
        self._routers = [it for it in modules if getattr(it, "ga_steps", None) is not None]
        self.expert_counts = {it.config.num_moe_experts for it in self._routers}
        if self._routers and groups > 1 and not is_allowed:
            raise refusal(
                "moe_router_load_balancing_type has 'global_aux_loss', which needs the loads of "
                "all groups during the forward pass, and would see only its own group's",
                "to accept that, pass count_experts_per_group=True; docs/MEGATRON.md has the "
                "measured difference",
            )
        for router in self._routers:
            router.get_aux_loss_coeff = partial(_coefficient, router, groups)

    def clear(self) -> None:
        """A pass that was cut short has left its loads behind."""
        for router in self._routers:
            router.reset_global_aux_loss_tracker()


def _coefficient(router: Any, groups: int, kind: str) -> float:
    """Megatron gives each data-parallel rank its share of this loss, and then averages over them.

    So the gradient falls with their number, of which it sees only one group's.
    """
    usual: float = type(router).get_aux_loss_coeff(router, kind)
    return usual / groups if kind == "global_aux_loss" else usual


class ExpertBiases:
    """Megatron moves a router's bias by one group's loads. It must follow those of all groups."""

    def __init__(self, chunks: Sequence[Any]) -> None:
        modules = (module for chunk in chunks for module in chunk.modules())
        routers = [it for it in modules if getattr(it, "expert_bias", None) is not None]
        self._routers = [it for it in routers if not getattr(it, "frozen_expert_bias", False)]
        for router in routers:
            router._maintain_float32_expert_bias()  # The first pass would replace the buffer.
        self._name = f"tokens_per_expert/{parallel_state.get_pipeline_model_parallel_rank()}"

    def clear_loads(self) -> None:
        for router in self._routers:
            router.local_tokens_per_expert.zero_()

    def take_loads(self) -> dict[str, Tensor]:
        """The `stats` of this pass. Megatron then finds no loads, and leaves the biases alone."""
        if not self._routers:
            return {}
        # Without loads, the bias of a router in eval mode stays as it is.
        loads = torch.stack(
            [it.local_tokens_per_expert * it.training for it in self._routers]
        ).long()
        self.clear_loads()
        # Of the tensor-parallel ranks, `stats` count only the first.
        dist.all_reduce(loads, group=parallel_state.get_tensor_model_parallel_group())
        return {self._name: loads}

    def update(self, commit: Commit) -> None:
        if self._routers:
            loads = commit.stats[self._name]
            signs = (loads.sum(-1, keepdim=True) - loads * loads.shape[-1]).sign()
            for router, sign in zip(self._routers, signs, strict=True):
                router.expert_bias.add_(sign * router.config.moe_router_bias_update_rate)
