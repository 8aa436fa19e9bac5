"""What an evaluation switches for a while, and what an exception can therefore leave switched."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from operator import attrgetter
from typing import NamedTuple

import torch
from torch import nn

from spareline.state.state import State

_IS_TRAINING = attrgetter("training")


class Noted(NamedTuple):
    #: As `Attributes.modes` gives them.
    of_state: list[bool]
    of_other_modules: list[bool]
    has_autograd: bool


class Modes:
    """Covers all modules that the script calls, also those that are no part of the state."""

    def __init__(self, models: Iterable[nn.Module], state: State) -> None:
        self._models, self._attributes = list(models), state.attributes
        self._parameters = list(state.parameters.values())
        #: A module comes after each of its parents, whose `train` switches it too.
        self._modules = [
            it for each in self._models for _, it in each.named_modules(remove_duplicate=False)
        ]
        of_state = set(map(id, self._attributes.modules()))
        self._others = [each for each in self._modules if id(each) not in of_state]

    def note(self, of_state: list[bool] | None = None) -> Noted:
        """`of_state` is for a caller that has just read those."""
        others = list(map(_IS_TRAINING, self._others))
        return Noted(of_state or self._attributes.modes(), others, torch.is_grad_enabled())

    def return_to(self, noted: Noted) -> None:
        """A module's own `train` may do more than set the flag, such as empty a cache."""
        owners = [*self._attributes.modules(), *self._parameters, *self._others]
        modes = dict(zip(map(id, owners), noted.of_state + noted.of_other_modules, strict=True))
        for module in self._modules:
            if module.training != (is_training := modes[id(module)]):
                module.train(is_training)
                module.training = is_training
        for parameter in self._parameters:
            if parameter.requires_grad != (is_required := modes[id(parameter)]):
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
