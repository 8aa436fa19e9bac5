"""Puts the state where new settings would have put it, and keeps what else training has done.

The schedulers are replayed from their start up to this update, once with the old settings and once
with the new. A value that the two replays leave different becomes the new one. A learning rate is
multiplied by their ratio instead, which keeps the cuts of a `ReduceLROnPlateau` or of `on_step`.
"""

import math
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import permutations
from numbers import Real
from typing import Any, NamedTuple

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LambdaLR

from spareline.encoding import tree
from spareline.errors import refusal
from spareline.heuristics import Check, unless_unreadable
from spareline.pytorch import torch_compat
from spareline.state import digest
from spareline.state.extras import entry_path
from spareline.state.schedules import Seekable, has_state, leaving_no_trace
from spareline.state.settings import Settings
from spareline.state.shard import Content
from spareline.state.state import State
from spareline.training.schedulers import Schedulers, members_of

_UNDO_IT = (
    "set the schedule as it was, or start a new run from its weights with --from-store and "
    "--weights-only"
)


class _Walk(NamedTuple):
    """A scheduler, how many steps it has had, and what takes the step of a given number."""

    scheduler: Any
    steps: int
    step: Callable[[int], object]
    #: Whether it had all its steps before the next one had any.
    is_over: bool = False


class _Replay(NamedTuple):
    #: Those of the schedulers and the `param_groups`, by their paths.
    values: dict[str, Any]
    groups: list[dict[str, Any]]
    #: For each group, whether the last step has set its rate regardless of the one before.
    are_set_outright: list[bool]
    #: The `_given_rates` of the schedulers that it has stepped, by their positions in that list.
    given: dict[int, dict[int, float]]


