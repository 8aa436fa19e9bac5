"""Host memory for gradients and sums."""

import weakref

import numpy as np
import torch
from torch import Tensor

from spareline import _native
from spareline.tensors import Memory


class Pool:
    """Reuses large blocks: faulting in fresh pages costs more than filling them."""

    def __init__(self, size_bytes: int, *, pinned: bool = False) -> None:
        self._size_bytes = size_bytes
        self._pinned = pinned
        self._free: list[Tensor] = []

    def take(self) -> Tensor:
        if self._free:
            return self._free.pop()
        if self._pinned:
            return torch.zeros(self._size_bytes, dtype=torch.uint8, device="cpu", pin_memory=True)
        # NumPy asks for huge pages, which torch does not.
        return torch.from_numpy(np.zeros(self._size_bytes, np.uint8))

    def give_back(self, block: Tensor) -> None:
        self._free.append(block)

    def lend(self, block: Tensor) -> _native.Bytes:
        """Hands the block to the runtime, which may keep it for steps. Then it comes back."""
        view: Memory = block.numpy()
        weakref.finalize(view, self.give_back, block)
        return _native.Bytes(view)
