"""Gives other processes what the start hooks have done only on rank zero."""

import hashlib
import logging
import pickle
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import torch
import torch.distributed as dist
from lightning.pytorch import Callback, LightningModule
from lightning.pytorch.trainer.states import TrainerFn
from safetensors.torch import load, save
from torch import Tensor, nn

from spareline import Run
from spareline._native import BadInputError
from spareline.heuristics import Check
from spareline.integrations.encoding import decode, encode
from spareline.integrations.files import replace
from spareline.integrations.hooks import names_in, overrides, replaced, scripts_hooks
from spareline.integrations.kept_files import Caller, keeping_files
from spareline.integrations.repeats import marks_of, undoing_changes
from spareline.integrations.start import Start
from spareline.parallel import replica_group

_START_HOOKS = ("on_fit_start", "on_train_start")
_WHILE_FITTING = re.compile(r"on_(?!test|predict)\w+|(training|validation)_step|teardown")
_LOGGING = ("write", "writerow", "add_scalar", "log")
_RANKS = {"is_global_zero", "global_rank", "rank_zero_only"}

_log = logging.getLogger(__name__)


class StartHooks:
    """Build it right after the first call of these hooks."""

    def __init__(self, trainer: Any) -> None:
        self._trainer, self._module = trainer, trainer.lightning_module
        self._set_at_first = set(self._attributes())
        self._first_marks = marks_of(trainer.callbacks)

    def to_repeat(self, callbacks: list[Callback], *, is_sharded: bool) -> list[Callable[[], None]]:
        """The module's hooks also build things, so they must ask for the rank."""
        both = self._trainer, self._module
        own = [it for it in callbacks if not type(it).__module__.startswith("lightning.")]
        calls: list[Callable[[], None]] = []
        stage: dict[str, Any] = {"stage": TrainerFn.FITTING}
        for owner in _lacking_setup([self._trainer.datamodule, *own, self._module]):
            if _asks_rank(owner.setup):
                call = partial(owner.setup, *(both if isinstance(owner, Callback) else ()), **stage)
                calls.append(partial(self._call_alone, call) if is_sharded else call)
        for hook in _START_HOOKS:
            calls += [
                partial(getattr(it, hook), *both) for it in own if overrides(it, Callback, hook)
            ]
            if not is_sharded and _asks_rank(getattr(self._module, hook)):
                calls.append(getattr(self._module, hook))
        return calls

    def _call_alone(self, setup: Callable[[], None]) -> None:
        """The other ranks of its group do not call it, and its model has been sharded since."""
        strategy, group = self._trainer.strategy, replica_group.current()
        try:
            with (
                nullcontext() if group is None else group.updating_alone(),
                replaced(strategy, "barrier", lambda *_, **__: None),
                replaced(strategy, "broadcast", lambda obj, src=0: obj),
                patch.object(dist, "barrier", lambda *_, **__: None),
            ):
                setup()
        except Exception:
            _log.exception("`setup` cannot run again on rank zero alone, which may lack its logs")

    @contextmanager
    def undoing_changes(self, run: Run) -> Iterator[Caller]:
        """A log stays open. So does an attribute that has had no value in this process."""
        before = self._attributes()
        known = self._set_at_first | set(before)
        with (
            undoing_changes(run, self._module, self._trainer.callbacks, self._first_marks),
            keeping_files(self._module) as call,
            _keeping_values(self._trainer.datamodule),
        ):
            yield call
            now = self._attributes().items()
            opened = {k: v for k, v in now if k not in known or _is_log(v, before.get(k))}
        vars(self._module).update(opened)

    @contextmanager
    def hiding_own_tensors(self, start: Start, trains: Iterable[Any]) -> Iterator[None]:
        """For building the `Run`, whose hosts then do not compare what only rank zero may keep.

        That is a tensor from a start hook which asks for the rank, unless `trains` names it.
        """
        module = self._module
        hooks = scripts_hooks([module, *self._trainer.callbacks], "setup", *_START_HOOKS)
        assigned = set[str]().union(*map(names_in, filter(_asks_rank, hooks)))
        own = {
            k: v for k, v in vars(module).items() if isinstance(v, Tensor) and f"{k}=" in assigned
        }
        for code in [*trains, *scripts_hooks(module.modules(), "forward")] if own else ():
            own = {name: own[name] for name in own.keys() - names_in(code, module)}
        if own and start.may_choose("own-tensors"):
            for name in own:
                del vars(module)[name]
        try:
            yield
        finally:
            vars(module).update(own)

    def _attributes(self) -> dict[str, Any]:
        return {name: it for name, it in vars(self._module).items() if it is not None}


