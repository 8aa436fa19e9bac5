"""Gradients as the flat bytes that travel between groups.

    | each parameter's gradient | a flag for each | the loss | metrics |  the buffers  |
    |<------------------------ float32, summed ----------------------->|<-- carried -->|

The metrics are there only if the loop has any. The first of them is the gradient's divisor. If the
data is a stream, they end with room for its resume points.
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
    def __init__(
        self, parameters: Iterable[nn.Parameter], carried_bytes: int, metrics_floats: int = 0
    ) -> None:
        self.parameters = list(parameters)
        self._shapes = [local(parameter).shape for parameter in self.parameters]
        sizes = (-(-shape.numel() // _ALIGNMENT_FLOATS) for shape in self._shapes)
        #: Where each parameter's gradient begins, and last where the flags do.
        self.offsets = list(accumulate((4 * _ALIGNMENT_FLOATS * size for size in sizes), initial=0))
        self.metrics_offset = self.offsets[-1] + 4 * (len(self.parameters) + 1)
        self.metrics_floats = metrics_floats
        self.summed_bytes = self.metrics_offset + 4 * metrics_floats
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
        return self.floats(flat)[self.offsets[-1] // 4 : self.metrics_offset // 4]

    def metrics(self, flat: Tensor) -> Tensor:
        return self.floats(flat)[self.metrics_offset // 4 :]

    def carried(self, flat: Tensor) -> Tensor:
        return flat[self.summed_bytes :]
