"""Gloo and NCCL connections that any thread can abort, also while they are being made."""

import atexit
import logging
import os
import re
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

from spareline._native import Peer
from spareline.background import exiting, in_background
from spareline.parallel.store import forget_store, store_of
from spareline.parallel.waiter import Wait

#: The leader decides which host is late, so PyTorch's own timeout is only a last resort.
TIMEOUT_MIN = timedelta(minutes=30)

# By default PyTorch's NCCL watchdog ends a process whose peer has died. Spareline aborts instead.
_NCCL_ENVIRONMENT = {
    "TORCH_NCCL_ASYNC_ERROR_HANDLING": "0",
    "TORCH_NCCL_ENABLE_MONITORING": "0",
    "TORCH_NCCL_DUMP_ON_TIMEOUT": "0",
    "TORCH_NCCL_PROPAGATE_ERROR": "0",
}
# Gloo raises a plain RuntimeError for everything, so only the message shows a network error.
_NETWORK_ERROR = re.compile(
    r"gloo/transport/|pair closure|connectFullMesh|Connection (closed|reset|refused)|Broken pipe"
    r"|ncclRemoteError|ncclSystemError|remote process exited|communicator was aborted"
)
_UNUSED_TAG = 1 << 30
_DESTROY_AFTER_S = 1.0
_POLL_S = 0.002
_POLL_MAX_S = 0.05

_log = logging.getLogger(__name__)
_communicators: "weakref.WeakSet[Communicator]" = weakref.WeakSet()


class PeerLostError(RuntimeError):
    """A communicator was aborted, or one of its ranks can no longer be reached."""


@dataclass(frozen=True)
class Backends:
    #: The backend for each type of device, as in `{"cpu": "gloo", "cuda": "nccl"}`.
    by_device: Mapping[str, str]
    timeout: timedelta = TIMEOUT_MIN
    #: A `ProcessGroupNCCL.Options`, if the script gave one.
    nccl_options: Any = None
    #: The address that Gloo listens on, unless GLOO_SOCKET_IFNAME is set. By default Gloo looks up
    #: the machine's name.
    own_ip: str | None = None
    #: NCCL refuses ranks that share a GPU. This lets such ranks use Gloo instead.
    may_share_gpu: bool = False

    @classmethod
    def named(cls, name: str, timeout: timedelta | None = None, options: Any = None) -> "Backends":
        """From a name that torch.distributed takes, such as "gloo" or "cpu:gloo,cuda:nccl"."""
        by_device = dist.BackendConfig(dist.Backend(name)).get_device_backend_map()
        timeout = max(timeout or TIMEOUT_MIN, TIMEOUT_MIN)
        return cls({device: str(each) for device, each in by_device.items()}, timeout, options)

    @property
    def uses_nccl(self) -> bool:
        return "nccl" in self.by_device.get("cuda", "")


