"""Tells which of the script's values a new host gets with the state."""

import inspect
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import islice
from types import CodeType, FunctionType, ModuleType

import numpy as np
from torch import Tensor, nn
from torch.optim import Optimizer

from spareline.checks.variables import COLLECTIONS, SCALARS, Variable
from spareline.encoding.tensors import storage_address
from spareline.heuristics import unless_unreadable
from spareline.source.script import is_scripts_own
from spareline.state.state import State

# Deep enough for a wrapper around a list of objects that it saves.
_DEPTH = 4
_WIDTH = 256


class SavedValues:
    """What the state holds at one moment. It only calls the entries' `state_dict`."""

    def __init__(self, state: State, entries: Sequence[object]) -> None:
        """`entries` has the optimizers and the entries of `Run(state=...)`."""
        buffers = [getattr(*place) for place in state.buffers.places.values()]
        self._storages = set(map(storage_address, [*state.tensors.values(), *buffers]))
        #: Each object that is saved whole, by its identity.
        self._whole: dict[int, object] = {}
        #: By an object's identity, the names that an entry which holds it saves or loads.
        self._names: dict[int | None, set[str]] = {None: set()}
        modules = state.attributes.modules()
        with_extra = [it for it in modules if _overrides(it, "get_extra_state")]
        for entry in (*entries, *with_extra):
            with unless_unreadable:
                self._add(entry)
        for module, key in state.buffers.places.values():
            self._names.setdefault(id(module), set()).add(key.strip("_"))

    def has_object(self, value: object) -> bool:
        if issubclass(type(value), Tensor):
            with unless_unreadable:
                assert isinstance(value, Tensor)
                return id(value) in self._whole or storage_address(value) in self._storages
        return id(value) in self._whole

    def has(self, variable: Variable) -> bool:
        if (tensor := variable.tensor()) is not None and self.has_object(tensor):
            return True
        is_named = variable.key.strip("_") in self._names.get(variable.owner, ())
        return variable.owner in self._whole or (is_named and not variable.is_contents)

    def _add(self, entry: object) -> None:
        saved: object = entry
        load = "load_state_dict"
        if isinstance(entry, Optimizer):
            saved = [entry.param_groups, entry.state]
        elif isinstance(entry, nn.Module) and _overrides(entry, "get_extra_state"):
            saved, load = entry.get_extra_state(), "set_extra_state"
        elif hasattr(entry, "state_dict"):
            saved = entry.state_dict()
        parts = list(within(saved, attributes=False))
        if hasattr(type(entry), "__next__") and not is_scripts_own(type(entry).__module__):
            parts.append(entry)
        self._whole |= {id(each): each for each in parts}
        self._storages |= {storage_address(it) for it in parts if type(it) is Tensor}
        keys = [k for it in parts if isinstance(it, Mapping) for k in it if isinstance(k, str)]
        is_library = type(entry).__module__.startswith("torch.")
        loaded = set() if is_library else set(names_in_methods(type(entry), load))
        names = {it.rpartition(".")[2].strip("_") for it in (*keys, *loaded)}
        self._names[None] |= {it.strip("_") for it in loaded}
        for each in within(entry, attributes=True):
            if id(getattr(each, "__dict__", None)) in self._whole:
                self._whole[id(each)] = each
            self._names.setdefault(id(each), set()).update(names)

    def note_tables(self, owners: Iterable[object]) -> None:
        """An entry may hold the `vars` of an object."""
        for each in owners:
            with unless_unreadable:
                if id(vars(each)) in self._whole:
                    self._whole[id(each)] = each


def within(root: object, *, attributes: bool) -> Iterator[object]:
    """The object, what its collections hold, and if asked for, what its attributes do."""
    seen, level = set(), [root]
    for _ in range(_DEPTH + 1 if attributes else 4 * _DEPTH):
        found, level = level, []
        for each in found:
            if issubclass(type(each), SCALARS) or id(each) in seen:
                continue
            seen.add(id(each))
            yield each
            with unless_unreadable:
                level += islice(_parts(each, attributes), _WIDTH if attributes else None)


def _parts(value: object, attributes: bool) -> Iterable[object]:
    if isinstance(value, Mapping):
        return value.values()
    if isinstance(value, (*COLLECTIONS, tuple)):
        return value
    is_opaque = isinstance(value, type | ModuleType | FunctionType | Tensor | np.ndarray)
    return vars(value).values() if attributes and not is_opaque else ()


def names_in_methods(kind: type, method: str) -> frozenset[str]:
    """All names in this method of a class, and in those of its methods that it names."""
    found, left = {method}, [method]
    for name in left:
        for each in (vars(it).get(name) for it in kind.__mro__ if it is not nn.Module):
            function = each.fget if isinstance(each, property) else each
            if isinstance(function, FunctionType):
                names = _names_in(getattr(inspect.unwrap(function), "__code__", function.__code__))
                left += names - found
                found |= names
    return frozenset(found)


def _names_in(code: CodeType) -> set[str]:
    inner = (_names_in(it) for it in code.co_consts if isinstance(it, CodeType))
    return {*code.co_names, *code.co_freevars}.union(*inner)


def _overrides(module: nn.Module, method: str) -> bool:
    return getattr(type(module), method) is not getattr(nn.Module, method)
