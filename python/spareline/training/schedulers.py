"""Finds the learning-rate schedulers among the user's state, and steps them at each commit."""

import dis
import inspect
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from itertools import pairwise
from typing import Any

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import (
    ChainedScheduler,
    LRScheduler,
    OneCycleLR,
    ReduceLROnPlateau,
    SequentialLR,
)

from spareline.encoding import tree
from spareline.encoding.tensors import storage_address
from spareline.errors import refusal
from spareline.pytorch import torch_compat
from spareline.state import digest
from spareline.state.optimizers import tensors_in, with_wrapped
from spareline.state.schedules import leaving_no_trace
from spareline.state.shard import Content

# Deep enough for a wrapper around a list of schedulers, each of which has an optimizer.
_SEARCH_DEPTH = 4
# A wrapper is tried for this many updates, to see if it hands over to another scheduler.
_LONGEST_WARM_UP = 2**16
_LIST_THEM = (
    "list all that Spareline must step after each update in Run(schedulers=[...]), which may be "
    "empty, and leave out those that the script or another scheduler steps"
)


class Schedulers:
    """Many libraries' schedulers are no `LRScheduler`, so they are recognized by their shape.

    A scheduler is an entry of `state` that has a `step` method, and that refers to one of the
    optimizers or its groups, or is called a scheduler. One that refers to another may step that, or
    only read it. `try_nested` refuses a script in which it would be stepped twice, or never.
    """

    def __init__(
        self,
        state: Mapping[str, Any],
        optimizers: Sequence[Optimizer],
        chosen: Sequence[object] | None,
        *,
        has_on_step: bool,
    ) -> None:
        steppable = {
            name: each for name, each in state.items() if callable(getattr(each, "step", None))
        }
        #: The entries of `state` that describe the schedule, whoever steps them.
        self.names = [
            name for name, each in steppable.items() if _is_scheduler(name, each, optimizers)
        ]
        if chosen is not None:
            stepped = {_name_in(state, each): each for each in chosen}
        else:
            # One that needs an argument, as an EMA's does, is plainly the script's to step.
            for name in (k for k, v in steppable.items() if not _needs_argument(v)):
                # An EMA may know the optimizer too, and `on_step` may step it.
                may_be_average = has_on_step and _may_be_average(name, state[name], optimizers)
                if name not in self.names or may_be_average:
                    raise refusal(
                        f"state[{name!r}] has a step() method, but may or may not be a scheduler",
                        _LIST_THEM,
                    )
            stepped = {name: state[name] for name in self.names}
            if has_on_step:  # This one needs a metric, which only `on_step` can give it.
                stepped = {k: v for k, v in stepped.items() if not isinstance(v, ReduceLROnPlateau)}
        found = [getattr(state[name], "optimizer", None) for name in self.names]
        if chosen is None and all(isinstance(state[name], LRScheduler) for name in self.names):
            for optimizer in optimizers:
                if not any(_may_be_same(optimizer, each) for each in found):
                    _check_has_no_scheduler(optimizer, has_on_step=has_on_step)
        stepped = _without_members(stepped)
        #: For each scheduler, the others that it refers to.
        self._held = {
            name: {k: v for k, v in stepped.items() if v is not each and _refers_to(each, v)}
            for name, each in stepped.items()
        }
        #: Those that are left for their holders to step. A list is taken as it is.
        self._left = {k: v for it in self._held.values() for k, v in it.items() if chosen is None}
        self.stepped = {k: v for k, v in stepped.items() if k not in self._left}
        #: Steps each, given the number of updates.
        self.steps = {name: _step_function(name, each) for name, each in self.stepped.items()}
        self._state, self._optimizers = state, optimizers
        #: Whether faults may give the run more steps than the script has planned for.
        self.may_overrun = False

    @property
    def are_torchs_own(self) -> bool:
        return all(type(each).__module__.startswith("torch.") for each in self.stepped.values())

    def step(self, step: int) -> None:
        for name, function in self.steps.items():
            if self.may_overrun and _is_at_its_limit(self.stepped[name]):
                continue
            with self._stepping_no_other(name):
                function(step)
        if self.may_overrun and self.steps:  # A linear decay goes on through zero.
            for group in (it for each in self._optimizers for it in each.param_groups):
                if isinstance(rate := group.get("lr"), Tensor):
                    rate.clamp_(min=0)
                elif rate is not None and rate < 0:
                    group["lr"] = 0.0

    @contextmanager
    def _stepping_no_other(self, name: str) -> Iterator[None]:
        listed = {k: v for k, v in self._held[name].items() if k in self.stepped}
        before = self._read(listed)
        yield
        for other, now in self._read(listed).items():
            if now != before[other]:
                raise refusal(
                    f"state[{name!r}] steps state[{other!r}], which Spareline also steps",
                    _LIST_THEM,
                )

    def try_nested(self) -> None:
        """Steps schedulers that refer to each other, for the warm-up. The caller must undo that."""
        if any(self._held.values()):
            before = self._read(self._left)
            self.step(1)
            for name, each in self.stepped.items():
                if self._held[name] and _mentions_other_step(each):
                    with self._stepping_no_other(name):
                        self._try_hand_over(name, before)
            for name, now in self._read(self._left).items():
                if now == before[name]:
                    raise refusal(
                        f"another scheduler refers to state[{name!r}], but may or may not step it",
                        _LIST_THEM,
                    )

    def _try_hand_over(self, name: str, first: Mapping[str, str]) -> None:
        """Steps a wrapper until it has stepped all that it holds, or its schedule ends."""
        held, attributes = self._held[name], vars(self.stepped[name])
        before, saved = {**self._read(held), **first}, dict(attributes)
        with leaving_no_trace(), suppress(Exception):
            for step in range(2, _LONGEST_WARM_UP + 1):
                if step.bit_count() == 1 and self._read(held).items().isdisjoint(before.items()):
                    break
                self.steps[name](step)
        # Its `state_dict` may lack the note that it has handed over.
        attributes.clear()
        attributes.update(saved)

    def of_script(self, names: Sequence[str]) -> list[LRScheduler]:
        """The `LRScheduler`s in these entries that the script steps, if that takes no argument."""
        seen: set[int] = set()
        ours = [it for each in self.stepped.values() for it in _outermost(each, seen)]
        seen.update(id(it) for each in ours for it in members_of(each))
        entries = (self._state[name] for name in names if name not in self._left)
        found = [it for each in entries for it in _outermost(each, seen)]
        return [
            each
            for each in found
            if not any(other is not each and _refers_to(other, each) for other in found)
            if not any(map(_needs_argument, [each, *_outermost(vars(each), set())]))
        ]

    @contextmanager
    def unchanged_by(self, culprit: str) -> Iterator[None]:
        """Refuses user code that steps a scheduler too, which would double its pace."""
        before = self._read(self.stepped)
        yield
        for name, now in self._read(self.stepped).items():
            if now != before[name]:
                raise refusal(
                    f"{culprit} changed state[{name!r}], a scheduler that Spareline also steps",
                    "remove that call, or pass Run(schedulers=[]) to step it yourself",
                )

    def _read(self, schedulers: Mapping[str, Any]) -> dict[str, str]:
        states = {}
        for name, each in schedulers.items():
            states[name] = repr((content := _content(each)).values)
            # An `LRScheduler` has a count, and to read its tensors would wait for the device.
            if content.tensors and not isinstance(each, LRScheduler):
                groups = [it.param_groups for it in self._optimizers]
                foreign = set(map(storage_address, tensors_in(groups, depth=4)))
                tensors = content.tensors.items()
                own = {k: t for k, t in tensors if storage_address(t) not in foreign}
                states[name] += str(digest.of_tensors(own))
        return states


