"""Builds a batch of any structure anew, from other tensors and arrays."""

import copy
import inspect
import operator
import sys
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from enum import Enum
from types import MappingProxyType, ModuleType
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.data import Dataset

from spareline.heuristics import Check, unless_unreadable

_IMMUTABLE = {type(None), bool, int, float, complex, str, bytes, object}
_IMMUTABLE |= set(np.sctypeDict.values()) - {np.void}
#: A batch may refer to these, but they are no part of it.
_NOT_DATA = (type, ModuleType, Enum, nn.Module, nn.Parameter, Optimizer, Dataset)
#: By identity, those that have stayed themselves in a batch.
_symbols: dict[int, object] = {}


def rebuilt(batch: Any, replace: Callable[[Any], Any]) -> Any:
    """New containers and objects, with `replace(leaf)` for each leaf. One object stays one object.

    The leaves are tensors, arrays, and objects that have neither items nor attributes.
    """
    return _Rebuilder(replace).rebuild(batch)


def deep_copy(batch: Any) -> Any:
    """Like `copy.deepcopy`, but a read-only array and what is no data stay themselves."""
    (rebuilder := _Rebuilder(lambda leaf: leaf)).rebuild(batch)
    parts = [it for it, _ in rebuilder.seen.values()]
    copies = {id(it): it for it in parts if _stays(it) or _is_read_only(it)}
    new = copy.deepcopy(batch, copies)
    for each in (copies[id(it)] for it in parts if _is_own_table(it) and id(it) in copies):
        object.__setattr__(each, "__dict__", each)
    return new


class _Rebuilder:
    def __init__(self, replace: Callable[[Any], Any]) -> None:
        self._replace = replace
        #: By identity: a value, which must stay alive, and what takes its place.
        self.seen: dict[int, tuple[object, Any]] = {}

    def rebuild(self, value: Any) -> Any:
        if type(value) in _IMMUTABLE or (type(value) is tuple and _are_immutable(value)):
            return value
        if id(value) not in self.seen:
            new = value
            with unless_unreadable:
                new = self._renew(value)
            self.seen[id(value)] = value, new
        return self.seen[id(value)][1]

    def _renew(self, value: Any) -> Any:
        if _stays(value):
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
        return value if (new := _shallow_copy(value)) is value else self._fill(value, new)

    def _renew_tuple(self, value: tuple[Any, ...]) -> tuple[Any, ...]:
        items = [self.rebuild(it) for it in value]
        if all(new is old for new, old in zip(items, value, strict=True)):
            return value
        if hasattr(value, "n_fields"):  # Such as the result of `torch.max`.
            return type(value)(items)
        # Its own constructor may want other arguments, or convert them.
        return tuple.__new__(type(value), items)

    def _fill(self, value: object, new: Any) -> Any:
        """`new` is a shallow copy of `value`, to which its parts may refer back."""
        self.seen[id(value)] = value, new
        # A dict's own method may refuse the item, or convert it.
        put: Any = dict.__setitem__ if isinstance(new, dict) else operator.setitem
        for key, item in _items(new):
            if (renewed := self.rebuild(item)) is not item:
                put(new, key, renewed)
        for name, item in _attributes(new).items():
            # A frozen dataclass refuses `setattr`.
            object.__setattr__(new, name, self.rebuild(item))
        return new


def _stays(value: object) -> bool:
    if isinstance(value, _NOT_DATA) or inspect.isroutine(value):
        return True
    if is_named := is_symbol(value):
        _symbols[id(value)] = value
    return is_named


@contextmanager
def symbols_preserved() -> Iterator[None]:
    """Undoes what a pass writes to them. One may be a sample that a variable happens to name."""
    before = [(it, _attributes(it)) for it in list(_symbols.values())]
    yield
    for symbol, old in before:
        now = _attributes(symbol)
        if now.keys() != old.keys() or any(now[name] is not old[name] for name in old):
            for name in now.keys() - old.keys():
                object.__delattr__(symbol, name)
            for name, item in old.items():
                object.__setattr__(symbol, name, item)
            Check.BATCH_WRITES.warn(
                f"the loop writes to a {type(symbol).__qualname__} of its batch, which is undone "
                "at run.step(), so the dataset stays as it is",
                "if a later step is to see the change, make it in Run(on_step=...)",
            )
        if not is_symbol(symbol):
            del _symbols[id(symbol)]


def is_symbol(value: object) -> bool:
    """Whether it serves as an enum's member: the script has named it, and no copy equals it."""
    kind: Any = type(value)
    is_plain = kind.__eq__ is object.__eq__ and kind.__new__ is object.__new__
    if not is_plain or kind.__module__ not in sys.modules:
        return False
    scopes = vars(kind), vars(sys.modules[kind.__module__]), vars(sys.modules["__main__"])
    is_named = any(it is value for scope in scopes for it in list(scope.values()))
    return is_named and _are_immutable(_attributes(value).values())


def _is_read_only(value: object) -> bool:
    return isinstance(value, np.ndarray) and not value.flags.writeable


def _is_own_table(value: object) -> bool:
    """Whether its items are its attributes. A copy would keep the two apart."""
    return isinstance(value, dict) and bool(type(value).__dictoffset__) and vars(value) is value


def _are_immutable(values: Iterable[object]) -> bool:
    return _IMMUTABLE.issuperset(map(type, values))


def _shallow_copy(value: Any) -> Any:
    """`copy.copy` alone fails on a class whose `__getattr__` forwards, or on a frozen dict."""
    new: Any
    try:
        new = copy.copy(value)
    except Exception:
        base: Any = next(it for it in (OrderedDict, dict, list, object) if isinstance(value, it))
        new = base.__new__(type(value))
        if base is list:
            list.extend(new, value)
        for key, item in base.items(value) if isinstance(value, dict) else ():
            base.__setitem__(new, key, item)
        for name, item in _attributes(value).items():
            object.__setattr__(new, name, item)
    if _is_own_table(value):
        object.__setattr__(new, "__dict__", new)
    elif type(value).__dictoffset__ and new is not value and vars(new) is vars(value):
        object.__setattr__(new, "__dict__", dict(vars(value)))
    return new


def _items(value: object) -> Iterable[tuple[Any, Any]]:
    """None for a container of numbers, such as a list of tokens, which may be long."""
    if isinstance(value, dict) and not _are_immutable(value.values()):
        return list(value.items())
    if isinstance(value, list | deque) and not _are_immutable(value):
        return list(enumerate(value))
    return list(np.ndenumerate(value)) if isinstance(value, np.ndarray) else ()


def _attributes(value: object) -> dict[str, Any]:
    """Those in `__slots__` too."""
    if not (hasattr(type(value), "__slots__") or type(value).__dictoffset__):
        return {}
    state: Any = object.__getstate__(value)
    in_dict, in_slots = state if isinstance(state, tuple) else (state, None)
    return {**(in_dict or {}), **(in_slots or {})}
