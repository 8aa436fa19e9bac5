"""Buffers, such as a batch norm's statistics, which a forward pass changes before any commit."""

import torch
from torch import Tensor, nn

from spareline.errors import refusal
from spareline.state.model import buffer_places
from spareline.tensors import as_bytes


class Buffers:
    """Keeps the committed values apart from the live ones, which count as scratch space.

    What a forward pass leaves in them travels with the gradient, and every host takes the lowest
    group's values when the step commits.
    """

    def __init__(self, model: nn.Module) -> None:
        self._places = buffer_places(model)
        self.committed = {
            name: live.clone(memory_format=torch.contiguous_format)
            for name, live in zip(self._places, self._live(), strict=True)
        }
        self._sizes = [value.nbytes for value in self.committed.values()]
        self.size_bytes = sum(self._sizes)

    def pack(self, carried: Tensor) -> None:
        """Writes the live values into these bytes."""
        live = self._live()
        for (name, value), now in zip(self.committed.items(), live, strict=True):
            if (now.shape, now.dtype) != (value.shape, value.dtype):
                raise refusal(
                    f"the buffer `{name}` changed its shape or type during a step",
                    "if it is only a cache, register it with persistent=False",
                )
        if live:
            torch._foreach_copy_(carried.split(self._sizes), [as_bytes(now) for now in live])

    def commit(self, carried: Tensor) -> None:
        """Takes the values that some host packed."""
        if self.committed:
            targets = [as_bytes(value) for value in self.committed.values()]
            torch._foreach_copy_(targets, carried.split(self._sizes))
            self.reset()

    def reset(self) -> None:
        """Sets the live values to the committed ones."""
        if self.committed:
            torch._foreach_copy_(self._live(), list(self.committed.values()))

    def _live(self) -> list[Tensor]:
        return [getattr(*place).detach() for place in self._places.values()]
