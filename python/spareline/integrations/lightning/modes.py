"""Notices a hook that leaves a module in eval mode, or takes it out, on some hosts only.

Lightning keeps each module's mode from step to step, so the mode is state. Hooks often switch it
back and forth, and so only the mode that the next batch finds can be checked.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from torch import nn

from spareline.errors import refusal


class Modes:
    def __init__(self, model: nn.Module) -> None:
        self._modules = dict(model.named_modules())
        #: The modes after the latest backward pass. `None` if this host has missed steps since.
        self._expected: dict[str, bool] | None = None

    def forget(self) -> None:
        self._expected = None

    def accept(self) -> None:
        self._expected = self._read()

    @contextmanager
    def allowing_changes(self) -> Iterator[None]:
        """For hooks that a host that joins later does not miss."""
        before = self._read()
        yield
        if self._expected is not None:
            self._expected |= {k: now for k, now in self._read().items() if now != before[k]}

    def check(self) -> None:
        now = self._read()
        for name, expected in (self._expected or {}).items():
            if now[name] != expected:
                raise refusal(
                    f"a hook left `{name or 'the model'}` in {'train' if now[name] else 'eval'} "
                    "mode, which a host that joins later would miss",
                    "switch it back in that hook, or set the mode in on_train_epoch_start",
                )

    def _read(self) -> dict[str, bool]:
        return {name: module.training for name, module in self._modules.items()}
