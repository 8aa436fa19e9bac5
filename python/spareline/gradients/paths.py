"""Tests paths between GPUs by sending a message over NCCL, each time within a deadline."""

import threading
import time
from collections.abc import Hashable, Sequence
from contextlib import suppress

import torch

from spareline import timeouts
from spareline._native import Peer
from spareline.gradients.lane import Lane
from spareline.gradients.stream import SideStream, wait_for_device
from spareline.parallel.backends import Backends
from spareline.parallel.communicator import PeerLostError
from spareline.process.background import in_background

# Large enough that NCCL sends it as it does a block of a bucket.
_MESSAGE_FLOATS = 1 << 16
_POLL_S = 0.01


class Paths:
    """The communicators of one probe. They start in the background, so several can at once."""

    def __init__(self, device: torch.device, stream: SideStream) -> None:
        self._device, self._stream = device, stream
        #: The factor on all deadlines.
        self.patience = 1
        self._busy_until = 0.0
        self._lock = threading.Lock()
        #: Each communicator, with the time at which it was opened.
        self._opened: dict[Lane, float] = {}
        self._is_closed = False

    @property
    def is_busy(self) -> bool:
        """Whether this host is at work on a test, within its deadline."""
        return not self._is_closed and time.monotonic() < self._busy_until

    def open(
        self,
        name: str,
        peers: Sequence[Peer],
        rank: int,
        backends: Backends,
        store_user: Hashable = None,
    ) -> Lane:
        with self._lock:
            self._check()
            lane = Lane(name, peers, rank, backends, self._device, store_user)
            self._opened[lane] = time.monotonic()
            return lane

    def close(self) -> None:
        """Any thread may call this."""
        with self._lock:
            self._is_closed = True
            for lane in self._opened:
                lane.abort("the probe has ended")

    def starts(self, lane: Lane, limit_s: float = timeouts.PROBE_PAIR_S) -> bool:
        # The time that it takes to reach the store says nothing about NCCL.
        self._busy_until = deadline = self._opened[lane] + self.patience * timeouts.PROBE_MEET_S
        while not (lane.has_met or lane.is_aborted):
            if time.monotonic() > deadline:
                lane.abort("its hosts did not meet in time")
            time.sleep(_POLL_S)
        self._allow(self.patience * limit_s)
        while not (lane.is_connected or lane.is_aborted):
            if time.monotonic() > lane.met_at + self.patience * limit_s:
                lane.abort("it did not start in time")
            time.sleep(_POLL_S)
        return not lane.is_aborted

    def works(self, pair: Lane, message_floats: int = _MESSAGE_FLOATS) -> bool:
        """Whether a communicator of two hosts starts, and carries a message each way."""
        self.starts(pair)
        self._allow(self._limit_s)
        # The launch itself blocks while NCCL connects, so another thread must end it.
        timer = threading.Timer(self._limit_s, pair.abort, ["its message did not arrive in time"])
        timer.daemon = True
        timer.start()
        try:
            with suppress(PeerLostError), self._stream.as_current():
                ours = torch.zeros(2 * message_floats, device=self._device)
                pair.wait(pair.all_to_all(torch.empty_like(ours), ours))
                self._wait_for_device(pair)
                return True
            return False
        finally:
            timer.cancel()

    def sweep(self, lane: Lane, partners: Sequence[int | None]) -> "Sweep":
        """Exchanges a message with each partner in turn, until `lane` is aborted."""
        sweep = Sweep(self._limit_s)

        def run() -> None:
            with suppress(PeerLostError), self._stream.as_current():
                message = torch.zeros(_MESSAGE_FLOATS, device=self._device)
                for partner in partners:
                    if partner is not None:
                        self._allow(self._limit_s)
                        lane.send_and_receive(message, partner)
                        self._wait_for_device(lane)
                    sweep.advance()

        in_background("probe", run).add_done_callback(lambda _: sweep.has_ended.set())
        return sweep

    def aborts_end(self) -> bool:
        """Until then an aborted kernel is ahead on the stream, and a sound path would fail."""
        deadline, is_idle = self._allow(self._limit_s), self._stream.record()
        while is_idle is not None and not is_idle.query() and time.monotonic() < deadline:
            self._check()
            time.sleep(_POLL_S)
        return is_idle is None or is_idle.query()

    @property
    def _limit_s(self) -> float:
        return self.patience * timeouts.PROBE_PAIR_S

    def _allow(self, seconds: float) -> float:
        self._busy_until = time.monotonic() + seconds
        return self._busy_until

    def _wait_for_device(self, lane: Lane) -> None:
        wait_for_device(self._stream.record(), lane.check)
        lane.check()

    def _check(self) -> None:
        if self._is_closed:
            raise PeerLostError("the probe has ended")


class Sweep:
    """How far a host has come through its partners."""

    def __init__(self, limit_s: float) -> None:
        self.has_ended = threading.Event()
        self._limit_s = limit_s
        self._passed, self._moved_at = 0, time.monotonic()

    def advance(self) -> None:
        self._moved_at = time.monotonic()
        self._passed += 1

    def wait_for_standstill(self) -> int:
        """Returns how many partners it has passed. A sweep that stands still may yet go on."""
        while not self.has_ended.wait(_POLL_S):
            passed = self._passed
            if time.monotonic() > self._moved_at + self._limit_s:
                return passed
        return self._passed
