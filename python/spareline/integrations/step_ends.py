"""Lets a new main group call the script's hooks for a step's end again.

What they write on rank zero is lost if the main group dies in them. The group that is given that
step has usually called them already, so the second call must not count the step twice.
"""

import dis
import inspect
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, partial
from numbers import Number
from operator import is_
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from spareline.integrations.hooks import is_machinery, names_in, runs_at_commit, scripts_hooks
from spareline.source.script import is_scripts_own
from spareline.state.attributes import OF_EVERY_MODULE

# Each step copies this many of the owners' containers, and this many items of each.
_HOLDERS_MAX = 128
_ITEMS_MAX = 1024
_METRICS = {"callback_metrics", "logged_metrics", "progress_bar_metrics"}
_MISSING = object()
_COUNTS = (Number, str, Tensor, np.ndarray, list, tuple, dict, set, deque, type(None))

_is_scripts_own = cache(is_scripts_own)


class StepEnds:
    def __init__(self, owners: list[Any], hook: str) -> None:
        #: Those that have such a hook of the script's.
        self.owners = [
            it for it in owners if scripts_hooks([it], hook) and not runs_at_commit(it, hook)
        ]
        self._step = 0
        #: Each container, with its contents before and after the latest call.
        self._changes: list[tuple[Any, Any, Any]] = []

    def begin(self, log_step: int) -> Callable[[], None]:
        """Call it before the usual call of the hooks, and its result afterwards."""
        holders = [(it, _contents(it)) for it in _holders(self.owners)]

        def end() -> None:
            self._step = log_step
            self._changes = [(it, before, _contents(it)) for it, before in holders]

        return end

    def has_seen(self, log_step: int) -> bool:
        return self._step == log_step

    @contextmanager
    def repeating(self, log_step: int) -> Iterator[None]:
        """The owners' attributes are as before the first call, unless the records have set them."""
        for change in self._changes if self.has_seen(log_step) else ():
            _set_back(*change)
        end = self.begin(log_step)
        try:
            yield
        finally:
            end()


@contextmanager
def noting_changes(owners: list[Any], undo: list[Callable[[], None]]) -> Iterator[None]:
    """Adds to `undo` what sets the owners' attributes back to where the block has found them.

    An owner that has set something up keeps all, since it must not do that twice.
    """
    found = [[(it, _contents(it)) for it in _holders([owner])] for owner in owners]
    yield
    for holders in found:
        if not any(isinstance(it, dict) and _has_set_up(before, it) for it, before in holders):
            undo += (partial(_set_back, it, before, _contents(it)) for it, before in holders)


def _has_set_up(before: dict[Any, Any], now: dict[Any, Any]) -> bool:
    """Whether it has switched a flag, or has got an object such as a file."""
    new = (it for key, it in now.items() if it is not before.get(key))
    return any(type(it) is bool or not isinstance(it, _COUNTS) for it in new)


def needs_pass(hook: Callable[..., Any], arguments: tuple[Any, ...]) -> bool:
    """Whether the hook reads the step's metrics, or one of the `None`s in these arguments."""
    if not _METRICS.isdisjoint(names_in(hook)):
        return True
    given = inspect.signature(hook).bind(*arguments).arguments
    lacking = {k for k, v in given.items() if any(it is None for it in _as_tuple(v))}
    code = dis.get_instructions(inspect.unwrap(hook))
    used = (it.argval for it in code if it.opcode in (*dis.haslocal, *dis.hasfree))
    return any(not lacking.isdisjoint(_as_tuple(it)) for it in used)


def _as_tuple(value: Any) -> tuple[Any, ...]:
    return value if isinstance(value, tuple) else (value,)


def _holders(owners: list[Any]) -> list[Any]:
    """The owners' attributes, and all in them that a hook may change in place, nearest first."""
    found: list[Any] = [vars(it) for it in owners]
    seen = {id(it.get(name)) for it in found for name in OF_EVERY_MODULE} | set(map(id, found))
    for index, holder in enumerate(found):
        if isinstance(holder, dict) and (len(holder) <= _HOLDERS_MAX or index < len(owners)):
            for it in map(_as_holder, list(holder.values())):
                if it is not None and id(it) not in seen and len(found) < _HOLDERS_MAX:
                    seen.add(id(it))
                    found.append(it)
    return found


def _as_holder(value: Any) -> Any:
    if isinstance(value, list | deque):
        return value
    if isinstance(value, dict | set):
        return value if len(value) <= _ITEMS_MAX else None
    if type(value) is np.ndarray:
        return value if value.size <= _ITEMS_MAX and value.dtype.kind in "iuf" else None
    if type(value) is Tensor:
        is_plain = value.layout is torch.strided and not (value.requires_grad or value.is_meta)
        return value if is_plain and value.numel() <= _ITEMS_MAX else None
    if isinstance(value, nn.Module) or is_machinery(value):
        return None
    is_meter = type(value) is SimpleNamespace or _is_scripts_own(type(value).__module__)
    return getattr(value, "__dict__", None) if is_meter else None


def _contents(holder: Any) -> Any:
    """Of a long list, only the length."""
    if isinstance(holder, Tensor | np.ndarray):
        return holder.detach().clone() if isinstance(holder, Tensor) else holder.copy()
    if isinstance(holder, dict):
        return dict(holder)
    is_long = len(holder) > _ITEMS_MAX and not isinstance(holder, set)
    return len(holder) if is_long else list(holder)


def _set_back(holder: Any, before: Any, after: Any) -> None:
    """What has changed again since the call stays."""
    if isinstance(holder, dict):
        for key in [*before, *(it for it in after if it not in before)]:
            was, became = before.get(key, _MISSING), after.get(key, _MISSING)
            if was is not became and holder.get(key, _MISSING) is became:
                if was is _MISSING:
                    del holder[key]
                else:
                    holder[key] = was
    elif _is_same(before, after) or not _is_same(_contents(holder), after):
        return
    elif isinstance(holder, Tensor | np.ndarray):
        holder[...] = before
    elif isinstance(before, int):
        while len(holder) > before:
            holder.pop()
    else:
        holder.clear()
        (holder.update if isinstance(holder, set) else holder.extend)(before)


def _is_same(one: Any, other: Any) -> bool:
    if isinstance(one, list) and isinstance(other, list):
        return len(one) == len(other) and all(map(is_, one, other))
    if isinstance(one, Tensor | np.ndarray):
        return repr(one.tolist()) == repr(other.tolist())
    return bool(one == other)
