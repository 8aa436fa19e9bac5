"""Notes the variables that the script's SIGTERM handler sets, so that `on_step` can do without."""

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache, partial
from operator import is_
from types import CellType, FunctionType, MethodType, ModuleType
from typing import Any

from spareline.source.script import is_scripts_own

_HOLDERS_MAX = 256
_ITEMS_MAX = 10_000
_UNNAMED_ITEMS_MAX = 100_000
_MISSING = object()
_COLLECTIONS = (list, deque, set)

_is_scripts_own = cache(is_scripts_own)


class Flags:
    def __init__(self) -> None:
        #: Each place that has changed, and what it had at first.
        self._earlier: dict[tuple[int, object], tuple[Any, object, object]] = {}

    def __bool__(self) -> bool:
        return bool(self._earlier)

    @contextmanager
    def noting(self, function: Callable[..., object]) -> Iterator[None]:
        holders, names = _holders(function)
        found = [(it, _read(it)) for it in holders]
        try:
            yield
        finally:
            for holder, key, old in _changes(found, names):
                self._earlier.setdefault((id(holder), key), (holder, key, old))

    @contextmanager
    def hidden(self) -> Iterator[None]:
        """The block finds them as they were at first. Those that it leaves so are set again."""
        places = [(*it, _read(it[0]).get(it[1], _MISSING)) for it in self._earlier.values()]
        for holder, key, old, _ in places:
            _write(holder, key, old)
        try:
            yield
        finally:
            for holder, key, old, new in places:
                if _is_same(holder, old, _read(holder).get(key, _MISSING)):
                    _write(holder, key, new)


def _changes(
    found: list[tuple[Any, dict[Any, Any]]], names: set[str]
) -> Iterator[tuple[Any, Any, Any]]:
    for holder, before in found:
        now = _read(holder)
        # Another thread may have changed any other global.
        for key in names if "__builtins__" in now else before.keys() | now.keys():
            old, new = before.get(key, _MISSING), now.get(key, _MISSING)
            if not _is_same(holder, old, new):
                yield holder, key, old


def _holders(function: object) -> tuple[list[Any], set[str]]:
    """The tables that its code can reach by the names in it, nearest first, and those names."""
    names: set[str] = set()
    while True:  # An object may be reached before the methods that name its attributes.
        known = len(names)
        holders = _reach(function, names)
        if len(names) == known:
            return holders, names


def _reach(function: object, names: set[str]) -> list[Any]:
    """Adds to `names` those of each function that it meets."""
    holders: list[Any] = []
    unnamed: list[Any] = []
    reached, seen, namespaces = [function], set[int](), set[int]()
    for it in reached:
        if id(it) in seen or len(holders) >= _HOLDERS_MAX or _is_a_librarys(it):
            continue
        seen.add(id(it))
        if isinstance(it, FunctionType):
            names.update(it.__code__.co_names)
            namespaces.add(id(it.__globals__))
            reached += [*(it.__closure__ or ()), *(it.__defaults__ or ())]
            reached += [it.__globals__, *map(it.__globals__.get, it.__code__.co_names)]
        elif isinstance(it, MethodType):
            reached += [it.__func__, it.__self__]
        elif isinstance(it, partial):
            reached += [it.func, *it.args, *it.keywords.values()]
        elif isinstance(it, (dict, *_COLLECTIONS)) and len(it) > _ITEMS_MAX:
            continue
        elif isinstance(it, _COLLECTIONS):
            holders.append(it)
        elif isinstance(it, dict | CellType | type):
            holders.append(it)
            reached += (v for k, v in _read(it).items() if k in names or isinstance(it, CellType))
            if isinstance(it, dict) and id(it) not in namespaces:  # A key need not be a name.
                unnamed += (v for v in _read(it).values() if isinstance(v, list | deque))
        else:
            with suppress(TypeError):  # It has no attributes.
                reached += [vars(type(it)).get("__call__"), vars(it), type(it)]
                namespaces.add(id(vars(it)))
    # A dict may hold a data set, so its lists get only the room that is left, the shortest first.
    items = 0
    for it in sorted(unnamed, key=len)[: _HOLDERS_MAX - len(holders)]:
        if id(it) not in seen and len(it) <= _ITEMS_MAX and items < _UNNAMED_ITEMS_MAX:
            holders.append(it)
            items += len(it)
    return holders


def _is_a_librarys(code: object) -> bool:
    if isinstance(code, ModuleType):
        return not _is_scripts_own(vars(code).get("__name__"))
    return isinstance(code, FunctionType | type) and not _is_scripts_own(code.__module__)


def _read(holder: Any) -> dict[Any, Any]:
    if isinstance(holder, CellType):
        with suppress(ValueError):
            return {"cell_contents": holder.cell_contents}
        return {}
    if isinstance(holder, _COLLECTIONS):
        return {"items": list(holder)}
    return dict.copy(holder) if isinstance(holder, dict) else vars(holder).copy()


def _is_same(holder: Any, old: Any, new: Any) -> bool:
    if isinstance(holder, _COLLECTIONS):
        return len(old) == len(new) and all(map(is_, old, new))
    return old is new


def _write(holder: Any, key: Any, value: Any) -> None:
    if isinstance(holder, list):
        holder[:] = value
    elif isinstance(holder, deque | set):
        holder.clear()
        (holder.update if isinstance(holder, set) else holder.extend)(value)
    elif isinstance(holder, dict) and value is _MISSING:
        holder.pop(key, None)
    elif isinstance(holder, dict):
        holder[key] = value
    elif value is _MISSING:
        with suppress(AttributeError, ValueError):
            delattr(holder, key)
    else:
        setattr(holder, key, value)
