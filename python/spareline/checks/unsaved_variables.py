"""Finds values that change on this host, that training may read, and that a new host would lack.

It only reads them. `variables` finds the values, `flows` tells which of them training may read, and
`order` which of those a pass may take over from an earlier one. Any change of such a value is
refused, unless the state has it or the script has named it in `host_local`.
"""

import ast
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import chain, compress, count
from operator import call, is_not
from typing import NamedTuple, TypeGuard

import numpy as np
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from spareline import heuristics
from spareline.checks import inputs
from spareline.checks.first_batch import FirstPass
from spareline.checks.flows import Flows, results_of
from spareline.checks.kept_zeros import in_branches_with_backward
from spareline.checks.order import Order, assigned_in_time
from spareline.checks.rows import Rows
from spareline.checks.saved_values import SavedValues, names_in_methods, within
from spareline.checks.scopes import Scopes
from spareline.checks.stops import kept_for_a_stop
from spareline.checks.structure import Wiring
from spareline.checks.variables import (
    ANY_ATTRIBUTE,
    COLLECTIONS,
    MISSING,
    OF_MODULE,
    OF_OBJECT,
    SCALARS,
    Search,
    Variable,
    is_same,
)
from spareline.pytorch import torch_compat
from spareline.state.state import State


class Finding(NamedTuple):
    kind: str
    name: str


class Script(NamedTuple):
    """Where the script's code begins."""

    model: nn.Module
    #: The optimizers and the entries of the state.
    entries: Sequence[object]
    #: The first is the loop.
    roots: Sequence[object]
    on_step: object
    #: The methods that a trainer calls.
    hook_names: Sequence[str]

    def read(self, *, is_whole: bool = False) -> Scopes:
        hooks = [*filter(None, [self.on_step]), *_hooks(self.entries)]
        schedules = _schedules(self.entries)
        roots = self.roots and [*self.roots, *hooks, *schedules]
        search = Search(roots, self.hook_names, self.model, is_whole=is_whole)
        return Scopes(search, next(iter(roots), None), hooks, schedules)


