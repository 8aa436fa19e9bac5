"""This process as one rank of a replica group, from `init_process_group` to the script's end."""

import atexit
import os
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import wait
from contextlib import contextmanager, suppress
from datetime import timedelta
from enum import Enum, auto
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from spareline import timeouts
from spareline._native import GroupMembers, Task, has_caught_sigterm
from spareline.errors import GroupBroken, RestartRequired, refusal
from spareline.host.connection import Connection
from spareline.host.tcp_store import store_of
from spareline.parallel import lockstep
from spareline.parallel.as_json import gather_as_json
from spareline.parallel.backends import Backends
from spareline.parallel.connections import identify
from spareline.parallel.process_group import Call, GroupFactory, ProxyGroup, Subgroup
from spareline.parallel.router import Router
from spareline.parallel.setup import GroupSetup, session_to_keep
from spareline.process import launcher
from spareline.process.background import in_background

_AGREED_VALUES_MAX = 4

_current: "ReplicaGroup | None" = None


def join(group: "ReplicaGroup") -> None:
    global _current
    _current = group


def current() -> "ReplicaGroup | None":
    """`None` unless the script has called `init_process_group`."""
    return _current


class _Phase(Enum):
    #: The script has not reached its loop.
    SETUP = auto()
    TRAINING = auto()


