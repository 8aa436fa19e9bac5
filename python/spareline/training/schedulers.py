"""Finds the learning-rate schedulers among the user's state, and steps them at each commit."""

import inspect
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from spareline import torch_compat, tree
from spareline.errors import refusal

# Deep enough for a wrapper around a list of schedulers, each of which has an optimizer.
_SEARCH_DEPTH = 4


class Schedulers:
    """Many libraries' schedulers are no `LRScheduler`, so they are recognized by their shape.

    A scheduler is an entry of `state` that has a `step` method, and that refers to one of the
    optimizers or its groups, or is called a scheduler.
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
                if name not in self.names:
                    raise refusal(
                        f"state[{name!r}] has a step() method, but may or may not be a scheduler",
                        "list all that Spareline must step after each update in "
                        "Run(schedulers=[...]), which may be empty",
                    )
            stepped = {name: state[name] for name in self.names}
            if has_on_step:  # This one needs a metric, which only `on_step` can give it.
                stepped = {k: v for k, v in stepped.items() if not isinstance(v, ReduceLROnPlateau)}
        if chosen is None and not self.names:
            for optimizer in optimizers:
                _check_has_no_scheduler(optimizer, has_on_step=has_on_step)
        self._stepped = _outermost(stepped)
        self._steps = [_step_function(name, each) for name, each in self._stepped.items()]

    @property
    def are_torchs_own(self) -> bool:
        return all(type(each).__module__.startswith("torch.") for each in self._stepped.values())

    def step(self, step: int) -> None:
        for function in self._steps:
            function(step)

    @property
    def stepped_names(self) -> list[str]:
        return list(self._stepped)

    @contextmanager
    def catching_up(self, updates: int) -> Iterator[None]:
        """The block resets the schedulers. They are then stepped as often as they had been."""
        # A run that began from another's checkpoint has gone on with that run's schedule.
        counts = [getattr(each, "last_epoch", updates) for each in self._stepped.values()]
        yield
        with warnings.catch_warnings():
            # PyTorch warns of a scheduler that is stepped before its optimizer.
            warnings.simplefilter("ignore")
            for step in range(1, max(counts, default=0) + 1):
                self.step(step)

    @contextmanager
    def unchanged_by(self, culprit: str) -> Iterator[None]:
        """Refuses user code that steps a scheduler too, which would double its pace."""
        before = self._read()
        yield
        for name, now in self._read().items():
            if now != before[name]:
                raise refusal(
                    f"{culprit} changed state[{name!r}], a scheduler that Spareline also steps",
                    "remove that call, or pass Run(schedulers=[]) to step it yourself",
                )

    def _read(self) -> dict[str, str]:
        return {k: repr(tree.encode(v.state_dict(), k, {})) for k, v in self._stepped.items()}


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
    if isinstance(value, LRScheduler) or "schedul" in f"{name} {type(value).__name__}".lower():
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


def _outermost(schedulers: Mapping[str, Any]) -> dict[str, Any]:
    """Leaves out a scheduler that is listed twice, or that another one wraps and steps."""
    unique = {id(each): name for name, each in schedulers.items()}
    return {
        name: each
        for name, each in schedulers.items()
        if unique[id(each)] == name
        and not any(other is not each and _refers_to(other, each) for other in schedulers.values())
    }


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
