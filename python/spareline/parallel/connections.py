"""The communicators of all process groups, among one set of processes."""

import threading
from collections.abc import Sequence
from concurrent.futures import wait
from dataclasses import replace
from functools import partial
from hashlib import blake2b

import torch

from spareline._native import Peer
from spareline.parallel.communicator import Communicator, PeerLostError
from spareline.parallel.process_group import Subgroup
from spareline.process.background import in_background


def identify(peers: Sequence[Peer]) -> str:
    """A name for exactly these processes in exactly these ranks."""
    return blake2b(str([peer.incarnation for peer in peers]).encode(), digest_size=8).hexdigest()


class Connections:
    """They connect in the order in which the script created the groups, and they fail together.

    A process group has a communicator for each of its backends.

    Args:
        version: The leader's number for this attempt. `None` for the connections that set-up
            uses, which a set of processes makes only once.
    """

    def __init__(self, peers: Sequence[Peer], version: int | None) -> None:
        self.members = identify(peers)
        self.version = version
        #: Why they were aborted, or `None` while they work.
        self.failure: str | None = None
        self.meeting_point = peers[0]
        self.peers = peers
        self._lock = threading.Lock()
        self._gloo: dict[str, Communicator] = {}
        self._nccl: dict[str, Communicator] = {}
        #: For each backend, the last of the communicators that connect in order.
        self._last: dict[str, Communicator] = {}

    def communicator(self, subgroup: Subgroup, *, on_nccl: bool) -> Communicator:
        return (self._nccl if on_nccl else self._gloo)[subgroup.name]

    def communicators(self, subgroup: Subgroup) -> list[Communicator]:
        return [each[subgroup.name] for each in (self._gloo, self._nccl) if subgroup.name in each]

    def add(self, subgroup: Subgroup, gpu: torch.device | None, *, in_order: bool = True) -> None:
        """Opens what this process group still lacks. NCCL has to wait until the GPU is known.

        Without `in_order` it waits for no other group, and no other waits for it.
        """
        if subgroup.backends.uses_gloo:
            self._open("gloo", self._gloo, subgroup, None, in_order)
        if subgroup.backends.uses_nccl and gpu is not None:
            self._open("nccl", self._nccl, subgroup, gpu, in_order)

    def poll(self) -> str | None:
        """Returns `failure`, after asking NCCL whether it has noted an error."""
        for communicator in list(self._nccl.values()):
            if self.failure is None and isinstance(communicator.poll(), PeerLostError):
                self.abort(str(communicator.failure))
        return self.failure

    def abort(self, reason: str) -> None:
        with self._lock:
            self.failure = self.failure or reason
            communicators = [*self._gloo.values(), *self._nccl.values()]
        # All at once: an NCCL abort waits for its kernels, which may be queued behind another's.
        wait([in_background("abort", partial(each.abort, reason)) for each in communicators])

    def _open(
        self,
        backend: str,
        opened: dict[str, Communicator],
        subgroup: Subgroup,
        gpu: torch.device | None,
        in_order: bool,
    ) -> None:
        with self._lock:
            if subgroup.name in opened:
                return
            communicator = opened[subgroup.name] = Communicator(
                f"{self.members}/{self.version}/{subgroup.name}/{backend}",
                self.meeting_point,
                subgroup.rank,
                len(subgroup.ranks),
                replace(subgroup.backends, own_ip=self.peers[subgroup.ranks[subgroup.rank]].ip),
                gpu,
                after=self._last.get(backend) if in_order else None,
                store_user=backend if in_order else (backend, subgroup.name),
            )
            if in_order:
                self._last[backend] = communicator
        if self.failure is not None:
            communicator.abort(self.failure)
