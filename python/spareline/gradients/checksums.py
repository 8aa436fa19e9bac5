"""Finds bits that flip while gradients are exchanged. `torch.distributed` has no checksum.

The blocks of each stage of the ordered exchange are compared exactly, as integers, between the two
ends of each path. The result of the backend's all-reduce counts as a block that every host has sent
to every other, so it must be the same on all of them. An addition rounds, so a portion's average is
compared with its parts only up to the most that rounding could explain. `passes` takes these
figures.
"""

from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from spareline.gradients.bucketing import ROW_FLOATS, Bucketing

_EPS = float(np.finfo(np.float32).eps)


class Findings(NamedTuple):
    #: The sender and the receiver of each damaged block.
    damaged_paths: list[list[int]]
    has_wrong_sum: bool
    is_finite: bool


class Checksums:
    """Those of one host, in one round. Nothing here waits for a GPU."""

    def __init__(
        self, bucketing: Bucketing, hosts: int, device: torch.device, wire_dtype: torch.dtype
    ) -> None:
        self._bucketing, self._hosts, self._wire = bucketing, hosts, torch.finfo(wire_dtype)
        lengths = [hosts, hosts, 3 * len(bucketing.portion_lengths)]
        self._words = torch.zeros(sum(lengths), dtype=torch.int64, device=device)
        #: The checksums of what went to each peer since the last report, and of what came from it.
        self.sent, self.received, totals = self._words.split(lengths)
        #: For each portion: the sum of this host's elements, that of their magnitudes, and the sum
        #: of this host's block of the average.
        self.totals = totals.view(torch.float64).view(-1, 3)

    def words(self, *, has_paths: bool) -> Tensor:
        """For the report, as a view of int32. Only the paths' part grows with the lane."""
        return self._words[0 if has_paths else 2 * self._hosts :].view(torch.int32)

    def forget_paths(self) -> None:
        """What is sent again afterwards starts with a clean slate."""
        self._words[: 2 * self._hosts].zero_()

    def compare(self, rows: NDArray[np.int32], gradients: int) -> Findings:
        """From each host's `words`."""
        words, hosts = rows.copy().view(np.int64), self._hosts
        paths, totals = np.hsplit(words, [words.shape[1] - self.totals.numel()])
        damaged = np.argwhere(paths[:, :hosts] != paths[:, hosts:].T).tolist() if paths.size else []
        totals = totals.view(np.float64)
        # Each addition rounds, and so do the wire's type and the division. So does `size`, which is
        # why this is four times what they can lose. A GPU also adds each row in float32.
        share = 2 * gradients * _EPS + 4 * self._wire.eps
        share += 0 if self._words.is_cpu else ROW_FLOATS * _EPS
        underflow = 4 * self._wire.tiny * gradients * self._bucketing.portion_lengths
        with np.errstate(all="ignore"):
            expected, size, average = totals.sum(0).reshape(-1, 3).T
            is_near = abs(average * gradients - expected) <= share * size + underflow
        may_overflow = ~(size < self._wire.max / 4)
        is_right = (is_near | may_overflow).all()
        return Findings(damaged, not is_right, bool(np.isfinite(average).all()))


def of_words(words: Tensor) -> Tensor:
    """The sum along the last dimension. It wraps, because a wider type would take a copy."""
    return words.sum(-1, dtype=words.dtype)


def of_bytes(data: Tensor) -> Tensor:
    """One int32."""
    whole = len(data) // 4 * 4
    rest = data[whole:].sum(dtype=torch.int32)
    return of_words(data[:whole].view(torch.int32)) + rest if whole else rest
