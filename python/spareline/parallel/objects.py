"""Keeps object collectives from unpickling what no rank of the group has sent.

Neither Gloo nor NCCL knows who is at the other end. So each object travels with a MAC, whose key
the ranks have agreed on in a store that admits only the run's hosts.
"""

import hmac
from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from spareline.parallel.process_group import subgroup_of
from spareline.parallel.replica_group import ReplicaGroup
from spareline.parallel.setup_record import OBJECT_HEADER_BYTES
from spareline.pytorch import torch_compat

# The MAC and the object's length come first, because the check of collectives inflates the size
# that PyTorch exchanges.
_MAC_BYTES = 32
_LENGTH_BYTES = OBJECT_HEADER_BYTES - _MAC_BYTES


def authenticate(ranks: ReplicaGroup) -> None:
    def mac_of(data: Tensor) -> bytes:
        return hmac.digest(ranks.setup.secret().encode(), data.numpy().data, "sha256")

    def pack(plain: Callable[..., Any], obj: Any, device: Any, group: Any, *more: Any) -> Any:
        if not _is_among_ranks(group):
            return plain(obj, device, group, *more)
        data, size = plain(obj, "cpu", group, *more)
        size = (size + OBJECT_HEADER_BYTES).to(device)
        ranks.router.bind(size.device)  # The ranks may meet for the first time.
        header = bytearray(mac_of(data) + len(data).to_bytes(_LENGTH_BYTES, "little"))
        return torch.cat([torch.frombuffer(header, dtype=torch.uint8), data]).to(device), size

    def unpack(plain: Callable[..., Any], tensor: Tensor, size: Any, group: Any, *more: Any) -> Any:
        if not _is_among_ranks(group):
            return plain(tensor, size, group, *more)
        received = tensor[: int(size)].cpu()
        header = received[:OBJECT_HEADER_BYTES].numpy().tobytes()
        length = min(int.from_bytes(header[_MAC_BYTES:], "little"), len(received))
        data = received[OBJECT_HEADER_BYTES:][:length]
        if not hmac.compare_digest(header[:_MAC_BYTES], mac_of(data)):
            ranks.router.check()  # An aborted collective leaves garbage.
            raise dist.DistNetworkError("an object has arrived that no rank of this group has sent")
        return plain(data, len(data), group, *more)

    torch_compat.wrap_object_codec(pack, unpack)


def _is_among_ranks(group: dist.ProcessGroup | None) -> bool:
    group = group or dist.group.WORLD
    subgroup = subgroup_of(group) if isinstance(group, dist.ProcessGroup) else None
    return subgroup is not None and len(subgroup.ranks) > 1