class NewSettings:
    def __init__(
        self, state: State, optimizers: Sequence[Optimizer], schedulers: Schedulers
    ) -> None:
        self._state, self._optimizers, self._schedulers = state, optimizers, schedulers
        self._names = list({*schedulers.names, *schedulers.steps, *state.schedules.seekable})
        #: For their tensors, which no settings can change.
        self._initial = {
            name: Content({k: t.clone() for k, t in it.tensors.items()}, it.values, it.notes)
            for name, it in state.extras.read([*self._names, *state.extras.param_groups]).items()
            if not it.is_large or name in state.extras.param_groups
        }

    def take(self, new: Settings, updates: int, *, is_lent: bool, has_hooks: bool) -> None:
        """Changes all but the state's record of its settings, after this many updates.

        `has_hooks` is whether the script has code in an update that could set a rate.
        """
        state, old = self._state, self._state.settings
        extras, schedules = state.extras, state.schedules
        # Large tensors are an average of the weights, which no replay could compute.
        now = extras.read(self._initial.keys() & self._names)
        now = {name: content for name, content in now.items() if not content.is_large}
        rates, given = _rates(self._groups()), self._given_rates()
        # A pass may be thrown away, and such effects could not be taken back.
        may_replay = not (is_lent and schedules.have_effects)
        walks = self._walks(old, list(now), updates) if may_replay else []
        walks, before = self._closest_replay(old, list(now), walks)
        is_known = schedules.are_known
        others = [
            {k: v for k, v in it.initial.items() if k not in before.values} for it in (old, new)
        ]
        extras.change(*others)
        schedules.follow(new.named)
        after = self._replay(new, list(now), walks)
        extras.change(before.values, after.values)

        is_edited = has_hooks if schedules.are_edited is None else schedules.are_edited
        is_edited |= not walks or not self._schedulers.steps.keys() <= now.keys()
        has_changed = extras.differ(old.initial, new.initial, self._names)
        has_changed |= schedules.differ(old.named, new.named)
        # A scheduler of the script's own may have settings that its `state_dict` does not show.
        may_hide = not all(type(it.scheduler).__module__.startswith("torch.") for it in walks)
        # Or it may follow the loss, and then a replay does not end where the run is.
        notes = {*rates, *(it for each in given for it in each.values())}
        is_repeatable = all(
            _is_same(node, before.values[path], notes)
            for content in now.values()
            for path, node in content.values.items()
        )
        first_old, first_new = (_rates(self._initial_groups(it)) for it in (old, new))
        for index, (group, rate) in enumerate(zip(self._groups(), rates, strict=True)):
            was, wanted = _rates([before.groups[index], after.groups[index]])
            if rate is None or was is None or wanted is None:
                continue
            has_new_rate = first_old[index] != first_new[index]
            last = [given[it][id(group)] for it in before.given if id(group) in given[it]]
            # Of several schedulers, the one that sets the rate outright may have ended long ago.
            is_outright = after.are_set_outright[index] and len(last) < 2
            is_hidden = not is_known or (may_hide and has_new_rate and was == wanted)
            if was == wanted and not (has_changed or has_new_rate or is_repeatable):
                was = wanted = rate
            elif not is_edited:
                was = rate
            elif is_outright:
                # Where the replay may not have had the old settings, the scheduler knows better.
                if is_hidden or schedules.seekable:
                    was = last[0] if last else rate
                elif may_hide and is_repeatable and last:
                    was = last[0]
            elif (was, wanted) == (first_old[index], first_new[index]) and was != rate:
                # No scheduler was replayed. One that warms up has noted the peak.
                was = float(before.groups[index].get("initial_lr", was))
                wanted = float(after.groups[index].get("initial_lr", wanted))
                if was and was != wanted and "initial_lr" not in group:
                    # The first rate of a shorter warm-up is higher, although its peak is not.
                    ours = [[it.values[entry_path(k)] for k in now] for it in (before, after)]
                    alike = [math.isclose(it, wanted / was) for it in _factors(*ours)]
                    is_hidden |= bool(alike) and not any(alike)
            if math.isclose(rate, was):
                _set_rate(group, wanted, after.groups[index]["lr"])
            elif was and (is_outright or not is_hidden):
                _set_rate(group, rate * (wanted / was), group["lr"])
            elif (has_changed or has_new_rate or was != wanted) and may_replay:
                Check.SCHEDULE.refuse(
                    "the schedule has changed, but the script has set the learning rate too, and "
                    "the old schedule's rate at this update is 0 or unknown",
                    f"let Spareline step the scheduler; or {_UNDO_IT}",
                    halts_run=True,
                )
        if _rates(self._groups()) != rates:
            replaced = set(zip(map(id, self._groups()), rates, strict=True))
            for scheduler, own in zip(schedules.outermost(), given, strict=False):
                if own.items() <= replaced:
                    torch_compat.note_last_rates(scheduler)

    def _walks(self, old: Settings, names: Sequence[str], updates: int) -> list[_Walk]:
        """Those that are stepped least often come first."""
        schedulers = self._schedulers
        stepped = [(schedulers.stepped[k], it) for k, it in schedulers.steps.items() if k in names]
        others = [*schedulers.of_script(names), *self._state.schedules.seekable.values()]
        every = [*stepped, *((it, lambda _, it=it: it.step()) for it in others)]
        counts = [_count(each) for each, _ in every]
        with self._undone():
            self._reset(old, names)
            counts = [count - _count(each) for count, (each, _) in zip(counts, every, strict=True)]
        # A run that an earlier release began from the store has had fewer updates than steps.
        counts[: len(stepped)] = [max(count, updates) for count in counts[: len(stepped)]]
        walks = [_Walk(it, count, step) for count, (it, step) in zip(counts, every, strict=True)]
        return [_shortened(it) for it in sorted(walks, key=lambda it: it.steps) if it.steps > 0]

    def _closest_replay(
        self, old: Settings, names: Sequence[str], walks: list[_Walk]
    ) -> tuple[list[_Walk], _Replay]:
        """Only the rates that a script's schedulers have left show in which order it steps them."""
        rates, given = _rates(self._groups()), self._given_rates()
        tried = []
        for order in _orders(walks):
            replay = self._replay(old, names, order)
            pairs = list(zip(rates, _rates(replay.groups), strict=True))
            pairs += [(given[i].get(k), v) for i, it in replay.given.items() for k, v in it.items()]
            misses = sum(not math.isclose(real or 0, ours or 0) for real, ours in pairs)
            tried.append((misses, order, replay))
            if not misses:
                break
        return min(tried, key=lambda it: it[0])[1:]

    def _replay(self, settings: Settings, names: Sequence[str], walks: list[_Walk]) -> _Replay:
        together = [it for it in walks if not it.is_over]
        extras, ticks = self._state.extras, max((it.steps for it in together), default=1)
        weights = digest.of_tensors(self._state.parameters)

        def tick(number: int) -> None:
            for walk in together:
                if (due := number * walk.steps // ticks) > (number - 1) * walk.steps // ticks:
                    _step(walk, due)

        with self._undone():
            self._reset(settings, names)
            first_counts = dict(enumerate(map(_count, self._state.schedules.outermost())))
            for walk in (it for it in walks if it.is_over):
                for number in range(1, walk.steps + 1):
                    _step(walk, number)
            for number in range(1, ticks):
                tick(number)
            with self._undone():
                for group, rate in zip(self._groups(), _rates(self._groups()), strict=True):
                    if rate is not None:
                        group["lr"] = 2 * group["lr"] + 1
                tick(ticks)
                from_another = _rates(self._groups())
            tick(ticks)
            counts = enumerate(map(_count, self._state.schedules.outermost()))
            given = {i: self._given_rates()[i] for i, it in counts if it != first_counts.get(i)}
            values = {k: v for it in extras.read(names).values() for k, v in it.values.items()}
            groups = []
            for name, optimizer in zip(extras.param_groups, self._optimizers, strict=True):
                own = [
                    {k: v for k, v in it.items() if k != "params"} for it in optimizer.param_groups
                ]
                values[entry_path(name)] = tree.encode(own, entry_path(name), {})
                groups += own
        if digest.of_tensors(self._state.parameters) != weights:
            raise refusal(
                "a scheduler changes the weights, so it cannot be replayed with new settings",
                "step it in Run(on_step=...), and leave it out of Run(schedulers=[...])",
                halts_run=True,
            )
        pairs = zip(from_another, _rates(groups), strict=True)
        return _Replay(values, groups, [first == second for first, second in pairs], given)

    def _reset(self, settings: Settings, names: Sequence[str]) -> None:
        for name in names:
            initial = self._initial[name]
            node = (initial.values | settings.initial)[entry_path(name)]
            self._state.extras.assign(name, node, initial)
        for group, first in zip(self._groups(), self._initial_groups(settings), strict=True):
            group.update(first)

    @contextmanager
    def _undone(self) -> Iterator[None]:
        """The block writes to no tensor of the groups, which a snapshot may be reading."""
        saved = [(group, dict(group)) for group in self._groups()]
        for group, items in saved:
            group.update({k: v.clone() for k, v in items.items() if isinstance(v, Tensor)})
        try:
            with self._state.small_parts_preserved(), leaving_no_trace():
                yield
        finally:
            for group, items in saved:
                group.update(items)
                for key in group.keys() - items.keys():
                    del group[key]

    def _given_rates(self) -> list[dict[int, float]]:
        """The rates that each scheduler says it has last given, by the identity of the group."""
        given: list[dict[int, float]] = []
        for each in self._state.schedules.outermost():
            given.append({})
            with unless_unreadable:
                rates = map(float, each.get_last_lr())
                given[-1].update(zip(map(id, each.optimizer.param_groups), rates, strict=False))
        return given

    def _groups(self) -> list[dict[str, Any]]:
        return [group for optimizer in self._optimizers for group in optimizer.param_groups]

    def _initial_groups(self, settings: Settings) -> list[dict[str, Any]]:
        names = self._state.extras.param_groups
        tensors = {k: t for name in names for k, t in self._initial[name].tensors.items()}
        nodes = [settings.initial[entry_path(name)] for name in names]
        decoded = tree.decode(nodes, lambda path, _: tensors[path].clone())
        return [group for groups in decoded for group in groups]


def _count(scheduler: Any) -> int:
    counts = (getattr(it, "last_epoch", None) for it in (scheduler, *members_of(scheduler)))
    return next((int(it) for it in counts if isinstance(it, int | float)), 0)


def _step(walk: _Walk, number: int) -> None:
    try:
        walk.step(number)
    except Exception as error:
        cause = f"{type(walk.scheduler).__name__} cannot be stepped up to this update"
        Check.SCHEDULE.refuse(f"{cause}: {error!r}", _UNDO_IT, halts_run=True)


def _orders(walks: list[_Walk]) -> Iterator[list[_Walk]]:
    """Side by side, and then in turn: up to three in any order, and more by their lengths."""
    yield walks
    if len(walks) > 1:
        for *earlier, last in permutations(walks) if len(walks) <= 3 else (walks, walks[::-1]):
            yield [*(it._replace(is_over=True) for it in earlier), last]


def _shortened(walk: _Walk) -> _Walk:
    """A schedule that is a function of its count takes all its steps at once."""
    scheduler, steps = walk.scheduler, walk.steps

    def jump(_: int) -> None:
        scheduler.last_epoch += steps - 1
        scheduler.step()

    if isinstance(scheduler, Seekable):
        return _Walk(scheduler, 1, lambda _: scheduler.advance(steps))
    if type(scheduler) is LambdaLR and not any(map(has_state, scheduler.lr_lambdas)):
        return _Walk(scheduler, 1, jump)
    return walk


def _rates(groups: Sequence[Mapping[str, Any]]) -> list[float | None]:
    """Adafactor may have none."""
    rates = (group.get("lr") for group in groups)
    return [float(it) if isinstance(it, Real | Tensor) else None for it in rates]


def _set_rate(group: dict[str, Any], rate: float, like: Any) -> None:
    """A number keeps the type of `like`, since one of numpy's promotes others differently."""
    if isinstance(group["lr"], Tensor):
        group["lr"].fill_(rate)
    else:
        group["lr"] = like if like == rate else rate


def _factors(old: Any, new: Any) -> Iterator[float]:
    """Those by which the numbers in a scheduler's state have changed."""
    if isinstance(old, dict) and isinstance(new, dict):
        old, new = list(old.values()), list(map(new.get, old))
    if isinstance(old, list) and isinstance(new, list):
        for pair in zip(old, new, strict=False):
            yield from _factors(*pair)
    elif isinstance(old, int | float) and isinstance(new, int | float) and old and old != new:
        yield new / old


def _is_same(node: Any, replayed: Any, rates: Collection[float | None]) -> bool:
    """Compares a scheduler's state, less its notes of the rates."""
    if isinstance(node, dict) and isinstance(replayed, dict) and node.keys() == replayed.keys():
        return all(_is_same(node[key], replayed[key], rates) for key in node)
    if isinstance(node, list) and isinstance(replayed, list) and len(node) == len(replayed):
        return all(_is_same(*pair, rates) for pair in zip(node, replayed, strict=True))
    return bool(node == replayed) or (isinstance(node, float) and node in rates)
