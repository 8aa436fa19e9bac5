"""Plain Python attributes of the modules and optimizers, such as a dropout rate or a step count."""

import math
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

from torch import nn
from torch.optim import Optimizer

from spareline.state.model import modules, parameters

Value = bool | int | float | str
_TYPES = (bool, int, float, str)


class Attributes:
    """Saves the attributes that an update has changed, so that a host that joins later has them.

    Each parameter's `requires_grad` counts as one of them.
    """

    def __init__(self, model: nn.Module, optimizers: Sequence[Optimizer]) -> None:
        self._modules = dict(modules(model))
        self._optimizers = {f"optimizer[{i}].": each for i, each in enumerate(optimizers)}
        self._parameters = {f"{name}.": each for name, each in parameters(model).items()}
        self._initial: dict[str, Value] = {}
        self._changed: dict[str, Value] = {}

    def note_initial(self) -> None:
        self._initial = self.read()

    def read(self) -> dict[str, Value]:
        values: dict[str, Value] = {
            f"{prefix}requires_grad": each.requires_grad
            for prefix, each in self._parameters.items()
        }
        for prefix, module in self._modules.items():
            values.update({prefix + k: v for k, v in vars(module).items() if type(v) in _TYPES})
        for prefix, optimizer in self._optimizers.items():
            for key, value in vars(optimizer).items():
                # torch notes in private flags which warnings it has given on this host.
                if type(value) in _TYPES and not (key.startswith("_") and type(value) is bool):
                    values[prefix + key] = value
        return values

    @contextmanager
    def saving_changes(self) -> Iterator[None]:
        before = self.read()
        yield
        for name, value in differences(before, self.read()).items():
            if self._initial.get(name) == value:
                self._changed.pop(name, None)
            else:
                self._changed[name] = value

    def state_dict(self) -> dict[str, Value]:
        return self._changed

    def load_state_dict(self, saved: Mapping[str, Value]) -> None:
        for name in self._changed.keys() | saved.keys():
            self._set(name, saved.get(name, self._initial.get(name)))
        self._changed = dict(saved)

    def owner(self, name: str) -> object:
        prefix = name[: name.rfind(".") + 1]
        return (self._modules | self._optimizers | self._parameters).get(prefix)

    def _set(self, name: str, value: Value | None) -> None:
        owner, key = self.owner(name), name.rpartition(".")[2]
        if isinstance(owner, nn.Parameter):
            owner.requires_grad_(bool(value))
        elif value is not None:
            setattr(owner, key, value)
        elif hasattr(owner, key):
            setattr(owner, key, getattr(type(owner), key, None))


def differences(before: Mapping[str, Value], after: Mapping[str, Value]) -> dict[str, Value]:
    """The entries of `after` that `before` does not have."""
    return {k: v for k, v in after.items() if (old := before.get(k)) is not v and old != v}


def is_progression(first: object, second: object, third: object) -> bool:
    """Whether three values are those of a counter, or of a geometric decay."""
    if not (isinstance(first, int | float) and isinstance(second, int | float)):
        return False
    if not isinstance(third, int | float) or first in (second, third):
        return False
    return math.isclose(second - first, third - second) or math.isclose(second**2, first * third)
