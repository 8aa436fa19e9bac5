"""The communicators of all process groups, among one set of processes."""

import threading
from collections.abc import Iterable, Sequence
from concurrent.futures import wait
from functools import partial
from hashlib import blake2b

import torch

from spareline._native import Peer
from spareline.background import in_background
from spareline.parallel.communicator import Communicator
from spareline.parallel.process_group import Subgroup


def identify(peers: Sequence[Peer]) -> str:
    """A name for exactly these processes in exactly these ranks."""
    return blake2b(str([peer.incarnation for peer in peers]).encode(), digest_size=8).hexdigest()


class Connections:
    """They connect in the order in which the script created the groups, and they fail together.

    Args:
        version: The leader's number for this attempt. `None` for the connections that set-up
            uses, which a set of processes makes only once.
    """

    def __init__(
        self,
        peers: Sequence[Peer],
        version: int | None,
        subgroups: Iterable[Subgroup],
        device: torch.device | None,
    ) -> None:
        self.members = identify(peers)
        self.version = version
        #: Why they were aborted, or `None` while they work.
        self.failure: str | None = None
        self.meeting_point, self._device = peers[0], device
        self._lock = threading.Lock()
        self._by_name: dict[str, Communicator] = {}
        for subgroup in subgroups:
            self.add(subgroup)

    def __getitem__(self, subgroup: Subgroup) -> Communicator:
        return self._by_name[subgroup.name]

    def add(self, subgroup: Subgroup) -> None:
        with self._lock:
            communicator = self._by_name[subgroup.name] = Communicator(
                f"{self.members}/{self.version}/{subgroup.name}",
                self.meeting_point,
                subgroup.rank,
                len(subgroup.ranks),
                subgroup.backends,
                self._device,
                after=next(reversed(self._by_name.values()), None),
            )
        if self.failure is not None:
            communicator.abort(self.failure)

    def abort(self, reason: str) -> None:
        with self._lock:
            self.failure = self.failure or reason
            communicators = list(self._by_name.values())
        # All at once: an NCCL abort waits for its kernels, which may be queued behind another's.
        wait([in_background("abort", partial(each.abort, reason)) for each in communicators])