def _is_at_its_limit(scheduler: object) -> bool:
    """Whether it would raise in its next step."""
    cycles = (it for it in (scheduler, *members_of(scheduler)) if isinstance(it, OneCycleLR))
    return any(it.last_epoch >= it.total_steps for it in cycles)


def _content(scheduler: Any) -> Content:
    content = Content()
    content.values["state"] = tree.encode(scheduler.state_dict(), "state", content.tensors)
    return content


def _may_be_average(name: str, entry: object, optimizers: Sequence[Optimizer]) -> bool:
    """What is called a scheduler may have a table of rates, but nothing shaped like a weight."""
    if isinstance(entry, LRScheduler) or not (content := _content(entry)).is_large:
        return False
    groups = (group for each in optimizers for group in each.param_groups)
    shapes = {it.shape for group in groups for it in group["params"] if it.numel() > 1}
    has_weights = any(it.shape in shapes for it in content.tensors.values())
    return has_weights or not _is_called_scheduler(name, entry)


def _is_called_scheduler(name: str, value: object) -> bool:
    return "schedul" in f"{name} {type(value).__name__}".lower()


def _mentions_other_step(scheduler: object) -> bool:
    """Whether a method of it takes the `step` of anything but `self` and `super()`."""
    members = (it for kind in type(scheduler).__mro__ for it in vars(kind).values())
    methods = map(inspect.unwrap, filter(inspect.isfunction, members))
    return any(
        load.opname in ("LOAD_ATTR", "LOAD_METHOD")
        and load.argval in ("step", "step_update")
        and owner.argval != "self"
        and not owner.opname.startswith("CALL")
        for method in methods
        if not str(method.__module__).startswith("torch.")
        for owner, load in pairwise(dis.get_instructions(method))
    )


