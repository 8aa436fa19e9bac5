"""Gradients between groups over torch.distributed, in place of Spareline's own connections."""

import time
from collections import defaultdict
from collections.abc import Callable

import torch
import torch.distributed as dist
from torch import Tensor

from spareline import _native
from spareline.channel import Channel
from spareline.gradients import Gradients, Pool
from spareline.tensors import as_memory, overwrite

# Every survivor sees a peer's death as a broken collective. To report that at once would have them
# all fenced, so they first give the leader time to find the culprit.
_VERDICT_WAIT_S = 10.0


class Exchange:
    """An all-to-all, a sum in ascending group order, and an all-gather.

    That moves as many bytes as an all-reduce, whose order of addition depends on the ring.
    Each epoch has a process group of its own, so a fenced host has no way into a later sum.
    """

    def __init__(
        self,
        gradients: Gradients,
        backend: str,
        device: torch.device,
        cancelled: Callable[[], bool],
    ) -> None:
        self._floats = gradients.summed_bytes // 4
        self._size_bytes = gradients.size_bytes
        self._backend = backend
        self._device = device if backend == "nccl" else torch.device("cpu")
        self._cancelled = cancelled
        self._pool = Pool(self._size_bytes, pinned=device.type == "cuda")
        self._channel: Channel | None = None

    def add_up(self, task: _native.Task.Exchange) -> _native.Bytes | None:
        """The sum of the round's parts, or `None` if the round was aborted or a peer is lost."""
        name = f"lane/{task.restore}/{task.epoch}"
        if self._channel is None or self._channel.name != name:
            self.close()
            self._channel = Channel(
                name, task.peers, task.place, self._backend, self._device, self._cancelled
            )
        parts = [self._to_tensor(part) for part in task.parts]
        total = self._pool.take()
        if self._channel.run(lambda group: self._add_up(group, task.workers, parts, total)):
            return self._pool.lend(total, self._size_bytes)
        # `total` does not go back to the pool: the abandoned collective may yet write to it.
        deadline = time.monotonic() + _VERDICT_WAIT_S
        while not self._cancelled() and time.monotonic() < deadline:
            time.sleep(0.002)
        return None

    def close(self, patience_s: float = 0) -> None:
        if self._channel is not None:
            self._channel.close(patience_s)

    def _to_tensor(self, part: _native.Bytes) -> Tensor:
        tensor = torch.empty(self._size_bytes, dtype=torch.uint8, device=self._device)
        overwrite(tensor, 0, as_memory(part))
        return tensor

    def _add_up(
        self, group: dist.ProcessGroup, workers: list[int], parts: list[Tensor], total: Tensor
    ) -> None:
        """`workers` has, for each part in ascending order, the rank that computed it."""
        size, summed_bytes = group.size(), 4 * self._floats
        width = -(-self._floats // size)
        widths = [max(0, min(width, self._floats - rank * width)) for rank in range(size)]
        mine = widths[group.rank()]

        # In a replay a rank may have several parts, or none. Each turn moves one of every rank.
        arrived: dict[int, list[Tensor]] = defaultdict(list)
        for turn in range(max(map(workers.count, workers))):
            expected = [mine if turn < workers.count(rank) else 0 for rank in range(size)]
            incoming = torch.empty(sum(expected), device=self._device)
            outgoing, sent = incoming.new_empty(0), [0] * size
            if turn < len(parts):
                outgoing, sent = parts[turn][:summed_bytes].view(torch.float32), widths
            group.alltoall_base(incoming, outgoing, expected, sent, dist.AllToAllOptions()).wait()
            for rank, block in enumerate(incoming.split(expected)):
                arrived[rank].append(block)

        blocks = torch.empty(size, width, device=self._device)
        ours = torch.zeros(width, device=self._device)
        first, *others = (arrived[rank].pop(0) for rank in workers)
        ours[:mine] = first
        for block in others:
            ours[:mine] += block
        group.allgather([list(blocks)], [ours]).wait()
        total[:summed_bytes] = blocks.view(-1)[: self._floats].view(torch.uint8)

        if self._size_bytes > summed_bytes:
            source = parts[0] if group.rank() == workers[0] else total
            carried = source[summed_bytes:].to(self._device)
            group.broadcast(carried, workers[0]).wait()
            total[summed_bytes:] = carried