class UnsavedVariables:
    """Build it after a process's first pass, which every new host runs too."""

    def __init__(self, script: Script, state: State, ignored: Collection[str]) -> None:
        """A trainer sets the `ignored` attributes for itself."""
        entries = script.entries
        self._script, self._state, self._entries, self._ignored = script, state, entries, ignored
        self._scopes = script.read()
        self._search = search = self._scopes.search
        self.is_complete = search.is_complete
        #: The attributes that a library's code may read in a pass or an update.
        self._of_libraries = _read_by_libraries(search, entries)
        saved = self._saved()
        seeds = {OF_MODULE + name for name in self._of_libraries}
        flows = Flows(self._scopes, saved.has_object, seeds)
        self.rows = Rows((it for each in self._scopes.all for it in each.nodes()), flows.trains_on)
        self._reached = flows.reached
        self._used, self._order = flows.used, Order(flows)
        self._prefixes = {id(it): prefix for prefix, it in state.attributes.owners().items()}
        self._variables: list[Variable] = []
        self._readers: list[Callable[[], object]] = []
        self._latest: list[object] = []
        self._first: dict[Variable, object] = {}
        #: A pass assigns these before it reads them, but only from some step on.
        self._latched: set[Variable] = set()
        #: Each pass must assign these a new object, and they had these when it began.
        self._renewed: dict[Variable, object] = {}
        #: Those of them that no batch has filled, and that are still as after the first pass.
        self._steady: dict[Variable, object] = {}
        #: The latest step in which this host has made a change that an earlier step must not see.
        self.changed_in = 0
        self._named_changed_in: int | None = None
        self._have_begun: set[Variable] = set()
        self._known = {(it.owner, it.key) for it in search.variables}
        self._tables, self._table_sizes = state.attributes.tables(), 0
        self._pending: dict[Variable, object] = {}
        self._from_a_batch: list[Finding] = []
        for each in search.variables:
            is_saved = not self._is_attribute(each) and self._is_in_state(each, saved)
            if each.key not in ignored and not is_saved:
                self._watch(each, each.read())
        self._add_attributes(are_new=False)
        used = {name: get for name, get in search.targets.items() if name in self._used}
        self._counts = {name: (get, get()) for name, get in used.items() if type(get()) is int}
        #: The modules outside the model that training may run.
        self.used_modules = {it for it in search.of_libraries if self._is_used(it)}
        self._wiring = Wiring(state.inventory, [it for it in entries if isinstance(it, Optimizer)])
        #: The shapes of the modules' tables, which change when a cache is built anew.
        self._shapes = {id(it): _shapes_in(it) for it in state.attributes.modules()}
        for values in search.bound.values():
            values[:] = [it for it in values if isinstance(it, nn.Module | Optimizer)]
        search.found = {k: v for k, v in search.found.items() if not issubclass(type(v), Tensor)}

    def foreseen(self, first_pass: FirstPass | None) -> list[Finding]:
        """Those that the source of the loop or of an update shows to change in some step."""
        loop, saved, found = self._scopes.loop, self._saved(), []
        in_loop = assigned_in_time(loop) if loop else set()
        in_updates = set[str]().union(*map(assigned_in_time, self._scopes.updates))
        stores = (
            it for scope in filter(None, [loop, *self._scopes.updates]) for it in scope.stores()
        )
        replaced = set[str]().union(
            *(k for node, k, _ in stores if not isinstance(node, ast.AugAssign))
        )
        for symbol in in_loop | in_updates:
            alike = [it for it in self._search.variables if symbol in it.symbols]
            existing = [it for it in alike if it.read() is not MISSING and not self._is_default(it)]
            # The source does not tell which of several objects it means.
            for each in existing if len({(it.owner, it.key) for it in existing}) == 1 else ():
                is_saved = symbol not in in_loop and self._is_attribute(each)
                is_cache = self._shapes.get(each.owner or 0) and symbol not in self._order.growing
                # `kept |= ...` and `average *= 0.9` assign the object that the name has already.
                is_saved |= symbol not in replaced and _is_mutable_state(each.read(), saved)
                if each in self._first and each not in self._latched and not (is_saved or is_cache):
                    found.append(each)
        carried = [it for it in self._first if it not in self._latched]
        found += (it for it in carried if it.is_opaque)
        if first_pass is not None:
            filled = set(first_pass.kept_from_its_batch(self._scopes, self._reached, self._renewed))
            self._steady = {it: _with_writes(it.read()) for it in self._renewed.keys() - filled}
            kept = first_pass.kept_from_its_batch(self._scopes, self._reached, carried)
            kept = (it for it in kept if not self._is_size_of_a_table(it))
            self._from_a_batch = self._names(it for it in kept if not self._is_in_state(it, saved))
            cached = set(first_pass.cached_from_its_batch(self._scopes, self._reached, self._used))
            unnamed = sorted(cached - heuristics.host_locals)
            self._from_a_batch += (Finding("variable", name) for name in unnamed)
        names = self._names(it for it in found if not self._is_in_state(it, saved))
        return sorted({*names, *self._kept_for_a_stop(saved)})

    def left_by_update(self, first_pass: FirstPass) -> list[Finding]:
        """The warm-up undoes its update only in the state, so these are a step ahead of it."""
        left = first_pass.left_by_its_update(it for it in self._first if it not in self._latched)
        found = [it for it, before in left.items() if not self._is_harmless(it, before)]
        saved = self._saved()
        cached = (it for it in self._reached if it.code in first_pass.cached_by_update)
        read = {it.code.co_name for it in cached if not self._used.isdisjoint(results_of(it))}
        names = self._names(it for it in found if not self._is_in_state(it, saved))
        return names + [Finding("variable", it) for it in sorted(read - heuristics.host_locals)]

    def _kept_for_a_stop(self, saved: SavedValues) -> Iterator[Finding]:
        whole, watched = (
            self._script.read(is_whole=True),
            {(it.owner, it.key) for it in self._first},
        )
        saved.note_tables(whole.search.found.values())
        for each in kept_for_a_stop(whole, saved):
            is_named = self._is_named(each, whole.search)
            if not is_named and (each.owner, each.key) not in watched:
                yield Finding("variable", self._name(each))

    def inputs(self, first_pass: FirstPass) -> list[object]:
        """Describes the values that training may read, as they were before the first pass."""
        search, values = self._search, list[tuple[str, object]]()
        for each in search.variables:
            is_read = each.symbols & self._used or self._is_for_library(each)
            if is_read and each.key not in self._ignored and not self._is_named(each, search):
                values += ((each.key, it) for it in first_pass.values_before(each))
        code = (it for each in self._scopes.all for it in each.nodes())
        return inputs.of_values(values, code, search)

    def skip_count(self) -> None:
        self._counts = {}

    def counted(self) -> list[Finding]:
        """In the second pass, those in which an iterator such as `enumerate` counts the passes.

        Those that the first has taken from its batch come now too, along with all that both change.
        """
        counts, self._counts = self._counts, {}
        found = (name for name, (get, first) in counts.items() if is_same(get(), first + 1))
        names = sorted(set(found) - heuristics.host_locals)
        return [*(Finding("variable", name) for name in names), *self._from_a_batch]

    def begin_pass(self) -> None:
        self._renewed = {it: it.read() for it in self._renewed}

    def left_by_an_empty_loop(self) -> list[Finding]:
        """Call it at the end of a pass."""
        self._steady = {k: v for k, v in self._steady.items() if is_same(_with_writes(k.read()), v)}
        left = (it for it, before in self._renewed.items() if it.read() is before)
        return self._names(it for it in left if it not in self._steady)

    def changed(self, step: int | None, *, by_pass: bool) -> list[Finding]:
        """Call it before each pass and at its end. `by_pass` tells which of the two it is."""
        moved, self._pending = self._pending, {}
        in_pass = self._read(is_device_busy=by_pass)
        moved |= {k: v for k, v in in_pass.items() if not (by_pass and k in self._latched)}
        found = [it for it, before in moved.items() if not self._is_harmless(it, before)]
        first = {it for it in in_pass if it.symbols & self._order.from_a_step} - self._have_begun
        self._have_begun |= first if step else set()
        if is_named := any(self._is_named(it, self._search) for it in found):
            self._named_changed_in = step
        if first or is_named:
            self.changed_in = max(self.changed_in, step or 0)
        if names := self._names(found):
            saved = self._saved()
            for each in [it for it in found if self._is_in_state(it, saved)]:
                found.remove(each)
                self._forget(each)
            names = self._names(found)
        return names

    def rebuilt(self) -> list[Finding]:
        """Whether the script has added a hook or a module that a new host would lack.

        Behind a flag that the script has named, each process does that for itself.
        """
        names = set(self._wiring.changed()) - heuristics.host_locals
        return [Finding("model's", it) for it in sorted(names) if self._named_changed_in is None]

    def can_repeat_switches(self, step: int) -> bool:
        """Whether the loop may switch a mode too late for its pass, and would do so again."""
        return self._order.switches_late and self._named_changed_in != step

    def switches_behind_a_flag(self) -> bool:
        """Whether a named value decides about a switch that follows a call of the model."""
        return not heuristics.host_locals.isdisjoint(self._order.before_late_switches)

    def calls(self, method: str) -> Iterator[tuple[ast.Call, list[object], bool]]:
        """The script's calls of a method, each with the objects that it may be called on.

        The flag says that it is in a branch which has a backward pass of its own.
        """
        for scope in self._scopes.all:
            in_turns = set(in_branches_with_backward(scope.nodes()))
            for node in scope.nodes():
                match node:
                    case ast.Call(ast.Attribute(owner, name)) if name == method:
                        yield node, self._scopes.values_of(owner, scope), node in in_turns

    def reads_mode(self, module: object) -> bool:
        """Whether a pass may depend on this module's `training`."""
        is_read = OF_MODULE + "training" in self._order.carried or not self.is_complete
        return is_read or "training" in names_in_methods(type(module), "forward")

    @contextmanager
    def accepting_changes(self, accepted: list[str]) -> Iterator[None]:
        """For code that a new host runs too. It adds what that has changed to `accepted`."""
        self._pending |= {k: v for k, v in self._read().items() if k not in self._latched}
        yield
        self.rebuilt()
        for each in self._read():
            self._pending.pop(each, None)
            self._first[each] = each.read()
            accepted.append(each.key)

    @contextmanager
    def unlatched(self) -> Iterator[None]:
        """In the block, what passes assign only from some step on is as after the first pass."""
        with ExitStack() as undo:
            for each in self._latched & self._first.keys():
                if not issubclass(type(now := each.read()), Tensor):
                    undo.callback(each.write, now)
                    each.write(self._first[each])
            yield

    def _watch(self, variable: Variable, first: object) -> None:
        order, symbols = self._order, variable.symbols
        is_for_library = self._is_for_library(variable)
        is_outside = variable.owner in self._search.of_libraries
        # A module outside the model that training does not run is a metric.
        if is_outside and not self._is_used(variable.owner):
            return
        if not (is_for_library or symbols & self._used):
            return
        is_assigned = not is_for_library or symbols & order.before_model
        carried = symbols & order.carried
        if not carried and (carried := symbols & order.of_inner_loops):
            if variable.tensor() is not None:
                return
            if issubclass(type(first), Tensor | float):  # Their identity shows an assignment.
                self._renewed[variable] = first
                return
        if symbols & order.before_model:
            carried = {it for it in carried if not it.startswith(ANY_ATTRIBUTE)}
        if is_assigned and not carried:
            if not (is_for_library or symbols & order.latched):
                return
            self._latched.add(variable)
        self._variables.append(variable)
        self._readers.append(variable.read)
        self._latest.append(first)
        self._first[variable] = MISSING if issubclass(type(first), Tensor) else first

    def _is_for_library(self, variable: Variable) -> bool:
        """Whether it is an attribute that code may read in which the source does not show that."""
        if isinstance(self._search.found.get(variable.owner or 0), nn.Module | Optimizer):
            return variable.key in self._of_libraries or ANY_ATTRIBUTE in self._used
        return variable.owner in self._search.of_libraries

    def _forget(self, variable: Variable) -> None:
        index = self._variables.index(variable)
        self._readers[index], self._latest[index] = type(None), None

    def _add_attributes(self, *, are_new: bool) -> None:
        self._table_sizes = sum(map(len, self._tables))
        for owner in self._state.attributes.owners().values():
            table = vars(owner)
            family = OF_MODULE if isinstance(owner, nn.Module) else OF_OBJECT
            for key, value in table.items():
                is_named = key in self._search.members and family + key in self._order.carried
                is_plain = type(value) in (bool, *SCALARS) and not _is_torchs(owner, key)
                is_new = (id(owner), key) not in self._known
                if is_new and (is_named or is_plain) and key not in (*self._ignored, "training"):
                    self._known.add((id(owner), key))
                    self._search.found.setdefault(id(owner), owner)
                    read = partial(table.get, key, MISSING)
                    each = Variable(key, read, {family + key}, id(owner))
                    self._watch(each, MISSING if are_new else value)

    def _read(self, *, is_device_busy: bool = False) -> dict[Variable, object]:
        """Those that have changed since the last call, with their earlier values."""
        if sum(map(len, self._tables)) != self._table_sizes:
            self._add_attributes(are_new=True)
        before, readers = self._latest, self._readers.copy()
        # To read a tensor's values would wait for the backward pass.
        for index, each in enumerate(self._variables) if is_device_busy else ():
            if each.is_contents and (tensor := each.tensor()) is not None and not tensor.is_cpu:
                mark = before[index]
                if isinstance(mark, tuple) and torch_compat.count_writes(tensor) == mark[0]:
                    readers[index] = partial(before.__getitem__, index)
        self._latest = latest = list(map(call, readers))
        moved = compress(count(), map(is_not, before, latest))
        return {self._variables[i]: before[i] for i in moved if not is_same(before[i], latest[i])}

    def _is_harmless(self, variable: Variable, before: object) -> bool:
        now, updated = variable.read(), self._state.updated.intact()
        if variable.is_contents:
            is_saved = any(it is not None and it is variable.tensor() for it in updated.values())
            return is_saved or now is None  # The tensor may be gone.
        if self._is_attribute(variable) and self._name(variable) in updated:
            return True
        holder = self._search.found.get(variable.owner or 0)
        if isinstance(holder, Optimizer) and variable.key in ("state", "param_groups"):
            return True  # `load_state_dict` assigns these, and their contents are saved.
        if not self._is_attribute(variable):
            is_saved = self._state.attributes.has_saved(holder, variable.key)
            return is_saved or _is_time(now) or _is_copy(before, now)
        saved, name = self._state.attributes.state_dict(), self._name(variable)
        is_deleted = name in saved and now is MISSING
        if is_deleted or is_same(saved.get(name, self._first[variable]), now):
            return True
        if _is_time(now) or _is_copy(before, now) or self._state.attributes.is_reset_to(name, now):
            return True
        if not issubclass(type(now), SCALARS) and variable.key not in self._search.members:
            self._forget(variable)  # It has become a library's cache, or an activation.
            return True
        return self._is_cache(variable, before, now)

    def _is_cache(self, variable: Variable, before: object, now: object) -> bool:
        """Whether it is a module's table that was built anew for another size, or that size."""
        if variable.symbols & self._order.growing:
            return False
        if isinstance(before, Tensor) and isinstance(now, Tensor):
            return before.shape != now.shape
        shapes = _shapes_in(self._search.found[variable.owner or 0]) if type(now) is int else set()
        is_rebuilt = shapes != self._shapes.get(variable.owner or 0)
        return is_rebuilt and any(now in each for each in shapes)

    def _is_size_of_a_table(self, variable: Variable) -> bool:
        shapes = self._shapes.get(variable.owner or 0, ())
        return type(size := variable.read()) is int and any(size in it for it in shapes)

    def _saved(self) -> SavedValues:
        saved = SavedValues(self._state, self._entries)
        saved.note_tables(self._search.found.values())
        return saved

    def _is_in_state(self, variable: Variable, saved: SavedValues) -> bool:
        routes = self._search.routes(variable.owner) if variable.is_contents else []
        return any(map(saved.has, [variable, *routes]))

    def _is_used(self, owner: int | None) -> bool:
        """An object without a name has come from a trainer, or from a hook."""
        # A metric's own attributes hold its methods, and so hold the metric.
        routes = [it for it in self._search.routes(owner) if it.owner != owner]
        return not routes or any(it.symbols & self._used for it in routes)

    def _is_default(self, variable: Variable) -> bool:
        return isinstance(self._search.found.get(variable.owner or 0), type)

    def _is_attribute(self, variable: Variable) -> bool:
        return variable.owner in self._prefixes

    def _name(self, variable: Variable) -> str:
        return self._prefixes.get(variable.owner or 0, "") + variable.key

    def _names(self, variables: Iterable[Variable]) -> list[Finding]:
        kinds = {True: "attribute", False: "variable"}
        unnamed = (it for it in variables if not self._is_named(it, self._search))
        return sorted({Finding(kinds[self._is_attribute(it)], self._name(it)) for it in unnamed})

    def _is_named(self, variable: Variable, search: Search) -> bool:
        """Whether `host_local` has its own name, or that of something which holds it."""
        holders = (it.key for it in search.routes(variable.owner))
        return not heuristics.host_locals.isdisjoint([self._name(variable), variable.key, *holders])


