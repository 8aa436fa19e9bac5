"""The state at one moment of `on_step`, apart from larger tensors that stay in it."""

import json
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch

from spareline import tree
from spareline.state.attributes import Value
from spareline.state.extras import ATTRIBUTES, has_changed
from spareline.state.shard import Content
from spareline.state.state import State
from spareline.torch_compat import count_all_writes

#: Of one entry. It goes into the header of a shard.
_CHARACTERS_MAX = 1 << 20


class SmallState(NamedTuple):
    #: Each has copies of its single numbers, and no other tensor.
    entries: dict[str, Content]
    buffers: dict[str, torch.Tensor]
    attributes: Mapping[str, Value]
    #: The entries' larger tensors themselves, each with its count of writes. They stay in this
    #: process.
    large: Mapping[str, tuple[torch.Tensor, int]] = {}

    @classmethod
    def of(cls, state: State, extras: Mapping[str, Content] | None = None) -> "SmallState":
        """It does not wait for the device. `extras` are the entries, if they were just read."""
        extras = extras or state.extras.read()
        entries = {
            name: Content(_numbers_in(it.tensors), it.values, it.notes)
            for name, it in extras.items()
        }
        large = _large_in(extras)
        counted = zip(large.values(), count_all_writes(large.values()), strict=True)
        live = {name: getattr(*place) for name, place in state.buffers.places.items()}
        return cls(
            entries,
            _numbers_in(live),
            state.attributes.read(),
            dict(zip(large, counted, strict=True)),
        )

    def with_tensors_gone_from(
        self, extras: Mapping[str, Content], *, also_replaced: bool
    ) -> "SmallState":
        """Lets go of the other large ones. Those of an entry that has lost any count as gone."""
        now, gone = _large_in(extras), dict[str, tuple[torch.Tensor, int]]()
        for own in self.entries.values() if self.large else ():
            paths = self.large.keys() & tree.tensor_names(list(own.values.values()))
            if also_replaced or paths - now.keys():
                gone |= {
                    it: self.large[it]
                    for it in paths
                    if it not in now or now[it].data_ptr() != self.large[it][0].data_ptr()
                }
        return self._replace(large=gone)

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
        intact = {k: it for k, (it, n) in self.large.items() if [*count_all_writes([it])] == [n]}
        for name, now in state.extras.read(self.entries).items():
            own = self.entries[name]
            paths = set(tree.tensor_names(list(own.values.values())))
            large = {it: intact[it] for it in paths & intact.keys()}
            then = Content(now.tensors | large | own.tensors, own.values, own.notes)
            is_due = then.tensors.keys() >= paths and (is_start or name != ATTRIBUTES)
            if is_due and (large or has_changed(now, then)):
                state.extras.load(name, then, state.device)
        for name, value in self.buffers.items():
            getattr(*state.buffers.places[name]).detach().copy_(value)
        state.attributes.return_to(state.attributes.look() | dict(self.attributes))


def _numbers_in(tensors: Mapping[str, torch.Tensor]) -> dict[str, torch.Tensor]:
    plain = (item for item in tensors.items() if type(item[1]) is torch.Tensor)
    return {name: it.detach().clone() for name, it in plain if it.numel() == 1}


def _large_in(extras: Mapping[str, Content]) -> dict[str, torch.Tensor]:
    tensors = (item for it in extras.values() for item in it.tensors.items())
    plain = ((k, it) for k, it in tensors if type(it) is torch.Tensor and not it.is_inference())
    return {path: it for path, it in plain if it.layout == torch.strided and it.numel() > 1}


def _encode(numbers: Mapping[str, torch.Tensor]) -> dict[str, Any]:
    real = {k: [it.tolist(), it.dtype] for k, it in numbers.items() if not it.is_complex()}
    return {name: tree.encode(it, name, {}) for name, it in real.items()}


def _decode(numbers: Mapping[str, Any]) -> dict[str, torch.Tensor]:
    return {
        name: torch.tensor(value, dtype=getattr(torch, kind["dtype"]), device="cpu")
        for name, (value, kind) in numbers.items()
    }
