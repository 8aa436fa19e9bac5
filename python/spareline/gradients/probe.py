"""Finds the broken path of a lane whose NCCL communicator does not work, although TCP does.

A collective cannot say whom it waits for, and the hosts' pings cross another network. So the hosts
play a round-robin tournament: in each round they pair off, and each pair exchanges a message over a
communicator of its own. They share the results over Gloo, and so all come to the same conclusion.
"""

import logging
import threading
import time
from collections import Counter, deque
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple, Protocol

import torch

from spareline import timeouts
from spareline._native import Peer
from spareline.gradients.lane import Lane
from spareline.gradients.stream import SideStream, wait_for_device
from spareline.parallel.backends import Backends
from spareline.parallel.communicator import PeerLostError

# Starting a communicator takes most of a round, so this many start at once.
_AHEAD = 4
# After a path has failed, each end gets this many more rounds to show whether it is at fault. One
# of them may be a bye.
_FURTHER_ROUNDS = 2
# Large enough that NCCL sends it as it does a block of a bucket.
_MESSAGE_FLOATS = 1 << 16
_POLL_S = 0.01

_log = logging.getLogger(__name__)


class Hosts(Protocol):
    """A lane, or the ranks of a group."""

    @property
    def name(self) -> str: ...
    @property
    def peers(self) -> Sequence[Peer]: ...
    @property
    def rank(self) -> int: ...
    @property
    def size(self) -> int: ...


class Findings(NamedTuple):
    #: What this host must tell the leader. Only the hosts with the most broken paths do.
    unreachable: list[Peer]
    #: Whether the probe has run, and found either every path working or none.
    is_inconclusive: bool = False
    #: Whether this host's own GPU has stopped, which to its partners looks like a broken path.
    has_hung: bool = False


