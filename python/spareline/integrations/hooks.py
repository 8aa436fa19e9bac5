"""Decides where a trainer's hooks run, and refuses those that would make the hosts differ.

An ordinary hook runs only on the hosts that computed a step. A spare has missed it for all earlier
steps, so such a hook may observe the model but not change it. A hook that changes something runs
inside the commit instead, on every host, and what it changes is part of the run's state.
"""

import dis
import logging
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager
from copy import copy
from functools import wraps
from inspect import isfunction, unwrap
from itertools import islice
from types import CodeType
from typing import Any, ParamSpec, TypeVar

import numpy as np
from torch import Tensor, nn

from spareline import Run
from spareline._native import SparelineError
from spareline.errors import refusal
from spareline.state.attributes import Attributes, differences
from spareline.state.model import Inventory

_P = ParamSpec("_P")
_R = TypeVar("_R")

_MARK = "spareline_at_commit"
_USE_AT_COMMIT = (
    "make that change in a hook that is decorated with @spareline.integrations.at_commit, or if "
    "training does not depend on the value, keep it in a callback"
)
# The trainers themselves switch these attributes of a module back and forth.
_TRAINERS_OWN = ("training", "_current_fx_name")
# Deep enough for a callback that holds an EMA object, which holds a dict of tensors.
_SEARCH_DEPTH = 4
# A callback may also hold a whole dataset.
_SEARCH_WIDTH = 64
_LIST_ITEMS_MAX = 1024
_FRAMEWORKS = ("lightning.", "torch.", "transformers.")

_are_deferred = False

_log = logging.getLogger(__name__)


def at_commit(hook: Callable[_P, _R]) -> Callable[_P, _R | None]:
    """Runs this hook of a callback or a LightningModule inside each commit, on every host.

    The hook may change the model, the optimizer and its callback's saved state. The change may
    depend only on those and on the step. Without Spareline, the decorator has no effect.
    """

    @wraps(hook)
    def wrapper(*args: _P.args, **kwargs: _P.kwargs) -> _R | None:
        return None if _are_deferred else hook(*args, **kwargs)

    setattr(wrapper, _MARK, True)
    return wrapper


@contextmanager
def deferring(is_on: bool = True) -> Iterator[None]:
    """While it is on, the trainer's own calls of `at_commit` hooks do nothing."""
    global _are_deferred
    outer, _are_deferred = _are_deferred, is_on
    try:
        yield
    finally:
        _are_deferred = outer


def runs_at_commit(owner: object, hook: str) -> bool:
    return hasattr(getattr(owner, hook, None), _MARK)


def overrides(owner: object, base: type, hook: str) -> bool:
    return hook in vars(owner) or getattr(type(owner), hook) is not getattr(base, hook)


def scripts_hooks(owners: Iterable[object], *names: str) -> list[Callable[..., Any]]:
    """The hooks of these names, except the frameworks' own."""
    hooks = (getattr(it, name) for it in owners for name in names if hasattr(it, name))
    return [it for it in hooks if not _is_frameworks(it)]


def names_in(
    hook: Any,
    model: nn.Module | None = None,
    more: Callable[[CodeType], Iterable[str]] = lambda _: (),
) -> set[str]:
    """It follows the methods and functions that the hook names, except the frameworks' own.

    An attribute or a global that is assigned to is also listed with a final "=". `more` may find
    further names in each function.
    """
    kinds, left = {type(getattr(hook, "__self__", None))}, [hook]
    kinds |= set(map(type, () if model is None else model.modules()))
    names: set[str] = set()
    while left:
        if code := getattr(function := unwrap(left.pop()), "__code__", None):
            for name in _names_in_code(code).union(more(code)) - names:
                names.add(name)
                found = [function.__globals__.get(name), *(getattr(it, name, None) for it in kinds)]
                left += (it for it in found if isfunction(it) and not _is_frameworks(it))
    return names


def _names_in_code(code: CodeType) -> set[str]:
    inner = (_names_in_code(it) for it in code.co_consts if isinstance(it, CodeType))
    stores = (
        it for it in dis.get_instructions(code) if it.opname in ("STORE_ATTR", "STORE_GLOBAL")
    )
    return {*code.co_names, *(f"{it.argval}=" for it in stores)}.union(*inner)


def _is_frameworks(function: object) -> bool:
    return str(getattr(function, "__module__", "")).startswith(_FRAMEWORKS)


def check_marked_hooks(owner: object, allowed: Collection[str]) -> None:
    for name in dir(type(owner)):
        if hasattr(getattr(type(owner), name, None), _MARK) and name not in allowed:
            raise refusal(
                f"{type(owner).__name__}.{name} cannot run at a commit",
                f"use @at_commit only on {', '.join(allowed)}",
            )


@contextmanager
def replaced(owner: object, name: str, value: object) -> Iterator[None]:
    """Overrides a method of one object, where its library offers no way to subclass it."""
    attributes = vars(owner)
    before = {name: attributes[name]} if name in attributes else {}
    attributes[name] = value
    try:
        yield
    finally:
        del attributes[name]
        attributes.update(before)


