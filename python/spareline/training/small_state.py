"""The state at the start of `on_step`, apart from larger tensors that stay in it."""

from collections.abc import Mapping
from typing import NamedTuple

import torch

from spareline.encoding import tree
from spareline.pytorch.torch_compat import count_all_writes
from spareline.state.attributes import Value
from spareline.state.extras import has_changed
from spareline.state.shard import Content
from spareline.state.state import State


class SmallState(NamedTuple):
    #: Each has copies of its single numbers, and no other tensor.
    entries: dict[str, Content]
    buffers: dict[str, torch.Tensor]
    attributes: Mapping[str, Value]
    #: The entries' larger tensors themselves, each with its count of writes.
    large: Mapping[str, tuple[torch.Tensor, int]] = {}

    @classmethod
    def of(cls, state: State) -> "SmallState":
        """It does not wait for the device."""
        extras = state.extras.read()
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

    def put_into(self, state: State) -> None:
        intact = {k: it for k, (it, n) in self.large.items() if [*count_all_writes([it])] == [n]}
        for name, now in state.extras.read(self.entries).items():
            own = self.entries[name]
            paths = set(tree.tensor_names(list(own.values.values())))
            large = {it: intact[it] for it in paths & intact.keys()}
            then = Content(now.tensors | large | own.tensors, own.values, own.notes)
            if then.tensors.keys() >= paths and (large or has_changed(now, then)):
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
