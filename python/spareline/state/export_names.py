"""How the model's `state_dict` names the tensors of the state. An export goes by these notes."""

import logging
from collections.abc import Collection, Hashable, Mapping
from typing import Any

from torch import Tensor, nn

from spareline.heuristics import unless_unreadable
from spareline.layout import local
from spareline.state import digest
from spareline.state.model import Inventory, plain_name

_log = logging.getLogger(__name__)


class ExportNames:
    def __init__(self, inventory: Inventory) -> None:
        self._parameters = inventory.parameters.keys()
        ours = inventory.parameters | {k: getattr(*place) for k, place in inventory.buffers.items()}
        entries = {plain_name(key): it for key, it in _state_dict(inventory.model).items()}
        # One that has the same name there is meant, unless that entry is another of ours.
        known = {key: name for name, it in reversed(ours.items()) for key in _identities(it)}
        names: dict[str, list[str]] = {}
        #: The entries of the `state_dict` that the state does not have.
        self._lacking: list[str] = []
        #: Those that it has only as another tensor. Equal values prove nothing: both may be zeros.
        self._converted: list[str] = []
        #: The digest of the packed weights among the lacking ones, which each host builds itself.
        self.packed_digest = 0
        for key, value in entries.items():
            name = next((known[it] for it in _identities(value) if it in known), None)
            if key in ours and (name is None or {*_identities(value)} & {*_identities(ours[key])}):
                names.setdefault(key, []).insert(0, key)
                if name is None:
                    self._converted.append(key)
            elif name is not None:
                names.setdefault(name, []).append(key)
            elif not key.endswith("_extra_state"):
                self._lacking.append(key)
                self.packed_digest = (self.packed_digest + _of_packed(key, value)) % digest.MODULUS
        # A tensor that the `state_dict` leaves out keeps its name, so no other may take that.
        kept = ours.keys() - names.keys()
        self._names = {k: its for k, its in names.items() if its != [k] and kept.isdisjoint(its)}

    def note(self, tensors: Collection[str]) -> dict[str, Any]:
        """For the shard that has these."""
        return {
            "names": {name: its for name, its in self._names.items() if name in tensors},
            "parameters": [name for name in tensors if name in self._parameters],
            "lacking": self._lacking,
            "converted": [name for name in self._converted if name in tensors],
        }


def _state_dict(model: nn.Module) -> Mapping[str, Any]:
    try:
        return model.state_dict(keep_vars=True)
    except Exception as error:  # It is the script's code, which training does not need.
        _log.warning("exports name tensors by their modules, since state_dict raised %r", error)
        return {}


def _of_packed(key: str, value: object) -> int:
    """A quantized layer has its weight alone, or in a tuple with its bias."""
    held = [it for it in (value if type(value) is tuple else [value]) if isinstance(it, Tensor)]
    with unless_unreadable:
        if any(it.is_quantized for it in held):
            return digest.of_tensors({f"{key}.{k}": it.dequantize() for k, it in enumerate(held)})
    return 0


def _identities(value: object) -> list[Hashable]:
    """A hook may have detached the tensor."""
    with unless_unreadable:
        if isinstance(value, Tensor) and (piece := local(value)).numel() and piece.data_ptr():
            return [id(value), (piece.data_ptr(), piece.shape, piece.stride(), piece.dtype)]
    return [id(value)]
