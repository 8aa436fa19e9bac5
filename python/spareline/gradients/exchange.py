"""Gradients between groups over torch.distributed, in place of Spareline's own connections."""

import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

import torch
import torch.distributed as dist
from torch import Tensor

from spareline._native import Bytes, Done, Sum, Task
from spareline.gradients.layout import Layout
from spareline.gradients.mirror import Mirror
from spareline.gradients.pool import Pool
from spareline.parallel.communicator import Backends, Communicator, PeerLostError
from spareline.tensors import all_finite, as_memory

# Every survivor sees a peer's death as a broken collective. To report that at once would have them
# all fenced, so they first give the leader time to find the culprit.
_VERDICT_WAIT_S = 10.0


class Exchange:
    """An all-to-all, a sum in ascending group order, and an all-gather.

    That moves as many bytes as an all-reduce, whose order of addition depends on the ring.
    Each generation has a process group of its own, so a fenced host has no way into a later sum.
    """

    def __init__(
        self,
        layout: Layout,
        device: torch.device,
        cancelled: Callable[[], bool],
        mirror: Mirror | None = None,
    ) -> None:
        """Over NCCL if `device` is a GPU, where a `mirror` saves uploads. Otherwise over Gloo."""
        self._layout = layout
        self._mirror = mirror
        self._device = device
        self._on_gpu = device.type == "cuda"
        self._cancelled = cancelled
        self._pool = Pool(layout.size_bytes, pinned=self._on_gpu)
        self._communicator: Communicator | None = None

    def add_up(self, task: Task.Exchange) -> Done:
        """Fails if the round was aborted or a peer is lost."""
        parts = [self._to_tensor(part) for part in task.parts]
        total, communicator = self._empty_total(), self._communicator_for(task)
        watching = communicator.aborting_when(self._cancelled, "the step was called off")
        with suppress(PeerLostError), watching, communicator.use() as group:
            self._add_up(group, task.workers, parts, total)
            is_finite = bool(all_finite(self._layout.floats(total)))  # This waits for NCCL.
            communicator.check()
            return Done.Exchanged(self._to_bytes(total)) if is_finite else Done.Overflowed()
        deadline = time.monotonic() + _VERDICT_WAIT_S
        while not self._cancelled() and time.monotonic() < deadline:
            time.sleep(0.002)
        return Done.Failed()

    def close(self) -> None:
        # Not aborted, because a slower peer may still be receiving the last sum.
        self._communicator = None

    def _communicator_for(self, task: Task.Exchange) -> Communicator:
        name = f"lane/{task.restore}/{task.generation}"
        if self._communicator is None or self._communicator.name != name:
            if self._communicator is not None:
                self._communicator.abort("its generation has ended")
            backends = Backends.named("nccl" if self._on_gpu else "gloo")
            gpu = self._device if self._on_gpu else None
            self._communicator = Communicator(
                name, task.peers[0], task.place, len(task.peers), backends, gpu
            )
        return self._communicator

    def _empty_total(self) -> Tensor:
        if self._on_gpu:
            return torch.empty(self._layout.size_bytes, dtype=torch.uint8, device=self._device)
        return self._pool.take()

    def _to_tensor(self, part: Bytes) -> Tensor:
        if self._mirror is None:
            return torch.from_numpy(as_memory(part).copy()).to(self._device)
        return self._mirror.upload(Sum([part], 1)).clone()

    def _to_bytes(self, total: Tensor) -> Bytes:
        """The host keeps each sum for followers to fetch."""
        if self._mirror is None:
            return self._pool.lend(self._pool.take().copy_(total) if self._on_gpu else total)
        self._mirror.will_change()
        self._mirror.flat.copy_(total)
        self._mirror.download(0, len(total))
        return self._mirror.hand_over()

    def _add_up(
        self, group: dist.ProcessGroup, workers: list[int], parts: list[Tensor], total: Tensor
    ) -> None:
        """`workers` has, for each part in ascending order, the rank that computed it."""
        layout, size, floats = self._layout, group.size(), self._layout.summed_bytes // 4
        width = -(-floats // size)
        widths = [max(0, min(width, floats - rank * width)) for rank in range(size)]
        mine = widths[group.rank()]

        # In a replay a rank may have several parts, or none. Each turn moves one of every rank.
        arrived: dict[int, list[Tensor]] = defaultdict(list)
        for turn in range(max(map(workers.count, workers))):
            expected = [mine if turn < workers.count(rank) else 0 for rank in range(size)]
            incoming = torch.empty(sum(expected), device=self._device)
            outgoing, sent = incoming.new_empty(0), [0] * size
            if turn < len(parts):
                outgoing, sent = layout.floats(parts[turn]), widths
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
        layout.floats(total).copy_(blocks.view(-1)[:floats])

        if len(carried := layout.carried(total)):
            if group.rank() == workers[0]:
                carried.copy_(layout.carried(parts[0]))
            group.broadcast(carried, workers[0]).wait()
