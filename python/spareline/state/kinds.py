"""The classes of the state's dicts and tuples, such as `defaultdict`, which its values lack.

They are in a shard's notes, because the digests of earlier checkpoints do not cover them. Nothing
that a note names is ever called.
"""

import sys
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from types import FunctionType
from typing import Any

import torch

from spareline import tree
from spareline.errors import refusal

#: Follows an entry's path in the name of its note.
NOTE = " kinds"
_PURE_FACTORIES = (bool, int, float, str, list, dict, tuple, Counter, OrderedDict)


class _Default:
    """Takes the place of a `defaultdict`'s factory."""

    def __init__(self, node: Any, kinds: Mapping[str, Any]) -> None:
        self.noted = [node, kinds]

    def __call__(self) -> Any:
        node, kinds = self.noted
        return restore(tree.decode(node, lambda *_: torch.empty(0, device="cpu")), kinds)


def of(value: object, name: str, is_known: Callable[[object], bool]) -> dict[str, Any]:
    """`is_known` tells whether a new host has a dict's class and factory without a note."""
    found = {}
    for path, each in _unusual(value, ""):
        if kind := _kind(each):
            found[path] = kind
        elif hasattr(each, "__missing__") and not is_known(each):
            raise refusal(
                f"an update has put a {type(each).__name__} into `{name}{path}`, but its way to "
                "fill a missing key cannot be saved",
                "put it there before you build the Run, and empty it with clear()",
            )
    return found


def restore(value: Any, kinds: Mapping[str, Any], path: str = "") -> Any:
    """Gives the dicts and tuples of a decoded value their classes."""
    if not kinds or not isinstance(value, dict | list | tuple):
        return value
    items = [(key, restore(each, kinds, f"{path}[{key!r}]")) for key, each in _items(value)]
    values = [each for _, each in items]
    match value, kinds.get(path):
        case dict(), ["ordered"]:
            return OrderedDict(items)
        case dict(), ["default", node, inner]:
            return defaultdict(_Default(node, inner), items)
        case dict(), _:
            return type(value)(dict(items))
        case tuple(), ["named", module, name] if len(_fields(module, name)) == len(values) > 0:
            return tuple.__new__(vars(sys.modules[module])[name], values)
    return type(value)(values)


def _unusual(value: object, path: str) -> Iterator[tuple[str, object]]:
    if isinstance(value, Mapping | tuple) and type(value) not in (dict, tuple, Counter):
        yield path, value
    if isinstance(value, Mapping | list | tuple):
        for key, each in _items(value):
            if type(each) not in (float, int, str) and isinstance(each, Mapping | list | tuple):
                yield from _unusual(each, f"{path}[{key!r}]")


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


def _fields(module: str, name: str) -> tuple[str, ...]:
    kind = getattr(sys.modules.get(module), "__dict__", {}).get(name)
    is_tuple = isinstance(kind, type) and issubclass(kind, tuple)
    return getattr(kind, "_fields", ()) if is_tuple else ()
