"""Refuses a loop that changes which tensors the model or an optimizer has.

The gradient, the update and the checkpoints go by the tensors that the `Run` was built with. So a
new one would never be trained or saved, and a host that joins would lack the change.
"""

from collections.abc import Sequence
from typing import NamedTuple

from torch import Tensor, nn
from torch.optim import Optimizer

from spareline.heuristics import Check
from spareline.layout import is_sharded
from spareline.pytorch import torch_compat
from spareline.state.model import Inventory
from spareline.state.optimizers import list_parameters
from spareline.state.tables import Tables


class _Module(NamedTuple):
    """Each of its tables, with what that had at first."""

    prefix: str
    parameters: dict[str, Tensor | None]
    first_parameters: dict[str, Tensor | None]
    buffers: dict[str, Tensor | None]
    first_buffers: set[str]
    module: nn.Module


class Structure:
    """Build it after the first pass, which may do set-up."""

    def __init__(self, inventory: Inventory, optimizers: Sequence[Optimizer]) -> None:
        self._optimizers, self._listed = optimizers, list_parameters(optimizers)
        # FSDP2 swaps its shards for gathered parameters.
        self._fixed = {id(it) for it in inventory.parameters.values() if not is_sharded(it)}
        # TorchScript's tables are no dicts.
        self._modules = [
            _Module(prefix, parameters, dict(parameters), buffers, set(buffers), each)
            for prefix, each in inventory.modules
            if isinstance(parameters := torch_compat.own_parameters(each), dict)
            if isinstance(buffers := torch_compat.own_buffers(each), dict)
        ]
        self._parameters = Tables(it.parameters for it in self._modules)
        self._buffers = Tables(it.buffers for it in self._modules)

    def check(self) -> None:
        if list_parameters(self._optimizers) != self._listed:
            _refuse("changed the `params` of an optimizer")
        for index in self._parameters.changed():
            prefix, now, first, *_ = self._modules[index]
            for key in first | now:
                old, new = first.get(key), now.get(key)
                if old is not new and (old is None or new is None or id(old) in self._fixed):
                    _refuse(f"added, removed or replaced the parameter `{prefix}{key}`")
        for index in self._buffers.changed():
            prefix, *_, buffers, known, module = self._modules[index]
            for key in buffers.keys() - known - torch_compat.non_persistent_buffers(module):
                _refuse(f"added the persistent buffer `{prefix}{key}`")


def _refuse(what: str) -> None:
    Check.MODEL_CHANGES.refuse(
        f"the loop has {what}, which cannot be saved, so a host that joins later would train "
        "another model",
        "give the model and the optimizers all their tensors before you build the Run; in "
        "Run(on_step=...), write into one with copy_, or switch its requires_grad",
    )
