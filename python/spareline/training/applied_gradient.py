"""Lets `on_step` read the gradient that has just been applied, as it could in plain PyTorch.

Most updates never set `grad`, and few scripts read it there. So each one is made on demand.
"""

import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from typing import Any

import torch
from torch import Tensor

import spareline

(_TORCH,) = torch.__path__
#: To convert or copy a module needs no gradient, but `torch.nn.utils` takes norms.
_BLIND, _SEEING = (f"{_TORCH}/", f"{spareline.__path__[0]}/"), f"{_TORCH}/nn/utils/"
_OWN: Any = Tensor.grad


def applied_to(parameter: Tensor) -> Any:
    """What the script finds as `grad`. Call it in `on_step`."""
    return vars(Tensor)["grad"].of(parameter)


class AppliedGradient:
    """Hides the `grad` that `Tensor` inherits. `read` gives the gradients, without `factor`."""

    def __init__(
        self,
        parameters: Sequence[Tensor],
        read: Callable[[], Sequence[Tensor | None]],
        factor: Tensor | None = None,
    ) -> None:
        self._parameters, self._read, self._factor = parameters, read, factor
        self._made: dict[int, Tensor | None] = {}

    @contextmanager
    def shown(self) -> Iterator[None]:
        type.__setattr__(Tensor, "grad", self)
        try:
            yield
        finally:
            del Tensor.grad

    @cached_property
    def _views(self) -> dict[int, Tensor | None]:
        return dict(zip(map(id, self._parameters), self._read(), strict=True))

    def __get__(self, tensor: Tensor | None, _: type | None = None) -> Any:
        if tensor is None:
            return _OWN
        file = (caller := sys._getframe(1).f_code).co_filename
        is_blind = file.startswith(_BLIND) and not file.startswith(_SEEING)
        is_blind &= caller.co_name != "zero_grad"
        return _OWN.__get__(tensor) if is_blind else self.of(tensor)

    def of(self, tensor: Tensor) -> Any:
        if (own := _OWN.__get__(tensor)) is not None:
            return own
        if (key := id(tensor)) not in self._made and (view := self._views.get(key)) is not None:
            # It is a copy, because the host still reads that memory, and will reuse it.
            self._made[key] = view * (1.0 if self._factor is None else float(self._factor))
        return self._made.get(key)

    def __set__(self, tensor: Tensor, gradient: Tensor | None) -> None:
        self._made[id(tensor)] = None
        _OWN.__set__(tensor, gradient)

    def __delete__(self, tensor: Tensor) -> None:
        self.__set__(tensor, None)
