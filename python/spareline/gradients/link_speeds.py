"""Finds the host whose link is somewhat slower than its peers', and says what that costs a step.

An all-to-all ends on all hosts at once, so the exchange itself shows only that it has become
slower. Once that has cost more than a measurement would, the hosts pair off after the report of a
few rounds, and each pair times one message. A host is slow if all of its paths are. The votes then
name it, and the leader weighs its delay like any other. `ports` deals with links that are dead or
nearly so.

Everything that two hosts must agree on is in the round's report, so no host's memory matters.
"""

import time
from collections import deque
from collections.abc import Sequence
from statistics import median
from typing import NamedTuple

from spareline._native import Allotment
from spareline.gradients.lane import Lane, Sparse
from spareline.gradients.passes import Settings
from spareline.gradients.stream import Progress, record_event, wait_for_device

# A path is slow if it takes this many times as long as the median of the others.
_SLOW_FACTOR = 1.15
# A series has this many rounds, and twice as many while some host looks slow.
_ROUNDS = 4
# The time of a smaller message is mostly latency.
_FLOATS_MIN = 1 << 16
# The exchange may be this share of a step slower than usual without running up a debt.
_ALLOWANCE = 0.015
# A series begins once the debt is this many times its cost. The factor doubles, and fades again.
_PATIENCE_MIN, _PATIENCE_MAX, _PATIENCE_KEPT = 2.0, 32.0, 0.99
_WAITS_KEPT = 9
_TAG = 1 << 28
_NOBODY = _UNKNOWN = -1


class Word(NamedTuple):
    """What a host says in a report. Its times are those of the round before, in microseconds."""

    waited_us: int = _UNKNOWN
    timed_peer: int = _NOBODY
    timed_us: int = _UNKNOWN
    wants_timing: int = 0
    #: The rank with which it would time a message now.
    partner: int = _NOBODY