class Communicator:
    """One connection among a fixed set of processes. It connects in the background.

    Collectives run on the caller's thread, on PyTorch's own backends:

        with communicator.use() as group:
            communicator.wait(group.allreduce([tensor]))

    After `abort`, or once a peer is lost, every use raises `PeerLostError`, because the ranks no
    longer agree on which collective comes next. To go on, make a new communicator under a new name.
    An aborted NCCL kernel returns with garbage, so wait for the device and then call `check`
    before trusting a result.

    Args:
        name: The same on all ranks, and never used before at `meeting_point`.
        meeting_point: The peer whose store the ranks meet at. A lone rank needs none.
        device: The GPU that NCCL connects at once. Without it NCCL connects at its first use.
        after: Connect only once this one has. NCCL needs the same order on all ranks.
        store_user: Communicators that may connect at the same time need different values. By
            default it is the rank.
    """

    def __init__(
        self,
        name: str,
        meeting_point: Peer | None,
        rank: int,
        size: int,
        backends: Backends,
        device: torch.device | None = None,
        after: "Communicator | None" = None,
        store_user: object = None,
    ) -> None:
        self.name = name
        #: Why the communicator can no longer be used, or `None` while it can.
        self.failure: BaseException | None = None
        self._rank, self._size, self._meeting_point = rank, size, meeting_point
        #: Communicators that connect one after another share a client of the store.
        self._store_user: object = rank if after is None else after._store_user
        if store_user is not None:
            self._store_user = store_user
        #: Whether a backend may be waiting in the store, for a rank that may never come.
        self._may_hold_store = False
        #: Whether `wait` has given up on an operation. That may still write to its tensors.
        self.has_abandoned_work = False
        self._lock = threading.Lock()
        self._aborts: list[Callable[[], None]] = []
        self._group: dist.ProcessGroup | None = None
        self._uses_nccl = False
        #: Keeps the Gloo backend alive after an abort. See `_destroy_later`.
        self._gloo: list[object] = []
        weakref.finalize(self, _destroy_later, self._gloo).atexit = False
        self._settled = threading.Event()
        _communicators.add(self)
        in_background(name, lambda: self._connect(backends, device, after))

    @property
    def is_connecting(self) -> bool:
        return not self._settled.is_set()

    @contextmanager
    def use(self) -> Iterator[dist.ProcessGroup]:
        """Waits for the connection. Inside the block, network errors become `PeerLostError`."""
        self._settled.wait()
        group = self._group
        self.check()
        assert group is not None
        try:
            yield group
        except RuntimeError as error:
            if is_out_of_memory(error) or (self.failure is None and not is_network_error(error)):
                raise
            self.abort(str(error))
            raise PeerLostError(str(self.failure)) from None

    def wait(
        self, work: dist.Work, timeout: timedelta = timedelta(0), *, is_on_cpu: bool = False
    ) -> bool:
        """As `work.wait`, but an abort always ends it. Call it inside `use`.

        Args:
            is_on_cpu: Whether the operation's tensors are in host memory. A communicator that has
                both backends runs such an operation on Gloo.
        """
        # NCCL's wait only makes the current stream wait.
        if self._uses_nccl and not is_on_cpu:
            return work.wait(timeout)
        # A thread that stays stuck also keeps the group from being destroyed at exit.
        waiting = Wait(lambda _=self: work.wait(timeout))  # type: ignore[misc]
        result = waiting.result(is_hopeless=lambda: self.failure is not None)
        if result is None:
            self.has_abandoned_work = True
            raise PeerLostError(str(self.failure))
        return result

    def check(self) -> None:
        if isinstance(self.failure, PeerLostError):
            raise PeerLostError(str(self.failure))
        if self.failure is not None:
            raise self.failure

    def abort(self, reason: str, *, wait: bool = True) -> None:
        """Frees every thread that waits in this communicator. No peer can write to it again."""
        self._fail(PeerLostError(reason), wait)

    def _fail(self, failure: BaseException, wait: bool = True) -> None:
        with self._lock:
            self.failure = self.failure or failure
            aborts, self._aborts = self._aborts, []
            self._group = None
        if self._may_hold_store and self._meeting_point is not None:
            self._may_hold_store = False
            forget_store(self._meeting_point, self._store_user)
        self._settled.set()
        for abort in aborts:
            if wait:
                abort()
            else:
                in_background(f"{self.name} abort", abort)

    def _connect(
        self,
        backends: Backends,
        device: torch.device | None,
        after: "Communicator | None",
    ) -> None:
        try:
            if after is not None:
                self._poll(lambda: not after.is_connecting)
            store = self._meet()
            self._may_hold_store = True
            self.check()
            if backends.may_share_gpu and _shares_gpu(store, self._rank, self._size, device):
                backends = replace(backends, by_device={"cuda": "gloo"})
            group = self._create(store, backends, device)
            self._uses_nccl = backends.uses_nccl
            self._may_hold_store = backends.uses_nccl and device is None
        except Exception as error:
            self._fail(PeerLostError(str(error)) if is_network_error(error) else error)
            return
        with self._lock:
            self._group = group if self.failure is None else None
        self._settled.set()

    def _meet(self) -> dist.Store:
        """Waits for all ranks here, because a backend's constructor cannot be interrupted."""
        if (meeting_point := self._meeting_point) is None:
            return dist.HashStore()
        with store_of(meeting_point, lambda: self.failure is None, self._store_user) as client:
            store = dist.PrefixStore(self.name, client)
            store.add("arrived", 1)
            self._poll(lambda: store.add("arrived", 0) >= self._size)
        return store

    def _poll(self, condition: Callable[[], bool]) -> None:
        pause_s = _POLL_S
        while not condition():
            self._settled.wait(pause_s)
            self.check()
            pause_s = min(1.2 * pause_s, _POLL_MAX_S)

    def _create(
        self, store: dist.Store, backends: Backends, device: torch.device | None
    ) -> dist.ProcessGroup:
        kinds, rank, size = dist.ProcessGroup.BackendType, self._rank, self._size
        group = dist.ProcessGroup(store, rank, size)
        if "gloo" in backends.by_device.values():
            gloo = _create_gloo(dist.PrefixStore("gloo", store), rank, size, backends)
            self._gloo.append(gloo)
            self._on_abort(lambda: _abort_gloo(gloo))
            for device_type in [key for key, name in backends.by_device.items() if name == "gloo"]:
                group._register_backend(torch.device(device_type), kinds.GLOO, gloo)
            group._set_default_backend(kinds.GLOO)
        if backends.uses_nccl:
            nccl = _create_nccl(dist.PrefixStore("nccl", store), rank, size, backends, device)
            # Before it connects, so that a connect which hangs can be aborted too.
            self._on_abort(nccl.abort)
            group._register_backend(torch.device("cuda"), kinds.NCCL, nccl)
            group._set_default_backend(kinds.NCCL)
            if device is not None:
                nccl.eager_connect_single_device(device)
        return group

    def _on_abort(self, abort: Callable[[], None]) -> None:
        with self._lock:
            if self.failure is None:
                return self._aborts.append(abort)
        abort()
        self.check()


