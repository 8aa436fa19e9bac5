"""Pinned host memory of an exact size. PyTorch's allocator rounds up to a power of two."""

import mmap
import weakref
from collections import defaultdict

import numpy as np
import torch
from torch import Tensor

# Nothing is unpinned, because that would wait for the GPU, which may hang.
_unused: defaultdict[int, list[mmap.mmap]] = defaultdict(list)


def pinned_bytes(count: int, device: torch.device) -> Tensor:
    """Its bytes are arbitrary. No copy may be queued on it when its last view is dropped."""
    unused = _unused[count]
    is_new = not unused
    # The mapping is shared, so a loader's forked workers get no copy of it.
    memory = mmap.mmap(-1, count) if is_new else unused.pop()
    array = np.frombuffer(memory, np.uint8)
    if is_new:
        with torch.cuda.device(device):
            torch.cuda.check_error(
                torch.cuda.cudart().cudaHostRegister(array.ctypes.data, count, 0)
            )
    weakref.finalize(array, unused.append, memory)
    return torch.from_numpy(array)