class LinkSpeeds:
    def __init__(self, settings: Settings) -> None:
        self._buffer, self._wire_bytes = settings.buffer, settings.wire_dtype.itemsize
        self._gradient_floats = settings.bucketing.gradient_floats
        #: The shortest wait for a sum that any host had, in the latest rounds and as it should be.
        self._waits_s, self._usual_s = deque[float](maxlen=_WAITS_KEPT), 0.0
        self._begin_lane("")

    def _begin_lane(self, name: str) -> None:
        self._lane, self._team, self._last = name, list[int](), Word()
        self._debt_s, self._patience, self._reported_at = 0.0, _PATIENCE_MIN, time.monotonic()
        #: How many rounds the series in progress has had, and the seconds of its paths.
        self._rounds: int | None = None
        self._paths: list[tuple[set[int], float]] = []
        #: The slow host's rank, and by how much it lengthens an exchange.
        self._finding: tuple[int, float] | None = None

    def word(self, lane: Lane, allotment: Allotment, step: int) -> Word:
        """What this host puts into the report of a round in which every host has its own batch."""
        if self._floats < _FLOATS_MIN or lane.size < 3:
            return Word()
        if lane.name != self._lane:
            self._begin_lane(lane.name)
            # These are connected already, and their paths are alike.
            sent, _ = allotment.stages(lane.rank, self._floats)[0].turns[0]
            self._team = [rank for rank, size in enumerate(sent) if size or rank == lane.rank]
        partner = self._team[(step - self._team.index(lane.rank)) % len(self._team)]
        last, self._last = self._last, Word()
        return last._replace(wants_timing=self._rounds is not None, partner=partner)

    def follow(
        self, lane: Lane, words: Sequence[Word], waited_s: float | None, progress: Progress
    ) -> tuple[int, float] | None:
        """Takes in the last report of a round, and times a path if most hosts want that.

        Returns the rank whose link has delayed the round, and the seconds of that delay.
        """
        if (partner := words[lane.rank].partner) == _NOBODY:
            return None
        self._note_paths(lane, words)
        if (wait_us := min(each.waited_us for each in words)) != _UNKNOWN:
            self._note_wait(wait_us * 1e-6)
        self._last = Word(_UNKNOWN if waited_s is None else _microseconds(waited_s))
        is_wanted = 2 * sum(each.wants_timing for each in words) > lane.size
        if is_wanted and partner != lane.rank and words[partner].partner == lane.rank:
            took_us = _microseconds(self._time_path(lane, partner, progress))
            self._last = self._last._replace(timed_peer=partner, timed_us=took_us)
        if self._finding is None or not self._waits_s:
            return None
        rank, delay_s = self._finding
        return rank, max(0.0, min(delay_s, self._waits_s[-1] - self._usual_s))

    def _note_wait(self, wait_s: float) -> None:
        earlier, self._reported_at = self._reported_at, time.monotonic()
        self._waits_s.append(wait_s)
        if len(self._waits_s) == _WAITS_KEPT:
            self._usual_s = min(self._usual_s, median(self._waits_s))
        excess_s = wait_s - self._usual_s - _ALLOWANCE * (self._reported_at - earlier)
        self._debt_s = max(0.0, self._debt_s + excess_s)
        self._patience = max(_PATIENCE_MIN, self._patience * _PATIENCE_KEPT)
        series_s = _ROUNDS * wait_s / self._messages_per_exchange
        if self._rounds is None and self._debt_s > self._patience * series_s:
            self._rounds, self._paths = 0, []

    def _note_paths(self, lane: Lane, words: Sequence[Word]) -> None:
        if self._rounds is None:
            return
        # A path inside a machine says nothing about the network, unless all are inside one.
        ips = {rank: lane.peers[rank].ip for rank in self._team}
        is_local = len(set(ips.values())) == 1
        for rank in self._team:
            _, peer, took_us, *_ = words[rank]
            if rank < peer and peer in ips and (is_local or ips[rank] != ips[peer]):
                # A sender is done once the bytes are in its buffers.
                self._paths.append(({rank, peer}, 1e-6 * max(took_us, words[peer].timed_us)))
        self._rounds += 1
        if self._rounds < _ROUNDS:
            return
        slow = slowest_link(self._paths)
        self._finding = slow and (slow[0], slow[1] * self._messages_per_exchange)
        if self._rounds > _ROUNDS and (slow is None or self._rounds > 2 * _ROUNDS):
            self._rounds, self._debt_s = None, 0.0
            self._patience = min(2 * self._patience, _PATIENCE_MAX)
            if slow is None and self._waits_s:
                self._usual_s = median(list(self._waits_s)[-_ROUNDS:])

    @property
    def _floats(self) -> int:
        """The size of a timed message."""
        return min(self._buffer.scratch_floats // 2, self._gradient_floats // 4)

    @property
    def _messages_per_exchange(self) -> float:
        """A host sends about twice its gradient."""
        return 2 * self._gradient_floats * self._wire_bytes / (4 * self._floats)

    def _time_path(self, lane: Lane, partner: int, progress: Progress) -> float:
        def swap(floats: int) -> None:
            sizes = [floats * (rank == partner) for rank in range(lane.size)]
            into, of = room[:floats], room[floats : 2 * floats]
            lane.wait(lane.all_to_all(into, of, sizes, sizes, Sparse(_TAG)))

        device = self._buffer.device
        with self._buffer.scratch() as room:
            progress.mark(record_event(device) if lane.is_on_stream else None)
            swap(1)  # Both ends begin together.
            began_at, began = time.monotonic(), record_event(device)
            swap(self._floats)
            ended = record_event(device)
            progress.mark(ended if lane.is_on_stream else None)
            wait_for_device(ended, lane.check)
        lane.check()
        if began is not None and ended is not None and lane.is_on_stream:
            return 1e-3 * float(began.elapsed_time(ended))
        return time.monotonic() - began_at


def slowest_link(paths: Sequence[tuple[set[int], float]]) -> tuple[int, float] | None:
    """The rank whose paths to several peers were all slow, and what even its best has lost."""
    found = []
    for rank in set().union(*(ends for ends, _ in paths)):
        own = [(ends, took_s) for ends, took_s in paths if rank in ends]
        others = [took_s for ends, took_s in paths if rank not in ends]
        if others and any(ends != own[0][0] for ends, _ in own):
            best_s, usual_s = min(took_s for _, took_s in own), median(others)
            found += [(rank, best_s - usual_s)] * (best_s > _SLOW_FACTOR * usual_s)
    return max(found, key=lambda each: each[1], default=None)


def _microseconds(seconds: float) -> int:
    return min(round(seconds * 1e6), 2**31 - 1)