def from_rank_zero(start: Start, caller: str, value: Any, device: torch.device) -> Any:
    """A `broadcast` before training. A process that starts days later gets the same value."""
    note = start.next_note(f"broadcast-{caller}")
    if not start.may_choose("broadcasting"):
        return value
    if start.is_main and start.read(note) is None:
        named = {"path": str(value)} if isinstance(value, Path) else {"broadcast": value}
        try:
            start.write(note, encode(named, {}))
        except BadInputError:
            start.write(note, encode({"digest": _digest(value)}, {}))
        return value
    if (content := start.await_note(note)) is None:
        Check.SAME_ON_ALL_HOSTS.refuse(
            "a hook calls strategy.broadcast() before training, but rank zero has left no value",
            "compute the value in every process, and remove the call",
        )
        return value
    found = decode(content, device)[1]
    if "digest" in found and found["digest"] != _digest(value):
        Check.SAME_ON_ALL_HOSTS.refuse(
            "strategy.broadcast() got an object on rank zero that cannot be passed on",
            "broadcast tensors, numbers and strings, in lists, tuples and dicts",
        )
    return Path(found["path"]) if "path" in found else found.get("broadcast", value)


def _digest(value: object) -> str:
    """Shows that two processes have the same object. Nothing is ever unpickled."""
    return hashlib.sha256(pickle.dumps(value)).hexdigest()


def share_statistics(trainer: Any, start: Start) -> None:
    """A hook may run the model on rank zero alone. DDP would broadcast its running statistics."""
    module = trainer.lightning_module
    own = [it for it in trainer.callbacks if not type(it).__module__.startswith("lightning.")]
    owners = [(module, LightningModule), *((it, Callback) for it in own)]
    has_hooks = any(overrides(*it, hook) for it in owners for hook in ("setup", *_START_HOOKS))
    buffers = {
        name: buffer
        for prefix, layer in module.named_modules()
        if getattr(layer, "track_running_stats", False)
        for name, buffer in layer.named_buffers(prefix)
    }
    if start.folder is None or not (has_hooks and buffers):
        return
    path = start.folder / "statistics"
    if start.is_main:
        replace(path, save({name: it.to("cpu", copy=True) for name, it in buffers.items()}))
    elif start.wait_for(path):
        for name, saved in load(path.read_bytes()).items():
            if name in buffers and buffers[name].shape == saved.shape:
                buffers[name].copy_(saved)


def _is_log(value: object, before: object) -> bool:
    """The other ranks may have got a dummy in its place."""
    is_plain = value is before or isinstance(value, Tensor | nn.Module)
    return not is_plain and any(hasattr(type(value), it) for it in _LOGGING)


def _lacking_setup(owners: list[Any]) -> Iterator[Any]:
    """It is not repeated without need, since it may rewrite the data that others are reading."""
    hooks = {it for owner in owners for it in dir(type(owner)) if _WHILE_FITTING.fullmatch(it)}
    used = set[str]().union(*map(names_in, scripts_hooks(owners, *hooks)))
    for owner in owners:
        names = set[str]().union(*map(names_in, scripts_hooks([owner], "setup")))
        if any(f"{it}=" in names and getattr(owner, it, None) is None for it in used):
            yield owner


@contextmanager
def _keeping_values(owner: object) -> Iterator[None]:
    """A second `setup` of a data module would draw another split."""
    attributes = getattr(owner, "__dict__", {})
    before = {name: it for name, it in attributes.items() if it is not None}
    yield
    attributes |= {k: it for k, it in before.items() if not _is_log(attributes.get(k), it)}


def _asks_rank(hook: Any) -> bool:
    return not _RANKS.isdisjoint(names_in(hook))
