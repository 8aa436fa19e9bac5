"""Lets the hooks at a batch's and an epoch's end see what they would without Spareline."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from typing import Any

from lightning.pytorch import LightningModule
from lightning.pytorch.trainer import call as hook_calls
from torch import Tensor

from spareline import Run
from spareline.integrations.hooks import names_in, replaced, scripts_hooks
from spareline.integrations.step_ends import noting_changes

_READING_GRADIENTS = {"grad", "grad_norm", "clip_grad_norm_"}


class KeptGradients:
    """Lightning clears them only in the next step. Here that takes a copy, so a hook must ask."""

    def __init__(self, module: LightningModule, owners: list[Any]) -> None:
        names = (names_in(it.on_train_batch_end, module) for it in owners)
        self._module = module
        self._are_read = any(not _READING_GRADIENTS.isdisjoint(it) for it in names)
        self._kept: list[tuple[Tensor, Tensor | None]] = []

    def keep(self, run: Run) -> None:
        """Call it in the commit."""
        if self._are_read:
            self._kept = [
                (it, run.adapter.applied_gradient(it)) for it in self._module.parameters()
            ]

    @contextmanager
    def shown(self) -> Iterator[None]:
        kept, self._kept = self._kept, []
        for parameter, gradient in kept:
            parameter.grad = gradient
        try:
            yield
        finally:
            for parameter, _ in kept:
                parameter.grad = None


class Counts:
    """What one pass has counted in callbacks, and has added to the lists for the epoch's end."""

    def __init__(self, module: Any, owners: list[Any]) -> None:
        self._module, self._callbacks = module, [it for it in owners if it is not module]
        hooks = scripts_hooks([module, *module.trainer.callbacks], "on_train_epoch_end")
        self._read_at_end = set[str]().union(*map(names_in, hooks))
        self._undo: list[Callable[[], None]] = []

    def in_pass(self) -> AbstractContextManager[None]:
        plain = hook_calls._call_callback_hooks
        read = (vars(self._module).get(name) for name in self._read_at_end)
        self._undo = [partial(_shorten, it, len(it)) for it in read if type(it) is list]

        def call(trainer: Any, hook: str, *args: Any, **options: Any) -> None:
            is_noted = hook == "on_train_batch_end"
            with noting_changes(self._callbacks, self._undo) if is_noted else nullcontext():
                plain(trainer, hook, *args, **options)

        return replaced(hook_calls, "_call_callback_hooks", call)

    def take_back(self) -> None:
        """For a pass that is thrown away."""
        while self._undo:
            self._undo.pop()()


def _shorten(items: list[Any], length: int) -> None:
    del items[length:]
