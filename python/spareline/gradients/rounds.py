"""Follows the leader's rounds, and ends every wait for a round that cannot finish.

The threads here launch nothing. One waits for the host's rosters, and aborts a round as soon as the
leader has. That frees the GPU, and so whoever waits for it, even the script in an `.item()`. On a
GPU another thread watches how far the round has come, and tells the leader.
"""

import math
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import wait
from functools import partial
from typing import Protocol

import numpy as np
import torch

from spareline import timeouts
from spareline._native import Done, Peer, Roster
from spareline.errors import RestartRequired
from spareline.gradients.gradient import Gradient, Offer
from spareline.gradients.greetings import Greetings
from spareline.gradients.lane import Lane, Lanes
from spareline.gradients.link_speeds import LinkSpeeds
from spareline.gradients.passes import Settings
from spareline.gradients.ports import PortWatch
from spareline.gradients.probe import PathProbe
from spareline.gradients.reduction import BackendAllReduce, OrderedExchange
from spareline.gradients.report import Report
from spareline.gradients.schedule import Schedule
from spareline.gradients.stream import Worker
from spareline.parallel.backends import Backends
from spareline.parallel.communicator import PeerLostError
from spareline.parallel.connections import identify
from spareline.process.background import exiting, in_background
from spareline.pytorch import torch_compat

_POLL_S = 0.02
# A new NCCL communicator gets this many times as long to connect as the slowest of the last few.
_CONNECTS_KEPT, _CONNECT_SLACK = 4, 1.5
_RECONNECT_SLACK = 1.1


class Host(Protocol):
    """What the exchange needs of `spareline._native.Host`."""

    def next_roster(self) -> Roster | None:
        """Blocks until there is a new roster. Gives `None` once the host has ended."""

    def cancelled(self) -> bool:
        """Whether the current task is no longer wanted."""

    def offer_sum(self, round: tuple[int, int, int], offset: int, bucket: np.ndarray) -> None:
        """Shows the host a reduced bucket, so that it can store that before the sum is whole."""

    def witness(self) -> Peer | None:
        """An idle host against which this one may test its GPU's network."""

    def count_collective(self) -> None:
        """Shows the failure detector that the current task is making progress."""

    def set_waiting_for_lane(self, is_waiting: bool) -> None:
        """Tells the failure detector that another group may be holding up this pass."""

    def set_held_up(self, seconds: float) -> None:
        """Tells the failure detector for how long other groups have in fact done so."""

    def set_connect_time(self, seconds: float) -> None:
        """Tells the leader what a change of the groups has cost this host."""


