"""Finds variables of the script that have changed on this host, and that a new host would lack.

The warm-up cannot see `if step == 1000: weight = 0.5`, or a counter that advances with each commit.
Such a variable is only a suspect, because the gradient need not depend on it, and `Probes` tests
it. A test costs two passes, so only variables that the step function names before it calls
`run.step` are watched, which leaves out most meters and timers.
"""

import dis
from argparse import Namespace
from collections.abc import Callable, Hashable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from torch import Tensor, nn

from spareline.script import is_scripts_own
from spareline.state.state import State
from spareline.training.probes import Suspect

# A variable that changes again within this many steps is not tested for each of its values.
_OFTEN_STEPS = 32
# All of them are read twice in each step.
_VARIABLES_MAX = 256
_OBJECTS_MAX = 4096
# The first value of each variable is kept, so it must be small.
_ELEMENTS_MAX = 4096
_SCALARS = (int, float, str, type(None))
_MISSING = object()
_KEEP_IT_IN_THE_STATE = (
    "compute it from run.current_step in every pass, or keep it in a dict of Run(state=...) and "
    "change it in Run(on_step=...)"
)


@dataclass(eq=False)
class _Variable:
    #: Identifies the object or the module that has it.
    owner: int
    name: str
    get: Callable[[], Any]
    set: Callable[[Any], None]
    on_a_new_host: Any
    #: Its value before the latest pass.
    latest: Any
    changed_in: int | None = None
    changes_often: bool = False


class _TensorVariable(NamedTuple):
    owner: int
    get: Callable[[], Any]
    set: Callable[[Any], None]
    first_shape: tuple[int, ...] | None

    def is_resized(self) -> bool:
        return isinstance(now := self.get(), Tensor) and now.shape != self.first_shape


class UnsavedVariables:
    """Build it after a process's first pass, which every new host runs too."""

    def __init__(
        self, step_fn: Callable[..., Any], model: nn.Module, state: State, saved: Iterable[object]
    ) -> None:
        self._state = state
        search = _Search(step_fn, model, saved)
        self._variables, self._tensors = search.variables[:_VARIABLES_MAX], search.tensors
        self._set_by_the_pass: list[_Variable] = []

    def begin_body(self, step: int) -> None:
        for each in self._variables:
            if not _is_same(now := each.get(), each.latest):
                each.changes_often = abs(step - (each.changed_in or -_OFTEN_STEPS)) < _OFTEN_STEPS
                each.latest, each.changed_in = now, step

    def end_body(self) -> None:
        self._set_by_the_pass = [it for it in self._variables if not _is_same(it.get(), it.latest)]

    def look(self, step: int, *, is_last: bool) -> list[Suspect]:
        """Call it after the commit. `is_last` says that no later look could lead to a test."""
        suspects = []
        for each in self._variables:
            if each.changed_in is None or _is_same(each.latest, each.on_a_new_host):
                continue
            # A variable that has changed along with the size of a table describes a cache.
            if any(it.owner == each.owner and it.is_resized() for it in self._tensors):
                continue
            key: Hashable = each, each.changed_in
            if each in self._set_by_the_pass and not each.changes_often:
                continue  # A test repeats that pass, which would set it again.
            if each.changes_often:
                key = each, is_last and step >= _OFTEN_STEPS
                if step % _OFTEN_STEPS and not (is_last and step >= _OFTEN_STEPS):
                    continue
            what = f"the variable `{each.name}`"
            suspects.append(Suspect(key, what, _KEEP_IT_IN_THE_STATE, partial(self._with, each)))
        return suspects

    @contextmanager
    def _with(self, variable: _Variable, is_altered: bool) -> Iterator[None]:
        if (ours := variable.get()) is _MISSING:
            yield
            return
        with ExitStack() as undo:
            undo.callback(variable.set, ours)
            for each in self._tensors:  # The pass may replace one that this variable describes.
                if each.owner == variable.owner and (tensor := each.get()) is not _MISSING:
                    undo.callback(each.set, tensor)
            if is_altered:
                variable.set(variable.on_a_new_host)
                if self._state.changed_extras():  # Some entry of the state saves it.
                    variable.set(ours)
            yield