def is_out_of_memory(error: BaseException) -> bool:
    text = str(error).lower()
    return isinstance(error, torch.OutOfMemoryError) or any(
        words in text for words in ("out of memory", "can't allocate memory")
    )


def is_network_error(error: BaseException) -> bool:
    kinds = PeerLostError | dist.DistNetworkError | dist.DistStoreError
    is_listed = isinstance(error, kinds) or _NETWORK_ERROR.search(str(error)) is not None
    return is_listed and not is_out_of_memory(error)


def _destroy_later(backends: list[object]) -> None:
    """Gloo's destructor waits for its operations, so no thread of any importance may run it."""

    def destroy() -> None:
        exiting.wait(_DESTROY_AFTER_S)
        backends.clear()

    if backends and not exiting.is_set():
        in_background("destructor", destroy)


def _shares_gpu(store: dist.Store, rank: int, size: int, device: torch.device | None) -> bool:
    if device is None:
        return False
    # With different values of NCCL_HOSTID, NCCL takes the ranks for different machines.
    own = f"{torch.cuda.get_device_properties(device).uuid} {os.environ.get('NCCL_HOSTID')}"
    store.set(f"gpu/{rank}", own)
    is_shared = len(set(store.multi_get([f"gpu/{each}" for each in range(size)]))) < size
    if is_shared:
        _log.warning("several hosts share a GPU, so they exchange gradients over Gloo, not NCCL")
    return is_shared


def _create_gloo(store: dist.Store, rank: int, size: int, backends: Backends) -> Any:
    gloo: Any = dist.ProcessGroupGloo
    if backends.own_ip is None or "GLOO_SOCKET_IFNAME" in os.environ:
        return gloo(store, rank, size, backends.timeout)
    options = gloo._Options()
    options._timeout = backends.timeout
    try:
        options._devices = [gloo.create_device(hostname=backends.own_ip)]
    except RuntimeError:  # Behind address translation, a host cannot listen on its public address.
        options._devices = [gloo.create_default_device()]
    return gloo(store, rank, size, options)


def _create_nccl(
    store: dist.Store, rank: int, size: int, backends: Backends, device: torch.device | None
) -> Any:
    os.environ.update(_NCCL_ENVIRONMENT)
    if device is not None:
        torch.cuda.set_device(device)
    options = backends.nccl_options or dist.ProcessGroupNCCL.Options()
    options._timeout = backends.timeout
    options.config.blocking = 0  # NCCL can abort only a non-blocking communicator's connect.
    if (newer := getattr(c10d, "ProcessGroupNCCL2", None)) is not None:
        return newer(store, rank, size, options, device)
    return dist.ProcessGroupNCCL(store, rank, size, options)


def _abort_gloo(gloo: Any) -> None:
    """Gloo's own `abort` frees nobody. But a receive that times out closes all its connections."""
    for interface in range(len(gloo.options._devices)):
        for peer in set(range(gloo.size())) - {gloo.rank()}:
            # A peer that is known to be dead fails at once, and closes nothing.
            with suppress(RuntimeError):
                nothing = torch.empty(1, device="cpu")
                gloo.recv([nothing], peer, _UNUSED_TAG + interface).wait(timedelta(milliseconds=1))


@atexit.register
def _abort_unfinished() -> None:
    for communicator in list(_communicators):
        if communicator.is_connecting:
            communicator.abort("the process is exiting")
