"""Gives a loop that calls `zero_grad(set_to_none=False)` the zeros that plain PyTorch would keep.

There a parameter that has once had a gradient keeps one, so momentum and weight decay go on moving
it in a step that skips it. Here every pass begins without gradients. What tells every host alike
that a parameter has had one is its optimizer's state.
"""

import ast
from collections.abc import Iterable, Mapping, Sequence

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from spareline.heuristics import Check


class KeptZeros:
    def __init__(
        self,
        calls: Iterable[tuple[ast.Call, list[object]]],
        optimizers: Sequence[Optimizer],
        parameters: Mapping[str, Tensor],
    ) -> None:
        """`calls` has each call of `zero_grad` in the source, with what it may be called on."""
        kept: set[Tensor] = set()
        #: Whether no other call may set the gradients to `None`.
        self._is_sure = True
        for call, owners in calls:
            match [*call.args, *(it.value for it in call.keywords)]:
                case [ast.Constant(False)]:
                    kept.update(*map(_parameters_of, owners or optimizers))
                case [] | [ast.Constant()]:
                    self._is_sure = False
                case _:  # It depends on an option.
                    kept.update(*map(_parameters_of, owners or optimizers))
                    self._is_sure = False
        self._kept = [
            (name, parameter, optimizer, group)
            for optimizer in (optimizers if kept else ())
            for group in optimizer.param_groups
            for members in [kept.intersection(group["params"])]
            for name, parameter in parameters.items()
            if parameter in members
        ]

    @property
    def parameters(self) -> list[Tensor]:
        return [parameter for _, parameter, *_ in self._kept]

    def fill(self) -> None:
        """Call it at the end of a pass."""
        for name, parameter, optimizer, group in self._kept:
            if parameter.grad is not None:
                continue
            state = optimizer.state.get(parameter)
            has_had_one = bool(state and state.get("step", 1))
            is_plain_decay = type(optimizer) is torch.optim.SGD and not group["momentum"]
            if (has_had_one and not self._is_sure) or (is_plain_decay and group["weight_decay"]):
                Check.GRADIENT_EDITS.refuse(
                    f"the loop calls zero_grad(set_to_none=False), and `{name}` has no gradient "
                    "in this pass, so plain PyTorch may or may not update it",
                    "remove that call; to update the parameter in every step, add "
                    "`0 * parameter.sum()` to the loss",
                )
            elif has_had_one:
                parameter.grad = torch.zeros_like(parameter)


def _parameters_of(owner: object) -> list[Tensor]:
    if isinstance(owner, nn.Module):
        return list(owner.parameters())
    return [each for group in getattr(owner, "param_groups", ()) for each in group["params"]]
