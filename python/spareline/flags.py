"""Notes the variables that a function of the script's sets, so that a call can do without that.

They are the flags of a signal's handler, or the times and counts by which `on_step` decides.
"""

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import date
from functools import cache, partial
from io import IOBase
from numbers import Number
from operator import is_
from types import CellType, FunctionType, MethodType, ModuleType
from typing import Any

from spareline.script import is_scripts_own

_HOLDERS_MAX = 256
_ITEMS_MAX = 10_000
_UNNAMED_ITEMS_MAX = 100_000
_MISSING = object()
_COLLECTIONS = (list, deque, set)

_is_scripts_own = cache(is_scripts_own)


class Flags:
    def __init__(self, *, only_plain: bool = False) -> None:
        """`only_plain` notes no objects, and nothing if a set or an iterator may lack an item."""
        self._only_plain = only_plain
        #: Each place that has changed, and what it had at first.
        self._earlier: dict[tuple[int, object], tuple[Any, object, object]] = {}
        #: What the function has left in each list.
        self._left: dict[int, object] = {}

    def __bool__(self) -> bool:
        return bool(self._earlier)

    @contextmanager
    def noting(
        self, function: Callable[..., object], is_wanted: Callable[[], bool] = lambda: True
    ) -> Iterator[None]:
        holders, names = _holders(function)
        found = [(it, _read(it)) for it in holders]
        try:
            yield
        finally:
            changes = [*_changes(found, names)] if is_wanted() else []
            if self._only_plain:
                changed = [it[0] for it in changes if isinstance(it[0], set)]
                is_used_up = changed or any(map(_is_a_librarys_iterator, holders))
                changes = [] if is_used_up else changes
            for holder, key, old, new in changes:
                is_plain = isinstance(holder, _COLLECTIONS) or all(map(_has_only_plain, (old, new)))
                if is_plain or not self._only_plain:
                    self._earlier.setdefault((id(holder), key), (holder, key, old))
                    self._left[id(holder)] = new

    @contextmanager
    def hidden(self) -> Iterator[None]:
        """The block finds them as they were at first. Those that it leaves so are set again."""
        places = [(*it, _read(it[0]).get(it[1], _MISSING)) for it in self._earlier.values()]
        if self._only_plain:  # Another thread may have taken items since.
            places = [it for it in places if not self._has_moved_on(it[0], it[3])]
        for holder, key, old, _ in places:
            _write(holder, key, old)
        try:
            yield
        finally:
            for holder, key, old, new in places:
                if _is_same(holder, old, _read(holder).get(key, _MISSING)):
                    _write(holder, key, new)

    def _has_moved_on(self, holder: Any, now: object) -> bool:
        return isinstance(holder, _COLLECTIONS) and not _is_same(
            holder, self._left[id(holder)], now
        )


def _changes(
    found: list[tuple[Any, dict[Any, Any]]], names: set[str]
) -> Iterator[tuple[Any, Any, Any, Any]]:
    for holder, before in found:
        now = _read(holder)
        # Another thread may have changed any other global.
        for key in names if "__builtins__" in now else before.keys() | now.keys():
            old, new = before.get(key, _MISSING), now.get(key, _MISSING)
            if not _is_same(holder, old, new):
                yield holder, key, old, new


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
        elif isinstance(it, _COLLECTIONS) or _is_a_librarys_iterator(it):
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


def _is_a_librarys_iterator(it: object) -> bool:
    return isinstance(it, Iterator) and not isinstance(it, IOBase) and _is_a_librarys(type(it))


def _is_plain(value: object) -> bool:
    return value is None or value is _MISSING or isinstance(value, Number | str | date)


def _has_only_plain(value: object, depth: int = 2) -> bool:
    """Such as a schedule, or a window of losses."""
    if depth and isinstance(value, (tuple, *_COLLECTIONS)) and len(value) <= _ITEMS_MAX:
        return all(_has_only_plain(it, depth - 1) for it in list(value))
    return _is_plain(value)


def _read(holder: Any) -> dict[Any, Any]:
    if isinstance(holder, CellType):
        with suppress(ValueError):
            return {"cell_contents": holder.cell_contents}
        return {}
    if isinstance(holder, _COLLECTIONS):
        return {"items": list(holder)}
    if _is_a_librarys_iterator(holder):
        return {}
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