class Round:
    """This host's part in one round. A failure is kept until `report`, so a pass never sees it."""

    def __init__(
        self,
        roster: Roster,
        lane: Lane,
        settings: Settings,
        worker: Worker,
        host: Host,
        links: LinkSpeeds | None = None,
    ):
        self.roster, self.lane = roster, lane
        #: Whether the generation has yet to finish an exchange. All hosts find the same, because a
        #: generation has a further step only if each of them has finished the step before.
        self.is_first = lane.finished_in != roster.round[1]
        #: For a new communicator: its longest wait for progress, as a share of the shortest limit.
        self.strain = lane.first_use_s / timeouts.LANE_CONNECT_S if lane.is_untried_nccl else None
        #: The longest of those waits while it connected.
        self.connected_in_s = lane.first_use_s
        # The order of the parameters, reversed, is that of most backward passes.
        zeros = [0] * len(settings.bucketing.buckets)
        self._schedule = lane.schedule or Schedule(zeros, zeros)
        self._unsent = deque(self._schedule.order())
        self._sent_last: int | None = None
        #: The `Offer.serial` of each guess.
        self.guesses: set[int] = set()
        #: When the host confirmed its gradients. Until then, all that is sent is a guess.
        self.confirmed_at: float | None = None
        #: How long it then waited for the sum.
        self.waited_s: float | None = None
        #: For how long since then a GPU has been seen to get on through the round's collectives.
        self.moving_for_s = 0.0
        self._first_moved_at: float | None = None
        #: Whether the report has been launched. NCCL connects to each peer at its first use.
        self.has_launched_all = False
        self.is_finished = False
        self.called_off_at: float | None = None
        # The backend would add in the wire's type.
        is_ordered = self._is_ordered = roster.is_ordered or settings.wire_dtype != torch.float32
        kind = OrderedExchange if is_ordered else BackendAllReduce
        # NCCL's own all-reduce connects no pairs.
        self._links = links if is_ordered or settings.buffer.device.type != "cuda" else None
        #: The rank whose link has delayed this round, and by how many seconds.
        self.slow_peer: tuple[int, float] | None = None
        # A cycle would leave the communicator to the garbage collector, perhaps in a forked loader.
        on_portion = partial(Round._on_portion, weakref.proxy(self))
        on_arrival = partial(Round._on_arrival, weakref.ref(self))
        self.reduction = kind(
            settings,
            lane,
            roster.allotment,
            on_portion,
            roster.stripe,
            on_arrival,
            is_wary=self.is_first or self._schedule.is_wary,
        )
        lane.reach(self.reduction.partners)
        self._buffer, self._worker, self._host = settings.buffer, worker, host
        self._show = partial(host.offer_sum, roster.round)
        #: Anything but a `PeerLostError` is a fault of this process, such as lack of memory.
        self._failure: Exception | None = None
        self._report: Report | None = None
        self._has_news = threading.Event()

    @property
    def overlaps(self) -> bool:
        """Whether buckets leave during the pass. The whole lane gives the same answer.

        On a GPU, a first round may begin at any point of a pass, and at another on each host. That
        of a transfer leaves the pass to the `greetings`. In a replay, a host that computes several
        batches sends them when it has all. One that has no batch in the sum has no places for a
        GPU's launches, but Gloo needs none.
        """
        workers = self.roster.workers
        if self._buffer.device.type != "cuda":
            return len(set(workers)) == len(workers)
        is_usual = not (self.is_first or (self.roster.is_transfer_due and self.lane.is_on_stream))
        return is_usual and sorted(workers) == list(range(self.lane.size))

    @property
    def keeps_places(self) -> bool:
        """Whether a bucket must leave at its place among the group's collectives, ready or not."""
        return self.lane.is_on_stream

    def next_due(self, collectives: int) -> int | None:
        """The next bucket, if it may leave when the group has launched this many collectives."""
        if not self._unsent:
            return None
        index = self._unsent[0]
        return None if self.keeps_places and self._schedule.places[index] > collectives else index

    def unsent(self) -> list[int]:
        return list(self._unsent)

    def greet(self, greetings: Greetings) -> None:
        """Call this before the first `send` that follows the pass."""
        if self.is_first and self._is_ordered and self._buffer.device.type == "cuda":
            self._launch(partial(greetings.before_exchange, self.lane, self.roster.allotment))

    def send(self, index: int, offers: Sequence[Offer], *, is_guess: bool) -> None:
        is_last = len(self._unsent) == 1
        if self._unsent:
            assert self._unsent.popleft() == index, "buckets leave in the agreed order"
            if self._sent_last is not None:
                self.reduction.note_pause_after(self._sent_last)
            self._sent_last = index
        if is_guess:
            self.guesses.add(offers[0].serial)
        self._launch(partial(self.reduction.send, index, offers, is_guess=is_guess))
        if is_last:
            self._launch(self.reduction.end_buckets)

    def report(self, gradients: Sequence[Gradient], wish: Schedule) -> Report:
        """Waits for the sum. It is complete unless the report names stale buckets."""

        def launch_and_wait() -> None:
            # A host without a batch, or with several, has no usual wait.
            is_usual = self.roster.workers == list(range(self.lane.size))
            links, step = self._links if is_usual else None, self.roster.round[2]
            word = links.word(self.lane, self.roster.allotment, step) if links else None
            wait_for_report = self.reduction.start_report(gradients, wish, word)
            self.has_launched_all = True
            report = wait_for_report()
            if links and not report.stale:
                waited_s = time.monotonic() - (self.confirmed_at or time.monotonic())
                usual_s = None if self.is_first else waited_s
                self.slow_peer = links.follow(
                    self.lane, report.links, usual_s, self.reduction.progress
                )
            self._report = report
            self._has_news.set()

        self._report = None
        self._has_news.clear()
        self._launch(launch_and_wait)
        if self._failure is None:
            self._has_news.wait()
        if self._failure is not None and not isinstance(self._failure, PeerLostError):
            raise self._failure
        if self._failure is not None or self._report is None:
            raise PeerLostError(str(self._failure))
        if not self._report.stale:
            # The host stores a block that it was shown only once as it saw it.
            self._buffer.show_final(self._show)
            if self.lane.is_inherited:  # It says nothing about how long a connect takes.
                self.strain = None
            self.lane.note_exchange(self._report.schedule, self.roster.round[1])
            self.is_finished = True
            self.waited_s = time.monotonic() - (self.confirmed_at or time.monotonic())
        return self._report

    def call_off(self) -> None:
        """Any thread may call this. The communicator of a finished round serves the next too."""
        self.called_off_at = self.called_off_at or time.monotonic()
        if not self.is_finished:
            self._fail(PeerLostError("the round was called off"))

    def note_movement(self, now: float) -> None:
        """The time that NCCL takes to connect does not count, nor kernels that an abort ends."""
        is_connected = self.has_launched_all or not self.lane.is_untried_nccl
        if self.confirmed_at is not None and is_connected and not self.lane.is_aborted:
            self._first_moved_at = self._first_moved_at or now
            self.moving_for_s = now - self._first_moved_at

    def give_up(self, reason: str) -> None:
        """Any thread may call this. Unlike after `call_off`, the leader still awaits an answer."""
        self._fail(PeerLostError(reason))

    def _launch(self, work: Callable[[], object]) -> None:
        if self._buffer.device.type == "cuda":
            # Only then is it known whether the backend is NCCL. No pass waits here: see `overlaps`.
            self._run(self.lane.wait_until_connected)
        if self.lane.is_on_stream:
            self._run(work)
        else:
            self._worker.put(partial(self._run, work))

    def _run(self, work: Callable[[], object]) -> None:
        if self._failure is not None:
            return
        try:
            # The pass may be under a dispatch mode, as for selective activation checkpointing.
            with self._buffer.stream.as_current(), torch_compat.without_dispatch_modes():
                work()
        except PeerLostError as error:
            self._fail(PeerLostError(str(error)))  # Its traceback holds the gradients.
        except Exception as error:
            self._fail(error)

    def _fail(self, failure: Exception) -> None:
        self._failure = self._failure or failure
        self.lane.abort(str(failure))
        self._has_news.set()

    @staticmethod
    def _on_arrival(reference: "weakref.ref[Round]") -> None:
        if (round := reference()) is not None and round._failure is None and not round.is_finished:
            round._worker.put(partial(round._run, round.reduction.advance))

    def _on_portion(self) -> None:
        self._buffer.show_when_copied(self._show)
        if self.lane.is_on_stream:
            return
        # During the pass only the group's own collectives count, which shows the stuck rank.
        if self.confirmed_at is not None and self.called_off_at is None:
            self._host.count_collective()


