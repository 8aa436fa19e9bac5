"""Finds the places in which a script can keep a value from one pass to the next."""

import ast
import gc
import io
import queue
import random
import sys
import weakref
import zlib
from argparse import Namespace
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, cached_property, partial
from inspect import CO_VARARGS, CO_VARKEYWORDS
from itertools import chain, count, islice
from operator import length_hint
from types import (
    BuiltinMethodType,
    CodeType,
    FunctionType,
    MethodType,
    MethodWrapperType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from spareline.checks.syntax import (
    Loop,
    Names,
    definitions,
    names_in_function,
    names_in_loop,
    written_in,
)
from spareline.heuristics import unless_unreadable
from spareline.pytorch import torch_compat
from spareline.source.script import is_scripts_own
from spareline.state.attributes import OF_EVERY_MODULE
from spareline.state.model import is_excluded

SCALARS = (int, float, str, type(None))
COLLECTIONS = (list, dict, set, deque)
MISSING = object()
#: The source shows of a value only its name, and which of these kinds of place has it.
VARIABLE, OF_MODULE, OF_OBJECT, OF_DICT = "", "module.", "object.", "dict."
#: Follows a name, for what is inside the collection, the tensor or the generator of that name.
CONTENTS = "[]"
#: Stands for every attribute, in code that computes its name. An object's name may follow.
ANY_ATTRIBUTE = "*"

_IMPLICIT = ("forward", "__call__", "__getitem__", "__next__", "__enter__")
_QUEUES = (queue.Queue, queue.SimpleQueue)
_READS = ("read", "read1", "readinto", "readline", "readlines")
# These readers of formats with an index seek for themselves.
_SEEKS = ("seek", "ZipFile", "ParquetFile")
_CACHED = type(cache(id))
_OBJECTS_MAX = 4096
# A larger array is taken for data.
_ELEMENTS_MAX = 4096
# Up to this size, all items are compared if the source assigns some.
_WRITTEN_ITEMS_MAX = 1 << 21
# This many items of a collection are followed, and compared in every step.
_ITEMS_MAX = 256
# And this many of all collections together, so that a dataset in nested lists slows no step.
_ALL_ITEMS_MAX = 2048
# To read a tensor or an array takes as long as this many items.
_ITEMS_PER_TENSOR = 16
# Autograd does not count a write through `.data`, so a tensor of this size is read as well.
_READ_ELEMENTS_MAX = 64
_GENERATORS = (torch.Generator, np.random.Generator, np.random.RandomState, random.Random)
# Only these iterators show their place.
_ITERATORS = frozenset[type]([count, type(iter([0])), type(iter(range(1)))])
# Spareline seeds these for each pass.
_SEEDED = {id(torch.default_generator), id(vars(random)["seed"].__self__)}


class Mark(tuple[object, ...]):
    """Stands for the contents of an object that can change in place."""


@dataclass(eq=False)
class Variable:
    """A name's value, or the contents of a collection, an array, a tensor or a generator."""

    key: str
    #: Cheap enough for every step. It is the value itself, or a `Mark` of the contents.
    read: Callable[[], Any]
    #: The ways in which the source may name it.
    symbols: set[str] = field(default_factory=set)
    #: The identity of the object that has this attribute, this key or these contents.
    owner: int | None = None
    is_contents: bool = False
    #: Whether it is the place of an iterator that does not show it. To read one is to advance it.
    is_opaque: bool = False
    #: The tensor whose contents it is, if any.
    tensor: Callable[[], Tensor | None] = lambda: None
    #: Assigns to it, if it is an entry of a table or a variable of a closure.
    write: Callable[[object], None] = lambda _: None


def is_same(first: object, second: object) -> bool:
    if type(first) is tuple and type(second) is tuple:
        return len(first) == len(second) and all(map(is_same, first, second))
    comparable = (*SCALARS, bytes, Mark, np.generic)
    if not (issubclass(type(first), comparable) and issubclass(type(second), comparable)):
        return first is second
    return first is second or bool(first == second)


class Search:
    """Follows the names in the script's own code, from its loop, its hooks and its model."""

    def __init__(
        self,
        roots: Sequence[object],
        hooks: Iterable[str],
        model: nn.Module,
        *,
        is_whole: bool = False,
    ) -> None:
        """`hooks` names the methods through which a trainer calls the script in a pass."""
        #: Whether the code after `run.step` counts as a part of the pass.
        self.is_whole = is_whole
        self.variables: list[Variable] = []
        #: The attributes and keys that the script's code reads in a pass.
        self.members = {*_IMPLICIT, *hooks}
        #: The methods that a library calls.
        self.implicit = frozenset(self.members)
        #: Reads each variable of the loop's `for` statement, by its name.
        self.targets: dict[str, Callable[[], Any]] = {}
        #: Whether the source of the loop, and of all that it calls, could be read.
        self.is_complete = bool(roots) and roots[0] is not None
        #: The script's functions that it has found, and the class of each that is a method.
        self.functions: list[FunctionType] = []
        self.classes: dict[CodeType, type] = {}
        #: Counts the results of each function that has a `functools.cache` and no arguments.
        self.caches: dict[CodeType, Callable[[], int]] = {}
        #: The objects that were found under each name.
        self.bound: dict[str, list[object]] = defaultdict(list)
        #: The objects of libraries in which the script assigns attributes, or that are modules.
        self.of_libraries: set[int] = set()
        self.in_model = set(map(id, model.modules()))
        self._root = next(iter(roots), None)
        self._parameters = set(map(id, model.parameters()))
        self._items_left = _ALL_ITEMS_MAX
        self._assigned: set[str] = set()
        self._opened: set[str] = set()
        self._visited: set[int] = set()
        self._entries: dict[tuple[int, str], Variable] = {}
        #: By an object's identity, the variables whose value it is, and the objects that hold it.
        self._named_by: dict[int, set[Variable]] = defaultdict(set)
        self._held_by: dict[int, set[int]] = defaultdict(set)
        # The package that has the loop is the script's, even if it is installed like a library.
        self._package = _package_of(roots[0]) if self.is_complete else None
        #: Each object, by its identity.
        self.found: dict[int, Any] = {id(each): each for each in (*roots, *model.modules())}
        for _, hook in chain.from_iterable(map(torch_compat.gradient_hooks, model.parameters())):
            if self.is_own(getattr(getattr(hook, "func", hook), "__module__", None)):
                self.found[id(hook)] = hook
        self._objects_max = len(self.found) + _OBJECTS_MAX
        size = None
        growing = self.members, self._assigned, self._opened, self.found
        while size != (size := list(map(len, growing))):
            for each in list(self.found.values()):
                with unless_unreadable:
                    self._visit(each)
        files = {it.__code__.co_filename for it in self.functions}
        files |= {self._root.frame.f_code.co_filename} if isinstance(self._root, Loop) else set()
        items, uncounted = written_in(self._root, files)
        for each in (it for it in self.variables if it.is_contents):
            routes, value = self.routes(each.owner), self.found.get(each.owner or 0)
            written = uncounted if isinstance(value, Tensor) else items
            if _is_large(value) and not written.isdisjoint(it.key for it in routes):
                each.read = partial(_mark_of_all, each.read, value)
            each.key = routes[0].key if routes else "a value"
            each.symbols = {symbol + CONTENTS for it in routes for symbol in it.symbols}
        step = getattr(roots[0], "func", roots[0]) if roots else None
        if isinstance(step, FunctionType | MethodType):
            self.is_complete &= bool(definitions(step.__code__))

    def routes(self, owner: int | None) -> list[Variable]:
        """The variables whose value is the object of this identity, or something that holds it."""
        found, left = [], [] if owner is None else [owner]
        for each in left:
            found += sorted(self._named_by.get(each, ()), key=lambda it: it.key)
            left += self._held_by.get(each, set()).difference(left)
        return found

    def is_own(self, module: str | None) -> bool:
        package = (module or "").partition(".")[0]
        return is_scripts_own(module) or package == self._package != "spareline"

    def _visit(self, owner: Any) -> None:
        kind = type(owner)
        if kind is Loop:
            self._visit_loop(owner)
        elif kind is FunctionType:
            self._visit_function(owner)
            self._watch_entries(owner, vars(owner), vars(owner).keys() & self._assigned, OF_OBJECT)
        elif kind is MethodType:
            self._follow(owner, owner.__func__, owner.__self__)
        elif kind in (property, staticmethod, classmethod):
            self._follow(owner, *(owner.fget, owner.fset) if kind is property else [owner.__func__])
        elif kind is cached_property:
            self._follow(owner, owner.func)
        elif kind is _CACHED:
            self._visit_cached(owner)
        elif kind is partial:
            self._follow(owner, owner.func, *owner.args, *owner.keywords.values())
        elif issubclass(kind, type):
            self._visit_class(owner)
        elif issubclass(kind, (*COLLECTIONS, tuple, Tensor, *_GENERATORS)) or kind is np.ndarray:
            if issubclass(kind, dict):
                self._watch_entries(owner, owner, owner.keys() & self.members, OF_DICT)
                keys = owner.keys() & self.members if hasattr(kind, "__getattr__") else ()
                self._watch_entries(owner, owner, keys, OF_OBJECT)
            self._visit_contents(owner)
        elif issubclass(kind, _QUEUES):
            if not self.members.isdisjoint(["get", "get_nowait"]):
                self._visit_contents(owner)
        elif issubclass(kind, io.IOBase) and not self.is_own(kind.__module__):
            is_read = not (owner.writable() and self.members.isdisjoint(_READS))
            # Code that seeks does not depend on where it has been.
            is_read &= self.members.isdisjoint(_SEEKS)
            if is_read and owner.readable() and owner.seekable():
                self._visit_contents(owner)
        elif kind in (BuiltinMethodType, MethodWrapperType):
            if _is_iterator(held := owner.__self__) or isinstance(held, _GENERATORS):
                self._follow(owner, held)
        elif _is_iterator(owner) and not self.is_own(kind.__module__):
            if kind in _ITERATORS:
                self._visit_contents(owner)
            elif self._is_new(owner) and not _gives_batches(owner):
                place = Variable("", type(None), owner=id(owner), is_contents=True, is_opaque=True)
                self.variables.append(place)
        elif issubclass(kind, nn.Module):
            self._visit_module(owner)
        elif kind is ModuleType:
            if self.is_own(owner.__name__):
                self._watch_entries(None, vars(owner), vars(owner).keys() & self.members, OF_OBJECT)
        elif kind in (Namespace, SimpleNamespace) or self.is_own(kind.__module__):
            self._follow(None, kind)
            self._watch_attributes(owner, self.members, OF_OBJECT)
            if hasattr(kind, "__getattr__"):  # It may stand for any object that it holds.
                held = vars(owner).values()
                self._follow(owner, *(it for it in held if self.is_own(type(it).__module__)))
            for name in self._opened & {it.key for it in self._named_by.get(id(owner), ())}:
                self._watch_entries(owner, vars(owner), vars(owner), OF_OBJECT)
                for key in vars(owner):
                    self._entries[id(owner), key].symbols.add(ANY_ATTRIBUTE + name)
        elif not kind.__module__.startswith("spareline."):
            # A library keeps its own counts, so only what the script assigns is watched.
            self.of_libraries.add(id(owner))
            self._watch_entries(owner, vars(owner), vars(owner).keys() & self._assigned, OF_OBJECT)
            self._follow(owner, *(it for it in vars(owner).values() if _is_module(it)))

    def _visit_cached(self, cached: Any) -> None:
        """A function without arguments keeps what it has found at its first call."""
        code = cached.__wrapped__.__code__
        has_arguments = code.co_flags & (CO_VARARGS | CO_VARKEYWORDS) or code.co_kwonlyargcount
        if has_arguments or code.co_varnames[: code.co_argcount] not in ((), ("self",)):
            return
        if self.is_own(cached.__module__) and self._is_new(cached):
            self._follow(cached, cached.__wrapped__)
            self.caches[code] = lambda: cached.cache_info().misses

    def _visit_class(self, kind: type) -> None:
        family, wanted = OF_MODULE if issubclass(kind, nn.Module) else OF_OBJECT, set(self.members)
        for each in (it for it in kind.__mro__ if self.is_own(it.__module__)):
            self._watch_entries(each, vars(each), keys := vars(each).keys() & wanted, family)
            for key in keys:
                method = vars(each)[key]
                if type(method) is FunctionType and not hasattr(method, "__wrapped__"):
                    self.classes[method.__code__] = kind
                    # A method hides that of a base class, unless it calls it.
                    wanted -= {key}.difference(method.__code__.co_names)

    def _visit_module(self, module: nn.Module) -> None:
        table, is_inside = vars(module), id(module) in self.in_model
        self._follow(None, type(module))
        self._follow(
            None, *(it for each in torch_compat.hook_tables(module) for it in each.values())
        )
        if is_excluded(module):
            return
        for key, child in module.named_children():
            if is_inside and key in self.members:
                self._bind(key, child)
            elif not is_inside:
                self._follow(module, child)
        if not is_inside:  # Such as a criterion, whose code may be PyTorch's.
            self.of_libraries.add(id(module))
        keys = self.members if is_inside else self.members | table.keys()
        self._watch_attributes(module, keys - OF_EVERY_MODULE, OF_MODULE)
        unsaved = torch_compat.non_persistent_buffers(module) & self.members
        self._watch_entries(module, torch_compat.own_buffers(module), unsaved, OF_MODULE)

    def _visit_loop(self, loop: Loop) -> None:
        if not self._is_new(loop):
            return
        code, table = loop.frame.f_code, loop.frame.f_globals
        names = self._note(names_in_loop(loop, is_whole=self.is_whole))
        own = {*code.co_varnames, *code.co_cellvars, *code.co_freevars}
        self._watch_globals(table, names.variables - own)
        in_frame = _Locals(loop, names.assigned_variables)
        for name in sorted(names.variables & own):
            self._watch(Variable(name, partial(in_frame.get, name), {name}))
        targets = ast.walk(loop.statement.target) if isinstance(loop.statement, ast.For) else ()
        for name in (it.id for it in targets if isinstance(it, ast.Name)):
            self.targets[name] = partial(in_frame.get if name in own else table.get, name)

    def _visit_function(self, function: FunctionType) -> None:
        if not self._is_new(function):
            return
        if wrapped := getattr(function, "__wrapped__", None):
            self._follow(function, wrapped)
        code, table = function.__code__, function.__globals__
        if not self.is_own(table.get("__name__")):
            return
        if (found := names_in_function(code, is_whole=self.is_whole)) is None:
            # Code such as a dataclass's `__init__` is generated, and names nothing of the script's.
            self.is_complete &= code.co_filename.startswith("<")
            return
        self.functions.append(function)
        names = self._note(found).variables - {*code.co_varnames, *code.co_cellvars}
        self._watch_globals(table, names - set(code.co_freevars))
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            if name in names and self._is_new(cell):
                read, write = partial(_content, cell), partial(_fill, cell)
                self._watch(Variable(name, read, {name}, write=write))
        defaults = function.__defaults__ or ()
        with_defaults = code.co_varnames[code.co_argcount - len(defaults) : code.co_argcount]
        for name, value in zip(with_defaults, defaults, strict=True):
            if name in found.variables and not isinstance(value, SCALARS):
                self._watch(Variable(name, partial(_itself, value), {local_symbol(name, code)}))

    def _visit_contents(self, value: Any) -> None:
        if id(value) in self._parameters or self._items_left <= 0 or not self._is_new(value):
            return
        is_collection = isinstance(value, (*COLLECTIONS, tuple))
        self._items_left -= min(len(value), _ITEMS_MAX) + 1 if is_collection else _ITEMS_PER_TENSOR
        contents = Variable("", partial(_mark, value), owner=id(value), is_contents=True)
        if isinstance(value, Tensor):
            if type(value) not in (Tensor, nn.Parameter) or value.grad_fn or value.is_inference():
                return
            contents.tensor = weakref.ref(value)
            contents.read = partial(_mark_of_tensor, contents.tensor)
        elif is_collection:
            self._follow(value, *_items(value))
        if not (isinstance(value, tuple) or _is_seeded(value)):
            contents.read()  # It raises if there are no values to read.
            self.variables.append(contents)

    def _watch_globals(self, table: dict[str, Any], names: set[str]) -> None:
        """One that does not exist yet may be assigned by a later pass."""
        self._watch_entries(None, table, names, VARIABLE)

    def _watch_attributes(self, owner: object, keys: set[str], family: str) -> None:
        kinds = type(owner).__mro__
        defaults = (k for it in kinds for k, v in vars(it).items() if type(v) in SCALARS)
        # A script may ask with `hasattr` for an attribute that it has yet to assign.
        later = self._assigned if id(owner) not in self.in_model else ()
        for key in sorted(keys & {k for it in kinds for k in getattr(it, "__slots__", ())}):
            self._watch_entry(owner, id(owner), key, partial(getattr, owner, key, MISSING), family)
        self._watch_entries(owner, vars(owner), {*vars(owner), *defaults, *later} & keys, family)

    def _watch_entries(self, owner: object, table: Any, keys: Iterable[str], family: str) -> None:
        place = id(table if owner is None else owner)
        for key in sorted(keys):
            self._watch_entry(owner, place, key, partial(table.get, key, MISSING), family)
            if isinstance(table, dict):
                self._entries[place, key].write = partial(_assign, table, key)

    def _watch_entry(
        self, owner: object, place: int, key: str, read: Callable[[], Any], family: str
    ) -> None:
        if (place, key) not in self._entries:
            each = Variable(key, read, owner=None if owner is None else place)
            self._watch(self._entries.setdefault((place, key), each))
        self._entries[place, key].symbols.add(family + key)

    def _watch(self, variable: Variable) -> None:
        self.variables.append(variable)
        if (value := variable.read()) is not MISSING and not issubclass(type(value), SCALARS):
            self._named_by[id(value)].add(variable)
            self._bind(variable.key, value)
            self._follow(None, value)

    def _bind(self, name: str, value: object) -> None:
        if not any(it is value for it in self.bound[name]):
            self.bound[name].append(value)

    def _note(self, names: Names) -> Names:
        self.members |= names.members
        self._assigned |= names.assigned_members
        self._opened |= names.opened
        return names

    def _follow(self, holder: object, *values: object) -> None:
        for value in values:
            if len(self.found) < self._objects_max and not issubclass(type(value), SCALARS):
                self.found.setdefault(id(value), value)
                if holder is not None:
                    self._held_by[id(value)].add(id(holder))

    def _is_new(self, owner: object) -> bool:
        is_new = id(owner) not in self._visited
        self._visited.add(id(owner))
        return is_new


def local_symbol(name: str, code: CodeType) -> str:
    return f"{name}@{id(code)}"


class _Locals:
    """The variables of a function that is running. Before Python 3.13, `f_locals` is a copy."""

    def __init__(self, loop: Loop, assigned: set[str]) -> None:
        self._frame, self._assigned = loop.frame, assigned

    def get(self, name: str) -> Any:
        value = (table := self._frame.f_locals).get(name, MISSING)
        # The copy would keep this pass's activations alive during the next.
        if sys.version_info < (3, 13):
            for each in self._assigned:
                table.pop(each, None)
        return value


def _package_of(root: object) -> str | None:
    module = root.frame.f_globals["__name__"] if isinstance(root, Loop) else None
    module = module or getattr(getattr(root, "func", root), "__module__", None)
    return module and module.partition(".")[0]


def _is_module(value: object) -> bool:
    return issubclass(type(value), nn.Module)


def _is_iterator(value: object) -> bool:
    """A file is one too, but the script may only write to it."""
    kind = type(value)
    is_written = issubclass(kind, io.IOBase) or hasattr(kind, "write")
    return hasattr(kind, "__next__") and not is_written and kind.__module__ != "unittest.mock"


def _gives_batches(iterator: object, depth: int = 6) -> bool:
    """Whether the loop takes its batches from it. It is being asked for the next one right now."""
    is_ours = type(iterator).__module__.startswith("spareline.")
    if is_ours or getattr(iterator, "gi_running", False):
        return True
    held = gc.get_referents(iterator) if depth else []
    return any(
        _gives_batches(it, depth - 1) for it in held if type(it) is tuple or _is_iterator(it)
    )


def _is_large(value: object) -> bool:
    """Whether its usual `Mark` leaves out some of its items, and another can have them all."""
    if isinstance(value, Tensor):
        return _READ_ELEMENTS_MAX < value.numel() <= _WRITTEN_ITEMS_MAX
    if isinstance(value, np.ndarray):
        return _ELEMENTS_MAX < value.size <= _WRITTEN_ITEMS_MAX
    return isinstance(value, COLLECTIONS) and _ITEMS_MAX < len(value) <= _WRITTEN_ITEMS_MAX


def _is_seeded(value: object) -> bool:
    is_numpys = isinstance(value, np.random.RandomState) and value.rand == np.random.rand
    return is_numpys or id(value) in _SEEDED


def _items(collection: Any) -> list[Any]:
    is_dict = isinstance(collection, dict)
    return list(islice(collection.values() if is_dict else collection, _ITEMS_MAX))


def _mark(value: Any) -> Mark:
    match value:
        case np.ndarray():
            return Mark([value.tobytes()] if value.size <= _ELEMENTS_MAX else [])
        case torch.Generator():
            return Mark([value.get_state().numpy().tobytes()])
        case np.random.Generator():
            return Mark([repr(value.bit_generator.state)])
        case np.random.RandomState():
            return Mark(np.asarray(it).tobytes() for it in value.get_state())
        case random.Random():
            return Mark(value.getstate())
        case queue.Queue() | queue.SimpleQueue():
            return Mark([value.qsize()])
        case io.IOBase():
            # A text file does not tell its place while it is being iterated.
            return Mark([] if value.closed else [getattr(value, "buffer", value).tell()])
        case _ if type(value) in _ITERATORS:
            return Mark([repr(value), length_hint(value)])
    return Mark([len(value), *map(_mark_of_item, _items(value))])


def _mark_of_all(usual: Callable[[], Mark], value: Any) -> Mark:
    if isinstance(value, Tensor):
        return Mark([*usual(), repr(value.detach().sum(dtype=torch.float64).item())])
    if isinstance(value, np.ndarray):
        return Mark([zlib.crc32(value.tobytes())])
    return Mark(map(_mark_of_item, value.values() if isinstance(value, dict) else value))


def _mark_of_item(item: object) -> object:
    """A hook may put each pass's activations into a collection."""
    if issubclass(type(item), (*SCALARS, np.generic)):
        return item
    return Tensor if type(item) is Tensor and item.grad_fn is not None else id(item)


def _mark_of_tensor(alive: Callable[[], Tensor | None]) -> Mark | None:
    if (now := alive()) is None:
        return None
    values = repr(now.tolist()) if now.numel() <= _READ_ELEMENTS_MAX else None
    return Mark([torch_compat.count_writes(now), values])


def _assign(table: dict[str, object], key: str, value: object) -> None:
    table[key] = value
    if value is MISSING:
        del table[key]


def _fill(cell: Any, value: object) -> None:
    cell.cell_contents = value
    if value is MISSING:
        del cell.cell_contents


def _content(cell: Any) -> Any:
    with suppress(ValueError):
        return cell.cell_contents
    return MISSING


def _itself(value: object) -> object:
    return value
