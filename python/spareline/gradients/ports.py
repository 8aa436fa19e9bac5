"""Finds the host whose port on the gradients' network is dead or slow.

The hosts' pings may cross another network, and a collective cannot say whom it waits for. So once
every host of a lane has waited unusually long for the sum, they pair off three times, and each pair
measures its path. They share the rates through a store, and so all come to the same conclusion.
A rate is only judged against the others, so a slowdown that all share is blamed on nobody.

Over Gloo this runs beside the exchange, which goes on unless a port looks slow. Then it is given
up, and the paths are measured again without its traffic. NCCL's kernels may wait behind one
another, so there the exchange is given up first. A path that is dead on NCCL is left to `probe`.
"""

import errno
import logging
import math
import socket
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from itertools import islice
from statistics import median_low
from typing import Protocol

import torch
import torch.distributed as dist

from spareline import timeouts
from spareline._native import Peer, Roster
from spareline.gradients.lane import Lane
from spareline.gradients.passes import Settings
from spareline.gradients.paths import Paths
from spareline.gradients.probe import Pair, all_pairs
from spareline.gradients.stream import SideStream, wait_for_device
from spareline.host.connection import Connection
from spareline.host.tcp_store import forget_store, store_of
from spareline.parallel.backends import Backends
from spareline.parallel.communicator import PeerLostError
from spareline.process.background import exiting, in_background

# A rate is in bytes a second. This one stands for a path that was not measured.
_UNKNOWN = -1.0

# Each host has two partners in these, even if one turn is its bye.
_TURNS = 3
# A path is slow if another is this many times as fast.
_SLOW_FACTOR = 8
# Messages double in size, so that one test suits every rate.
_MESSAGE_BYTES_MIN, _MESSAGE_BYTES_MAX = 1 << 14, 1 << 23
_ENOUGH_BYTES_MIN = 1 << 19
# Lower rates are too coarse to compare.
_RATE_MIN = _MESSAGE_BYTES_MIN / timeouts.PORT_TEST_S
_RATE_UNCONGESTED = 100e6
# A path inside a machine does not show what the network can do. We expect only this of that.
_RATE_OF_ANY_NETWORK = 12.5e6
# Linux answers a blackhole route with EINVAL.
_NO_PATH = errno.EHOSTUNREACH, errno.ENETUNREACH, errno.EINVAL
_WAITS_KEPT = 5
_ANSWERS_MAX = 4
_POLL_S = 0.1
# Keys in a witness's store, for each type of device.
_SERVES, _REQUESTS = "ports/{}/serves", "ports/{}/requests"

_log = logging.getLogger(__name__)


class Host(Protocol):
    """The part of `rounds.Host` that a test needs."""

    def witness(self) -> Peer | None: ...
    def count_collective(self) -> None: ...


class Round(Protocol):
    """The part of `rounds.Round` that a test needs."""

    roster: Roster
    lane: Lane
    is_finished: bool
    confirmed_at: float | None
    called_off_at: float | None
    waited_s: float | None
    moving_for_s: float

    @property
    def overlaps(self) -> bool: ...
    def give_up(self, reason: str) -> None: ...


