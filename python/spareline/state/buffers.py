"""Buffers, such as a batch norm's statistics, which a forward pass changes before any commit."""

from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import Tensor, nn

from spareline import torch_compat
from spareline.errors import refusal
from spareline.state.model import Place, buffer_places
from spareline.tensors import as_bytes, local


class Buffers:
    """Keeps the committed values apart from the live ones, which the model reads and writes.

    What a forward pass leaves in the live buffers travels with the gradient. When the step commits,
    every host takes the lowest group's values, and then keeps what the update does to them.
    """

    def __init__(self, model: nn.Module) -> None:
        self.places: dict[str, Place] = {}
        self.committed: dict[str, Tensor] = {}
        for name, place in buffer_places(model).items():
            self.add(name, place, getattr(*place))

    @property
    def size_bytes(self) -> int:
        return sum(self._sizes())

    def add(self, name: str, place: Place, value: Tensor) -> None:
        """Makes the tensor at `place` part of the state, with `value` as its committed value."""
        self.places[name] = place
        self.committed[name] = value.detach().clone(memory_format=torch.contiguous_format)

    def pack(self, carried: Tensor) -> None:
        """Writes the live values into these bytes."""
        if live := self._live():
            torch_compat.foreach_copy_(
                carried.split(self._sizes()), [as_bytes(now) for now in live]
            )

    def commit(self, carried: Tensor) -> None:
        """Takes the values that some host packed."""
        if self.committed:
            targets = [as_bytes(value) for value in self._committed()]
            torch_compat.foreach_copy_(targets, carried.split(self._sizes()))
            self.reset()

    def commit_live(self) -> None:
        """Keeps what an optimizer's hook or `on_step` wrote to the live buffers."""
        if self.committed:
            torch_compat.foreach_copy_(self._committed(), self._live())

    def reset(self) -> None:
        """Sets the live values to the committed ones."""
        if self.committed:
            torch_compat.foreach_copy_(self._live(), self._committed())

    def changed(self) -> list[str]:
        """The names of the buffers whose live value is not the committed one."""
        live = [as_bytes(now) for now in self._live()]
        committed = [as_bytes(value) for value in self._committed()]
        # One comparison for all of them, because each one waits for the device.
        if len({now.device for now in live}) == 1 and torch.cat(live).equal(torch.cat(committed)):
            return []
        pairs = zip(self.committed, live, committed, strict=True)
        return [name for name, now, value in pairs if not now.equal(value)]

    @contextmanager
    def preserved(self) -> Iterator[None]:
        """Undoes what the block does to the live buffers."""
        before = [now.clone() for now in self._live()]
        try:
            yield
        finally:
            for now, value in zip(self._live(), before, strict=True):
                now.copy_(value)

    def _sizes(self) -> list[int]:
        return [value.nbytes for value in self._committed()]

    def _committed(self) -> list[Tensor]:
        return [local(value) for value in self.committed.values()]

    def _live(self) -> list[Tensor]:
        live = []
        for name, place in self.places.items():
            now, value = getattr(*place), self.committed[name]
            if now is None or (now.shape, now.dtype) != (value.shape, value.dtype):
                raise refusal(
                    f"the buffer `{name}` changed its shape or type during a step",
                    "if it is only a cache, register it with persistent=False and start it as None",
                )
            live.append(local(now))
        return live
