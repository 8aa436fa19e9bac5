"""A torch.distributed process group that can be walked away from."""

import atexit
import logging
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from datetime import timedelta
from queue import Empty, SimpleQueue
from typing import Any
from weakref import WeakSet

import torch
import torch.distributed as dist

from spareline import _native

Collective = Callable[[dist.ProcessGroup], object]

_POLL_S = 0.01
_CONNECT_TIMEOUT = timedelta(seconds=60)
# The leader decides who is late. This only ends the thread of a channel that was abandoned.
_COLLECTIVE_TIMEOUT = timedelta(minutes=30)
_EXIT_PATIENCE_S = 2.0

_log = logging.getLogger(__name__)
_channels: "WeakSet[Channel]" = WeakSet()


class Rendezvous:
    """This host's own store. Any host may come to lead a crew or a lane, so each has one."""

    def __init__(self, ip: str) -> None:
        # Left to itself, a TCPStore would listen on every interface.
        family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        listener = socket.create_server((ip, 0), family=family, backlog=socket.SOMAXCONN)
        self.port: int = listener.getsockname()[1]
        self._store = dist.TCPStore(
            ip,
            self.port,
            is_master=True,
            wait_for_workers=False,
            master_listen_fd=listener.detach(),
        )


class Channel:
    """Runs collectives on a thread of its own, so that the trainer is never stuck inside one.

    A peer that has died or stands still makes the channel `broken`, for good: its ranks no longer
    agree on which collective comes next. `name` must never be used again.
    """

    def __init__(
        self,
        name: str,
        peers: list[_native.Peer],
        rank: int,
        backend: str,
        device: torch.device,
        give_up: Callable[[], bool],
    ) -> None:
        self.name = name
        self.broken = False
        self._device = device
        self._give_up = give_up
        self._nccl: Any = None
        self._jobs: SimpleQueue[tuple[Collective, Any, Future[None]] | None] = SimpleQueue()
        self._connected: Future[None] = Future()
        self._thread = threading.Thread(
            target=self._serve, args=(peers, rank, backend), name=f"spareline {name}", daemon=True
        )
        self._thread.start()
        _channels.add(self)

    def connect(self) -> bool:
        """Waits for all ranks to meet, and returns whether they have."""
        return not self.broken and self._outcome(self._connected)

    def run(self, collective: Collective) -> bool:
        """Whether the collective went through. On NCCL: whether it was queued on this stream."""
        if not self.connect():
            return False
        stream = torch.cuda.current_stream(self._device) if self._device.type == "cuda" else None
        done: Future[None] = Future()
        self._jobs.put((collective, stream, done))
        return self._outcome(done)

    def close(self, patience_s: float = 0) -> None:
        if not self.broken:
            self.broken = True
            self._jobs.put(None)
            if self._nccl is not None:
                self._nccl.abort()
        if patience_s:
            self._thread.join(patience_s)

    def _outcome(self, future: Future[None]) -> bool:
        while not wait([future], _POLL_S).done:
            if self.broken or self._give_up():
                self.close()
                return False
        error = future.exception()
        if error is not None:
            self.close()
            # torch.distributed reports a lost peer as a RuntimeError. The rest are mistakes.
            if not isinstance(error, RuntimeError) or isinstance(error, NotImplementedError):
                raise error
            _log.warning("%s broke: %s", self.name, error)
        return not self.broken

    def _serve(self, peers: list[_native.Peer], rank: int, backend: str) -> None:
        # The group lives and dies on this thread, as its destructor waits for stuck collectives.
        try:
            group = self._meet(peers, rank, backend)
        except Exception as error:
            self._connected.set_exception(error)
            return
        self._connected.set_result(None)
        while job := self._next_job():
            collective, stream, done = job
            try:
                with torch.no_grad(), torch.cuda.stream(stream):
                    collective(group)
                done.set_result(None)
            except Exception as error:
                done.set_exception(error.with_traceback(None))
            del job, collective  # They hold the caller's tensors.

    def _next_job(self) -> tuple[Collective, Any, Future[None]] | None:
        while self._nccl is not None:
            try:
                return self._jobs.get(timeout=_POLL_S)
            except Empty:
                # NCCL waits on the device, and the trainer with it. Only an abort frees both.
                if self._give_up():
                    self.close()
        return self._jobs.get()

    def _meet(self, peers: list[_native.Peer], rank: int, backend: str) -> dist.ProcessGroup:
        first, size = peers[0], len(peers)
        client = dist.TCPStore(first.ip, first.trainer_port, timeout=_CONNECT_TIMEOUT)
        store = dist.PrefixStore(self.name, client)
        group = dist.ProcessGroup(store, rank, size)
        inner: Any
        if backend == "nccl":
            kind = dist.ProcessGroup.BackendType.NCCL
            torch.cuda.set_device(self._device)
            inner = dist.ProcessGroupNCCL(store, rank, size, dist.ProcessGroupNCCL.Options())
            inner.eager_connect_single_device(self._device)
            self._nccl = inner
        else:
            kind = dist.ProcessGroup.BackendType.GLOO
            inner = dist.ProcessGroupGloo(store, rank, size, _COLLECTIVE_TIMEOUT)
            group._register_backend(torch.device("cpu"), kind, inner)
        group._register_backend(torch.device("cuda"), kind, inner)
        group._set_default_backend(kind)
        return group


@atexit.register
def _close_all() -> None:
    """A thread that frees a tensor while the interpreter shuts down aborts the process."""
    for channel in list(_channels):
        channel.close(_EXIT_PATIENCE_S)
