"""Takes back what the warm-up's update leaves in a library's objects, such as a clipper's norms.

Only plain data goes back. A file or a connection that such an object has opened stays. So does all
of an object that threads share, such as a future, since another thread may have changed it.
"""

import threading
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack
from copy import copy
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.optim import Optimizer

from spareline.checks.variables import COLLECTIONS, MISSING, SCALARS, Search
from spareline.encoding.tensors import have_same_bytes
from spareline.heuristics import unless_unreadable

#: Anything larger is taken for data.
_ITEMS_MAX, _DEPTH_MAX = 4096, 3
_OF_THREADS = (
    type(threading.Lock()),
    type(threading.RLock()),
    threading.Condition,
    threading.Event,
    threading.Thread,
)


def plan_undoing(search: Search, saved: set[int], undo: ExitStack) -> None:
    """`saved` has the identities of the entries of the state, which go back with that."""
    watched = {(it.owner, it.key) for it in search.variables}
    for owner in (search.found[it] for it in search.of_libraries - saved):
        with unless_unreadable:
            table = vars(owner)
            is_shared = any(issubclass(type(it), _OF_THREADS) for it in table.values())
            if not (is_shared or isinstance(owner, nn.Module | Optimizer)):
                scripts = {key for place, key in watched if place == id(owner)}
                plain = {k: it for k, it in table.items() if k not in scripts and _is_plain(it)}
                undo.callback(_assign_again, table, plain, scripts | table.keys() - plain.keys())
                for each in _mutable_in(list(plain.values())):
                    before = each.detach().clone() if isinstance(each, Tensor) else copy(each)
                    undo.callback(_fill_again, each, before)


def _items(collection: Any) -> list[Any]:
    return list(collection.values() if isinstance(collection, dict) else collection)


def _is_plain(value: Any, depth: int = _DEPTH_MAX) -> bool:
    if isinstance(value, (*COLLECTIONS, tuple)):
        is_small = depth > 0 and len(value) <= _ITEMS_MAX
        return is_small and all(_is_plain(it, depth - 1) for it in _items(value))
    return isinstance(value, (*SCALARS, np.generic)) or type(value) in (Tensor, np.ndarray)


def _mutable_in(collection: Any) -> Iterator[Any]:
    for each in _items(collection):
        if isinstance(each, (*COLLECTIONS, tuple)):
            yield from _mutable_in(each)
        is_array = isinstance(each, Tensor | np.ndarray) and np.prod(each.shape) <= _ITEMS_MAX
        if is_array or isinstance(each, COLLECTIONS):
            yield each


def _assign_again(table: dict[str, Any], before: dict[str, Any], left: set[str]) -> None:
    changed = [it for it in table.keys() - left if table[it] is not before.get(it, MISSING)]
    # An object that has set itself up would not do that again.
    if all(_is_plain(table[key]) for key in changed):
        for key in changed:
            if key in before:
                table[key] = before[key]
            else:
                del table[key]


def _fill_again(value: Any, before: Any) -> None:
    with unless_unreadable:
        if isinstance(value, Tensor):
            if not have_same_bytes(value, before):
                value.detach().copy_(before)
        elif isinstance(value, np.ndarray):
            value[...] = before
        elif _is_plain(value) and [*map(id, _items(value))] != [*map(id, _items(before))]:
            value.clear()
            (value.extend if isinstance(value, list | deque) else value.update)(before)
