"""Hashes of buckets, which show whether a gradient has changed since it was sent.

They are compared only within one process, so a GPU and a CPU need not give the same hash.
"""

from collections.abc import Sequence

import torch
from torch import Tensor

from spareline import _native, torch_compat
from spareline.state import device_digest
from spareline.tensors import memory

_SUMMED_ONE_IN = 8


def fingerprint(bucket: Sequence[Tensor], device: torch.device) -> Tensor:
    """One int64 on the device, of these dense tensors as float32. It does not wait for a GPU."""
    floats = _as_floats(bucket)
    if device.type == "cpu":
        return torch.tensor(_native.fingerprints([list(map(memory, floats))])[0][0], device=device)
    if not floats:
        return torch.zeros((), dtype=torch.int64, device=device)
    runs = [(index << 40 | 1, each.view(-1).view(torch.int32)) for index, each in enumerate(floats)]
    return device_digest.prepare(runs, scrambled=True)()


def inspect(
    buckets: Sequence[Sequence[Tensor]], device: torch.device, step: int
) -> tuple[Tensor, Tensor]:
    """The `fingerprint` of each bucket, and the squared norm and the sum of all elements."""
    tensors = [each for bucket in buckets for each in bucket if each.numel()]
    if device.type != "cpu":
        tensors = tensors or [torch.zeros(1, device=device)]
        # For float64, CUDA would first convert every gradient, and move five times the bytes.
        has_doubles = any(each.dtype == torch.float64 for each in tensors)
        dtype = torch.float64 if has_doubles else torch.float32
        norms = torch.stack(torch_compat.foreach_norm(tensors, 2, dtype=dtype)).double()
        # No single kernel sums many tensors, so each step takes another few of them.
        summed = tensors[step % min(len(tensors), _SUMMED_ONE_IN) :: _SUMMED_ONE_IN]
        sums = torch.stack([each.sum(dtype=torch.float32) for each in summed])
        moments = torch.stack([norms.square().sum(), sums.double().sum()])
        return torch.stack([fingerprint(bucket, device) for bucket in buckets]), moments
    # One call can use several threads. But other types are converted first, which takes memory.
    needs_copies = any(each.dtype != torch.float32 for each in tensors)
    calls = [[bucket] for bucket in buckets] if needs_copies else [list(buckets)]
    results = [
        _native.fingerprints([list(map(memory, _as_floats(bucket))) for bucket in call])
        for call in calls
    ]
    hashes = torch.tensor([each for hashes, *_ in results for each in hashes], device=device)
    moments = torch.tensor([moments for _, *moments in results], dtype=torch.float64, device=device)
    return hashes, moments.view(-1, 2).sum(0)


def _as_floats(bucket: Sequence[Tensor]) -> list[Tensor]:
    return [each.float().contiguous() for each in bucket if each.numel()]
