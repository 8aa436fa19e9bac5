"""The function of a `LambdaLR`, which its `state_dict` leaves out, as a setting of the run.

Hugging Face's schedules and torchtitan's are such functions. The setting has a digest of the
function's values, which tells two schedules apart, and the plain values that the function refers
to, such as the number of steps. With those, a replay can compute the rates of an earlier version.
"""

import json
import math
import random
import warnings
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from copy import copy
from functools import partial
from itertools import product
from types import CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LambdaLR, MultiplicativeLR

from spareline.heuristics import Check, unless_unreadable
from spareline.state.digest import of_text
from spareline.state.effects import HasEffectsError, without_effects
from spareline.state.settings import OPTIONAL, Facts

_Function = Callable[[int], Any]

# A function may take time in proportion to its argument, so the later steps are few.
_SAMPLED_STEPS = [*range(1000), *(int(1000 * 1.05**power) for power in range(143))]
_SEARCH_DEPTH = 4
_ARGUMENT_CHARACTERS_MAX = 1000
_SETTING = "the schedule of "
# The digest of a function that cannot be called ahead of time.
_NO_VALUES = f"{of_text(''):016x}"


class _Slot(NamedTuple):
    """One of a scheduler's `lr_lambdas`, with the function that this script has put there."""

    scheduler: Any
    position: int
    own: _Function


class Seekable(ABC):
    """A scheduler that a trainer's integration steps, and whose rates follow from its count."""

    @property
    @abstractmethod
    def last_epoch(self) -> int:
        """The count."""

    @abstractmethod
    def advance(self, count: int) -> None:
        """Adds to the count, and sets the rates."""

    def arguments(self) -> dict[str, dict[str, Any]]:
        """The plain values that the rates depend on, and that its `state_dict` leaves out.

        Each key ends the name of a setting. Stored runs have those, so new values need a new key.
        """
        return {}

    def set_arguments(self, arguments: Mapping[str, Any]) -> None:  # noqa: B027
        """Takes those of another version of the settings."""


class Schedules:
    def __init__(self, state: Mapping[str, object]) -> None:
        self._entries = [each for each in state.items() if callable(getattr(each[1], "step", None))]
        #: By the name of their setting, which equal functions share.
        self._slots: dict[str, list[_Slot]] = {}
        self._own: dict[str, str] = {}
        self._followed: dict[str, str] = {}
        #: Whether a function may change more than the rate. `describe` finds that out.
        self.have_effects = False
        self.seekable = {k: v for k, v in state.items() if isinstance(v, Seekable)}
        self._arguments = {
            OPTIONAL + entry + ending: json.dumps(values)
            for entry, each in self.seekable.items()
            for ending, values in each.arguments().items()
            if values
        }
        #: Whether `on_step` or a hook has ever changed a rate. Earlier releases did not note that.
        self.are_edited: bool | None = False
        #: The functions of the followed settings whose code this script does not have.
        self._lost: set[str] = set()

    @property
    def are_known(self) -> bool:
        return not self._lost

    def describe(self) -> Facts:
        """The settings of this script."""
        seen: set[int] = set()
        for entry, holder in self._entries if Check.SCHEDULE.is_on and not self._own else []:
            names: dict[str, str] = {}
            for slot in _slots(holder, seen):
                text = _describe(slot.own, entry)
                name = names.setdefault(text, f"{_SETTING}{entry}[{len(names)}]")
                self._slots.setdefault(name, []).append(slot)
                self._own[name] = self._followed[name] = text
                self.have_effects |= json.loads(text)["digest"] == _NO_VALUES
        return list((self._own | self._arguments).items())

    def follow(self, named: Mapping[str, str]) -> None:
        """Gives the schedulers the functions of this version of the settings."""
        for entry, each in self.seekable.items():
            for texts, ending in product([self._arguments, named], each.arguments()):
                each.set_arguments(json.loads(texts.get(OPTIONAL + entry + ending, "{}")))
        for name, slots in self._slots.items():
            text = named.get(name, self._own[name])
            if text == self._followed[name]:
                continue
            self._followed[name] = text
            ours = self._own[name]
            earlier = None if text == ours else _rebuild(slots[0].own, name, text, ours)
            (self._lost.discard if earlier or text == ours else self._lost.add)(name)
            for scheduler, position, own in slots:
                scheduler.lr_lambdas[position] = earlier or own

    def differ(self, before: Mapping[str, str], after: Mapping[str, str]) -> bool:
        names = self._own | self._arguments
        return any(before.get(name, after.get(name)) != after.get(name) for name in names)

    def outermost(self) -> Iterator[Any]:
        """PyTorch's schedulers, except those that another of them steps."""
        for _, holder in self._entries:
            yield from _schedulers(holder, set(), into_chains=False)

    def give_the_present_rates(self) -> bool:
        """Whether this script's functions can be those that have led to the present state."""
        for it in (each for each in self.outermost() if isinstance(each, LambdaLR)):
            for group, function in zip(it.optimizer.param_groups, it.lr_lambdas, strict=True):
                for factor in [] if has_state(function) else values_at(function, [it.last_epoch]):
                    rate = float(group["initial_lr"]) * factor if isinstance(factor, float) else -1
                    if not math.isclose(rate, float(group["lr"]), rel_tol=1e-6):
                        return False
        return True


