"""Finds the host whose link is somewhat slower than its peers', and says what that costs a step.

An all-to-all ends on all hosts at once, so the exchange itself shows only that it has become
slower. Once that has cost more than a measurement would, the hosts pair off after the report of a
few rounds, and each pair times one message. A host is slow if all of its paths are. The votes then
name it, and the leader weighs its delay like any other. `ports` deals with links that are dead or
nearly so.

Hosts pair off within their *team*, which adds up first. A team of one or two cannot tell the ends
of a path apart, so its hosts also ask partners in other teams. Only like paths are compared.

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
# The time of a smaller message is mostly latency and noise, so then only so long a wait is a debt.
_SMALL_FLOATS, _SMALL_WAIT_S = 1 << 16, 0.1
_TEAM_MIN = 3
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
    #: Whether that rank is in another team, and so has not chosen this one.
    asks: int = 0


class Path(NamedTuple):
    ends: frozenset[int]
    is_between_teams: bool
    took_s: float


class LinkSpeeds:
    def __init__(self, settings: Settings) -> None:
        self._buffer, self._wire_bytes = settings.buffer, settings.wire_dtype.itemsize
        self._gradient_floats = settings.bucketing.gradient_floats
        #: The shortest wait for a sum that any host had, in the latest rounds and as it should be.
        self._waits_s, self._usual_s = deque[float](maxlen=_WAITS_KEPT), 0.0
        self._step = 0
        self._begin_lane("")

    def _begin_lane(self, name: str) -> None:
        self._lane, self._team, self._last = name, list[int](), Word()
        self._debt_s, self._patience, self._reported_at = 0.0, _PATIENCE_MIN, time.monotonic()
        #: The partners in other teams, if this host's own is too small.
        self._others: list[int] = []
        #: The ranks that the latest round has paired with one of another team.
        self._asked: set[int] = set()
        #: How many rounds the series in progress has had, and the paths that it has timed.
        self._rounds: int | None = None
        self._paths: list[Path] = []
        #: The slow host's rank, and by how much it lengthens an exchange.
        self._finding: tuple[int, float] | None = None

    def word(self, lane: Lane, allotment: Allotment, step: int) -> Word:
        """What this host puts into the report of a round in which every host has its own batch."""
        if not self._floats or lane.size < _TEAM_MIN:
            return Word()
        if lane.name != self._lane:
            self._begin_lane(lane.name)
            # These are connected already, and their paths are alike.
            sent, _ = allotment.stages(lane.rank, _SMALL_FLOATS)[0].turns[0]
            self._team = [rank for rank, size in enumerate(sent) if size or rank == lane.rank]
            if len(self._team) < _TEAM_MIN:
                self._others = [it for it in allotment.partners(lane.rank) if it not in self._team]
        partner = self._team[(step - self._team.index(lane.rank)) % len(self._team)]
        if asks := partner == lane.rank and bool(self._others):
            partner = self._others[(step // 2 + lane.rank) % len(self._others)]
        last, self._last, self._step = self._last, Word(), step
        return last._replace(wants_timing=self._rounds is not None, partner=partner, asks=asks)

    def follow(
        self, lane: Lane, words: Sequence[Word], waited_s: float | None, progress: Progress
    ) -> tuple[int, float] | None:
        """Takes in the last report of a round, and times a path if most hosts want that.

        Returns the rank whose link has delayed the round, and the seconds of that delay.
        """
        if words[lane.rank].partner == _NOBODY:
            return None
        self._note_paths(lane, words)
        if (wait_us := min(each.waited_us for each in words)) != _UNKNOWN:
            self._note_wait(wait_us * 1e-6)
        self._last = Word(_UNKNOWN if waited_s is None else _microseconds(waited_s))
        is_wanted = 2 * sum(each.wants_timing for each in words) > lane.size
        pairs = pair_off(words, self._step // 2) if is_wanted else {}
        self._asked = {a for a, b in pairs.items() if words[a].asks or words[b].asks}
        if (partner := pairs.get(lane.rank)) is not None:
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
        free_s = max(self._usual_s, _SMALL_WAIT_S * (self._floats < _SMALL_FLOATS))
        excess_s = wait_s - free_s - _ALLOWANCE * (self._reported_at - earlier)
        self._debt_s = max(0.0, self._debt_s + excess_s)
        self._patience = max(_PATIENCE_MIN, self._patience * _PATIENCE_KEPT)
        series_s = _ROUNDS * wait_s / self._messages_per_exchange
        if self._rounds is None and self._debt_s > self._patience * series_s:
            self._rounds, self._paths = 0, []

    def _note_paths(self, lane: Lane, words: Sequence[Word]) -> None:
        if self._rounds is None:
            return
        # A path inside a machine says nothing about the network, unless all are inside one.
        ranks = range(lane.size) if self._others else self._team
        ips = {rank: lane.peers[rank].ip for rank in ranks}
        is_local = len(set(ips.values())) == 1
        for rank in ranks:
            _, peer, took_us, *_ = words[rank]
            if rank < peer and peer in ips and (is_local or ips[rank] != ips[peer]):
                # A sender is done once the bytes are in its buffers.
                took_s = 1e-6 * max(took_us, words[peer].timed_us)
                self._paths.append(Path(frozenset({rank, peer}), rank in self._asked, took_s))
        self._rounds += 1
        least = _ROUNDS * (2 if self._others else 1)
        if self._rounds < least:
            return
        slow = slowest_link(self._paths)
        self._finding = slow and (slow[0], slow[1] * self._messages_per_exchange)
        if self._rounds > least and (slow is None or self._rounds > least + _ROUNDS):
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


def pair_off(words: Sequence[Word], first: int) -> dict[int, int]:
    """Each rank's partner in this round. Those that ask take what is left, from `first` on."""
    pairs: dict[int, int] = {}
    in_turn = [(first + nth) % len(words) for nth in range(len(words))]
    for rank in sorted(in_turn, key=lambda it: words[it].asks):
        partner, asks = words[rank].partner, words[rank].asks
        is_free = partner not in (rank, _NOBODY) and rank not in pairs and partner not in pairs
        # A host that names nobody takes no part.
        if (
            is_free
            and words[partner].partner != _NOBODY
            and (asks or words[partner].partner == rank)
        ):
            pairs |= {rank: partner, partner: rank}
    return pairs


def slowest_link(paths: Sequence[Path]) -> tuple[int, float] | None:
    """The rank whose paths to several peers were all slow, and what even its best has lost."""
    found = []
    for rank in {end for it in paths for end in it.ends}:
        own, losses = [it for it in paths if rank in it.ends], []
        for kind in {it.is_between_teams for it in own}:
            best_s = min(it.took_s for it in own if it.is_between_teams == kind)
            alike = [it for it in paths if it.is_between_teams == kind and rank not in it.ends]
            usual_s = median(it.took_s for it in alike) if alike else best_s
            losses.append((best_s - usual_s) * (best_s > _SLOW_FACTOR * usual_s))
        if min(losses) > 0 and len({it.ends for it in own}) > 1:
            found.append((rank, min(losses)))
    return max(found, key=lambda each: each[1], default=None)


def _microseconds(seconds: float) -> int:
    return min(round(seconds * 1e6), 2**31 - 1)