class Rounds:
    def __init__(self, settings: Settings, backends: Backends, host: Host) -> None:
        self._settings, self._backends, self.host = settings, backends, host
        self._device = settings.buffer.device
        self._lanes, self._worker = Lanes(backends, self._device), Worker()
        #: Guards the next four fields, and is notified when they change.
        self._changed = threading.Condition()
        self._roster: Roster | None = None
        #: This host's part in that roster, if it has one.
        self._announced: Round | None = None
        #: The lane of that roster's round, if this host takes part in it.
        self._lane: Lane | None = None
        self._is_closed = False
        #: The round that has the buffer. It may have been called off.
        self._active: Round | None = None
        self._probe: PathProbe | None = None
        self._patience = 1
        #: What the latest new communicators that worked have needed to connect.
        self._connects_s = deque[float](maxlen=_CONNECTS_KEPT)
        #: The hosts among which an exchange has stood still since the last one that finished.
        self._stood_still: str | None = None
        self._ports, self._links = PortWatch(settings, host), LinkSpeeds(settings)
        self.greetings = Greetings(self._device)
        in_background("rosters", self._follow_rosters)
        if self._device.type == "cuda":
            in_background("exchange watchdog", self._watch)

    def wait_for(self, is_wanted: Callable[[Roster], bool]) -> None:
        """Waits for a roster that the host has announced already. A later one cancels the task."""
        with self._changed:
            while self._roster is None or not is_wanted(self._roster):
                if self._is_closed or self.host.cancelled():
                    return
                self._changed.wait(_POLL_S)

    def computed_by(self, step: int, group: int) -> Peer | None:
        """The host of this lane that computes the group's batch, if the step still has that."""
        self.wait_for(lambda roster: roster.round[2] >= step)
        return None if self._roster is None else self._roster.computed_by.get(group)

    def overlapping(self, batch: tuple[int, int]) -> Round | None:
        """The round to which this step's batch of this group goes during its pass, if any."""
        round, (step, group) = self._announced, batch
        if round is None or (round.roster.round[2], round.roster.own_groups) != (step, [group]):
            return None
        return self._activate(round) if round.overlaps else None

    def serve_without_batch(self, step: int) -> None:
        """A host on trial reduces its blocks of the others' buckets, beside its own pass."""
        self.wait_for(lambda roster: roster.round[2] >= step)
        round = self._announced
        if round and (round.roster.round[2], round.roster.own_groups) == (step, []):
            for index in self._activate(round).unsent() if round.overlaps else []:
                round.send(index, [], is_guess=False)

    def confirm(self, roster: Roster) -> Round | None:
        """The round of this roster, unless it is over."""
        self.wait_for(lambda latest: latest.round == roster.round)
        round = self._announced
        if round is None or round.roster.round != roster.round:
            return None
        self._wait_for_greeting(roster)
        round.confirmed_at = time.monotonic()
        self._ports.follow(round)
        if round.lane.is_connecting and not round.lane.is_untried_nccl:
            in_background("connect watch", partial(self._watch_gloos_connect, round))
        self._activate(round).greet(self.greetings)
        return round

    def lane_of(self, roster: Roster) -> Lane | None:
        """The lane of this roster's round, unless that is over."""
        self.wait_for(lambda latest: latest.round == roster.round)
        with self._changed:
            return self._lane if self._roster and self._roster.round == roster.round else None

    def next_lane(self, roster: Roster) -> Lane | None:
        """The lane for this roster's transfer, unless that has been cancelled."""
        self.wait_for(lambda _: self._lanes.following(roster) is not None)
        with self._changed:
            return self._greet_next_lane(roster)

    def connect_limit_s(self, lane: Lane) -> float:
        """How long NCCL may take to start this lane's communicator, or to connect it."""
        slack = _RECONNECT_SLACK if self._has_stood_still(lane) else _CONNECT_SLACK
        measured_s = slack * max(self._connects_s, default=0.0)
        return max(self._patience * self._least_connect_limit_s(lane), measured_s)

    def explain_failure(self, round: Round) -> Done:
        """The answer to a round whose lane has failed, unless the leader ends the round first."""
        is_explained = self._ports.is_testing(round) or self._ports.unreachable(round)
        is_untried = round.lane.is_untried_nccl and not is_explained
        probe = self._probe_of(round) if is_untried else None
        if probe is not None:
            self._wait_for_verdict(round, unless=lambda: probe.has_everyone)
            findings = probe.run(self.host.witness)
            if findings.unreachable:
                return Done.Unreachable([peer.incarnation for peer in findings.unreachable])
            if findings.has_hung:
                return Done.Failed()
            if findings.is_inconclusive:
                self._patience *= 2
                if round.has_launched_all:
                    self._ports.demand_test(round)
        if probe is None or probe.has_everyone:
            self._wait_for_verdict(round, unless=lambda: bool(self._ports.unreachable(round)))
        if peers := self._ports.unreachable(round):
            return Done.Unreachable([peer.incarnation for peer in peers])
        return Done.Failed()

    def explain_damage(self, round: Round, report: Report) -> Done:
        """The answer to a round whose sum stays wrong, however often it is sent."""
        rank, peers = round.lane.rank, round.lane.peers
        if report.own_stale or [rank, rank] in report.damaged_paths:
            raise RestartRequired("its gradient has changed in its memory since it was measured")
        ends = {end for path in report.damaged_paths if rank in path for end in path} - {rank}
        if ends:
            return Done.Unreachable([peers[end].incarnation for end in sorted(ends)])
        self._wait_for_verdict(round)
        return Done.Failed()

    def release_buffer(self) -> None:
        """Stops all work on the buffer. A round that is still using it is over."""
        round, self._active = self._active, None
        if round is not None and not round.is_finished:
            round.call_off()
            self._drain(round)
            self._worker.join()

    def close(self) -> None:
        self._stop_following()
        self._worker.close()
        self._settings.buffer.close()

    def _greet_next_lane(self, roster: Roster) -> Lane | None:
        lane = self._lanes.following(roster)
        if lane is not None and roster.is_transfer_due:
            self.greetings.before_transfer(lane, roster)
        return lane

    def _wait_for_greeting(self, roster: Roster) -> None:
        """The exchange must not be queued before it. If it takes too long, the transfer fails."""
        lane = self._lanes.following(roster) if roster.is_transfer_due else None
        if lane is None or lane.greeting is None:
            return
        limit_s = min(self.connect_limit_s(lane), timeouts.TRANSFER_CONNECT_MAX_S)
        deadline = time.monotonic() + limit_s
        while not (lane.is_aborted or wait([lane.greeting], _POLL_S).done):
            self.host.count_collective()
            if time.monotonic() > deadline:
                lane.abort("it did not connect in time")

    def _activate(self, round: Round) -> Round:
        former, self._active = self._active, round
        if former is not None and former is not round and not former.is_finished:
            self._drain(former)
            if self._device.type == "cuda":
                self._worker.join()
                if not former.lane.is_on_stream:
                    # Over Gloo nothing else tells a hung GPU from one that waits for its peers.
                    self._settings.buffer.stream.synchronize()
        return round

    def _drain(self, round: Round) -> None:
        """What follows on a stream waits for the aborted kernels by itself."""

        def drain() -> None:
            with self._settings.buffer.stream.as_current():
                round.reduction.drain()

        if round.lane.is_on_stream:
            drain()
        else:
            self._worker.put(drain)

    def _wait_for_verdict(self, round: Round, unless: Callable[[], bool] = bool) -> None:
        deadline = time.monotonic() + timeouts.VERDICT_S
        with self._changed:
            while round.called_off_at is None and not unless() and time.monotonic() < deadline:
                self._changed.wait(_POLL_S)
                if self._ports.is_testing(round):
                    deadline = time.monotonic() + timeouts.VERDICT_S

    def _follow_rosters(self) -> None:
        while (roster := self.host.next_roster()) is not None:
            with self._changed:
                if not self._is_closed:
                    self._follow(roster)
        self._stop_following()

    def _stop_following(self) -> None:
        with self._changed:
            self._is_closed = True
            self._announce(None)
            self._lanes.close()
            self._ports.close()

    def _follow(self, roster: Roster) -> None:
        is_new, lane = (
            self._roster is None or roster.round != self._roster.round,
            self._lanes.follow(roster),
        )
        # A round that loads a stored sum has no workers. Its lane connects for the first exchange.
        if is_new and lane is not None and not roster.workers:
            allotment = roster.allotment
            is_sparse = allotment.is_staged and roster.is_ordered
            lane.reach(allotment.partners(lane.rank) if is_sparse else range(lane.size))
        if is_new and lane is not None and roster.workers:
            self.greetings.before_pass(lane)
            self._announce(
                Round(roster, lane, self._settings, self._worker, self.host, self._links)
            )
        elif is_new or (self._announced is not None and self._announced.lane is not lane):
            self._announce(None)
        self._greet_next_lane(roster)
        self._roster, self._lane = roster, lane
        self._changed.notify_all()

    def _announce(self, round: Round | None) -> None:
        former, self._announced = self._announced, round
        probe, self._probe = self._probe, None
        if former is not None:
            former.call_off()
            # A path that healed during a probe must not make every later probe longer.
            if former.is_finished and former.strain is not None:
                self._patience = min(self._patience, max(1, math.ceil(2 * former.strain)))
                self._connects_s.append(former.connected_in_s)
            if former.is_finished:
                self._stood_still = None
        if probe is not None:
            probe.abort()
        self._changed.notify_all()

    def _probe_of(self, round: Round) -> PathProbe | None:
        """Tells the lane's other hosts that this one wants a probe, unless the round is over."""
        with self._changed:
            if round is self._announced and self._probe is None:
                stream = self._settings.buffer.stream
                self._probe = PathProbe(
                    round.lane, self._backends, self._device, stream, self._patience
                )
            return self._probe if round is self._announced else None

    def _watch(self) -> None:
        torch.cuda.set_device(self._device)
        latest, moved_at = None, 0.0
        while not (self._is_closed or exiting.wait(_POLL_S)):
            round, now = self._active, time.monotonic()
            is_greeting = self.greetings.may_hold_up_pass
            if round is None or round.is_finished:
                self.host.set_waiting_for_lane(is_greeting)
                continue
            round.lane.abort_on_error()
            passed = round.reduction.progress.poll()
            has_moved, latest = latest != (round, passed), (round, passed)
            moved_at = now if has_moved else moved_at
            if has_moved:
                round.note_movement(now)
            # A GPU that an abort does not free is hung, and has only itself to blame.
            is_excused = round.called_off_at is None or now < round.called_off_at + timeouts.ABORT_S
            is_waiting = passed % 2 == 1 and not has_moved and is_excused
            self.host.set_waiting_for_lane(is_waiting or is_greeting)
            if round.called_off_at is None and round.confirmed_at is not None:
                self._watch_exchange(round, now - max(moved_at, round.confirmed_at), has_moved)

    def _watch_gloos_connect(self, round: Round) -> None:
        """The leader would take it for a stall, and its redo would begin the same connect again."""
        lane = round.lane
        while lane.is_connecting and not (lane.is_aborted or exiting.wait(_POLL_S)):
            # The leader evicts nobody for a path whose other end reports progress.
            if self._ports.has_found_fault(round):
                return
            is_early = lane.has_met and time.monotonic() < lane.met_at + timeouts.GLOO_CONNECT_S
            if round.called_off_at is None and (is_early or lane.connect_quiet_s < 5 * _POLL_S):
                self.host.count_collective()

    def _has_stood_still(self, lane: Lane) -> bool:
        return self._stood_still is not None and self._stood_still == identify(lane.peers)

    def _least_connect_limit_s(self, lane: Lane) -> float:
        """A redo after a standstill has used up a part of the time that one failure may cost."""
        if not (self._has_stood_still(lane) and self._connects_s):
            return timeouts.LANE_CONNECT_S
        needed_s = max(2 * self._connects_s[-1], timeouts.LANE_RECONNECT_S)
        return min(needed_s, timeouts.LANE_CONNECT_S)

    def _watch_exchange(self, round: Round, still_for_s: float, has_moved: bool) -> None:
        """Tells the leader of progress, and has a new communicator probed that makes none."""
        lane, probe, is_connecting = round.lane, self._probe, not round.has_launched_all
        is_new = lane.is_untried_nccl and lane.has_met
        limit_s = self._least_connect_limit_s(lane) if is_connecting else timeouts.NCCL_STALL_S
        allowed_s = self.connect_limit_s(lane) if is_connecting else self._patience * limit_s
        is_in_time = still_for_s < allowed_s
        if is_new and round.strain is not None:
            round.strain = max(round.strain, still_for_s / limit_s)
            if is_connecting:
                round.connected_in_s = max(round.connected_in_s, still_for_s)
        elif still_for_s > timeouts.NCCL_STALL_S and not lane.is_untried_nccl:
            self._stood_still = identify(lane.peers)
        # Connecting and probing have deadlines of their own. The leader's would cut them short.
        is_busy = probe.is_testing if probe else is_new and is_connecting and is_in_time
        if has_moved or is_busy:
            self.host.count_collective()
        if is_new and not is_in_time and (probe := self._probe_of(round)) and probe.has_everyone:
            lane.abort("it does not work on any of its hosts")
