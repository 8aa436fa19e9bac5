"""Notes the variables by which a signal's handler tells the script to end."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from copy import copy
from functools import partial
from operator import is_
from types import CellType, FunctionType, MethodType
from typing import Any

_HOLDERS_MAX = 256
_ITEMS_MAX = 10_000
_MISSING = object()


class Flags:
    def __init__(self) -> None:
        #: Each place that a handler has changed, and what it had before the first signal.
        self._earlier: dict[tuple[int, object], tuple[Any, object, object]] = {}

    def __bool__(self) -> bool:
        return bool(self._earlier)

    @contextmanager
    def noting(self, handler: Callable[..., object]) -> Iterator[None]:
        found = [(it, _read(it)) for it in _holders(handler)]
        try:
            yield
        finally:
            for holder, before in found:
                now = _read(holder)
                for key in before.keys() | now.keys():
                    if not _is_same(
                        holder, old := before.get(key, _MISSING), now.get(key, _MISSING)
                    ):
                        self._earlier.setdefault((id(holder), key), (holder, key, old))

    @contextmanager
    def hidden(self) -> Iterator[None]:
        """Inside the block they are as if no signal had come."""
        places = list(self._earlier.values())
        later = [(holder, key, _read(holder).get(key, _MISSING)) for holder, key, _ in places]
        for place in places:
            _write(*place)
        try:
            yield
        finally:
            for place in later:
                _write(*place)


def _holders(handler: object) -> list[Any]:
    """The tables that the handler's code can reach by the names in it, nearest first."""
    holders: list[Any] = []
    names: set[str] = set()
    reached, seen = [handler], set[int]()
    for it in reached:
        if id(it) in seen or len(holders) >= _HOLDERS_MAX:
            continue
        seen.add(id(it))
        if isinstance(it, FunctionType):
            names.update(it.__code__.co_names)
            reached += [*(it.__closure__ or ()), *(it.__defaults__ or ())]
            reached += [it.__globals__, *map(it.__globals__.get, it.__code__.co_names)]
        elif isinstance(it, MethodType):
            reached += [it.__func__, it.__self__]
        elif isinstance(it, partial):
            reached += [it.func, *it.args, *it.keywords.values()]
        elif isinstance(it, dict | list) and len(it) > _ITEMS_MAX:
            continue
        elif isinstance(it, dict | list | CellType | type):
            holders.append(it)
            named = (v for k, v in _read(it).items() if k in names or isinstance(it, CellType))
            reached += [] if isinstance(it, list) else named
        else:
            with suppress(TypeError):  # It has no attributes.
                reached += [vars(type(it)).get("__call__"), vars(it), type(it)]
    return holders


def _read(holder: Any) -> dict[Any, Any]:
    if isinstance(holder, CellType):
        with suppress(ValueError):
            return {"cell_contents": holder.cell_contents}
        return {}
    if isinstance(holder, list):
        return {"items": copy(holder)}
    return dict.copy(holder) if isinstance(holder, dict) else vars(holder).copy()


def _is_same(holder: Any, old: Any, new: Any) -> bool:
    if isinstance(holder, list):
        return len(old) == len(new) and all(map(is_, old, new))
    return old is new


def _write(holder: Any, key: Any, value: Any) -> None:
    if isinstance(holder, list):
        holder[:] = value
    elif isinstance(holder, dict) and value is _MISSING:
        holder.pop(key, None)
    elif isinstance(holder, dict):
        holder[key] = value
    elif value is _MISSING:
        delattr(holder, key)
    else:
        setattr(holder, key, value)
