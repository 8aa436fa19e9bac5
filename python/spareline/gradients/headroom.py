"""Keeps some of a GPU's memory for the communicators that a fault will need.

NCCL allocates outside PyTorch's cache, which grows until the GPU is full and never shrinks by
itself. So the cache is capped. The warm-up runs under that cap, and a model that leaves no room
fails there, and not on every GPU at the first fault.
"""

import torch

# A lane has up to three communicators, and one that is being freed. A probe has four of two ranks.
_HEADROOM_BYTES = 3 << 29
_HEADROOM_SHARE_MAX = 1 / 16


def used_outside_cache(device: torch.device) -> int:
    """The bytes that the CUDA context, libraries and other processes hold."""
    if device.type != "cuda":
        return 0
    free, total = torch.cuda.mem_get_info(device)
    return total - free - torch.cuda.memory_reserved(device)


def leave_headroom(device: torch.device, outside_bytes: int) -> None:
    """Lowers the cap on PyTorch's cache, given what `used_outside_cache` is or will be."""
    if device.type != "cuda":
        return
    _, total = torch.cuda.mem_get_info(device)
    cap = max(total - outside_bytes - min(_HEADROOM_BYTES, _HEADROOM_SHARE_MAX * total), 0)
    if cap / total < torch.cuda.get_per_process_memory_fraction(device):
        torch.cuda.set_per_process_memory_fraction(cap / total, device)
    if torch.cuda.memory_reserved(device) > cap:
        torch.cuda.empty_cache()
