"""Keeps `on_step` and the optimizers' hooks from the weights that a resync has copied in part.

Such a resync applies committed steps to tensors that no step ever had. Its first attempt leaves
the callbacks out. If they would have changed the state, its digest is wrong, and the host asks for
the state in one piece. That may be too large to arrive in time. So later attempts in chunks run the
callbacks, and cut each one short if it reaches for a weight or an optimizer's state.
"""

import logging
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from torch import Tensor, strided
from torch.overrides import TorchFunctionMode

from spareline.encoding.tensors import storage_address
from spareline.layout import local
from spareline.parallel.process_group import tensors_in

Callback = Callable[..., Any]

#: These show nothing of a tensor's values. The gradient is whole, because it is the step's sum.
_HARMLESS = {"__hash__", "device", "dim", "dtype", "grad", "ndim", "numel", "shape", "size"}
_HARMLESS |= {"requires_grad", "requires_grad_"}

_log = logging.getLogger(__name__)


class _ReachedWeights(BaseException):
    """A script's `except Exception` must not take it for an error of its own."""


class _Hiding(TorchFunctionMode):
    def __init__(self, tensors: Iterable[Tensor]) -> None:
        super().__init__()
        self._addresses = {storage_address(local(each)) for each in tensors} - {0}

    def __torch_function__(
        self, func: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        is_property = func.__name__ in ("__get__", "__set__")
        if (func.__self__ if is_property else func).__name__ not in _HARMLESS:
            for tensor in tensors_in([args, list(kwargs.values())]):
                if tensor.layout == strided and storage_address(local(tensor)) in self._addresses:
                    raise _ReachedWeights
        return func(*args, **kwargs)


class HalfCopied:
    def __init__(self, tensors: Callable[[], Iterable[Tensor]]) -> None:
        """`tensors` lists those that a resync copies in chunks."""
        self._tensors = tensors
        self._has_left_out = self._must_run = self._has_warned = False

    def end_attempt(self) -> None:
        """The copy is complete. If another follows before `forget`, this one was wrong."""
        self._must_run |= self._has_left_out

    def forget(self) -> None:
        self._has_left_out = self._must_run = False

    def guard(self, callback: Callback) -> Callback:
        def guarded(*args: Any, **kwargs: Any) -> Any:
            if not self._must_run:
                self._has_left_out = True
                return None
            try:
                with _Hiding(self._tensors()):
                    return callback(*args, **kwargs)
            except _ReachedWeights:
                self._warn()
                return None

        return guarded

    def _warn(self) -> None:
        if not self._has_warned:
            self._has_warned = True
            _log.warning(
                "on_step or an optimizer's hook uses the weights, so this host may need the state "
                "in one piece, which has not arrived in time. If they change each weight by its "
                "own value only, pass Run(partial_updates=True)"
            )