class PathProbe:
    """Creating it says that this host's exchange is stuck. It can run once all hosts' are."""

    def __init__(
        self,
        lane: Hosts,
        backends: Backends,
        device: torch.device,
        stream: SideStream,
        patience: int,
    ) -> None:
        self._lane, self._backends, self._device, self._stream = lane, backends, device, stream
        self._limit_s = patience * timeouts.PROBE_PAIR_S
        self._testing_until = 0.0
        self._lock = threading.Lock()
        gloo, cpu = Backends.named("gloo"), torch.device("cpu")
        self._everyone = Lane(f"{lane.name}/probe", lane.peers, lane.rank, gloo, cpu)
        self._pairs: list[Lane] = []

    @property
    def has_everyone(self) -> bool:
        return self._everyone.is_connected

    @property
    def is_testing(self) -> bool:
        """Whether this host is at work on a pair, within its deadline."""
        return time.monotonic() < self._testing_until

    def run(self) -> Findings:
        try:
            return self._play() if self.has_everyone else Findings([])
        except PeerLostError:
            return Findings([])
        finally:
            # The leader acts on the findings only once the hosts have stopped making progress.
            self._testing_until = 0
            self._abort_pairs()

    def abort(self) -> None:
        """Any thread may call this."""
        self._everyone.abort("the probe has ended")
        self._abort_pairs()

    def _play(self) -> Findings:
        size, rank = self._lane.size, self._lane.rank
        rounds = rounds_for(size)
        ahead = deque(self._start_pair(nth) for nth in range(min(_AHEAD, rounds)))
        broken: set[frozenset[int]] = set()
        has_any_worked, last = size == 2, rounds
        for nth in range(rounds):
            pair, started_at = ahead.popleft()
            hung = self._share(not self._aborts_end())
            if hung and len(hung) < size:
                return Findings([], has_hung=rank in hung)
            failed = self._share(pair is not None and not self._works(pair, started_at))
            # Only now has the other end surely finished with it.
            if pair is not None:
                pair.abort("its round has ended")
            pairs = {frozenset((each, partner(each, nth, size))) for each in range(size)}
            pairs = {each for each in pairs if len(each) == 2}
            broken |= {each for each in pairs if each & failed}
            has_any_worked |= bool(pairs - broken)
            counts = Counter(end for each in broken for end in each)
            last = min(last, nth + _FURTHER_ROUNDS) if broken else last
            if broken and has_any_worked and (nth >= last or max(counts.values()) > 1):
                break
            if nth + _AHEAD < rounds:
                ahead.append(self._start_pair(nth + _AHEAD))
        _log.warning("%s has these broken paths: %s", self._lane.name, sorted(map(sorted, broken)))
        # If no pair has worked, the deadline is more likely too short than every path broken.
        if not (broken and has_any_worked):
            return Findings([], is_inconclusive=True)
        if counts[rank] < max(counts.values()):
            return Findings([])
        return Findings([self._lane.peers[i] for i in range(size) if {rank, i} in broken])

    def _start_pair(self, nth: int) -> tuple[Lane | None, float]:
        lane = self._lane
        ranks = sorted({lane.rank, partner(lane.rank, nth, lane.size)})
        if len(ranks) == 1:
            return None, 0
        with self._lock:
            self._everyone.check()
            peers, rank = [lane.peers[each] for each in ranks], ranks.index(lane.rank)
            name = f"{lane.name}/probe/{ranks}"
            self._pairs.append(Lane(name, peers, rank, self._backends, self._device))
            return self._pairs[-1], time.monotonic()

    def _works(self, pair: Lane, started_at: float) -> bool:
        # To reach the store can take a lookup in the DNS, which says nothing about NCCL.
        self._testing_until = deadline = time.monotonic() + timeouts.PROBE_MEET_S
        while not pair.has_met and not pair.is_aborted and time.monotonic() < deadline:
            time.sleep(_POLL_S)
            started_at = time.monotonic()
        self._testing_until = time.monotonic() + 2 * self._limit_s
        while not (pair.is_connected or pair.is_aborted):
            if time.monotonic() > started_at + self._limit_s:
                pair.abort("it did not start in time")
            time.sleep(_POLL_S)
        # The launch itself blocks while NCCL connects, so another thread must end it.
        timer = threading.Timer(self._limit_s, pair.abort, ["its message did not arrive in time"])
        timer.daemon = True
        timer.start()
        try:
            with suppress(PeerLostError), self._stream.as_current():
                ours = torch.zeros(2 * _MESSAGE_FLOATS, device=self._device)
                pair.wait(pair.all_to_all(torch.empty_like(ours), ours))
                wait_for_device(self._stream.record(), pair.check)
                pair.check()
                return True
            return False
        finally:
            timer.cancel()

    def _aborts_end(self) -> bool:
        """Until then an aborted kernel is ahead on the stream, and a sound path would fail."""
        deadline = self._testing_until = time.monotonic() + self._limit_s
        is_idle = self._stream.record()
        while is_idle is not None and not is_idle.query() and time.monotonic() < deadline:
            self._everyone.check()
            time.sleep(_POLL_S)
        return is_idle is None or is_idle.query()

    def _share(self, has_failed: bool) -> set[int]:
        """Waits for all hosts, and returns the ranks that have passed `True`."""
        flags = torch.zeros(self._lane.size, dtype=torch.int32, device="cpu")
        flags[self._lane.rank] = has_failed
        self._everyone.wait(self._everyone.all_reduce(flags))
        return set(flags.nonzero().flatten().tolist())

    def _abort_pairs(self) -> None:
        with self._lock:
            while self._pairs:
                self._pairs.pop().abort("the probe has ended")


def rounds_for(size: int) -> int:
    return size - 1 + size % 2


def partner(rank: int, nth: int, size: int) -> int:
    """Whom `rank` meets in the `nth` round. With an odd size, one rank gets itself: a bye."""
    circle = rounds_for(size)
    if rank == circle:
        return nth
    other = (2 * nth - rank) % circle
    return circle if other == rank and circle < size else other