class PortWatch:
    """Knows how long this host usually waits for a sum, and tests a round that takes far longer."""

    def __init__(self, settings: Settings, host: Host) -> None:
        self._settings, self._host = settings, host
        #: About what a host sends in an exchange. A path that moves it in time is not at fault.
        self._enough_bytes = max(8 * settings.bucketing.gradient_floats, _ENOUGH_BYTES_MIN)
        self._ample_rate = self._enough_bytes / timeouts.PORT_TEST_S
        #: The latest waits, apart for rounds that send nothing during the pass.
        self._waits = {overlaps: deque[float](maxlen=_WAITS_KEPT) for overlaps in (False, True)}
        self._round: Round | None = None
        #: The round for which all hosts have asked for a test, until that has ended.
        self._testing: Round | None = None
        self._demanded: Round | None = None
        self._findings: tuple[Round | None, list[Peer]] = None, []
        #: The latest round in which a test has found any host at fault.
        self._faulty: Round | None = None
        #: Counts the series of turns, so that each test goes on to other paths than the last.
        self._series = 0
        #: A step and a lane for which an exchange was given up although it was only slow. If the
        #: leader asks the same hosts again, it cannot do without any, and they must finish.
        self._given_up: object = None
        self._is_closed = False
        in_background("port watch", self._watch)

    def follow(self, round: Round) -> None:
        """This host has confirmed its gradients for the round."""
        former = self._round
        if former is not None and former is not round and former.waited_s is not None:
            self._waits[former.overlaps].append(former.waited_s)
        self._round = round

    def demand_test(self, round: Round) -> None:
        """For a round that stands still although every path of its lane carries a message."""
        self._demanded = round

    def is_testing(self, round: Round) -> bool:
        return self._testing is round

    def has_found_fault(self, round: Round) -> bool:
        """All hosts of the lane say the same, whichever is at fault."""
        return self._faulty is round

    def unreachable(self, round: Round) -> list[Peer]:
        """The other ends of this host's bad paths, if a test has found that it is at fault."""
        tested, peers = self._findings
        return peers if tested is round else []

    def close(self) -> None:
        self._is_closed = True

    def _watch(self) -> None:
        tested = None
        while not (self._is_closed or exiting.wait(_POLL_S)):
            round = self._round
            if round is None or round is tested or not self._is_live(round):
                continue
            if self._is_late(round):
                tested = round
                # The store's host may be paused, and must not keep later rounds from their tests.
                in_background("port test", partial(self._test, round))

    def _is_live(self, round: Round) -> bool:
        is_over = round.is_finished or round.called_off_at is not None
        return not (is_over or self._is_closed or exiting.is_set())

    def _is_late(self, round: Round) -> bool:
        lane, now, waits = round.lane, time.monotonic(), self._waits[round.overlaps]
        if lane.size == 1 or round.confirmed_at is None:
            return False
        usual_s = median_low(waits) if waits else 0.0
        limit_s = usual_s + timeouts.PORT_LATE_S + min(usual_s / 2, timeouts.PORT_LATE_S)
        # A lane that does not even connect is not just slow.
        if not (lane.has_met if _is_nccl(lane) else lane.is_connected):
            return now > round.confirmed_at + timeouts.PORT_LATE_S and not _is_getting_on(lane)
        if not _is_nccl(lane):
            return now > round.confirmed_at + limit_s
        if self._given_up == _attempt(round):
            return False
        # Here a test costs the exchange, so without a usual time to go by it comes late.
        limit_s = limit_s if waits else timeouts.PORT_FIRST_LATE_S
        return self._demanded is round or round.moving_for_s > limit_s

    def _test(self, round: Round) -> None:
        lane, is_live = round.lane, partial(self._is_live, round)
        name, is_nccl = "ports/{}/{}/{}/".format(*round.roster.round) + lane.name, _is_nccl(lane)
        if not lane.has_met and (silent := self._silent_stores(lane)) and not lane.has_met:
            _log.warning("%s cannot meet, and %d of its stores are silent", lane.name, len(silent))
            self._blame_self(round, silent)
            return
        # On NCCL it may have been late only to meet, which is no reason to give the exchange up.
        while is_nccl and not (lane.has_met and self._is_late(round)):
            if exiting.wait(_POLL_S) or not is_live():
                return
        buffer, cpu = self._settings.buffer, torch.device("cpu")
        device, stream = (buffer.device, buffer.stream) if is_nccl else (cpu, SideStream(cpu))
        meter = _Meter(device, stream, self._enough_bytes)
        try:
            with suppress(PeerLostError, dist.DistError):
                with store_of(lane.peers[0], is_live, name) as client:
                    board = _Board(dist.PrefixStore(name, client), lane, is_live)
                    if is_nccl and not lane.is_aborted:
                        # An exchange that was only interrupted is about to finish.
                        exiting.wait(timeouts.PORT_TEST_S / 2)
                    # Paths look dead while a large lane connects, which floods machines and stores.
                    while any(board.gather(_is_getting_on(lane))):
                        exiting.wait(timeouts.PORT_LATE_S)
                    self._testing = round
                    in_background("port test", partial(self._accompany, round, meter.paths))
                    if is_nccl:
                        round.give_up("it is late, so its hosts test their ports")
                    ends = self._play_series(round, name, board, meter)
                if ends:
                    self._blame_self(round, ends)
        finally:
            meter.paths.close()
            forget_store(lane.peers[0], name)
            self._testing = None if self._testing is round else self._testing

    def _play_series(self, round: Round, name: str, board: "_Board", meter: "_Meter") -> list[Peer]:
        """A connect that hangs is redone only late, so until then further paths are tested."""
        lane, ends = round.lane, list[Peer]()
        last_start = lane.met_at + timeouts.GLOO_CONNECT_S - timeouts.PROBE_PAIR_S
        first = int(max(board.gather(self._series)))
        for series in range(first, first + math.ceil((lane.size - 1) / _TURNS)):
            is_idle = not all(board.gather(lane.is_connected or _is_nccl(lane)))
            self._series, test = series + 1, f"{name}/{series}"
            ends = self._own_bad_paths(round, test, series, board, meter, is_idle=is_idle)
            if self.has_found_fault(round) or not is_idle:
                break
            if any(board.gather(time.monotonic() > last_start)):
                break
        return ends

    def _silent_stores(self, lane: Lane) -> list[Peer]:
        """Those of the lane's first host, of two neighbours and of the witness that are silent."""
        ranks = {0, (lane.rank + 1) % lane.size, (lane.rank + 2) % lane.size} - {lane.rank}
        peers = [lane.peers[rank] for rank in sorted(ranks)]
        if lane.size == 2 and (witness := self._host.witness()) is not None:
            peers.append(witness)
        knocks = [in_background("port test", partial(_is_silent, peer)) for peer in peers]
        while wait(knocks, _POLL_S).not_done:
            if lane.is_aborted or lane.has_met:
                return []
            self._host.count_collective()
        return [peer for peer, knock in zip(peers, knocks, strict=True) if knock.result()]

    def _blame_self(self, round: Round, unreachable: list[Peer]) -> None:
        self._findings = round, unreachable
        round.give_up("this host's port is dead or slow")

    def _accompany(self, round: Round, paths: Paths) -> None:
        """A test has deadlines of its own, which the leader's would cut short."""
        while self._testing is round and self._is_live(round):
            if paths.is_busy:
                self._host.count_collective()
            time.sleep(_POLL_S)
        paths.close()

    def _own_bad_paths(
        self,
        round: Round,
        name: str,
        series: int,
        board: "_Board",
        meter: "_Meter",
        *,
        is_idle: bool,
    ) -> list[Peer]:
        """The other ends of this host's bad paths, if it is at fault."""
        lane, is_given_up = round.lane, _is_nccl(round.lane)
        rates, inner, peers = self._measure(round, name, series, board, meter)
        bad = dead_paths(rates, lane.size, inner) if is_idle else {}
        if not bad and self._given_up != _attempt(round):
            bad = slow_paths(rates, lane.size, self._ample_rate, inner)
            if bad and not (is_given_up or is_idle):
                # The exchange queues at the narrowest port, which then looks far slower than it is.
                is_given_up = True
                round.give_up("a port looks slow, so its hosts test it alone")
                rates, inner, peers = self._measure(round, f"{name}/again", series, board, meter)
                bad = slow_paths(rates, lane.size, self._ample_rate, inner)
            if bad or is_given_up:
                self._given_up = _attempt(round)
        if is_given_up and not bad:
            # The network has changed for all, so the next steps need no test.
            self._waits[True].clear()
            self._waits[False].clear()
        if bad and not self._waits[round.overlaps]:
            # The leader blames nobody while a run starts. That slowness must not become the usual.
            for waits in self._waits.values():
                waits.extend([0.0] * (_WAITS_KEPT - len(waits)))
        if bad:
            self._faulty = round
        if lane.rank in bad:
            _log.warning("%s has these rates by rank, in bytes a second: %s", lane.name, rates)
        return [peers[end] for end in bad.get(lane.rank, [])]

    def _measure(
        self, round: Round, name: str, series: int, board: "_Board", meter: "_Meter"
    ) -> tuple[dict[Pair, float], set[Pair], list[Peer]]:
        """Returns the rates, the paths that stay inside a machine, and the peers.

        Those of a lane of two end with this host's witness.
        """
        lane, rank, peers = round.lane, round.lane.rank, list(round.lane.peers)
        inner = {(a, b) for a, b in all_pairs(lane.size) if peers[a].ip == peers[b].ip}
        # A dead path that this test misses comes up in a later series.
        turns = _turns(lane.size, series, inner)
        pairs: list[Lane | None] = []
        for turn in turns:
            ends = next((pair for pair in turn if rank in pair), None)
            pairs.append(
                ends and meter.open(f"{name}/{ends}", [peers[it] for it in ends], ends.index(rank))
            )
        rates: dict[Pair, float] = {}
        for turn, pair in zip(turns, pairs, strict=True):
            measured = board.gather(meter.rate(pair))
            # Only now has the other end surely finished with it.
            if pair is not None:
                pair.abort("its turn has ended")
            for a, b in turn:
                ends_saw = measured[a], measured[b]
                rates[a, b] = _UNKNOWN if _UNKNOWN in ends_saw else max(ends_saw)
        if lane.size == 2 and rates[0, 1] < self._ample_rate:
            witness = self._host.witness()
            peers += [witness] if witness else []
            third = witness and meter.open_to_witness(witness, peers[rank])
            rates[0, 2], rates[1, 2] = board.gather(meter.rate(third))
            is_beside = board.gather(witness is not None and witness.ip == peers[rank].ip)
            inner |= {(end, 2) for end in (0, 1) if is_beside[end]}
        return {pair: rate for pair, rate in rates.items() if rate != _UNKNOWN}, inner, peers


