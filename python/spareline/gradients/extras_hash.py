"""A hash of all that a pass hands in beside its gradient, and that an update may depend on.

That is the flags and modes, the loss, the statistics and the buffers. A replay applies a step that
it has computed again only if these have their first bits too.
"""

import hashlib
from collections.abc import Sequence

import torch
from torch import Tensor

from spareline import _native
from spareline.state import device_digest

_PORTION_BYTES = 1 << 20


def hash_words(tensors: Sequence[Tensor], device: torch.device) -> Tensor:
    """52 bits for each contiguous float32 tensor, as a float64. It does not wait for a GPU."""
    if device.type == "cpu":
        sources = [_native.Sources([0], [it.data_ptr()], [it.nbytes], it) for it in tensors]
        values = _native.fingerprints(sources, _PORTION_BYTES, False)[0]
        hashes = torch.tensor(values, dtype=torch.int64, device=device)
    else:
        hashes = device_digest.hash_each(tensors, [0] * len(tensors), device)[0]
    return (hashes & (2**52 - 1)).double()


def join(flags: Sequence[int], hashes: Sequence[float]) -> int:
    """It is not linear, so that differences of two ranks cannot cancel out in their sum."""
    words = bytes(map(bool, flags)) + b"".join(int(it).to_bytes(8) for it in hashes)
    return int.from_bytes(hashlib.blake2b(words, digest_size=8).digest())
