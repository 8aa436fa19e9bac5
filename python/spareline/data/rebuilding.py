"""Builds a batch of any structure anew, from other tensors and arrays."""

import copy
import inspect
from collections import deque
from collections.abc import Callable, Iterable
from enum import Enum
from types import MappingProxyType, ModuleType
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.data import Dataset

from spareline.heuristics import unless_unreadable

_IMMUTABLE = {type(None), bool, int, float, complex, str, bytes, object}
#: A batch may refer to these, but they are no part of it.
_NOT_DATA = (type, ModuleType, Enum, nn.Module, nn.Parameter, Optimizer, Dataset)


def rebuilt(batch: Any, replace: Callable[[Any], Any]) -> Any:
    """New containers and objects, with `replace(leaf)` for each leaf. One object stays one object.

    The leaves are tensors, arrays, and objects that have neither items nor attributes.
    """
    return _Rebuilder(replace).rebuild(batch)


class _Rebuilder:
    def __init__(self, replace: Callable[[Any], Any]) -> None:
        self._replace = replace
        #: By identity: a value, which must stay alive, and what takes its place.
        self._seen: dict[int, tuple[object, Any]] = {}

    def rebuild(self, value: Any) -> Any:
        if type(value) in _IMMUTABLE:
            return value
        if id(value) not in self._seen:
            new = value
            with unless_unreadable:
                new = self._renew(value)
            self._seen[id(value)] = value, new
        return self._seen[id(value)][1]

    def _renew(self, value: Any) -> Any:
        if isinstance(value, _NOT_DATA) or inspect.isroutine(value):
            return value
        if isinstance(value, np.ndarray) and value.dtype == object:
            return self._fill(value, value.copy())
        if isinstance(value, Tensor | np.ndarray):
            return self._replace(value)
        if isinstance(value, MappingProxyType):
            return MappingProxyType(self.rebuild(dict(value)))
        if isinstance(value, tuple):
            return self._renew_tuple(value)
        # To drop a copy of such an object would close what the original has open.
        if hasattr(type(value), "__del__"):
            return value
        if not (isinstance(value, dict | list | deque | set | bytearray) or _attributes(value)):
            return self._replace(value)
        return value if (new := copy.copy(value)) is value else self._fill(value, new)

    def _renew_tuple(self, value: tuple[Any, ...]) -> tuple[Any, ...]:
        items = [self.rebuild(it) for it in value]
        if all(new is old for new, old in zip(items, value, strict=True)):
            return value
        # A named tuple's own constructor may want other arguments, or convert them.
        if hasattr(value, "_fields"):
            return tuple.__new__(type(value), items)
        return type(value)(items)

    def _fill(self, value: object, new: Any) -> Any:
        """`new` is a shallow copy of `value`, to which its parts may refer back."""
        self._seen[id(value)] = value, new
        for key, item in _items(new):
            if (renewed := self.rebuild(item)) is not item:
                new[key] = renewed
        for name, item in _attributes(new).items():
            # A frozen dataclass refuses `setattr`.
            object.__setattr__(new, name, self.rebuild(item))
        return new


def _items(value: object) -> Iterable[tuple[Any, Any]]:
    """None for a container of numbers, such as a list of tokens, which may be long."""
    if isinstance(value, dict) and not _IMMUTABLE.issuperset(map(type, value.values())):
        return list(value.items())
    if isinstance(value, list | deque) and not _IMMUTABLE.issuperset(map(type, value)):
        return list(enumerate(value))
    return list(np.ndenumerate(value)) if isinstance(value, np.ndarray) else ()


def _attributes(value: object) -> dict[str, Any]:
    """Those in `__slots__` too."""
    if not (hasattr(type(value), "__slots__") or type(value).__dictoffset__):
        return {}
    state: Any = object.__getstate__(value)
    in_dict, in_slots = state if isinstance(state, tuple) else (state, None)
    return {**(in_dict or {}), **(in_slots or {})}
