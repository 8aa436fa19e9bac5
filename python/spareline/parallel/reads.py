"""Raises where a script reads from its GPU, if an aborted collective may have left garbage there.

Some collectives are not waited for on the CPU: those that overlap with a pass, and asynchronous
ones. While any is unconfirmed, each way for a value to leave the GPU ends with a check.
"""

import pkgutil
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import FrameType, MethodType
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

import spareline
from spareline.pytorch import torch_compat

_PACKAGE = f"{spareline.__path__[0]}/"
_TRAINERS = f"{_PACKAGE}integrations/"
_READS = {
    Tensor: "item tolist cpu to type type_as copy_ equal allclose is_nonzero "
    "__bool__ __int__ __index__ __float__ __complex__",
    torch: "equal allclose is_nonzero",
    torch.UntypedStorage: "cpu",  # It serves `torch.save`.
    torch.cuda: "synchronize",
    torch.accelerator: "synchronize",
    torch.cuda.Stream: "synchronize",
    torch.cuda.Event: "synchronize",
}


class Reads:
    def __init__(self, check: Callable[[], object]) -> None:
        self._check, self._thread = check, threading.current_thread()
        #: Whether a collective has overlapped with the script since the GPU was last found sound.
        self.has_overlapped = False
        #: The asynchronous collectives that were not seen to end soundly, each with its owner.
        self._works: list[tuple[dist.Work, object]] = []
        self._is_guarding = self._is_in_update = False

    def leave_script_alone(self) -> None:
        """For a script whose collectives are never aborted."""
        self._is_guarding = True

    def note(self, work: dist.Work | None = None, owner: object = None) -> None:
        """Follows a launch that nothing has confirmed: an asynchronous one, or one in a pass."""
        if work is None:
            self.has_overlapped = True
        else:
            self._works.append((work, owner))
        if not self._is_guarding:
            self._is_guarding = True
            torch_compat.list_tensor_methods_for_compiler()
            # After a graph break, a compiled guard would call itself.
            torch_compat.never_compile(_Guarded.__call__, _Guarded.__get__, Reads.after)
            for holder, names in _READS.items():
                for name in names.split():
                    setattr(holder, name, guarded := _Guarded(holder, name, self))
                    if holder is torch:
                        torch_compat.script_as_operator(guarded, name)

    @contextmanager
    def confirming(self) -> Iterator[None]:
        """Around a check. If it passes, the collectives that had ended before it are sound."""
        ended = [each for each in self._works if each[0].is_completed()]
        yield
        self._works = [each for each in self._works if each not in ended]

    def forget(self) -> None:
        self.has_overlapped, self._works = False, []

    @contextmanager
    def in_update(self) -> Iterator[None]:
        """For an update that communicates, whose hooks and `on_step` read what it has left."""
        self._is_in_update = True
        try:
            yield
        finally:
            self._is_in_update = False

    def after(self, arguments: tuple[Any, ...], result: object) -> None:
        if not (self.has_overlapped or self._works):
            return
        if isinstance(result, Tensor) and not result.is_cpu:
            return
        tensors = [each for each in arguments if isinstance(each, Tensor | torch.UntypedStorage)]
        if (not tensors or any(each.is_cuda for each in tensors)) and self._is_for_script():
            with self.confirming():
                self._check()

    def _is_for_script(self) -> bool:
        """Spareline's own code checks for itself, and must go on while the group is broken."""
        if threading.current_thread() is not self._thread and not torch_compat.is_in_backward():
            return False
        frame: FrameType | None = sys._getframe()
        while frame is not None and not self._is_in_update:
            code, frame = frame.f_code, frame.f_back
            file = code.co_filename
            if file.startswith(_PACKAGE) and not file.startswith((_TRAINERS, __file__)):
                return code.co_qualname == "Run.train"
        return True


class _Guarded:
    """It equals the function that it stands for, which subclasses of tensors look up in tables."""

    def __init__(self, holder: object, name: str, reads: Reads) -> None:
        function = getattr(holder, name)
        self.__wrapped__, self._reads, self._holder = function, reads, holder
        self.__name__, self.__qualname__ = function.__name__, function.__qualname__

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        if torch_compat.is_being_traced():  # torch.compile knows only the original.
            return self.__wrapped__.__get__(instance, owner)
        return self if instance is None else MethodType(self, instance)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        if not torch.compiler.is_dynamo_compiling():
            result = self.__wrapped__(*args, **kwargs)
            self._reads.after(args, result)
            return result
        if args and isinstance(args[0], Tensor):  # PyTorch 2.11 cannot trace the other form.
            return getattr(args[0], self.__name__)(*args[1:], **kwargs)
        return self.__wrapped__(*args, **kwargs)

    def __reduce__(self) -> Any:
        if isinstance(self._holder, type):
            return getattr, (self._holder, self.__name__)
        return pkgutil.resolve_name, (f"{self.__wrapped__.__module__}:{self.__name__}",)

    def __eq__(self, other: object) -> bool:
        return other is self or other is self.__wrapped__

    def __hash__(self) -> int:
        return hash(self.__wrapped__)
