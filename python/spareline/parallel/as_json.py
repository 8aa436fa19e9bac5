"""Gathers plain values from all ranks. PyTorch's own collectives of objects would unpickle them."""

import json
from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist


def gather_as_json(
    value: Any,
    group: dist.ProcessGroup | None,
    device: torch.device,
    check: Callable[[], object] = lambda: None,
) -> list[Any]:
    """Every rank's value. `check` is called after each collective, before its result is used."""
    text = json.dumps(value).encode()
    longest = torch.tensor([len(text)], device=device)
    dist.all_reduce(longest, dist.ReduceOp.MAX, group)
    length = int(longest)
    check()
    ours = torch.frombuffer(bytearray(text.ljust(length)), dtype=torch.uint8)
    rows = [torch.empty_like(ours, device=device) for _ in range(dist.get_world_size(group))]
    dist.all_gather(rows, ours.to(device), group)
    texts = torch.stack(rows).cpu().numpy()
    check()
    return [json.loads(row.tobytes()) for row in texts]