class HookChecks:
    """Refuses ordinary hooks that change the model, or that keep a copy of its weights."""

    def __init__(self, run: Run, model: nn.Module, observers: Iterable[object]) -> None:
        self._run, self._model, self._observers = run, model, list(observers)
        self.attributes = Attributes(Inventory(model))
        self._settings: dict[str, dict[str, Any]] = {}
        self.accept_changes()
        #: Where else the script keeps the values that a pass reads, by the prefix of their names.
        self._tables = {"__main__": vars(sys.modules["__main__"])}
        self._check_no_copies()

    def values(self) -> dict[str, Any]:
        """The plain values and short lists of the model, the script and its hooks' owners."""
        found = _flat(self._tables) | self.attributes.look()
        return {k: copy(it) for k, it in found.items() if _is_plain(it) or is_short_list(it)}

    def assign(self, values: Mapping[str, Any]) -> None:
        """The names are those of `values`."""
        of_model, lists = self.attributes.look(), list[tuple[Any, Any]]()
        for name, value in values.items():
            prefix, _, key = name.rpartition(".")
            table, key = (self._tables[prefix], key) if prefix in self._tables else (of_model, name)
            if type(old := table.get(key)) is list:
                # Owners that have shared a list must go on to do so.
                value = next((new for it, new in lists if it is old and new == value), value)
                lists.append((old, value))
            table[key] = value
        self.attributes.return_to(of_model)

    def accept_changes(self) -> None:
        """Call it after code that may set attributes, such as a forward pass or a commit."""
        self._expected, self._expected_settings = self.attributes.read(), _flat(self._settings)

    def watch_settings(self, name: str, table: dict[str, Any]) -> None:
        """For an object of the trainer's own that a pass reads. It counts as part of the model."""
        self._settings[name] = self._tables[name] = table
        self.accept_changes()

    def watch_variables(self, owners: list[object], hooks: Iterable[str]) -> None:
        """Names the methods through which a pass reaches the script's own code."""
        for index, owner in enumerate(owners):
            self._tables[f"{type(owner).__name__}[{index}]"] = getattr(owner, "__dict__", {})
        self._run.adapter.watch_hooks(owners, hooks, _TRAINERS_OWN)

    def on_every_host(self, changed: list[str]) -> AbstractContextManager[None]:
        """For changes that a host which joins later makes too. It notes their names."""
        return self._run.adapter.on_every_host(changed)

    def changed_attributes(self) -> list[str]:
        changed = differences(self._expected, self.attributes.read())
        changed |= differences(self._expected_settings, _flat(self._settings))
        return [name for name in changed if name.rpartition(".")[2] not in _TRAINERS_OWN]

    def check(self, hooks: str, *, thorough: bool = False) -> None:
        """A thorough check reads all of the state, which is too slow for every step."""
        changed = self.changed_attributes() + (self._run.find_changes() if thorough else [])
        with self._run.adapter.halting():
            if changed:
                raise refusal(
                    f"{hooks} changed `{changed[0]}`, which a host that joins later would miss",
                    _USE_AT_COMMIT,
                )
            if thorough:
                self._check_no_copies()

    @contextmanager
    def forgiving(self) -> Iterator[None]:
        """For the end of a step or an epoch in a process that may lack what the hooks collect.

        Other ranks could be left waiting in a collective, so only a lone rank can go on.
        """
        try:
            yield
        except Exception as error:
            is_fatal = isinstance(error, SparelineError) or self._run.adapter.is_sharded
            if is_fatal or self.changed_attributes() or self._run.find_changes():
                raise
            _log.exception("a hook has failed in the repeat of a step's work, which goes on")

    def _check_no_copies(self) -> None:
        shapes = {p.shape for p in self._model.parameters() if p.dim() > 1}
        known = {id(each) for each in (*self._model.modules(), *self._model.parameters())}
        for callback in self._observers:
            for name, value in vars(callback).items():
                if any(t.shape in shapes for t in _tensors_in(value, known, _SEARCH_DEPTH)):
                    raise refusal(
                        f"{type(callback).__name__}.{name} seems to keep a copy or an average of "
                        "the weights, which would be out of date on a host that joins later",
                        "decorate the hook that updates it with @spareline.integrations.at_commit, "
                        "and give the callback state_dict() and load_state_dict()",
                    )


def _flat(tables: Mapping[str, Mapping[str, Any]]) -> dict[str, Any]:
    return {f"{name}.{k}": v for name, table in tables.items() for k, v in table.items()}


def _is_plain(value: object) -> bool:
    return type(value) in (bool, int, float, str, type(None), np.float32, np.float64, np.int64)


def is_short_list(value: Any) -> bool:
    is_short = type(value) in (list, tuple) and len(value) <= _LIST_ITEMS_MAX
    return is_short and all(map(_is_plain, value))


def _tensors_in(value: Any, known: set[int], depth: int) -> Iterator[Tensor]:
    if id(value) in known or is_machinery(value):
        return
    if isinstance(value, Tensor):
        yield value
    elif isinstance(value, nn.Module):
        yield from (p for p in value.parameters() if id(p) not in known)
    elif depth > 0 and not isinstance(value, type):
        is_sequence = isinstance(value, list | tuple)
        items = value if isinstance(value, dict) else getattr(value, "__dict__", {})
        for item in islice(value if is_sequence else items.values(), _SEARCH_WIDTH):
            yield from _tensors_in(item, known, depth - 1)


def is_machinery(value: object) -> bool:
    """A callback may refer to the trainer or the optimizer, whose values are not its own."""
    kind = type(value)
    return hasattr(kind, "add_param_group") or any(it.__name__ == "Trainer" for it in kind.__mro__)