def _is_mutable_state(value: object, saved: SavedValues) -> bool:
    return isinstance(value, (*COLLECTIONS, Tensor, np.ndarray)) and saved.has_object(value)


def _shapes_in(owner: object) -> set[tuple[int, ...]]:
    """Those of a module's tensors that are no part of its `state_dict`."""
    if not isinstance(owner, nn.Module):
        return set()
    unsaved = (getattr(owner, key) for key in torch_compat.non_persistent_buffers(owner))
    return {tuple(it.shape) for it in (*vars(owner).values(), *unsaved) if _is_table(it)}


def _is_table(value: object) -> TypeGuard[Tensor]:
    return type(value) is Tensor and not value.is_nested and value.grad_fn is None


def _hooks(entries: Sequence[object]) -> list[object]:
    """The code of the optimizers and the schedulers, which every host runs in an update."""
    methods = (getattr(each, name, None) for each in entries for name in ("step", "step_update"))
    optimizers = (it for it in entries if isinstance(it, Optimizer))
    hooks = map(torch_compat.step_hooks, filter(torch_compat.takes_step_hooks, optimizers))
    return [*chain.from_iterable(hooks), *filter(callable, methods)]


def _schedules(entries: Sequence[object]) -> list[object]:
    held = (it for each in entries for it in within(each, attributes=True))
    schedulers = [it for it in held if issubclass(type(it), LRScheduler)]
    functions = [it for each in schedulers for it in getattr(each, "lr_lambdas", ())]
    return [*functions, *(getattr(each, "get_lr", None) for each in schedulers)]


