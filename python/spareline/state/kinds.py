"""The classes of the state's dicts and tuples, such as `defaultdict`, which its values lack.

Nor do those show that one list, dict or array is in two places.
Both are in a shard's notes, because the digests of earlier checkpoints do not cover them. Nothing
that a note names is ever called.
"""

import sys
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Mapping
from types import FunctionType
from typing import Any

import numpy as np
import torch

from spareline.encoding import tree
from spareline.errors import refusal

#: Follows an entry's path in the name of its note.
NOTE = " kinds"
_HOLDERS = (Mapping, list, tuple, np.ndarray, torch.Tensor)
_PURE_FACTORIES = (bool, int, float, str, list, dict, tuple, Counter, OrderedDict)


class _Default:
    """Takes the place of a `defaultdict`'s factory."""

    def __init__(self, node: Any, kinds: Mapping[str, Any]) -> None:
        self.noted = [node, kinds]

    def __call__(self) -> Any:
        node, kinds = self.noted
        return restore(tree.decode(node, lambda *_: torch.empty(0, device="cpu")), kinds)


def of(value: object, name: str, is_known: Callable[[object], bool]) -> dict[str, Any]:
    """`is_known` tells whether a new host has an object without a note."""
    found: dict[str, Any] = {}
    # While the objects are alive, no other has their identities.
    seen: dict[int, tuple[str, object]] = {}
    memory: dict[str, Any] = {}
    # A recursive closure would keep the value's tensors alive until a garbage collection.
    waiting: list[tuple[object, str]] = [(value, "")] if isinstance(value, _HOLDERS) else []
    while waiting:
        each, path = waiting.pop()
        first, _ = seen.setdefault(id(each), (path, each))
        if first != path and isinstance(each, dict | list | np.ndarray):
            found[path] = ["same", first]
            continue
        if isinstance(each, np.ndarray | torch.Tensor):
            memory[path] = each
            continue
        if type(each) not in (dict, list, tuple, Counter):
            if kind := _kind(each):
                found[path] = kind
            elif _has_own_items(each) and not is_known(each):
                raise refusal(
                    f"an update has put a {type(each).__name__} into `{name}{path}`, but its way "
                    "to find or to fill a key cannot be saved",
                    "put it there before you build the Run, and empty it with clear()",
                )
        waiting += [
            (item, f"{path}[{key!r}]")
            for key, item in _items(each)
            if type(item) not in (float, int, str) and isinstance(item, _HOLDERS)
        ][::-1]
    _check_arrays_apart(memory, name, is_known)
    return found


def without_sharing(kinds: Mapping[str, Any]) -> dict[str, Any]:
    """For a value that may differ from the one whose kinds these are."""
    return {path: kind for path, kind in kinds.items() if kind[0] != "same"}


def restore(value: Any, kinds: Mapping[str, Any]) -> Any:
    """Gives the dicts and tuples of a decoded value their classes, and shares what was shared."""
    return _build(value, "", kinds, {}) if kinds else value


def _build(each: Any, path: str, kinds: Mapping[str, Any], built: dict[str, Any]) -> Any:
    match kind := kinds.get(path):
        case ["same", first] if first in built:
            return built[first]
    if isinstance(each, dict | list | tuple):
        items = [(k, _build(item, f"{path}[{k!r}]", kinds, built)) for k, item in _items(each)]
        each = _rebuild(each, items, kind)
    return built.setdefault(path, each)


def _rebuild(value: Any, items: list[tuple[Any, Any]], kind: Any) -> Any:
    values = [each for _, each in items]
    match value, kind:
        case dict(), ["ordered"]:
            return OrderedDict(items)
        case dict(), ["default", node, inner]:
            return defaultdict(_Default(node, inner), items)
        case dict(), _:
            return type(value)(dict(items))
        case tuple(), ["named", "torch", "Size"]:
            return torch.Size(values)
        case tuple(), ["named", module, name] if named := _named_tuple(module, name, len(values)):
            is_torchs = module == torch.return_types.__name__
            return named(values) if is_torchs else tuple.__new__(named, values)
    return type(value)(values)


def _has_own_items(value: object) -> bool:
    is_overridden = isinstance(value, dict) and type(value).__getitem__ is not dict.__getitem__
    return is_overridden or hasattr(type(value), "__missing__")


def _check_arrays_apart(
    memory: Mapping[str, Any], name: str, is_known: Callable[[object], bool]
) -> None:
    """A new host joins tensors that overlap, but no arrays."""
    if not any(isinstance(it, np.ndarray) for it in memory.values()):
        return
    spans = sorted((*span, path) for path, it in memory.items() if (span := _span(it)))
    last, last_path = 0, ""
    for start, stop, path in spans:
        pair = (memory[last_path], memory[path]) if start < last else ()
        arrays = [it for it in pair if isinstance(it, np.ndarray)]
        is_shared = len(arrays) == 1 or (
            len(arrays) == 2 and np.shares_memory(arrays[0], arrays[1])
        )
        if is_shared and not all(map(is_known, pair)):
            raise refusal(
                f"an update has made `{name}{last_path}` and `{name}{path}` share memory, "
                "which an array would not do on a new host",
                "keep a copy() of the array, or use two tensors",
            )
        if stop > last:
            last, last_path = stop, path


def _span(value: Any) -> tuple[int, int] | None:
    """The addresses between which it lies in the host's memory."""
    if isinstance(value, np.ndarray):
        start, strides = value.ctypes.data, value.strides
    elif type(value) is torch.Tensor and value.is_cpu:
        start, strides = value.data_ptr(), tuple(it * value.itemsize for it in value.stride())
    else:
        return None
    reach = [(size - 1) * stride for size, stride in zip(value.shape, strides, strict=True)]
    low, high = sum(min(0, it) for it in reach), sum(max(0, it) for it in reach)
    return None if 0 in value.shape else (start + low, start + high + value.itemsize)


def _items(value: Any) -> Iterable[tuple[Any, Any]]:
    return value.items() if isinstance(value, Mapping) else enumerate(value)


def _kind(value: object) -> list[Any] | None:
    kind = type(value)
    if isinstance(value, tuple):
        return ["named", kind.__module__, kind.__name__]
    if kind is OrderedDict:
        return ["ordered"]
    factory = getattr(value, "default_factory", None) if kind is defaultdict else None
    if isinstance(factory, _Default):
        return ["default", *factory.noted]
    # A function without names, such as `lambda: 1.0`, always gives the same.
    is_constant = type(factory) is FunctionType and not (
        factory.__code__.co_names or factory.__code__.co_varnames or factory.__closure__
    )
    if factory is not None and (is_constant or factory in _PURE_FACTORIES):
        default = factory()
        return ["default", tree.encode(default, "a default", {}), of(default, "", bool)]
    return None


def _named_tuple(module: str, name: str, length: int) -> Any:
    """The class may be known under another name than its own."""
    for each in getattr(sys.modules.get(module), "__dict__", {}).values():
        is_tuple = issubclass(type(each), type) and issubclass(each, tuple)
        if is_tuple and each.__name__ == name:
            is_torchs = module == torch.return_types.__name__
            if (each.n_fields if is_torchs else len(getattr(each, "_fields", ()))) == length > 0:
                return each
    return None