def digests_in(named: Mapping[str, str]) -> set[str]:
    """Tells the schedules of two runs apart, however their optimizers divide the parameters."""
    texts = (text for name, text in named.items() if name.startswith(_SETTING))
    return {it if (digest := json.loads(it)["digest"]) == _NO_VALUES else digest for it in texts}


def _slots(holder: object, seen: set[int]) -> Iterator[_Slot]:
    for scheduler in _schedulers(holder, seen, into_chains=True):
        if isinstance(scheduler, LambdaLR | MultiplicativeLR):
            for position, function in enumerate(scheduler.lr_lambdas):
                if not has_state(function):
                    yield _Slot(scheduler, position, function)


def has_state(function: object) -> bool:
    """The scheduler saves the attributes of an object, and a call may change them."""
    is_function = isinstance(function, FunctionType | MethodType | partial)
    return not is_function and bool(getattr(function, "__dict__", None))


def _schedulers(holder: Any, seen: set[int], *, into_chains: bool) -> Iterator[Any]:
    """PyTorch's schedulers in a wrapper, and with `into_chains` also those inside each other."""
    level = [holder]
    for _ in range(2 * _SEARCH_DEPTH):
        below: list[Any] = []
        for each in level:
            if id(each) in seen or isinstance(each, Optimizer | nn.Module):
                continue
            seen.add(id(each))
            is_torchs = isinstance(each, torch.optim.lr_scheduler.LRScheduler)
            if is_torchs and hasattr(each, "last_epoch"):
                yield each
            if isinstance(each, list | tuple | dict):
                below += each.values() if isinstance(each, dict) else each
            elif callable(getattr(each, "step", None)) and (into_chains or not is_torchs):
                below += getattr(each, "__dict__", {}).values()
        level = below


def _describe(function: _Function, entry: str) -> str:
    arguments = dict(_arguments(function, set(), _SEARCH_DEPTH))
    digest = _digest(function)
    if digest != _digest(function):
        Check.SCHEDULE.refuse(
            f"the function of the schedule in state[{entry!r}] gives another rate when it is asked "
            "again for the same step, so it keeps something that a new host would not have",
            "compute the rate from the step that the function is given",
        )
    name = getattr(_callee(function), "__name__", "")
    return json.dumps({"function": name, "arguments": arguments, "digest": digest})


def _digest(function: _Function) -> str:
    values = values_at(function, _SAMPLED_STEPS)
    # The last bits of a cosine may depend on the machine's libraries.
    texts = [f"{each:.7g}" if isinstance(each, float) else each for each in values]
    return f"{of_text(' '.join(texts)):016x}"


def values_at(function: _Function, steps: Iterable[int]) -> list[float | str]:
    """There are none if the function changes something, as one does that sets a dropout rate."""

    def value(step: int) -> float | str:
        try:
            return float(function(step))
        except Exception as error:  # A table of rates has an end.
            return type(error).__name__

    try:
        with leaving_no_trace():
            return without_effects(lambda: list(map(value, steps)))
    except HasEffectsError:
        return []


@contextmanager
def leaving_no_trace() -> Iterator[None]:
    """A schedule may draw random numbers, which are seeded alike on all hosts in an update."""
    python, numpy = random.getstate(), np.random.get_state()
    with torch.random.fork_rng(devices=[]), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        random.seed(0)
        np.random.seed(0)
        torch.default_generator.manual_seed(0)
        try:
            yield
        finally:
            random.setstate(python)
            np.random.set_state(numpy)