def dead_paths(
    rates: Mapping[Pair, float], size: int, inner: Collection[Pair] = ()
) -> dict[int, list[int]]:
    """The ranks with the most paths that carry nothing, each with the other ends of those.

    Only for a network that is idle. On a congested one, any path may fail by bad luck.
    """
    dead = [pair for pair, rate in rates.items() if rate == 0]
    # One of two groups can go on alone. Among more, leaving one out would not help the rest.
    if (0, 1) not in dead if size == 2 else len(dead) == len(rates):
        return {}
    if shared := _behind_one_port(rates, dead, size, inner):
        return shared
    counts = Counter(end for pair in dead for end in pair if end < size)
    return _by_rank([end for end, count in counts.items() if count == max(counts.values())], dead)


def slow_paths(
    rates: Mapping[Pair, float], size: int, ample: float, inner: Collection[Pair] = ()
) -> dict[int, list[int]]:
    """The few ranks whose own ports explain all slow paths, each with the other ends of those.

    Args:
        inner: The paths that stay inside a machine, measured or not.
    """
    capped = inner if any(pair not in inner for pair in rates) else ()
    expected = (min(rates[it], _RATE_OF_ANY_NETWORK if it in capped else math.inf) for it in rates)
    limit = min(ample, max(expected, default=0.0) / _SLOW_FACTOR)
    slow = [pair for pair, rate in rates.items() if max(rate, _RATE_MIN) < limit]
    outer = [pair for pair in rates if pair not in inner]
    # Fast paths inside a machine must not hide that the network is slow for all.
    if outer and set(outer) <= set(slow) and not _machines_on(outer, inner):
        return {}
    shared = _behind_one_port(rates, slow, size, inner)
    # Those hosts have shared their port during the test.
    if shared and all(rates[pair] * len(shared) < limit for pair in slow):
        return shared
    found = _slow_hosts(rates, slow, size, ample)
    # Host by host, a healthy one may look as slow as they do.
    return found and (shared or found)