def _read_by_libraries(search: Search, entries: Sequence[object]) -> set[str]:
    kinds = {type(it) for it in (*search.found.values(), *entries)}
    bases = {it for kind in kinds for it in kind.__mro__ if not search.is_own(it.__module__)}
    methods: list[tuple[type, str]] = [(it, "forward") for it in bases if issubclass(it, nn.Module)]
    methods += [(it, "step") for it in bases if issubclass(it, Optimizer)]
    return set[str]().union(*(names_in_methods(*each) for each in methods))


def _is_torchs(owner: object, key: str) -> bool:
    """An optimizer notes in private flags which warnings it has given on this host."""
    return key in torch_compat.OPTIMIZER_NOTES and isinstance(owner, Optimizer)


def _with_writes(value: object) -> tuple[object, int]:
    if isinstance(value, Tensor) and not value.is_inference():
        return value, torch_compat.count_writes(value)
    return value, 0


def _is_copy(before: object, now: object) -> bool:
    if not (type(before) is Tensor and type(now) is Tensor):
        return False
    return (before.dtype, before.device) == (now.dtype, now.device) and before.equal(now)


def _is_time(value: object) -> bool:
    """Whether it is a recent reading of a clock."""
    clocks = time.time(), time.monotonic(), time.perf_counter()
    return type(value) is float and any(0 <= it - value < min(60, it / 100) for it in clocks)
