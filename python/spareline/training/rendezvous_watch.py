"""Finds the host at fault when a group's GPUs cannot reach each other, although its hosts can.

A dead NIC, a dead path or a connect that hangs leaves every rank waiting in the same collective.
The leader evicts such a group without knowing whom to blame, and its next rendezvous gets stuck
too. Once all ranks are stuck at the same time, they abort it and probe their paths in pairs.
"""

import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

import torch.distributed as dist

from spareline import timeouts
from spareline._native import Done, GroupMembers, Peer
from spareline.background import in_background
from spareline.gradients.probe import PathProbe
from spareline.gradients.stream import SideStream
from spareline.parallel.connections import identify
from spareline.parallel.replica_group import ReplicaGroup
from spareline.tcp_store import store_of

_POLL_S = 0.1


class _Ranks(NamedTuple):
    name: str
    peers: Sequence[Peer]
    rank: int
    size: int


class RendezvousWatch:
    """Watches one rendezvous of a group that uses NCCL, from its creation until `close`."""

    def __init__(
        self, group: ReplicaGroup, members: GroupMembers, stream: SideStream, patience: int
    ) -> None:
        self._group, self._host, self._stream = group, group.connection.host, stream
        name = f"{identify(members.peers)}/{members.version}/rendezvous"
        self._ranks = _Ranks(name, members.peers, group.rank, group.size)
        #: The factor on all deadlines. The next rendezvous takes it over.
        self.patience = patience
        self._probe: PathProbe | None = None
        #: Whether this rank's collectives have failed, as after an error of NCCL's.
        self._has_failed = False
        self._is_closed = threading.Event()
        self._is_watching = group.router.gpu is not None and group.size > 1
        if self._is_watching:
            in_background("rendezvous watch", self._watch)

    def explain_failure(self) -> Done:
        """The answer to a rendezvous whose collectives were aborted."""
        if not self._is_watching:
            return Done.Failed()
        self._has_failed = True
        self._host.begin_wait()  # The leader must blame a rank that does not come to the probe.
        try:
            return self._run_probe()
        finally:
            self._host.end_wait()

    def close(self) -> None:
        self._is_closed.set()
        if self._probe is not None:
            self._probe.abort()

    def _run_probe(self) -> Done:
        self._wait_for_verdict(unless=lambda: bool(self._probe and self._probe.has_everyone))
        if self._probe is None:
            return Done.Failed()
        findings = self._probe.run()
        if findings.unreachable:
            return Done.Unreachable([peer.incarnation for peer in findings.unreachable])
        if findings.is_inconclusive:
            self.patience *= 2
        elif not findings.has_hung:
            # The leader would count a failure against this host, which is not at fault.
            self._wait_for_verdict()
        return Done.Failed()

    def _watch(self) -> None:
        with suppress(dist.DistError):  # The first rank has died, which the leader sees.
            if not self._all_get_stuck():
                return
            router = self._group.router
            assert router.gpu is not None
            backends, patience = self._group.backends, self.patience
            probe = self._probe = PathProbe(
                self._ranks, backends, router.gpu, self._stream, patience
            )
            router.abort("every rank of the group is stuck")
            while self._goes_on():
                if probe.is_testing:
                    self._show_progress()
            probe.abort()

    def _all_get_stuck(self) -> bool:
        """All must be stuck at once, because some may only be waiting for one that compiles."""
        router, size, was_stuck = self._group.router, self._ranks.size, False
        while self._goes_on():
            is_connecting = router.is_caller_blocked
            limit_s = self.patience * (
                timeouts.NCCL_CONNECT_S if is_connecting else timeouts.NCCL_STALL_S
            )
            is_stuck = self._has_failed or router.stuck_for_s() > limit_s
            if is_connecting and not is_stuck:
                self._show_progress()
            if (is_stuck or was_stuck) and self._count_stuck(is_stuck - was_stuck) >= size:
                self._count_stuck(size)  # So that no rank can take it back.
                return not self._is_closed.is_set()
            was_stuck = is_stuck
        return False

    def _count_stuck(self, change: int) -> int:
        first = self._ranks.peers[0]
        with store_of(first, lambda: not self._is_closed.is_set(), "rendezvous watch") as store:
            return store.add(f"{self._ranks.name}/stuck", change)

    def _goes_on(self) -> bool:
        return not (self._is_closed.wait(_POLL_S) or self._host.cancelled())

    def _wait_for_verdict(self, unless: Callable[[], bool] = lambda: False) -> None:
        deadline = time.monotonic() + self.patience * timeouts.RENDEZVOUS_PROBE_S
        while not unless() and time.monotonic() < deadline and self._goes_on():
            self._show_progress()

    def _show_progress(self) -> None:
        """For waits that have deadlines of their own, which the leader's would cut short."""
        self._host.count_collective()
