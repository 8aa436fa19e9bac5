"""What an evaluation switches for a while, and what an exception can therefore leave switched."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from operator import attrgetter
from typing import NamedTuple

import torch
from torch import nn

from spareline.pytorch import torch_compat

_IS_TRAINING = attrgetter("training")


class Noted(NamedTuple):
    training: list[bool]
    require_gradients: list[bool]
    has_autograd: bool


class Modes:
    """Covers all modules that the script calls, also those that are no part of the state."""

    def __init__(self, models: Iterable[nn.Module], parameters: Iterable[nn.Parameter]) -> None:
        self._models, self._parameters = list(models), list(parameters)
        #: A module comes after each of its parents, whose `train` switches it too.
        self._modules = [
            it for each in self._models for _, it in each.named_modules(remove_duplicate=False)
        ]

    def note(self) -> Noted:
        training = list(map(_IS_TRAINING, self._modules))
        required = torch_compat.require_gradients(self._parameters)
        return Noted(training, required, torch.is_grad_enabled())

    def return_to(self, noted: Noted) -> None:
        """A module's own `train` may do more than set the flag, such as empty a cache."""
        for module, is_training in zip(self._modules, noted.training, strict=True):
            if module.training != is_training:
                module.train(is_training)
                module.training = is_training
        for parameter, is_required in zip(self._parameters, noted.require_gradients, strict=True):
            if parameter.requires_grad != is_required:
                parameter.requires_grad_(is_required)
        torch.set_grad_enabled(noted.has_autograd)

    @contextmanager
    def preserved(self) -> Iterator[None]:
        noted = self.note()
        try:
            yield
        finally:
            self.return_to(noted)

    def eval(self) -> None:
        for model in self._models:
            model.eval()
