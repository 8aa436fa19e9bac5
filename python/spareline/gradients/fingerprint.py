"""Hashes of buckets, which show whether a gradient has changed since it was sent.

The leader also compares a replay of the last committed step by them, so they must not depend on the
process. A GPU and a CPU need not give the same hash.
"""

from collections.abc import Sequence
from itertools import chain
from operator import attrgetter

import numpy as np
import torch
from torch import Tensor

from spareline import _native, torch_compat
from spareline.state import device_digest
from spareline.tensors import Memory

_SUMMED_ONE_IN = 8

_Buckets = Sequence[Sequence[Tensor]]


def fingerprint(bucket: Sequence[Tensor], device: torch.device) -> Tensor:
    """One int64 on the device, of these contiguous float32 tensors. It does not wait for a GPU."""
    if device.type == "cpu":
        return torch.tensor(_native.fingerprints(_as_memory([bucket]))[0][0], device=device)
    return device_digest.hash_each([bucket], device)[0]


def inspect(buckets: _Buckets, device: torch.device, step: int) -> tuple[Tensor, Tensor]:
    """The `fingerprint` of each bucket, and the squared norm and the sum of all elements."""
    tensors = list(chain.from_iterable(buckets))
    dtypes = set(map(attrgetter("dtype"), tensors))
    # One call is much the cheapest. But copies take memory, so they are made bucket by bucket.
    is_plain = dtypes <= {torch.float32} and all(map(Tensor.is_contiguous, tensors))
    calls = [buckets] if is_plain else ([[t.float().contiguous() for t in b]] for b in buckets)
    if device.type == "cpu":
        results = [_native.fingerprints(_as_memory(call)) for call in calls]
        hashes = torch.tensor([each for hashes, *_ in results for each in hashes], device=device)
        moments = torch.tensor([it for _, *it in results], dtype=torch.float64, device=device)
        return hashes, moments.view(-1, 2).sum(0)
    tensors = list(filter(Tensor.numel, tensors)) or [torch.zeros(1, device=device)]
    # For float64, CUDA would first convert every gradient, and move five times the bytes.
    dtype = torch.float64 if torch.float64 in dtypes else torch.float32
    norms = torch.stack(torch_compat.foreach_norm(tensors, 2, dtype=dtype)).double()
    # No single kernel sums many tensors, so each step takes another few of them.
    summed = tensors[step % min(len(tensors), _SUMMED_ONE_IN) :: _SUMMED_ONE_IN]
    sums = torch.stack([each.sum(dtype=torch.float32) for each in summed])
    moments = torch.stack([norms.square().sum(), sums.double().sum()])
    return torch.cat([device_digest.hash_each(call, device) for call in calls]), moments


def _as_memory(buckets: _Buckets) -> list[list[Memory]]:
    """Unlike torch's views, numpy's do not hand Python's lock to another thread."""
    return [[t.numpy().reshape(-1).view(np.uint8) for t in b if t.numel()] for b in buckets]
