"""Gives a loop that calls `zero_grad(set_to_none=False)` the zeros that plain PyTorch would keep.

There a parameter that has once had a gradient keeps one, so momentum and weight decay go on moving
it in a step that skips it. Here every pass begins without gradients. What tells every host alike
that a parameter has had one is its optimizer's state.

A plain script steps only the optimizer whose turn it is, and Spareline steps all. So an optimizer
that is idle in a pass must get no zeros.
"""

import ast
from collections.abc import Iterable, Iterator, Mapping, Sequence

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from spareline.heuristics import Check


class KeptZeros:
    def __init__(
        self,
        calls: Iterable[tuple[ast.Call, list[object], bool]],
        optimizers: Sequence[Optimizer],
        parameters: Mapping[str, Tensor],
    ) -> None:
        """`calls` has the calls of `zero_grad`, as `UnsavedVariables.calls` gives them."""
        kept: set[Tensor] = set()
        #: Whether no other call may set the gradients to `None`.
        self._is_sure = True
        #: The parameters whose zeros are not only kept in a branch with its own backward pass.
        self._always: set[Tensor] = set()
        self._may_take_turns = len(optimizers) > 1
        for call, owners, is_in_turn in calls:
            match [*call.args, *(it.value for it in call.keywords)]:
                case [ast.Constant(False)]:
                    pass
                case [] | [ast.Constant()]:
                    self._is_sure = False
                    continue
                case _:  # It depends on an option.
                    self._is_sure = False
            kept.update(own := set[Tensor]().union(*map(_parameters_of, owners or optimizers)))
            self._always.update(() if is_in_turn else own)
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
        optimizers = {it for _, _, it, _ in self._kept if self._may_take_turns}
        idle = {it for it in optimizers if all(p.grad is None for p in _parameters_of(it))}
        for name, parameter, optimizer, group in self._kept:
            if parameter.grad is not None or (optimizer in idle and parameter not in self._always):
                continue
            state = optimizer.state.get(parameter)
            has_had_one = bool(state and state.get("step", 1))
            is_plain_decay = type(optimizer) is torch.optim.SGD and not group["momentum"]
            is_sure = self._is_sure and optimizer not in idle
            if (has_had_one and not is_sure) or (is_plain_decay and group["weight_decay"]):
                Check.GRADIENT_EDITS.refuse(
                    f"the loop calls zero_grad(set_to_none=False), and `{name}` has no gradient "
                    "in this pass, so plain PyTorch may or may not update it",
                    "remove that call; to update the parameter in every step, add "
                    "`0 * parameter.sum()` to the loss",
                )
            elif has_had_one:
                parameter.grad = torch.zeros_like(parameter)


def in_branches_with_backward(nodes: Iterable[ast.AST]) -> Iterator[ast.AST]:
    for node in (it for it in nodes if isinstance(it, ast.If | ast.match_case)):
        for branch in node.body, getattr(node, "orelse", []):
            inside = [each for statement in branch for each in ast.walk(statement)]
            if any(isinstance(it, ast.Attribute) and it.attr == "backward" for it in inside):
                yield from inside


def _parameters_of(owner: object) -> list[Tensor]:
    if isinstance(owner, nn.Module):
        return list(owner.parameters())
    return [each for group in getattr(owner, "param_groups", ()) for each in group["params"]]
