"""Refuses a loop that changes which parameters the model or an optimizer has.

The gradient, the update and the checkpoints go by the parameters that the `Run` was built with. So
a new one would never be trained or saved, and a host that joins would lack the change.
"""

from collections.abc import Sequence

from torch.optim import Optimizer

from spareline.heuristics import Check
from spareline.layout import is_sharded
from spareline.pytorch import torch_compat
from spareline.state.model import Inventory
from spareline.state.optimizers import list_parameters
from spareline.state.tables import Tables


class Structure:
    """Build it after the first pass, which may do set-up."""

    def __init__(self, inventory: Inventory, optimizers: Sequence[Optimizer]) -> None:
        self._optimizers, self._listed = optimizers, list_parameters(optimizers)
        # FSDP2 swaps its shards for gathered parameters.
        self._fixed = {id(it) for it in inventory.parameters.values() if not is_sharded(it)}
        tables = ((prefix, torch_compat.own_parameters(it)) for prefix, it in inventory.modules)
        # TorchScript has no dict.
        self._modules = [(prefix, it, dict(it)) for prefix, it in tables if isinstance(it, dict)]
        self._tables = Tables(table for _, table, _ in self._modules)

    def check(self) -> None:
        if list_parameters(self._optimizers) != self._listed:
            _refuse("changed the `params` of an optimizer")
        for index in self._tables.changed():
            prefix, now, first = self._modules[index]
            for key in first | now:
                old, new = first.get(key), now.get(key)
                if old is not new and (old is None or new is None or id(old) in self._fixed):
                    _refuse(f"added, removed or replaced the parameter `{prefix}{key}`")


def _refuse(what: str) -> None:
    Check.MODEL_CHANGES.refuse(
        f"the loop has {what}, which cannot be saved, so a host that joins later would train "
        "another model",
        "give the model and the optimizers all parameters before you build the Run; in "
        "Run(on_step=...), write into one with copy_, or switch its requires_grad",
    )
