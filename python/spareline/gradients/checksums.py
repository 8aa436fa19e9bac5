"""Finds bits that flip while gradients are exchanged. `torch.distributed` has no checksum.

The blocks of the ordered exchange are compared exactly, as integers, between the two ends of each
path. An addition rounds, so a slice's average is compared with its parts only up to the most that
rounding could explain. The backend's own all-reduce is done twice, and its two results count as
the ends of a path from each host to itself.
"""

from collections.abc import Sequence
from functools import reduce

import numpy as np
import torch
from torch import Tensor

_WORDS = {1: torch.uint8, 2: torch.int16, 4: torch.int32}


class Checksums:
    """Those of one host, in one round. Nothing here waits for a GPU."""

    def __init__(self, hosts: int, device: torch.device, wire_dtype: torch.dtype) -> None:
        self._hosts, self._device, self._wire = hosts, device, torch.finfo(wire_dtype)
        #: The words that went to each peer since the last report, and those that came from it.
        self._paths: Tensor | None = None
        #: By slice: the sum of this host's elements, that of their magnitudes, and their number.
        self._parts: dict[int, Tensor] = {}
        #: By slice: the sum of the elements of the average, times the number of gradients.
        self._totals: dict[int, Tensor] = {}

    @property
    def sent(self) -> Tensor:
        return self._open_paths()[0]

    @property
    def received(self) -> Tensor:
        return self._open_paths()[1]

    def note_parts(self, start: int, parts: Sequence[Tensor]) -> None:
        figures = torch.zeros(3, dtype=torch.float64, device=self._device)
        for part in parts:
            size = torch.linalg.vector_norm(part, 1).double()
            own = [_sum(part, torch.float64), size, torch.full_like(size, len(part))]
            figures += torch.stack(own).to(self._device)
        self._parts[start] = figures

    def note_average(self, start: int, average: Tensor, gradients: int) -> None:
        self._totals[start] = _sum(average, torch.float64).view(1) * gradients

    def take(self) -> Tensor:
        """As int32, for the report. What is sent again afterwards starts with a clean slate."""
        paths, self._paths = self._open_paths(), None
        slices = [it[start] for start in sorted(self._parts) for it in (self._parts, self._totals)]
        return torch.cat([each.view(-1).view(torch.int32) for each in (paths, *slices)])

    def compare(self, rows: Tensor, gradients: int) -> tuple[list[list[int]], bool]:
        """From each host's `take`: the paths that damaged a block, and whether a sum is wrong."""
        words, hosts = rows.numpy(), self._hosts
        paths = words[:, : 4 * hosts].copy().view(np.int64)
        damaged = np.argwhere(paths[:, :hosts] != paths[:, hosts:].T).tolist()
        slices = words[:, 4 * hosts :].copy().view(np.float64).reshape(hosts, -1, 4)
        with np.errstate(all="ignore"):
            expected, size, elements = slices[..., :3].sum(0).T
            # Each addition rounds, and so do the wire's type and the division. So does `size`,
            # which is why this is four times what they can lose.
            share = 2 * gradients * np.finfo(np.float32).eps + 4 * self._wire.eps
            is_near = (
                abs(slices[..., 3] - expected) <= share * size + 4 * self._wire.tiny * elements
            )
        may_overflow = ~(size < self._wire.max / 4)
        return damaged, not (is_near | may_overflow).all()

    def _open_paths(self) -> Tensor:
        if self._paths is None:
            self._paths = torch.zeros(2, self._hosts, dtype=torch.int64, device=self._device)
        return self._paths


def of_words(tensor: Tensor) -> Tensor:
    """The sum of the words along the last dimension, in int64."""
    return _sum(tensor.view(_WORDS[tensor.itemsize]), torch.int64)


def add_blocks(totals: Tensor, flat: Tensor, width: int) -> None:
    """Adds `of_words` of each block to its place in `totals`. The last blocks may be short."""
    if len(flat):
        whole = len(flat) // width
        totals[:whole] += of_words(flat[: whole * width].view(whole, width))
        if whole * width < len(flat):
            totals[whole] += of_words(flat[whole * width :])


def _sum(tensor: Tensor, dtype: torch.dtype) -> Tensor:
    if not tensor.is_cpu:
        # A GPU converts its input first. Beside a copy in the wire's type there is room for half.
        parts = tensor.tensor_split(1 if tensor.itemsize == 4 else 2, -1)
        return reduce(torch.add, (each.sum(-1, dtype=dtype) for each in parts))
    # Torch would first convert the whole tensor, and such temporaries make the heap grow.
    with np.errstate(all="ignore"):
        total = tensor.numpy().sum(-1, dtype=np.float64 if dtype.is_floating_point else np.int64)
    return torch.from_numpy(np.asarray(total))