class _Search:
    """Follows the names in the script's own code, from its step function and its model."""

    def __init__(self, step_fn: object, model: nn.Module, saved: Iterable[object]) -> None:
        self.variables: list[_Variable] = []
        self.tensors: list[_TensorVariable] = []
        self._names = {"forward", "__call__"}
        self._found: dict[int, object] = {id(step_fn): step_fn}
        self._visited: set[tuple[int, object]] = set()
        #: The attributes of these are watched or saved elsewhere, but their code may name others.
        self._known = set(map(id, [*model.modules(), *saved]))
        self._found |= {id(kind): kind for kind in set(map(type, model.modules()))}
        size = None
        while size != (size := (len(self._names), len(self._found))):
            for each in list(self._found.values()):
                self._visit(each)

    def _visit(self, owner: Any) -> None:
        kind = type(owner)
        if kind is FunctionType:
            self._visit_function(owner)
        elif kind is MethodType:
            self._follow(owner.__func__, owner.__self__)
        elif kind is partial:
            self._follow(owner.func, *owner.args, *owner.keywords.values())
        elif issubclass(kind, type):
            tables = (vars(each) for each in owner.__mro__ if is_scripts_own(each.__module__))
            self._follow(*(table[k] for table in tables for k in table.keys() & self._names))
        elif id(owner) in self._known:
            self._follow(kind)
        elif issubclass(kind, dict):
            self._watch_items(owner, self._names)
        elif issubclass(kind, nn.Module):  # Such as a criterion, whose code may be PyTorch's.
            self._follow(kind)
            self._watch_items(vars(owner), [k for k in vars(owner) if k != "training"])
        elif kind is ModuleType:
            if is_scripts_own(owner.__name__):
                self._watch_items(vars(owner), self._names)
        elif kind in (Namespace, SimpleNamespace) or is_scripts_own(kind.__module__):
            self._follow(kind)
            self._watch_items(getattr(owner, "__dict__", {}), self._names)

    def _visit_function(self, function: FunctionType) -> None:
        if (id(function), None) in self._visited:
            return
        self._visited.add((id(function), None))
        if wrapped := getattr(function, "__wrapped__", None):
            self._follow(wrapped)
        if not is_scripts_own(function.__globals__.get("__name__")):
            return
        names = set(_names_before_step(function.__code__))
        self._names |= names
        self._watch_items(function.__globals__, names)
        cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
        for name, cell in cells:
            if name in names:
                get = partial(_content, cell)
                self._watch(function, name, get, partial(setattr, cell, "cell_contents"))

    def _watch_items(self, table: dict[Any, Any], names: Iterable[str]) -> None:
        for name in sorted(table.keys() & set(names)):
            get = partial(table.get, name, _MISSING)
            self._watch(table, name, get, partial(table.__setitem__, name))

    def _watch(
        self, owner: object, name: str, get: Callable[[], Any], put: Callable[[Any], None]
    ) -> None:
        if (id(owner), name) not in self._visited:
            self._visited.add((id(owner), name))
            self._follow(value := get())
            if _is_small(value):
                self.variables.append(_Variable(id(owner), name, get, put, value, value))
            if value is None or isinstance(value, Tensor):
                shape = getattr(value, "shape", None)
                self.tensors.append(_TensorVariable(id(owner), get, put, shape))

    def _follow(self, *values: object) -> None:
        for value in values:
            if not isinstance(value, _SCALARS) and len(self._found) < _OBJECTS_MAX:
                self._found.setdefault(id(value), value)


def _names_before_step(code: CodeType) -> Iterator[str]:
    """The variables, attributes and keys that the code reads until it has called `run.step`."""
    instructions, calls_step_at = list(dis.get_instructions(code)), None
    for owner, method in pairwise(instructions):
        if method.argval == "step" and "run" in str(owner.argval).lower():
            calls_step_at = _start(method)
    for each in instructions:
        if each.opname.startswith("CALL") and calls_step_at and _start(each) == calls_step_at:
            return
        if isinstance(each.argval, CodeType):
            yield from _names_before_step(each.argval)
        elif each.opname.startswith("LOAD") and isinstance(each.argval, str):
            yield each.argval


def _start(instruction: dis.Instruction) -> tuple[int | None, int | None] | None:
    place = instruction.positions
    return place and (place.lineno, place.col_offset)


def _content(cell: Any) -> Any:
    with suppress(ValueError):
        return cell.cell_contents
    return _MISSING


def _is_small(value: object) -> bool:
    """A function or a criterion counts too, because a script may switch to another."""
    if isinstance(value, Tensor):
        return value.numel() <= _ELEMENTS_MAX and value.grad_fn is None
    return isinstance(value, (*_SCALARS, tuple, FunctionType, nn.Module))


def _is_same(first: object, second: object) -> bool:
    is_scalar = isinstance(first, _SCALARS) and isinstance(second, _SCALARS)
    return first is second or (is_scalar and first == second)