def _slow_hosts(
    rates: Mapping[Pair, float], slow: list[Pair], size: int, ample: float
) -> dict[int, list[int]]:
    """Judges each host by its own paths."""
    paths, slow_ones = (Counter(end for pair in it for end in pair) for it in (rates, slow))
    culprits = [rank for rank in range(size) if slow_ones[rank] == paths[rank] > 1]
    if 2 * len(culprits) < max(size, 3) and all(a in culprits or b in culprits for a, b in slow):
        return _by_rank(culprits, slow)
    # Or only some paths of one host are slow. That counts if nothing else is short of bandwidth.
    others = [rate for pair, rate in rates.items() if pair not in slow]
    if size > 2 and min(others, default=0) >= min(ample, _RATE_UNCONGESTED):
        return _by_rank([rank for rank, count in slow_ones.items() if count == len(slow)], slow)
    return {}


def _behind_one_port(
    rates: Mapping[Pair, float], slow: list[Pair], size: int, inner: Collection[Pair]
) -> dict[int, list[int]]:
    """The ranks of the one machine whose paths to the others are the slow ones, if it has several.

    Each names all ranks outside it, because a healthy host's few paths may all lead there too.
    """
    outer = [pair for pair in rates if pair not in inner]
    machines = _machines_on(slow, inner) if 1 < len(slow) < len(outer) else []
    suspects = [it for it in machines if slow == [p for p in outer if not it.isdisjoint(p)]]
    if len(suspects) != 1 or len(machine := suspects[0]) == 1:
        return {}
    others = [rank for rank in range(size) if rank not in machine]
    return {rank: others for rank in sorted(machine) if any(rank in pair for pair in slow)}


