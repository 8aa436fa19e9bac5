"""Finds the host at fault when a group's GPUs cannot reach each other, although its hosts can.

A dead NIC, a dead path or a connect that hangs leaves every rank waiting in the same collective.
The leader evicts such a group without knowing whom to blame, and its next rendezvous gets stuck
too. Once all ranks are stuck at the same time, they abort it and probe their paths in pairs. New
processes that run their set-up together are watched in the same way.
"""

import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

import torch
import torch.distributed as dist

from spareline import timeouts
from spareline._native import Done, Peer
from spareline.errors import RestartRequired
from spareline.gradients.probe import Findings, PathProbe
from spareline.gradients.stream import SideStream
from spareline.host.connection import host_file
from spareline.host.tcp_store import store_of
from spareline.parallel.connections import identify
from spareline.parallel.replica_group import ReplicaGroup
from spareline.process.background import exiting, in_background

_POLL_S = 0.1


class _Ranks(NamedTuple):
    name: str
    peers: Sequence[Peer]
    rank: int
    size: int


class RendezvousWatch:
    """Watches one rendezvous of a group that uses NCCL, from its creation until `close`."""

    _CONNECT_S, _STALL_S = timeouts.NCCL_CONNECT_S, timeouts.NCCL_STALL_S

    def __init__(
        self, group: ReplicaGroup, peers: Sequence[Peer], version: int | None, patience: int
    ) -> None:
        self._host, self._router = group.connection.host, group.router
        self._backends = group.backends
        name = f"{identify(peers)}/{version}/rendezvous"
        self._ranks = _Ranks(name, peers, group.rank, len(peers))
        #: The factor on all deadlines. The next rendezvous takes it over.
        self.patience = patience
        self._probe: PathProbe | None = None
        #: Whether this rank's collectives have failed, as after an error of NCCL's.
        self._has_failed = False
        self._is_closed = threading.Event()
        if self._backends.uses_nccl and len(peers) > 1:
            in_background("rendezvous watch", self._watch)

    def explain_failure(self) -> Done:
        """The answer to a rendezvous whose collectives were aborted."""
        findings = self._run_probe()
        if findings is not None and findings.unreachable:
            return _complaint(findings)
        if findings is not None and not (findings.is_inconclusive or findings.has_hung):
            # The leader would count a failure against this host, which is not at fault.
            self._wait_for_verdict()
        return Done.Failed()

    def close(self) -> None:
        self._is_closed.set()
        if self._probe is not None:
            self._probe.abort()

    def _run_probe(self) -> Findings | None:
        if self._router.gpu is None or not self._backends.uses_nccl or self._ranks.size == 1:
            return None
        self._has_failed = True
        self._wait_for_verdict(unless=lambda: bool(self._probe and self._probe.has_everyone))
        if self._probe is None:
            return None
        self._host.begin_wait()
        try:
            findings = self._probe.run(self._host.witness, self._neighbours())
        finally:
            self._host.end_wait()
        self.patience *= 2 if findings.is_inconclusive else 1
        return findings

    def _neighbours(self) -> set[int]:
        """The ranks with which this one shares a process group that is not the whole group."""
        subgroups = (it for it in self._router.subgroups() if it.backends.uses_nccl)
        return {rank for it in subgroups if len(it.ranks) < self._ranks.size for rank in it.ranks}

    def _watch(self) -> None:
        with suppress(dist.DistError):  # The first rank has died, which the leader sees.
            if not self._all_get_stuck():
                return
            gpu = self._router.gpu
            assert gpu is not None
            probe = self._probe = PathProbe(
                self._ranks, self._backends, gpu, _stream_of(gpu), self.patience
            )
            self._router.abort("every rank of the group is stuck")
            while self._goes_on():
                if probe.is_testing:
                    self._show_progress()
            probe.abort()

    def _all_get_stuck(self) -> bool:
        """All must be stuck at once, because some may only be waiting for one that compiles."""
        router, size, was_stuck = self._router, self._ranks.size, False
        while self._goes_on():
            if router.gpu is None:
                continue
            is_connecting = router.is_caller_blocked
            limit_s = self.patience * (self._CONNECT_S if is_connecting else self._STALL_S)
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
        return not (self._is_closed.wait(_POLL_S) or self._host.cancelled() or exiting.is_set())

    def _wait_for_verdict(self, unless: Callable[[], bool] = lambda: False) -> None:
        deadline = time.monotonic() + self.patience * timeouts.RENDEZVOUS_PROBE_S
        self._host.begin_wait()  # The leader must blame a rank that does not come to the probe.
        while not unless() and time.monotonic() < deadline and self._goes_on():
            self._show_progress()
        self._host.end_wait()

    def _show_progress(self) -> None:
        """For waits that have deadlines of their own, which the leader's would cut short."""
        self._host.count_collective()


class SetupWatch(RendezvousWatch):
    """An aborted set-up costs every rank its process, so this waits longer and keeps its patience
    on disk. A collective that is merely slow would otherwise be aborted in every attempt.
    """

    _CONNECT_S = _STALL_S = timeouts.SETUP_STALL_S

    def __init__(self, group: ReplicaGroup, peers: Sequence[Peer]) -> None:
        self._one_caller, patience = threading.Lock(), 1
        with suppress(OSError, ValueError):
            patience = max(1, int(_patience_file().read_text()))
        super().__init__(group, peers, None, patience)
        group.router.before_raising = self._before_raising

    def _before_raising(self) -> None:
        """Keeps a process whose collective has failed from ending before the probe has."""
        with self._one_caller:
            was_aborted_by_watch = self._probe is not None
            findings = None if self._is_closed.is_set() else self._run_probe()
            if findings is not None and findings.is_inconclusive and was_aborted_by_watch:
                with suppress(OSError):
                    _patience_file().write_text(str(self.patience))
            if findings is not None and not findings.is_inconclusive:
                before = self._version()
                if findings.unreachable:
                    self._host.answer(_complaint(findings))
                self._wait_for_verdict(unless=lambda: self._version() != before)
            self.close()
        if findings is not None:
            self._host.announce_restart()
            time.sleep(timeouts.ANNOUNCEMENT_S)
            raise RestartRequired("every rank of its group was stuck in a collective of the set-up")

    def _version(self) -> int | None:
        assignment = self._host.assignment()
        return None if assignment is None else assignment.version

    def _goes_on(self) -> bool:
        assignment = self._host.assignment()
        peers = [] if assignment is None else assignment.peers
        return super()._goes_on() and identify(peers) == identify(self._ranks.peers)


@cache
def _stream_of(gpu: torch.device) -> SideStream:
    """All probes use one, so that each sees whether the last one's kernels have ended."""
    return SideStream(gpu)


def _patience_file() -> Path:
    return host_file("setup-patience")


def _complaint(findings: Findings) -> Done:
    return Done.Unreachable([peer.incarnation for peer in findings.unreachable])