def _rebuild(own: _Function, name: str, text: str, own_text: str) -> _Function | None:
    """A copy of this script's function with an earlier version's arguments, if that is the same."""
    earlier, callee = json.loads(text), _callee(own)
    wanted = earlier["function"]
    with unless_unreadable:
        # Each `lr_scheduler_type` of Hugging Face's has a function of its own.
        is_hugging_faces = callee.__module__ == "transformers.optimization"
        if is_hugging_faces and wanted != callee.__name__ and "lambda" in wanted:
            keywords = {k: v for k, v in earlier["arguments"].items() if "." not in k}
            function: _Function = partial(callee.__globals__[wanted], **keywords)
        else:
            # The others may be entries of the state, which have changed since and will again.
            ours = json.loads(own_text)["arguments"]
            other = {k: v for k, v in earlier["arguments"].items() if repr(ours.get(k)) != repr(v)}
            function = _with_arguments(own, other, set())
        as_it_began = (
            function if is_hugging_faces else _with_arguments(own, earlier["arguments"], set())
        )
        if _digest(as_it_began) == earlier["digest"]:
            return function
    Check.SCHEDULE.warn(
        f"{name} had other code in the run's earlier steps, so a replay of those may differ",
        "if the run halts in a replay, go on with the earlier script until the replay is done",
    )
    return None


def _callee(function: Any) -> Any:
    return function.func if isinstance(function, partial) else function


def _arguments(holder: Any, names: set[str], depth: int) -> Iterator[tuple[str, Any]]:
    """The plain values that a function refers to, by their paths."""
    names = names | _names_in(holder)
    for key, value in _parts(holder, names).items():
        if _is_plain(value := value.item() if isinstance(value, np.generic) else value):
            if len(json.dumps(value)) <= _ARGUMENT_CHARACTERS_MAX:
                yield key, value
        elif depth > 1:
            yield from ((f"{key}.{k}", v) for k, v in _arguments(value, names, depth - 1))


def _is_plain(value: Any) -> bool:
    items = value if isinstance(value, list | tuple) else [value]
    return all(each is None or isinstance(each, int | float | str) for each in items)


def _names_in(holder: Any) -> set[str]:
    """The globals, attributes and keys that some code names."""
    code = holder if isinstance(holder, CodeType) else None
    if isinstance(function := _callee(holder), FunctionType | MethodType):
        code = getattr(function, "__code__", None)
    if code is None:
        return set()
    keys = {each for each in code.co_consts if isinstance(each, str) and each.isidentifier()}
    inner = (_names_in(each) for each in code.co_consts if isinstance(each, CodeType))
    return keys.union(code.co_names, *inner)


def _parts(holder: Any, names: set[str]) -> dict[str, Any]:
    with unless_unreadable:
        if isinstance(holder, partial):
            positional = {str(index): each for index, each in enumerate(holder.args)}
            return {"__func__": holder.func, **positional, **holder.keywords}
        if isinstance(holder, MethodType):
            return {"__func__": holder.__func__, "__self__": holder.__self__}
        if isinstance(holder, FunctionType):
            own = sorted(_names_in(holder) & holder.__globals__.keys())
            cells = zip(holder.__code__.co_freevars, holder.__closure__ or (), strict=True)
            return (
                {name: holder.__globals__[name] for name in own}
                | {name: cell.cell_contents for name, cell in cells}
                | {str(index): each for index, each in enumerate(holder.__defaults__ or ())}
                | (holder.__kwdefaults__ or {})
            )
        if not isinstance(holder, type | ModuleType | Tensor):
            table = holder if isinstance(holder, dict) else vars(holder)
            return {name: table[name] for name in sorted(names) if name in table}
    return {}


def _with_arguments(holder: Any, arguments: Mapping[str, Any], names: set[str]) -> Any:
    """Copies all that leads to a value which differs. The script's objects stay as they are."""
    names = names | _names_in(holder)
    parts, changed = _parts(holder, names), {}
    for key, value in parts.items():
        inner = {k.partition(".")[2]: v for k, v in arguments.items() if k.startswith(f"{key}.")}
        if key in arguments and isinstance(value, np.number):
            changed[key] = type(value)(arguments[key])
        elif key in arguments and json.dumps(value, default=repr) != json.dumps(arguments[key]):
            changed[key] = arguments[key]
        elif inner and (other := _with_arguments(value, inner, names)) is not value:
            changed[key] = other
    if not changed:
        return holder
    parts |= changed
    positional = tuple(value for key, value in parts.items() if key.isdigit())
    if isinstance(holder, partial):
        return partial(parts["__func__"], *positional, **{k: parts[k] for k in holder.keywords})
    if isinstance(holder, MethodType):
        return MethodType(parts["__func__"], parts["__self__"])
    if isinstance(holder, FunctionType):
        code = holder.__code__
        cells = tuple(CellType(parts[name]) for name in code.co_freevars)
        function = FunctionType(code, holder.__globals__ | changed, None, positional, cells)
        function.__kwdefaults__ = {name: parts[name] for name in holder.__kwdefaults__ or ()}
        return function
    other = copy(holder)
    (other if isinstance(other, dict) else vars(other)).update(changed)
    return other
