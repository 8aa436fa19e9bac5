"""Gradients as the flat bytes that travel between groups.

    | each parameter's gradient | a flag for each | the loss |  the buffers  |
    |<------------------- float32, summed ----------------->|<-- carried -->|

A flag is 1 where the backward pass reached the parameter. One that no group reached keeps
`grad = None`, so that the optimizer skips it as it would in plain PyTorch.
"""

import math
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import accumulate

import numpy as np
import torch
from torch import Tensor

from spareline import _native
from spareline.state import State
from spareline.tensors import Memory, Staging, is_sharded, local, memory

# CUDA kernels add in another order when a tensor is not aligned as a fresh one would be.
_ALIGNMENT_FLOATS = 64
# A smaller gradient is copied sooner than it is handed to the native code.
_GATHER_BYTES_MIN = 1 << 16


class Pool:
    """Reuses large blocks of host memory: faulting in fresh pages costs more than filling them."""

    def __init__(self, size_bytes: int, *, pinned: bool) -> None:
        self._size_bytes = size_bytes
        self._pinned = pinned
        self._free: list[Tensor] = []

    def take(self) -> Tensor:
        if self._free:
            return self._free.pop()
        if self._pinned:
            return torch.zeros(self._size_bytes, dtype=torch.uint8, pin_memory=True)
        # NumPy asks for huge pages, which torch does not.
        return torch.from_numpy(np.zeros(self._size_bytes, np.uint8))

    def give_back(self, block: Tensor) -> None:
        self._free.append(block)

    def lend(self, block: Tensor, size_bytes: int) -> _native.Bytes:
        """Hands the block to the runtime, which may keep it for steps. Then it comes back."""
        view: Memory = block[:size_bytes].numpy()
        weakref.finalize(view, self.give_back, block)
        return _native.Bytes(view)


@dataclass(frozen=True)
class Gradient:
    data: _native.Bytes
    finite: bool
    loss: float | None
    #: Of the state, taken after the gradient.
    digest: int


class Gradients:
    def __init__(self, state: State) -> None:
        self._state = state
        self.parameters = [p for p in state.parameters.values() if p.requires_grad]
        sizes = (-(-local(p).numel() // _ALIGNMENT_FLOATS) for p in self.parameters)
        self._starts = list(accumulate((size * _ALIGNMENT_FLOATS for size in sizes), initial=0))
        self._flags = self._starts.pop()
        self.summed_bytes = 4 * (self._flags + len(self.parameters) + 1)
        self.size_bytes = self.summed_bytes + state.buffers.size_bytes
        on_gpu = state.device.type == "cuda"
        self._pool = Pool(self.size_bytes, pinned=on_gpu)
        self._staging = Staging(state.device)
        self._on_device = None
        if on_gpu:
            self._on_device = torch.zeros(self.size_bytes, dtype=torch.uint8, device=state.device)

    def clear(self) -> None:
        for parameter in self.parameters:
            parameter.grad = None

    def collect(self, loss: Tensor | float | None) -> Gradient:
        """Takes what the backward passes left in the parameters and the buffers."""
        block = self._pool.take()
        flat = block if self._on_device is None else self._on_device
        if flat is block:
            finite = _native.gather(block.numpy()[: self.summed_bytes], self._pack(flat, loss))
            self.clear()
            digest = self._state.digest()
        else:
            self._pack(flat, loss)
            self.clear()
            with self._staging.beside(block, flat):
                digest = self._state.digest()
                finite = bool(torch.linalg.vector_norm(self._floats(flat), math.inf).isfinite())
        value = None if loss is None else float(self._floats(block)[-1])
        return Gradient(self._pool.lend(block, self.size_bytes), finite, value, digest)

    def norm_squared(self, total: _native.Sum) -> float:
        """Of this rank's piece of the averaged gradient."""
        return total.norm_squared(self._flags)

    @contextmanager
    def averaged(self, total: _native.Sum) -> Iterator[float]:
        """Sets every `grad` to the groups' average and commits the buffers. Gives the mean loss."""
        block = self._pool.take()
        total.average_into(block.numpy(), self.summed_bytes)
        *flags, loss = self._floats(block)[self._flags :].tolist()
        flat = block if self._on_device is None else self._on_device.copy_(block)
        for parameter, view, flag in zip(self.parameters, self._views(flat), flags, strict=True):
            parameter.grad = _as_gradient(parameter, view) if flag else None
        self._state.buffers.commit(flat[self.summed_bytes :])
        yield loss
        self.clear()
        self._pool.give_back(block)

    def _pack(self, flat: Tensor, loss: Tensor | float | None) -> list[tuple[int, Memory]]:
        """Fills `flat`, but for the gradients that `gather` can copy: it gives those, by offset."""
        gradients = [parameter.grad for parameter in self.parameters]
        targets, sources, plain = [], [], []
        for view, gradient in zip(self._views(flat), gradients, strict=True):
            if gradient is None:
                view.zero_()
                continue
            source = local(gradient).to_dense()
            if source.is_cpu and source.dtype == view.dtype and source.nbytes >= _GATHER_BYTES_MIN:
                plain.append((view.data_ptr() - flat.data_ptr(), memory(source)))
            else:
                targets.append(view)
                sources.append(source)
        if targets:
            torch._foreach_copy_(targets, sources)
        tail = self._floats(flat)[self._flags :]
        tail[:-1] = torch.tensor([gradient is not None for gradient in gradients])
        tail[-1] = local(loss).mean() if isinstance(loss, Tensor) else loss or 0.0
        self._state.buffers.pack(flat[self.summed_bytes :])
        return plain

    def _floats(self, flat: Tensor) -> Tensor:
        return flat[: self.summed_bytes].view(torch.float32)

    def _views(self, flat: Tensor) -> list[Tensor]:
        floats = self._floats(flat)
        pieces = zip(self._starts, map(local, self.parameters), strict=True)
        return [floats[start : start + piece.numel()].view(piece.shape) for start, piece in pieces]


def _as_gradient(parameter: Tensor, average: Tensor) -> Tensor:
    """`average` with the parameter's type, strides and sharding; a view where it has them."""
    if not is_sharded(parameter) and parameter.dtype == average.dtype and parameter.is_contiguous():
        return average
    gradient = torch.empty_like(parameter)
    local(gradient).copy_(average)
    return gradient
