"""Refuses `divide_by` in a group that does not average its ranks' gradients.

The ranks' divisors are averaged. Those of such a script may be the ranks' own counts, which would
have to be added, or their total, or the loss may have been divided beforehand.
"""

import math
from contextlib import ExitStack
from typing import TYPE_CHECKING

import torch
from torch import Tensor, nn

from spareline.checks.probes import SAMPLED_ELEMENTS, TOLERANCE, Probes
from spareline.checks.requests import Passes
from spareline.encoding.tensors import spread
from spareline.heuristics import Check
from spareline.layout import local
from spareline.pytorch.torch_compat import fsdp_groups

if TYPE_CHECKING:
    from spareline.parallel.sharding import Sharding


def check_ranks_average(probes: Probes, model: nn.Module, sharding: "Sharding") -> Passes[None]:
    groups = [it for it in fsdp_groups(model) if it.parameters]
    # Experts are sharded over fewer ranks than have sent them tokens.
    widest = max((it.size for it in groups), default=1)
    ranks = max(widest, sharding.data.size)
    factors = {it.divisor for it in groups if it.size == widest} - {widest, ranks}
    if all(probes.gather(widest == 1)) and ranks > 1:
        computed, final = yield from _totals_of_a_pass(probes, model)
        if computed and math.isclose(final, computed * ranks, rel_tol=TOLERANCE):
            factors = {1}
    for factor in factors:
        Check.SUMMED_GRADIENTS.refuse(
            f"run.step() takes the mean of the ranks' divide_by, but their {ranks} gradients are "
            f"added up and divided by {factor:g}",
            "pass each rank's own sum of losses and count of tokens, and average the gradients: "
            "remove set_gradient_divide_factor, or divide by the group's size after the all_reduce",
        )


def _totals_of_a_pass(probes: Probes, model: nn.Module) -> Passes[tuple[float, ...]]:
    """The total of all that autograd has computed on all ranks, and that of their final `grad`."""
    computed: list[float] = []

    def note(gradient: Tensor | None) -> None:
        if gradient is not None:
            computed.append(_total(spread(local(gradient).detach().to_dense(), SAMPLED_ELEMENTS)))

    with ExitStack() as hooks:
        for parameter in (it for it in model.parameters() if it.requires_grad):
            hooks.enter_context(parameter.register_hook(torch.compiler.disable(note)))
        final = yield from probes.run_pass()
    return tuple(map(math.fsum, zip(*probes.gather([sum(computed), _total(final)]), strict=True)))


def _total(samples: Tensor) -> float:
    """With weights, because the gradients behind a softmax add up to zero."""
    weights = (torch.arange(len(samples), device="cpu") % SAMPLED_ELEMENTS).square().double().cos()
    return float(samples.cpu().double().nan_to_num(0, 0, 0) @ weights)
