"""Finds a change of what the model and the optimizers consist of, by one rule.

Each part must stay the object that it was. The gradient, the update and the checkpoints go by the
tensors that the `Run` was built with. Hooks and submodules may be set up in a process's first pass,
which every host that joins runs too.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from torch import nn
from torch.optim import Optimizer

from spareline.heuristics import Check
from spareline.pytorch import torch_compat
from spareline.state.model import Inventory, is_excluded, plain_name
from spareline.state.optimizers import list_parameters
from spareline.state.tables import Tables

#: The hooks of these packages change no result, and come at any step.
_OBSERVERS = ("spareline.", "transformers.utils.output_capturing.", "transformers.modeling_utils.")


class _Parts(ABC):
    #: Gives those tables of a module that hold such parts.
    _tables_of: Callable[[nn.Module], Iterable[Any]]

    def __init__(self, inventory: Inventory, optimizers: Sequence[Optimizer]) -> None:
        self._first, self._model, self._optimizers = inventory, inventory.model, optimizers
        self._list()

    @abstractmethod
    def _parts(self) -> Iterator[tuple[str, Iterable[object]]]:
        """The objects of each part, under the words that an error has for it."""

    @abstractmethod
    def _signs(self) -> object:
        """It is quick, and changes with each part that is in none of the modules' tables."""

    def _list(self) -> None:
        self._modules = [it for it in self._model.modules() if not is_excluded(it)]
        tables = (it for each in self._modules for it in self._tables_of(each))
        self._tables = Tables(it for it in tables if isinstance(it, dict))  # Not TorchScript's.
        self._tables.changed()
        # To hold the objects keeps new ones from getting their addresses.
        self._held, self._seen = {k: list(v) for k, v in self._parts()}, self._signs()

    def changed(self) -> list[str]:
        """The parts that have changed since the previous call."""
        if not self._tables.changed() and self._signs() == self._seen:
            return []
        before = self._held
        self._list()
        old, new = ({k: list(map(id, v)) for k, v in it.items()} for it in (before, self._held))
        return [it for it in old | new if old.get(it) != new.get(it)]


class Structure(_Parts):
    """The tensors, and the modules' classes. Build it with the `Run`."""

    _tables_of = staticmethod(torch_compat.tables_of_weights)

    def _parts(self) -> Iterator[tuple[str, Iterable[object]]]:
        shards = torch_compat.fsdp_shards(self._model)
        for path, each in self._model.named_parameters(remove_duplicate=False):
            yield f"the parameter `{plain_name(path)}`", [shards.get(id(each), each)]
        for path, module in self._model.named_modules():
            for key in () if is_excluded(module) else torch_compat.persistent_buffers(module):
                yield f"the persistent buffer `{plain_name(f'{path}.{key}').lstrip('.')}`", [module]
        for prefix, module in self._first.modules:
            kind = torch_compat.lasting_class(module)
            yield f"the class of `{prefix.removesuffix('.') or 'the model'}`", [kind]
        groups = (it["params"] for each in self._optimizers for it in each.param_groups)
        yield "the `params` of an optimizer", (p for it in groups for p in [*sorted(it, key=id), 0])

    def _signs(self) -> object:
        kinds, buffers = list(map(type, self._modules)), torch_compat.count_buffers(self._modules)
        return kinds, buffers, list_parameters(self._optimizers)

    def check(self) -> None:
        for part in self.changed():
            Check.MODEL_CHANGES.refuse(
                f"since it built the Run, the script has changed {part}, which cannot be saved",
                "finish the model and the optimizers before you build the Run; in "
                "Run(on_step=...), write into a tensor with copy_, or switch its requires_grad",
            )


class Wiring(_Parts):
    """The submodules and the hooks. Build it after the first pass."""

    _tables_of = staticmethod(torch_compat.tables_of_wiring)

    def _parts(self) -> Iterator[tuple[str, Iterable[object]]]:
        yield "modules", (it for each in self._modules for it in each.children())
        tables = (it for each in self._modules for it in torch_compat.hook_tables(each))
        hooks = [*(it for each in tables for it in each.values()), *self._signs()]
        packages = ((it, getattr(getattr(it, "func", it), "__module__", "")) for it in hooks)
        yield "hooks", (it for it, name in packages if not f"{name}.".startswith(_OBSERVERS))

    def _signs(self) -> list[object]:
        hookable = filter(torch_compat.takes_step_hooks, self._optimizers)
        of_steps = (it for each in hookable for it in torch_compat.step_hooks(each))
        return [*torch_compat.all_gradient_hooks(self._first.parameters.values()), *of_steps]
