"""Load balancing for mixture-of-experts models, over the tokens of all replica groups.

torchtitan counts each expert's tokens in a buffer. A hook of its optimizer container then sums the
counts over all ranks, and moves the experts' biases. Here the counts travel with the gradient
instead, and the same hook runs at the commit, on their sum.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping
from types import SimpleNamespace
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torchtitan.models.common.aux_loss import AuxLoss, register_aux_loss_zero_hook
from torchtitan.models.common.moe.moe import (
    TokenChoiceTopKRouter,
    register_moe_load_balancing_hook,
)
from torchtitan.training_engine import TrainingEngine

from spareline.errors import refusal
from spareline.integrations.torchtitan import qk_clip
from spareline.pytorch import torch_compat

_AUX_LOSS = "aux_loss"
#: Describes a rank with nobody to sum with, so that torchtitan's hook calls no collective.
_ALONE = SimpleNamespace(ep_enabled=False, tp=1, get_optional_mesh=lambda _: None)


class LoadBalancing:
    """Does nothing for a dense model."""

    def __init__(self, engine: TrainingEngine) -> None:
        self._context = engine.parallelism_context
        modules = [module for part in engine.model_parts for module in part.modules()]
        self._routers = [each for each in modules if isinstance(each, TokenChoiceTopKRouter)]
        self._aux_losses: dict[tuple[str, str], list[Any]] = defaultdict(list)
        for each in modules:
            if isinstance(each, AuxLoss):
                self._aux_losses[each.metric_name, each.reduce_mesh].append(each)
        pipeline = self._context.get_optional_mesh("pp")
        self._stage = 0 if pipeline is None else pipeline.get_local_rank()
        self._bias_updates: list[Callable[[], object]] = []
        hooks = _hooks_of(engine.optim.optimizers)
        self.qk_clip = qk_clip.QkClip(engine, hooks, self._stage)
        if register_moe_load_balancing_hook.__name__ in hooks:
            collector = SimpleNamespace(register_step_pre_hook=self._bias_updates.append)
            register_moe_load_balancing_hook(collector, engine.model_parts, _ALONE)

    def take_stats(self) -> dict[str, Tensor]:
        """What this pass has counted in the layers of this stage, summed over the stage's ranks."""
        stats = {}
        if self._routers:
            loads = torch.cat(self._counters()).long()
            torch_compat.foreach_zero_(self._counters())
            # With expert parallelism the tensor-parallel ranks route different tokens.
            if self._context.ep_enabled and self._context.tp > 1:
                dist.all_reduce(loads, group=self._context.get_dense_tp_mesh().get_group())
            stats[f"expert_loads/{self._stage}"] = self._sum(loads, "loss")
        for (name, mesh), losses in self._aux_losses.items():
            values = torch.stack([each.instance_acc for each in losses])
            stats[f"{_AUX_LOSS}/{name}/{mesh}/{self._stage}"] = self._sum(values, mesh)
            for each in losses:
                each._reset_accumulators()
        return stats

    def update_biases(self, stats: Mapping[str, Any]) -> None:
        """Runs at each commit, with the statistics of all groups."""
        if self._bias_updates:
            counters = self._counters()
            loads = stats[f"expert_loads/{self._stage}"].to(counters[0].dtype)
            torch_compat.foreach_copy_(counters, loads.split([len(each) for each in counters]))
            for update in self._bias_updates:
                update()

    def _counters(self) -> list[Tensor]:
        return [router.tokens_per_expert_E for router in self._routers]

    def _sum(self, values: Tensor, mesh_name: str) -> Tensor:
        if (mesh := self._context.get_optional_mesh(mesh_name)) is not None:
            dist.all_reduce(values, group=mesh.get_group())
        return values


def aux_loss_metrics(stats: Mapping[str, Any], divisor: float) -> dict[str, float]:
    """Each auxiliary loss as torchtitan logs it: the mean over the layers of all stages."""
    layers: dict[str, list[float]] = defaultdict(list)
    for key, values in stats.items():
        if key.startswith(f"{_AUX_LOSS}/"):
            layers[key.split("/")[1]] += values.tolist()
    return {f"{name}/mean": sum(each) / len(each) / divisor for name, each in layers.items()}


def _hooks_of(container: Any) -> set[str]:
    """The names of the functions that registered the container's hooks. Refuses unknown ones.

    Spareline steps the optimizers inside the container, so the container's hooks never run.
    """
    hooks = torch_compat.step_hooks(container)
    names = {getattr(each, "__qualname__", repr(each)).split(".<")[0] for each in hooks}
    known = {register_moe_load_balancing_hook.__name__, register_aux_loss_zero_hook.__name__}
    for name in sorted(names - known - {qk_clip.HOOK}):
        raise refusal(
            f"the optimizer hook of `{name}` is not supported, because it may need values from "
            "the forward passes of all groups",
            "if it needs only parameters and gradients, register it on the optimizers inside the "
            "container",
        )
    return names
