"""Groups of several processes that shard the model with FSDP2."""

import multiprocessing
import os
import signal
import sys
import time
from importlib import import_module
from typing import Literal, NoReturn

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import FSDPModule

from spareline import _native
from spareline.connection import Connection
from spareline.errors import ExitReason, RunExit, refusal
from spareline.parallel.channel import Channel
from spareline.parallel.crew_group import CrewGroup
from spareline.state.model import facts

# A cancel reaches a crew's hosts at different moments. A healthy crew can finish its pass anyway.
_CANCEL_GRACE_S = 0.5


class Crew:
    """Joins the run and waits for a slot, since the rank decides which shard a host keeps.

    Shard the model over `mesh`, build the optimizer, and pass this crew to `Run`. A spare waits
    here, with torch imported and the model built. If the run ends first, the process exits.

    Args:
        model: Not yet sharded. It may be on the meta device.
        steps: The run stops cleanly after this step.
        device: Where the shards will live.
        backend: For the collectives inside the group. By default NCCL on a GPU, else Gloo.
    """

    def __init__(
        self,
        model: nn.Module,
        *,
        steps: int | None = None,
        device: torch.device | str = "cpu",
        backend: Literal["gloo", "nccl"] | None = None,
    ) -> None:
        if dist.is_initialized():
            raise refusal(
                "torch.distributed is already initialized",
                "remove init_process_group: Spareline forms the group, and again after each fault",
            )
        self._device = torch.device(device)
        if self._device.type == "cuda" and self._device.index is None:
            self._device = torch.device("cuda", torch.cuda.current_device())
        self._backend = backend or ("nccl" if self._device.type == "cuda" else "gloo")
        self._model = model
        self._cancelled_at: float | None = None
        # Building an optimizer imports this, which a spare should get over with now.
        import_module("torch._dynamo")
        self.connection = Connection(model, facts(model), steps, rendezvous=True)
        seat = self.connection.host.next_task()
        if not isinstance(seat, _native.Task.Prepare):
            self.connection.close()
            raise RunExit(ExitReason.NO_FINAL_WEIGHTS)
        #: Answered by `Run`, once there is a state to describe.
        self.seat = seat
        self.group = _become_default(CrewGroup(seat.rank, seat.ranks))
        #: The hosts of this group, for `fully_shard`. It stays valid when they are replaced.
        self.mesh = DeviceMesh.from_group(self.group, self._device.type, mesh_dim_names=("shard",))

    def meet(self, mates: _native.GroupMembers) -> bool:
        """Whether this host has a working channel to exactly these mates."""
        name, channel = f"crew/{mates.group}/{mates.version}", self.group.channel
        if channel is None or channel.name != name:
            self.close()
            channel = self.group.channel = Channel(
                name, mates.peers, self.seat.rank, self._backend, self._device, self._given_up
            )
        return channel.connect()

    def agrees_on(self, task: _native.Task.Compute) -> bool:
        """Whether every mate is about to compute this same part from the same step."""
        if not self.meet(task.members):
            return False
        ours = torch.tensor([task.step, task.group, task.batch], device=self._device)
        theirs = [torch.empty_like(ours) for _ in task.members.peers]
        dist.all_gather(theirs, ours, self.group)
        if not all(torch.equal(ours, other) for other in theirs):
            self.close()
        return not self.broken

    def reshard(self) -> None:
        """Drops the gathered weights that an evaluation leaves, which may be stale by now."""
        for module in self._model.modules():
            if isinstance(module, FSDPModule):
                module.reshard()

    @property
    def broken(self) -> bool:
        return self.group.channel is None or self.group.channel.broken

    def close(self, patience_s: float = 0) -> None:
        if self.group.channel is not None:
            self.group.channel.close(patience_s)

    def start_over(self) -> NoReturn:
        """Runs the script again in this process. FSDP2 cannot move a model to another rank."""
        self.connection.close()
        for worker in multiprocessing.active_children():
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # The DataLoader's handler would raise.
            worker.kill()
            worker.join()
        sys.stdout.flush()
        sys.stderr.flush()
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])

    def _given_up(self) -> bool:
        if self.group.finished or not self.connection.host.cancelled():
            self._cancelled_at = None
            return False
        self._cancelled_at = self._cancelled_at or time.monotonic()
        return time.monotonic() - self._cancelled_at > _CANCEL_GRACE_S


def _become_default(group: CrewGroup) -> CrewGroup:
    dist.Backend.register_backend("spareline", lambda *_: group, devices=["cpu", "cuda"])
    dist.init_process_group(
        "spareline", store=dist.HashStore(), rank=group.rank(), world_size=group.size()
    )
    return group
