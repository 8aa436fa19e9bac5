"""Gradients as the flat bytes that travel between groups.

    | each parameter's gradient | a flag for each | the loss |  the buffers  |
    |<------------------- float32, summed ----------------->|<-- carried -->|

A flag is 1 where the backward pass reached the parameter. One that no group reached keeps
`grad = None`, so that the optimizer skips it as it would in plain PyTorch.
"""

from collections.abc import Iterable
from itertools import accumulate

import torch
from torch import Tensor, nn

from spareline.tensors import local

# CUDA kernels add in another order when a tensor is not aligned as a fresh one would be.
_ALIGNMENT_FLOATS = 64


class Layout:
    def __init__(self, parameters: Iterable[nn.Parameter], carried_bytes: int) -> None:
        self.parameters = [parameter for parameter in parameters if parameter.requires_grad]
        self._shapes = [local(parameter).shape for parameter in self.parameters]
        sizes = (-(-shape.numel() // _ALIGNMENT_FLOATS) for shape in self._shapes)
        #: Where each parameter's gradient begins, and last where the flags do.
        self.offsets = list(accumulate((4 * _ALIGNMENT_FLOATS * size for size in sizes), initial=0))
        self.summed_bytes = self.offsets[-1] + 4 * (len(self.parameters) + 1)
        self.size_bytes = self.summed_bytes + carried_bytes

    def floats(self, flat: Tensor) -> Tensor:
        return flat[: self.summed_bytes].view(torch.float32)

    def views(self, flat: Tensor) -> list[Tensor]:
        """Each parameter's gradient."""
        floats = self.floats(flat)
        pieces = zip(self.offsets, self._shapes, strict=False)
        return [floats[offset // 4 :][: shape.numel()].view(shape) for offset, shape in pieces]

    def notes(self, flat: Tensor) -> Tensor:
        """The flags, and then the loss."""
        return self.floats(flat)[self.offsets[-1] // 4 :]

    def carried(self, flat: Tensor) -> Tensor:
        return flat[self.summed_bytes :]
