"""Gives other processes what the start hooks have done only on rank zero."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any
from uuid import uuid4

from lightning.pytorch import Callback, LightningModule
from safetensors.torch import load, save

from spareline import Run
from spareline.integrations.files import sync
from spareline.integrations.hooks import names_in, overrides
from spareline.integrations.start import Start
from spareline.state.attributes import OF_EVERY_MODULE

_START_HOOKS = ("on_fit_start", "on_train_start")
_RANKS = {"is_global_zero", "global_rank", "rank_zero_only"}


class StartHooks:
    """Build it right after the first call of these hooks."""

    def __init__(self, trainer: Any) -> None:
        self._trainer, self._module = trainer, trainer.lightning_module
        self._set_at_first = set(self._attributes())

    def to_repeat(self, callbacks: list[Callback], *, is_sharded: bool) -> list[Callable[[], None]]:
        """The module's hooks also build things, so they must ask for the rank."""
        both = self._trainer, self._module
        own = [it for it in callbacks if not type(it).__module__.startswith("lightning.")]
        calls: list[tuple[partial[None], bool]] = []
        for hook in _START_HOOKS:
            calls += [
                (partial(getattr(it, hook), *both), overrides(it, Callback, hook)) for it in own
            ]
            calls.append((partial(getattr(self._module, hook)), False))
        return [it for it, always in calls if always or (not is_sharded and _asks_rank(it.func))]

    @contextmanager
    def undoing_changes(self, run: Run) -> Iterator[None]:
        """An attribute that has had no value in this process is rank zero's own, and stays."""
        known = self._set_at_first | set(self._attributes())
        tables = (vars(it).get(name) for it in self._module.modules() for name in OF_EVERY_MODULE)
        structure = [(it, dict(it)) for it in tables if isinstance(it, dict)]
        with run.adapter.undoing_changes():
            try:
                yield
                opened = {k: v for k, v in self._attributes().items() if k not in known}
            finally:
                for table, before in structure:
                    if list(map(id, table.values())) != list(map(id, before.values())):
                        table.clear()
                        table.update(before)
        vars(self._module).update(opened)

    def _attributes(self) -> dict[str, Any]:
        return {name: it for name, it in vars(self._module).items() if it is not None}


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
        staged = path.with_suffix(f".{uuid4().hex}")
        staged.write_bytes(save({name: it.to("cpu", copy=True) for name, it in buffers.items()}))
        sync(str(staged))
        sync(str(staged.replace(path)))
    elif start.wait_for(path):
        for name, saved in load(path.read_bytes()).items():
            if name in buffers and buffers[name].shape == saved.shape:
                buffers[name].copy_(saved)


def _asks_rank(hook: Any) -> bool:
    return not _RANKS.isdisjoint(names_in(hook))