def _may_be_same(optimizer: Optimizer, other: object) -> bool:
    """Either may be a wrapper."""
    if not isinstance(other, Optimizer) or other.param_groups is optimizer.param_groups:
        return True
    return not set(with_wrapped(optimizer)).isdisjoint(with_wrapped(other))


def _check_has_no_scheduler(optimizer: Optimizer, *, has_on_step: bool) -> None:
    # An `on_step` or a hook that sets the rate by hand may keep an `initial_lr` too.
    has_hook = torch_compat.takes_step_hooks(optimizer) and torch_compat.step_hooks(optimizer)
    has_initial_lr = any("initial_lr" in group for group in optimizer.param_groups)
    if torch_compat.has_scheduler(optimizer) or (has_initial_lr and not (has_on_step or has_hook)):
        raise refusal(
            "the optimizer has a learning-rate scheduler, which nothing would step or save",
            'pass it as Run(state={"scheduler": scheduler}), or pass schedulers=[] to train '
            "without it",
        )


def _is_scheduler(name: str, value: object, optimizers: Sequence[Optimizer]) -> bool:
    if isinstance(value, LRScheduler) or _is_called_scheduler(name, value):
        return True
    targets = (it for each in optimizers for it in (each, each.param_groups, *each.param_groups))
    return any(_refers_to(value, target) for target in targets)


def _refers_to(holder: object, target: object, depth: int = _SEARCH_DEPTH) -> bool:
    if holder is target or depth == 0 or isinstance(holder, Optimizer):
        return holder is target
    if isinstance(holder, list | tuple):
        return any(_refers_to(item, target, depth - 1) for item in holder)
    items = holder if isinstance(holder, dict) else getattr(holder, "__dict__", {})
    return any(_refers_to(item, target, depth - 1) for item in items.values())


def _outermost(holder: Any, seen: set[int], depth: int = _SEARCH_DEPTH) -> Iterator[LRScheduler]:
    """The `LRScheduler` itself, or those in a wrapper."""
    if id(holder) in seen or depth < 0 or isinstance(holder, Optimizer):
        return
    if isinstance(holder, LRScheduler):
        seen.add(id(holder))
        yield holder
    elif isinstance(holder, list | tuple | dict):
        for item in holder.values() if isinstance(holder, dict) else holder:
            yield from _outermost(item, seen, depth - 1)
    elif callable(getattr(holder, "step", None)):
        yield from _outermost(getattr(holder, "__dict__", {}), seen, depth)


def _without_members(schedulers: Mapping[str, Any]) -> dict[str, Any]:
    """Leaves out a scheduler that is listed twice, or that one of PyTorch's chains steps."""
    unique = {id(each): name for name, each in schedulers.items()}
    members = {id(it) for each in schedulers.values() for it in members_of(each)}
    return {k: v for k, v in schedulers.items() if unique[id(v)] == k and id(v) not in members}


def members_of(chain: object) -> list[Any]:
    """All schedulers inside a `SequentialLR` or a `ChainedScheduler`."""
    held = vars(chain).values() if isinstance(chain, SequentialLR | ChainedScheduler) else ()
    items = (it for each in held if isinstance(each, list | tuple) for it in each)
    members = (it for it in items if isinstance(it, LRScheduler))
    return [it for member in members for it in (member, *members_of(member))]


def _name_in(state: Mapping[str, object], scheduler: object) -> str:
    for name, value in state.items():
        if value is scheduler:
            return name
    raise refusal(
        f"the {type(scheduler).__name__} in `schedulers` is not in `state`, so it is not saved",
        'pass it as Run(state={"scheduler": scheduler}) too',
    )


def _step_function(name: str, scheduler: Any) -> Callable[[int], object]:
    # timm's schedulers are told the number of updates, unless they count in epochs.
    if hasattr(scheduler, "step_update") and not getattr(scheduler, "t_in_epochs", False):
        return lambda step: scheduler.step_update(step)
    if _needs_argument(scheduler):
        raise refusal(
            f"Spareline cannot step state[{name!r}], because {type(scheduler).__name__}.step"
            f"{inspect.signature(scheduler.step)} needs an argument",
            "step it in Run(on_step=...), and leave it out of Run(schedulers=[...])",
        )
    return lambda _: scheduler.step()


def _needs_argument(steppable: Any) -> bool:
    try:
        inspect.signature(steppable.step).bind()
    except TypeError:
        return True
    return False