def serve(connection: Connection, device: torch.device) -> None:
    """Lets the two hosts of a lane measure their paths to this one. See `witness`."""
    store = connection.store.store
    own = connection.store.peer

    def answer(number: int) -> None:
        meter = _Meter(device, SideStream(device), math.inf)
        try:
            meter.rate(meter.open(f"ports/{device.type}/{number}", [own, own], 0))
        finally:
            meter.paths.close()

    def answer_requests() -> None:
        answered, answers = 0, list[Future[None]]()
        while not (exiting.wait(2 * _POLL_S) or connection.host.has_ended()):
            asked = store.add(_REQUESTS.format(device.type), 0)
            answers = [each for each in answers if not each.done()]
            while answered < asked and len(answers) < _ANSWERS_MAX:
                answered += 1
                answers.append(in_background("port witness", partial(answer, answered)))

    if store.add(_SERVES.format(device.type), 1) == 1:
        in_background("port witness", answer_requests)


class _Board:
    """Where the hosts of a lane post numbers for one another."""

    def __init__(self, store: dist.Store, lane: Lane, is_live: Callable[[], bool]) -> None:
        self._store, self._lane, self._is_live, self._posts = store, lane, is_live, 0

    def gather(self, value: float) -> list[float]:
        """Waits for all hosts. One whose round is over posts nothing, as it may have cut a test."""
        self._posts += 1
        store, size = dist.PrefixStore(str(self._posts), self._store), self._lane.size
        self._check()
        store.set(str(self._lane.rank), str(float(value)))
        posted = store.add("posted", 1)
        while posted < size:
            time.sleep(_POLL_S / 2)
            self._check()
            posted = store.add("posted", 0)
        return [float(each) for each in store.multi_get([str(rank) for rank in range(size)])]

    def _check(self) -> None:
        if not self._is_live():
            raise PeerLostError("the round has ended")