class ReplicaGroup:
    """Its script's process groups are proxies. In a `NativeGroup` they are PyTorch's own."""

    #: Whether this process may go on after a broken pass, or beside a process that is new.
    takes_new_ranks = True

    def __init__(
        self,
        connection: Connection,
        slot: Task.Prepare,
        backends: Backends,
        device: torch.device | None,
    ) -> None:
        self.connection = connection
        #: The task that gave this process its rank. `Run` answers it once it has a state.
        self.slot = slot
        self.rank, self.size, self.backends = slot.rank, slot.ranks, backends
        self.router = Router(connection.host)
        #: Where the model is. Spareline's own collectives use that device if they can.
        self.device = device or torch.device("cpu")
        self.router.bind(self.device)
        self._phase = _Phase.SETUP
        #: Whether the loop ended while the collectives were aborted, which may explain any error.
        self.has_failed = False
        #: The thread that is applying a step without the other ranks, and must not call them.
        self._updating_alone: threading.Thread | None = None
        self._factory = GroupFactory(self)
        # Spareline's own collectives have a process group that the script cannot reach.
        self._own: ProxyGroup = self._factory.create(
            tuple(range(self.size)), self.rank, backends, "spareline"
        )
        server = connection.store
        self.setup = GroupSetup(connection.host, server.store, self.router, self._own.subgroup)
        self._setup_subgroups: list[Subgroup] = []
        #: The group of this process's last successful rendezvous.
        self._last_met: GroupMembers | None = None
        #: Names the processes of its first.
        self._first_met: str | None = None
        self._has_announced, self._pid = False, os.getpid()
        # A process that leaves during its set-up never gets to `close`.
        atexit.register(self._announce_restart)

    def init_default_group(self, backend: str, timeout: timedelta | None) -> None:
        self._factory.take_over()
        dist.init_process_group(
            backend, store=dist.HashStore(), rank=self.rank, world_size=self.size, timeout=timeout
        )

    def add(self, subgroup: Subgroup) -> None:
        self.router.add(subgroup, is_late=self._phase is _Phase.TRAINING)

    def remove(self, subgroup: Subgroup) -> None:
        self.router.remove(subgroup)

    def call(self, call: Call) -> dist.Work | None:
        self.router.bind(call.device)
        if len(call.subgroup.ranks) == 1:
            return self.router.call(call)
        if self._phase is _Phase.SETUP:
            return self.setup.call(call)
        self._check_call(call.method)
        return self.router.call(call)

    def _check_call(self, method: str) -> None:
        # Another thread may be at work meanwhile, as for an asynchronous checkpoint.
        if self._updating_alone is threading.current_thread():
            raise refusal(
                f"the optimizer or on_step called the collective `{method}`, but a rank "
                "that is catching up applies steps without its group",
                "sum statistics with run.step(stats=...), or pass Run(collective_update=True)",
            )

    def end_setup(self, device: torch.device) -> Any:
        """Returns what the predecessor's first warm-up pass showed, if set-up ran from a record."""
        self.router.bind(device)
        findings = self.setup.recorded_findings()
        self._phase, self.device = _Phase.TRAINING, device
        self._setup_subgroups = self.router.subgroups()
        return findings

    def rendezvous(self, members: GroupMembers, *, needs_warmup: bool) -> bool:
        """Connects all process groups. Returns whether any rank needs a warm-up pass."""
        self.router.connect(members.peers, members.version)
        # A group that a pass created can connect only when a new rank reaches that line too.
        alive = self.router.subgroups()
        self.router.wait_until_connected([each for each in self._setup_subgroups if each in alive])
        last = self._last_met
        version = last.version if last is not None and last.group == members.group else -1
        first = self._first_met or identify(members.peers)
        ranks = self.gather([self.setup.session, version, needs_warmup, first])
        sessions, met_at, needs, firsts = zip(*ranks, strict=True)
        if self.setup.session != session_to_keep(sessions, met_at):
            raise RestartRequired("it did not run set-up with the group that it has now joined")
        if len(set(sessions)) > 1:
            # The ranks that start over never enter this collective, so it fails once one has left.
            # Aborting at once could interrupt their gather, and they would not learn to leave.
            self.all_have()
            raise GroupBroken("a rank did not run set-up with this group")
        self._last_met, self._first_met = members, first
        self.router.expect_late_groups(has_replacement=len(set(firsts)) > 1)
        self.setup.settle(members.peers)
        return any(needs)

    def note_warm(self) -> None:
        """This process has ended its warm-up."""

    def is_broken_after(self, error: BaseException | None) -> bool:
        """Whether a lost rank may explain an exception. A `for` loop has only `None` to pass."""
        return self.router.failure is not None

    def discard_pass(self) -> bool:
        """Returns whether this process may ever run another."""
        self.router.abort("a pass was discarded")
        return True

    def all_have(self, *values: int) -> bool:
        """Whether every rank passed these same values."""
        return self.compare(values, flag=False)[0]

    def compare(self, values: Sequence[int], flag: bool) -> tuple[bool, bool]:
        """Whether every rank passed these same values, and whether any has set `flag`."""
        # Always of one size, because ranks that disagree may be at different calls of this.
        padded = [*values, *[-1] * (_AGREED_VALUES_MAX - len(values))]
        both = [*padded, *(-value for value in padded)]
        largest = torch.tensor([*both, int(flag)], device=self._own_device())
        dist.all_reduce(largest, dist.ReduceOp.MAX, self._own)
        *theirs, any_flag = largest.tolist()
        self.router.check()
        return theirs == both, bool(any_flag)

    def all_wait_at(self, step: int, patience_s: float) -> bool:
        """Whether all ranks are about to apply `step`. Unlike a collective, this cannot hang."""
        connections, assignment = self.router.connections, self.connection.host.assignment()
        if connections is None or assignment is None or connections.version != assignment.version:
            return False
        self.router.check()

        def vote() -> bool:
            with store_of(connections.meeting_point, lambda: not connections.failure) as client:
                store = dist.PrefixStore(f"lockstep/{connections.version}", client)
                return lockstep.all_wait_at(store, step, self.size, patience_s)

        verdict = in_background("lockstep", vote)
        is_known = wait([verdict], 2 * patience_s).done and verdict.exception() is None
        return bool(is_known) and verdict.result()

    def sum(self, values: Tensor) -> Tensor:
        return self._reduce(values, dist.ReduceOp.SUM)

    def max(self, values: Tensor) -> Tensor:
        return self._reduce(values, dist.ReduceOp.MAX)

    def _reduce(self, values: Tensor, operation: Any) -> Tensor:
        total = values.to(self._own_device(), copy=True)
        dist.all_reduce(total, operation, self._own)
        return total.to(values.device)

    def gather(self, value: Any) -> list[Any]:
        """Every rank's value, by way of JSON."""
        return gather_as_json(value, self._own, self._own_device(), self.router.check)

    @contextmanager
    def updating_alone(self) -> Iterator[None]:
        self._updating_alone = threading.current_thread()
        try:
            yield
        finally:
            self._updating_alone = None

    def all_finished(self, step: int) -> bool:
        """Whether every rank has the final weights, as the code after the loop will assume."""
        self.router.stop_watching()
        with self.waiting_briefly("a rank did not finish"), suppress(GroupBroken):
            return self.all_have(step)
        return False

    @contextmanager
    def waiting_briefly(self, reason: str) -> Iterator[None]:
        """For collectives that other ranks may never reach, when the leader would not step in."""
        timer = threading.Timer(timeouts.UNWATCHED_COLLECTIVE_S, self.router.abort, [reason])
        timer.daemon = True
        timer.start()
        try:
            yield
        finally:
            timer.cancel()

    def close(self) -> None:
        atexit.unregister(self._announce_restart)
        self._announce_restart()
        self.has_failed = self.router.failure is not None
        self.setup.forget_kept_records()
        self.router.close()

    def _starts_over(self) -> bool:
        """Whether this process is leaving because of another rank, and will have a successor."""
        is_for_another = self.router.failure is not None or self.setup.is_asked_to_restart
        return is_for_another and launcher.is_present() and not has_caught_sigterm()

    def _announce_restart(self) -> None:
        """Such a rank keeps its slot. Otherwise each rank of a broken group would take a spare."""
        if self._has_announced or os.getpid() != self._pid or not self._starts_over():
            return
        host = self.connection.host
        if host.assignment() is not None and not host.has_ended():
            self._has_announced = True
            host.announce_restart()
            time.sleep(timeouts.ANNOUNCEMENT_S)

    def _own_device(self) -> torch.device:
        backends = self._own.subgroup.backends
        if not backends.uses_nccl:
            return torch.device("cpu")
        is_usable = self.device.type in backends.by_device
        return self.device if is_usable else torch.device("cuda")
