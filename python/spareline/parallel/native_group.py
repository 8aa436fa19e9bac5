"""A replica group whose script has PyTorch's own process groups.

Those connect once, among new processes, which are *tied* to each other from then on. A native
collective is never aborted and never times out, so it never leaves garbage. Instead the leader has
all processes of a broken group start again, through their hosts' Rust side.

Spareline's own few collectives still use a proxy. So the ranks agree on each pass before they enter
it, and a group that has only been late meets again with the processes that it has.
"""

import atexit
import logging
import os
import sys
from dataclasses import replace
from datetime import timedelta
from types import TracebackType
from typing import Any

import torch
import torch.distributed as dist

from spareline import timeouts
from spareline._native import GroupMembers, Task
from spareline.errors import GroupBroken, refusal
from spareline.host.connection import Connection
from spareline.host.tcp_store import store_of
from spareline.parallel.backends import Backends, Gloo, is_network_error
from spareline.parallel.native_calls import NativeCalls
from spareline.parallel.replica_group import ReplicaGroup
from spareline.process import launcher
from spareline.process.environment import set_variables
from spareline.pytorch import torch_compat

_LOST_RANK = "its group has lost a rank"

_log = logging.getLogger(__name__)


class NativeGroup(ReplicaGroup):
    takes_new_ranks = False

    def __init__(
        self,
        connection: Connection,
        slot: Task.Prepare,
        backends: Backends,
        device: torch.device | None,
    ) -> None:
        super().__init__(connection, slot, backends, device)
        self.setup.may_replay = slot.ranks == 1
        self.router.reads.leave_script_alone()
        self._calls = NativeCalls(connection.host, self.router, self._check_call)
        self._is_broken = False

    def init_default_group(self, backend: str, timeout: timedelta | None) -> None:
        store, own_ip = self._meet() if self.size > 1 else (dist.HashStore(), None)
        gloo = replace(self.backends, own_ip=own_ip, timeout=timeouts.NATIVE_COLLECTIVE)
        torch_compat.create_gloo_by(lambda store, rank, size: Gloo(store, rank, size, gloo).native)
        torch_compat.fix_timeouts(timeouts.NATIVE_COLLECTIVE)
        # A blocking wait aborts its communicator after an error, which gives other ranks garbage.
        set_variables(TORCH_NCCL_BLOCKING_WAIT="0")
        place: dict[str, Any] = {"store": store, "rank": self.rank, "world_size": self.size}
        device = self.router.gpu if self.backends.uses_nccl else None
        dist.init_process_group(backend, **place, device_id=device)
        self._show_error, sys.excepthook = sys.excepthook, self._show_unless_lost_rank

    def _meet(self) -> tuple[dist.Store, str]:
        """Waits until all of the group's processes are new, and have reached each other."""
        host = self.connection.host
        host.want_ties()
        atexit.register(self._exit_if_broken)
        self.setup.begin()
        connections = self.router.connections
        assert connections is not None
        host.make_ties([peer.incarnation for peer in connections.peers])
        # This can be aborted and probed, so it is what finds a hung GPU or a dead path.
        self.all_have()
        with store_of(connections.meeting_point, lambda: not connections.failure, "script") as it:
            store = dist.PrefixStore(f"script/{connections.members}", it)
        return store, connections.peers[self.rank].ip

    def end_setup(self, device: torch.device) -> Any:
        if device.type == "cuda" and self.backends.uses_nccl and device != self.router.gpu:
            raise refusal(
                f"the model is on {device}, but the process groups are on {self.router.gpu}",
                "pass the model's GPU as spareline.init_process_group(device_id=...)",
            )
        self._calls.waits.may_ask_gpu = True
        return super().end_setup(device)

    def rendezvous(self, members: GroupMembers, *, needs_warmup: bool) -> bool:
        takes_pass = super().rendezvous(members, needs_warmup=needs_warmup)
        # A send that its receiver has skipped would otherwise arrive in the next pass.
        if sum(self.gather(self._calls.balance)):
            self._break("the ranks have not made the same calls")
            raise GroupBroken(str(self.router.failure))
        return takes_pass

    def note_warm(self) -> None:
        """Has the launcher keep this host's next process ready."""
        self._calls.waits.is_in_set_up = False
        early = getattr(os.environ, "spareline_early_modules", ())
        if modules := [name for name in torch_compat.SLOW_IMPORTS if name in early]:
            launcher.report({"early_imports": {"arguments": sys.orig_argv[1:], "modules": modules}})

    def is_broken_after(self, error: BaseException | None) -> bool:
        if self._calls.may_have_failed() if error is None else _is_from_a_lost_rank(error):
            self._break(_LOST_RANK)
        return super().is_broken_after(error)

    def discard_pass(self) -> bool:
        self._break("a pass was discarded")
        return self.size == 1

    def _break(self, reason: str) -> None:
        if self.size > 1:
            self._is_broken = True
            self.connection.host.break_ties()
        self.router.abort(reason)

    def _starts_over(self) -> bool:
        return self._is_broken or self.router.failure is not None

    def _show_unless_lost_rank(
        self, kind: type[BaseException], error: BaseException, frames: TracebackType | None
    ) -> None:
        if not (_is_from_a_lost_rank(error) and self._has_announced):
            self._show_error(kind, error, frames)

    def _exit_if_broken(self) -> None:
        """PyTorch's destructors would wait for the collectives that the lost rank has left."""
        error = getattr(sys, "last_value", None)
        if os.getpid() != self._pid or (error is not None and not _is_from_a_lost_rank(error)):
            return
        self._is_broken |= error is not None
        self._announce_restart()
        if self._has_announced:
            _log.warning("this process must start over: %s", error or self.router.failure)
            launcher.report({"restart": _LOST_RANK})
            sys.stdout.flush()
            os._exit(os.EX_TEMPFAIL)


def _is_from_a_lost_rank(error: BaseException) -> bool:
    """A script's own connections fail with the same words, but not with PyTorch's classes."""
    return any(
        isinstance(each, GroupBroken) or (isinstance(each, RuntimeError) and is_network_error(each))
        for each in launcher.causes(error)
    )


def default_gpu() -> torch.device:
    """The one that the script has chosen, or else the one that PyTorch would guess."""
    if torch.cuda.is_initialized():
        return torch.device("cuda", torch.cuda.current_device())
    local_rank = int(os.environ.get("LOCAL_RANK", "0"))
    return torch.device("cuda", local_rank % max(1, torch.cuda.device_count()))
