"""The classes of the state's numbers and strings, such as a `StrEnum`, which JSON does not keep."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from enum import Enum
from typing import Any

_BASES = (int, float, str)
_PLAIN = {*_BASES, bool, type(None)}

#: The keys that lead to a value, whether the last key is itself meant, and its class's full name.
Found = tuple[Sequence[Any], bool, str]


def find(node: Any, path: Sequence[Any] = ()) -> list[Found]:
    """`node` is from `tree.encode`."""
    if isinstance(node, _BASES):
        return [(path, False, _name(type(node)))] if _keeps_class(node) else []
    found: list[Found] = []
    if isinstance(node, dict):
        found += [([*path, it], True, _name(type(it))) for it in node if _keeps_class(it)]
    for key, item in node.items() if isinstance(node, dict) else enumerate(node or ()):
        if type(item) not in _PLAIN:
            found += find(item, [*path, key])
    return found


def restore(node: Any, found: Sequence[Found]) -> Any:
    """`node` with those classes. A value stays plain if the script has no such member any more."""
    inner: dict[Any, list[Found]] = {}
    keys = {}
    for path, is_key, name in found:
        if not path:
            return _member(name, node)
        if is_key and len(path) == 1:
            keys[path[0]] = _member(name, path[0])
        else:
            inner.setdefault(path[0], []).append((path[1:], is_key, name))
    if found and isinstance(node, dict):
        return {keys.get(key, key): restore(it, inner.get(key, ())) for key, it in node.items()}
    if found and isinstance(node, list):
        return [restore(it, inner.get(index, ())) for index, it in enumerate(node)]
    return node


def _keeps_class(value: object) -> bool:
    """One with attributes of its own, as tomlkit's numbers have, would be broken without them."""
    if type(value) in _PLAIN:
        return False
    return isinstance(value, Enum) or object.__getstate__(value) is None


def _member(name: str, value: Any) -> Any:
    base: Any = type(value)
    for kind in _subclasses(base) if base in _BASES else ():
        if _name(kind) == name:
            with suppress(TypeError, ValueError):
                return kind(value) if issubclass(kind, Enum) else base.__new__(kind, value)
    return value


def _subclasses(base: Any) -> Iterator[Any]:
    """The newest come first, since a function defines its classes anew in each call."""
    for kind in reversed(base.__subclasses__()):
        yield kind
        yield from _subclasses(kind)


def _name(kind: type) -> str:
    return f"{kind.__module__}.{kind.__qualname__}"
