"""The state at one moment of `on_step`, apart from its tensors of more than one element."""

import json
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch

from spareline import tree
from spareline.state.attributes import Value
from spareline.state.extras import ATTRIBUTES, has_changed
from spareline.state.shard import Content
from spareline.state.state import State

#: Of one entry. It goes into the header of a shard.
_CHARACTERS_MAX = 1 << 20


class SmallState(NamedTuple):
    #: Each has copies of its single numbers, and no other tensor.
    entries: dict[str, Content]
    buffers: dict[str, torch.Tensor]
    attributes: Mapping[str, Value]

    @classmethod
    def of(cls, state: State, extras: Mapping[str, Content] | None = None) -> "SmallState":
        """It does not wait for the device. `extras` are the entries, if they were just read."""
        entries = {
            name: Content(_numbers_in(it.tensors), it.values, it.notes)
            for name, it in (extras or state.extras.read()).items()
        }
        live = {name: getattr(*place) for name, place in state.buffers.places.items()}
        return cls(entries, _numbers_in(live), state.attributes.read())

    def on_cpu(self, state: State) -> "SmallState":
        """Call it after the update. It keeps only the attributes that are part of the state."""
        entries = {k: it.copy() for k, it in self.entries.items()}
        names = state.attributes.state_dict().keys() & self.attributes.keys()
        attributes = {name: self.attributes[name] for name in sorted(names)}
        return SmallState(entries, Content(self.buffers).copy().tensors, attributes)

    def encode(self) -> Any:
        entries = {k: [_encode(it.tensors), it.values, it.notes] for k, it in self.entries.items()}
        entries = {k: it for k, it in entries.items() if len(json.dumps(it)) <= _CHARACTERS_MAX}
        return [entries, _encode(self.buffers), self.attributes]

    @classmethod
    def decode(cls, encoded: Any) -> "SmallState":
        entries, buffers, attributes = encoded
        entries = {k: Content(_decode(numbers), *rest) for k, (numbers, *rest) in entries.items()}
        return cls(entries, _decode(buffers), attributes)

    def put_into(self, state: State, *, is_start: bool = False) -> None:
        """The state notes attributes only when an update ends, so its note suits only the start."""
        for name, now in state.extras.read(self.entries).items():
            own = self.entries[name]
            then = Content(now.tensors | own.tensors, own.values, own.notes)
            is_whole = then.tensors.keys() >= set(tree.tensor_names(list(own.values.values())))
            if is_whole and (is_start or name != ATTRIBUTES) and has_changed(now, then):
                state.extras.load(name, then, state.device)
        for name, value in self.buffers.items():
            getattr(*state.buffers.places[name]).detach().copy_(value)
        state.attributes.return_to(state.attributes.look() | dict(self.attributes))


def _numbers_in(tensors: Mapping[str, torch.Tensor]) -> dict[str, torch.Tensor]:
    plain = (item for item in tensors.items() if type(item[1]) is torch.Tensor)
    return {name: it.detach().clone() for name, it in plain if it.numel() == 1}


def _encode(numbers: Mapping[str, torch.Tensor]) -> dict[str, Any]:
    real = {k: [it.tolist(), it.dtype] for k, it in numbers.items() if not it.is_complex()}
    return {name: tree.encode(it, name, {}) for name, it in real.items()}


def _decode(numbers: Mapping[str, Any]) -> dict[str, torch.Tensor]:
    return {
        name: torch.tensor(value, dtype=getattr(torch, kind["dtype"]), device="cpu")
        for name, (value, kind) in numbers.items()
    }