class _Meter:
    """Measures paths: over NCCL if the device is a GPU, and otherwise over Gloo."""

    def __init__(self, device: torch.device, stream: SideStream, enough_bytes: float) -> None:
        self.paths, self._device, self._stream = Paths(device, stream), device, stream
        self._backends = Backends.named("nccl" if device.type == "cuda" else "gloo")
        self._enough_bytes = enough_bytes

    def open(self, name: str, peers: list[Peer], rank: int) -> Lane:
        return self.paths.open(name, peers, rank, self._backends)

    def open_to_witness(self, witness: Peer, own: Peer) -> Lane | None:
        kind = self._device.type

        def ask() -> int | None:
            with store_of(witness, lambda: time.monotonic() < deadline, "port witness") as store:
                is_served = store.check([_SERVES.format(kind)])
                return store.add(_REQUESTS.format(kind), 1) if is_served else None

        deadline = time.monotonic() + timeouts.PORT_TEST_S
        request = in_background("port witness request", ask)
        if not wait([request], timeouts.PORT_TEST_S).done or request.exception() is not None:
            return None
        number = request.result()
        return None if number is None else self.open(f"ports/{kind}/{number}", [witness, own], 1)

    def rate(self, pair: Lane | None) -> float:
        """It is 0 if the path carries nothing. NCCL may just be slow to connect."""
        if pair is None or not self.paths.aborts_end():
            return _UNKNOWN
        try:
            if self.paths.works(pair, message_floats=1):
                return self._time_messages(pair)
        except RuntimeError as error:  # As when the interface has lost its address.
            _log.warning("%s cannot be tested: %s", pair.name, error)
        return 0.0 if pair.has_met and self._device.type == "cpu" else _UNKNOWN

    def _time_messages(self, pair: Lane) -> float:
        timer = threading.Timer(timeouts.PORT_TEST_S, pair.abort, ["its time is up"])
        timer.daemon = True
        timer.start()
        moved, size, began_at = 0, _MESSAGE_BYTES_MIN, time.monotonic()
        try:
            with suppress(PeerLostError), self._stream.as_current():
                while moved < self._enough_bytes:
                    # One half of the tensor crosses the path.
                    ours = torch.zeros(size // 2, dtype=torch.float32, device=self._device)
                    pair.wait(pair.all_to_all(torch.empty_like(ours), ours))
                    wait_for_device(self._stream.record(), pair.check)
                    pair.check()
                    moved, size = moved + size, min(2 * size, _MESSAGE_BYTES_MAX)
                return moved / (time.monotonic() - began_at)
            return max(moved, 1) / timeouts.PORT_TEST_S
        finally:
            timer.cancel()


def _is_silent(peer: Peer) -> bool:
    """The kernel answers even for a process that is paused or has ended."""
    try:
        socket.create_connection((peer.ip, peer.trainer_port), timeouts.PROBE_PAIR_S).close()
    except OSError as error:
        return isinstance(error, TimeoutError) or error.errno in _NO_PATH
    return False


def _turns(size: int, series: int, inner: Collection[Pair] = ()) -> list[list[Pair]]:
    """The next few rounds of a round-robin tournament.

    If all their paths between machines end on one machine, another path follows. Only that can show
    whether the machine's port is bad, or the others' are.
    """
    count, pairs = size - 1 + size % 2, size // 2
    starts = [(series * _TURNS + nth) % count * pairs for nth in range(min(_TURNS, count))]
    turns = [list(islice(all_pairs(size), start, start + pairs)) for start in starts]
    outer = [pair for turn in turns for pair in turn if pair not in inner]
    for machine in _machines_on(outer, inner):
        if len(machine) > 1:
            others = (it for it in all_pairs(size) if it not in inner and machine.isdisjoint(it))
            turns += [[pair] for pair in islice(others, 1) if [pair] not in turns]
    return turns


def _machines_on(paths: list[Pair], inner: Collection[Pair]) -> list[set[int]]:
    """The ranks of each machine that has an end of every one of these paths."""
    ends = paths[0] if paths else ()
    machines = [{rank for pair in inner if end in pair for rank in pair} | {end} for end in ends]
    return [it for it in machines if not any(it.isdisjoint(pair) for pair in paths)]


def _by_rank(ranks: list[int], pairs: list[Pair]) -> dict[int, list[int]]:
    return {rank: [a + b - rank for a, b in pairs if rank in (a, b)] for rank in ranks}


def _is_getting_on(lane: Lane) -> bool:
    """Whether Gloo is connecting, and has lately gone on to another peer."""
    return lane.connect_quiet_s < timeouts.PORT_LATE_S


def _is_nccl(lane: Lane) -> bool:
    return lane.is_on_stream or lane.is_untried_nccl


def _attempt(round: Round) -> object:
    return round.roster.round[2], [peer.incarnation for peer in round.lane.peers]
