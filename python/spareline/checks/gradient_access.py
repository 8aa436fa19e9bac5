"""Shows when a script gets hold of a parameter's gradient, which it must do to change it."""

import sys
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor

import spareline
from spareline.pytorch import torch_compat

_FSDP = f"{torch.__path__[0]}/distributed/fsdp/"
#: This code hands no gradient to the script, and changes one only as autograd would.
_TRUSTED = (f"{spareline.__path__[0]}/", _FSDP)

#: It gets the parameter, and the file of the code that is about to get or set its gradient.
OnAccess = Callable[[Tensor, str], None]
#: FSDP2 is about to add to this parameter's gradient, for which it calls no hook beforehand.
OnFsdp = Callable[[Tensor], None]


class GradientAccess:
    def __init__(self, parameter_ids: Container[int], on_access: OnAccess, on_fsdp: OnFsdp) -> None:
        on_access, on_fsdp = torch.compiler.disable(on_access), torch.compiler.disable(on_fsdp)
        torch_compat.never_compile(_Attribute.__get__, _Attribute.__set__, _Attribute.__delete__)
        self._attributes = {
            name: _Attribute(getattr(Tensor, name), parameter_ids, on_access, on_fsdp)
            for name in torch_compat.GRADIENT_ATTRIBUTES
        }

    @contextmanager
    def shown(self) -> Iterator[None]:
        """Outside this block `grad` is PyTorch's own attribute, so an update pays nothing."""
        for name, attribute in self._attributes.items():
            setattr(Tensor, name, attribute)
        try:
            yield
        finally:
            for name, attribute in self._attributes.items():
                if vars(Tensor).get(name) is attribute:
                    delattr(Tensor, name)


class _Attribute:
    """Hides the `grad` that `Tensor` inherits. Who asks the class for it still gets that one."""

    def __init__(
        self, inherited: Any, parameter_ids: Container[int], on_access: OnAccess, on_fsdp: OnFsdp
    ) -> None:
        self._on_fsdp = on_fsdp
        self._inherited, self._ids, self._on_access = inherited, parameter_ids, on_access
        self._get, self._set = inherited.__get__, inherited.__set__

    def __get__(self, tensor: Tensor | None, _: type | None = None) -> Any:
        if tensor is None:
            return self._inherited
        gradient = self._get(tensor)
        if gradient is not None and id(tensor) in self._ids:
            file = sys._getframe(1).f_code.co_filename
            if not file.startswith(_TRUSTED):
                self._on_access(tensor, file)
            elif file.startswith(_FSDP):
                self._on_fsdp(tensor)
        return gradient

    def __set__(self, tensor: Tensor, gradient: Tensor | None) -> None:
        if gradient is not None and id(tensor) in self._ids:
            file = sys._getframe(1).f_code.co_filename
            if not file.startswith(_TRUSTED):
                self._on_access(tensor, file)
        self._set(tensor, gradient)

    def __delete__(self, tensor: Tensor) -> None:
        self._set(tensor, None)
