"""Lets the ranks of a group act together on what only its rank 0 reads and writes."""

from collections.abc import Callable

import torch
import torch.distributed as dist


def wait_for_ranks() -> None:
    if device := _device_for_collectives():
        dist.all_reduce(mark := torch.zeros(1, device=device))
        mark.item()


def from_rank_0(read: Callable[[], bytes]) -> bytes:
    """The ranks of a group evaluate and save together, so they must act on the same answer."""
    if not (device := _device_for_collectives()):
        return read()
    # As tensors, because an object would be unpickled, and anybody may have sent it.
    content = read() if dist.get_rank() == 0 else b""
    size = torch.tensor([len(content)], device=device)
    dist.broadcast(size, 0)
    if not (length := int(size)):
        return b""
    data = torch.frombuffer(bytearray(content.ljust(length)), dtype=torch.uint8).to(device)
    dist.broadcast(data, 0)
    return data.cpu().numpy().tobytes()


def _device_for_collectives() -> str | None:
    if not dist.is_initialized() or dist.get_world_size() == 1:
        return None
    return "cpu" if "cpu:" in dist.get_backend_config() else "cuda"
