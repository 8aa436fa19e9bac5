"""Where the exchange runs: on a CUDA stream of Spareline's own, or for Gloo on a thread."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from queue import SimpleQueue
from typing import TypeAlias

import torch
from torch import Tensor

from spareline.process.background import in_background

#: `None` on a CPU, where all work is done when its call returns.
Event: TypeAlias = "torch.cuda.Event | None"

_POLL_MIN_S, _POLL_MAX_S = 20e-6, 5e-3
# A wait ends at most this share of its length too late.
_POLL_SHARE = 0.01


class SideStream:
    """A CUDA stream beside the training loop's. On a CPU its methods do nothing."""

    def __init__(self, device: torch.device) -> None:
        # With the default priority its small kernels would queue behind the backward pass.
        self._stream = torch.cuda.Stream(device, priority=-1) if device.type == "cuda" else None

    def as_current(self) -> AbstractContextManager[object]:
        if self._stream is None:
            return nullcontext()
        torch.cuda.set_device(self._stream.device)  # A new thread starts on the first GPU.
        return torch.cuda.stream(self._stream)

    def record(self, *, is_blocking: bool = False) -> Event:
        """A thread that waits for a blocking event sleeps, where it would otherwise spin."""
        if self._stream is None:
            return None
        event: torch.cuda.Event = self._stream.record_event(torch.cuda.Event(blocking=is_blocking))
        return event

    def synchronize(self) -> None:
        if self._stream is not None:
            self._stream.synchronize()

    def wait_for(self, event: Event) -> None:
        if self._stream is not None and event is not None:
            self._stream.wait_event(event)

    def keep_until_read(self, tensors: Iterable[Tensor]) -> None:
        """Keeps the allocator from giving away what this stream may have yet to read."""
        if self._stream is not None and not self._stream.query():
            for tensor in tensors:
                if tensor.is_cuda:
                    tensor.record_stream(self._stream)


class Worker:
    """Runs jobs in order on a thread, as a stream runs kernels.

    Waiting for Gloo blocks the caller, so that must not be the backward pass.
    """

    def __init__(self, name: str = "exchange") -> None:
        self._name = name
        self._jobs: SimpleQueue[Callable[[], object] | None] | None = None

    def put(self, job: Callable[[], object]) -> None:
        """The job must not raise."""
        if self._jobs is None:
            jobs = self._jobs = SimpleQueue()
            in_background(self._name, lambda: _run_all(jobs))
        self._jobs.put(job)

    def join(self) -> None:
        if self._jobs is not None:
            is_idle = threading.Event()
            self._jobs.put(is_idle.set)
            is_idle.wait()

    def close(self) -> None:
        jobs, self._jobs = self._jobs, None
        if jobs is not None:
            jobs.put(None)


class Progress:
    """How far a GPU has come through a round's collectives. To launch one says nothing of that."""

    def __init__(self) -> None:
        #: In turn, an event before a collective and one after it.
        self._events: deque[torch.cuda.Event] = deque()
        self._passed = 0

    def mark(self, event: Event) -> None:
        if event is not None:
            self._events.append(event)

    def poll(self) -> int:
        """How many marks the GPU has passed. The number is odd while it is inside a collective."""
        while self._events and self._events[0].query():
            self._events.popleft()
            self._passed += 1
        return self._passed


class HoldUps:
    """Measures how long a pass on the current stream stands behind the lane's collectives.

    It does if they share a hardware queue, or if the loop waits for the whole device. The slowest
    group then sets the pace of every pass, and without this figure the leader could not tell which
    group that is.
    """

    def __init__(self, device: torch.device, side: SideStream) -> None:
        self._stream = torch.cuda.current_stream(device) if device.type == "cuda" else None
        self._side = side
        #: Each wait begins when the first two events have both passed, and ends with the third.
        self._waits: list[tuple[torch.cuda.Event, torch.cuda.Event, torch.cuda.Event]] = []
        #: Follows the latest launch, on Spareline's stream.
        self._is_reduced: Event = None

    @contextmanager
    def during_launch(self, is_ready: Event) -> Iterator[None]:
        """Until `is_ready`, the collective waits for this host's own group, which is no excuse."""
        if self._stream is None or is_ready is None:
            yield
            return
        before = _timed_event(self._stream)
        yield
        self._waits.append((is_ready, before, _timed_event(self._stream)))
        with self._side.as_current():
            self._is_reduced = record_event(self._stream.device)

    def end_backward(self) -> None:
        """A loop that comes here only after the lane has finished may have waited for that."""
        if self._is_reduced is not None and self._is_reduced.query():
            is_ready, _, after = self._waits[-1]
            self._waits.append((is_ready, after, self._is_reduced))

    def seconds(self) -> float:
        """Call this when the device has finished the pass."""
        return 1e-3 * sum(
            max(0, min(is_ready.elapsed_time(after), before.elapsed_time(after)))
            for is_ready, before, after in self._waits
            if is_ready.query() and before.query() and after.query()
        )


def record_event(device: torch.device) -> Event:
    """An event behind all that the calling thread's current stream has queued."""
    return _timed_event(torch.cuda.current_stream(device)) if device.type == "cuda" else None


def _timed_event(stream: torch.cuda.Stream) -> torch.cuda.Event:
    event: torch.cuda.Event = stream.record_event(torch.cuda.Event(enable_timing=True))
    return event


def wait_for_device(event: Event, check: Callable[[], object]) -> None:
    """As `event.synchronize`, with a way out: `check` is called while it waits, and may raise."""
    began_at = time.monotonic()
    while event is not None and not event.query():
        check()
        pause_s = _POLL_SHARE * (time.monotonic() - began_at)
        time.sleep(min(max(pause_s, _POLL_MIN_S), _POLL_MAX_S))


def _run_all(jobs: SimpleQueue[Callable[[], object] | None]) -> None:
    while (job := jobs.get()) is not None:
        job()
        del job  # It holds gradients, whose memory the next forward pass needs.
