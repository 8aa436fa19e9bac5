"""Gives other processes what the start hooks have done only on rank zero."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

from lightning.pytorch import Callback

from spareline import Run
from spareline.integrations.hooks import overrides
from spareline.state.attributes import OF_EVERY_MODULE

_START_HOOKS = ("on_fit_start", "on_train_start")
_RANKS = {"is_global_zero", "global_rank", "rank_zero_only"}


class StartHooks:
    """Build it right after the first call of these hooks."""

    def __init__(self, trainer: Any) -> None:
        self._trainer, self._module = trainer, trainer.lightning_module
        self._set_at_first = set(self._attributes())

    def to_repeat(self, callbacks: list[Callback], *, is_sharded: bool) -> list[Callable[[], None]]:
        """`setup` and the module's hooks also build things, so they must ask for the rank."""
        both = self._trainer, self._module
        own = [it for it in callbacks if not type(it).__module__.startswith("lightning.")]
        calls = [(partial(it.setup, *both, stage=self._trainer.state.fn), False) for it in own]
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


def _asks_rank(hook: Any) -> bool:
    return hasattr(hook, "__code__") and not _RANKS.isdisjoint(hook.__code__.co_names)
