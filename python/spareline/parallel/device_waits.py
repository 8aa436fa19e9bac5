"""Tells the failure detector when this rank's GPU waits for the other ranks of its group.

On NCCL, neither launching a collective nor waiting for it blocks the caller. All ranks of a slow or
stuck group therefore launch the same collectives, and none seems to wait. So each launch and each
wait gets an event before it and one after it, on the caller's stream:

    the stream    kernels ── before ── collective, or the wait for one ── after ── kernels

A thread polls the events. A collective counts once the GPU has reached it, and the rank is blocked
while a stream is between the two events. The rank at fault is the one that hardly ever is.

An asynchronous launch is marked too, because it holds up a stream that shares its hardware queue.
"""

import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from typing import TypeAlias, TypeVar

import torch

from spareline._native import Host
from spareline.process.background import exiting, in_background
from spareline.pytorch import torch_compat

_POLL_S = 0.01

T = TypeVar("T")


class _PinnedFlag:
    """An event that is read from pinned memory.

    To query a real one would break a CUDA graph that the script captures before its loop.
    """

    def record(self, stream: torch.cuda.Stream) -> None:
        with torch_compat.without_dispatch_modes():
            flag = torch.zeros(1, dtype=torch.int32, device="cpu", pin_memory=True)
            flag.copy_(torch.ones(1, dtype=torch.int32, device=stream.device), non_blocking=True)
            self._flag = flag.numpy()

    def query(self) -> bool:
        return bool(self._flag[0])


_Mark: TypeAlias = "torch.cuda.Event | _PinnedFlag"


class DeviceWaits:
    def __init__(self, host: Host, device: torch.device) -> None:
        self._host, self.device = host, device
        #: By stream, the events that it has not passed, each with whether it begins a wait.
        self._marks: defaultdict[int, deque[tuple[_Mark, bool]]] = defaultdict(deque)
        #: Events that have been passed. To record one again is cheaper than to create one.
        self._spare: list[torch.cuda.Event] = []
        #: By their handles. To make such an object takes longer than to record an event.
        self._streams: dict[int, torch.cuda.Stream] = {}
        self._lock = threading.Lock()
        #: Whether a stream was inside a wait at the latest poll.
        self.is_blocked = False
        #: When a poll last found that the GPU had passed an event.
        self.moved_at = time.monotonic()
        # Not the thread that aborts collectives: a driver that hangs in a query must not stop that.
        in_background("device waits", self._watch)

    def around(self, call: Callable[[], T], *, is_in_setup: bool) -> T:
        """Makes a call that may have the current stream wait for other ranks."""
        handle = torch_compat.current_stream_handle(self.device.index)
        if (stream := self._streams.get(handle)) is None:
            stream = self._streams[handle] = torch.cuda.current_stream(self.device)
        self._mark(stream, is_in_setup, begins=True)
        try:
            return call()
        finally:
            self._mark(stream, is_in_setup, begins=False)

    def poll(self) -> None:
        # After a device error every query raises. The training loop meets that error too.
        with self._lock, suppress(RuntimeError):
            is_blocked = False
            for marks in list(self._marks.values()):
                while marks and marks[0][0].query():
                    event, begins = marks.popleft()
                    if not isinstance(event, _PinnedFlag):
                        self._spare.append(event)
                    self.moved_at = time.monotonic()
                    if begins:
                        self._host.count_collective()
                is_blocked |= bool(marks) and not marks[0][1]
            if is_blocked != self.is_blocked:
                self.is_blocked = is_blocked
                (self._host.begin_wait if is_blocked else self._host.end_wait)()

    def _mark(self, stream: torch.cuda.Stream, is_in_setup: bool, *, begins: bool) -> None:
        try:
            event: _Mark = _PinnedFlag() if is_in_setup else self._spare.pop()
        except IndexError:
            event = torch.cuda.Event()
        event.record(stream)
        self._marks[stream.cuda_stream].append((event, begins))

    def _watch(self) -> None:
        torch.cuda.set_device(self.device)
        while not exiting.wait(_POLL_S):
            self.poll()
