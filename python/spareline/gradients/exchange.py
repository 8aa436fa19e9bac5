"""Exchanges gradients with the other groups, beside the training loop.

Two threads do that. One waits for the host's plans, and so aborts a round as soon as the leader
has, even while the loop is deep in a backward pass. The other runs one `AllReduce` for each round.
The loop itself only offers buckets, so a slow or lost peer never holds up its pass.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import partial
from queue import SimpleQueue
from typing import Protocol

import numpy as np

from spareline._native import Done, Plan
from spareline.background import in_background
from spareline.gradients.all_reduce import AllReduce, Report, Settings
from spareline.gradients.backward import BackwardWatcher, Gradient, Offer
from spareline.gradients.lane import Lane, Lanes, bucket_order
from spareline.parallel.communicator import Backends, PeerLostError

# Every survivor sees a peer's death as a broken collective. To report that at once would have them
# all evicted, so they first give the leader time to find the culprit.
_VERDICT_WAIT_S = 10.0


class _Stage(Enum):
    #: The attempt has not touched the buffer yet.
    WAITING = auto()
    REDUCING = auto()
    ENDED = auto()


@dataclass(eq=False)
class _Attempt:
    """This host's part in one round. The watcher's condition guards its fields."""

    plan: Plan
    lane: Lane
    stage: _Stage = _Stage.WAITING
    #: The gradients that the host has confirmed. Until then, all that is sent is a guess.
    confirmed: Sequence[Gradient] | None = None
    wrong_guesses: list[int] = field(default_factory=list)
    #: `None` if a peer was lost. An exception is a fault of this process, such as lack of memory.
    outcome: Done | Exception | None = None
    is_called_off: bool = False

    def has_ended(self) -> bool:
        return self.stage is _Stage.ENDED


class Host(Protocol):
    """What the exchange needs of `spareline._native.Host`."""

    def next_plan(self) -> Plan | None:
        """Blocks until there is a new plan. Gives `None` once the host has ended."""

    def cancelled(self) -> bool:
        """Whether the current task is no longer wanted."""

    def offer_sum(self, round: tuple[int, int, int], offset: int, bucket: np.ndarray) -> None:
        """Shows the host a reduced bucket, so that it can store that before the sum is whole."""

    def count_collective(self) -> None:
        """Shows the failure detector that the current task is making progress."""


class Exchange:
    def __init__(
        self, settings: Settings, watcher: BackwardWatcher, backends: Backends, host: Host
    ) -> None:
        self._host = host
        self._settings, self._watcher, self._changed = settings, watcher, watcher.changed
        self._lanes = Lanes(backends, settings.buffer.device, lambda: watcher.ready_at)
        self._round: tuple[int, int, int] | None = None
        self._attempt: _Attempt | None = None
        #: The attempt that the reducing thread is working on. It may have been called off.
        self._running: _Attempt | None = None
        self._is_closed = False
        self._queue: SimpleQueue[_Attempt | None] = SimpleQueue()
        settings.buffer.reserve()
        in_background("plans", self._follow_plans)
        in_background("all-reduce", self._run_attempts)

    def finish(self, plan: Plan, gradients: Sequence[Gradient]) -> Done:
        """Answers `Task.Exchange`: confirms this host's gradients, and waits for the sum."""
        with self._changed:
            # The host has announced this plan already, and any later one cancels the task.
            self._changed.wait_for(
                lambda: self._round == plan.round or self._is_closed or self._host.cancelled()
            )
            attempt = self._attempt
            if attempt is None or attempt.plan.round != plan.round:
                return Done.Failed()
            attempt.confirmed = gradients
            self._changed.notify_all()
            # An abort can take a while, but only the next use of the buffer has to wait for it.
            self._changed.wait_for(lambda: attempt.has_ended() or attempt.is_called_off)
            outcome, attempt.outcome, attempt.confirmed = attempt.outcome, None, None
            if outcome is None:
                self._changed.wait_for(lambda: attempt.is_called_off, _VERDICT_WAIT_S)
                return Done.Failed()
        if isinstance(outcome, Exception):
            raise outcome
        if gradients:
            self._watcher.note_wrong_guesses(gradients[0], attempt.wrong_guesses)
        return outcome

    def release_buffer(self) -> None:
        """Waits until no all-reduce uses the buffer. One that does is of a round that is over."""
        with self._changed:
            attempt = self._running
            if attempt is not None and attempt.stage is _Stage.REDUCING:
                self._call_off(attempt)
                self._changed.wait_for(attempt.has_ended)

    def close(self) -> None:
        with self._changed:
            self._is_closed = True
            if self._attempt is not None:
                self._call_off(self._attempt)
            self._lanes.close()
            self._changed.notify_all()
        self._queue.put(None)

    def _follow_plans(self) -> None:
        try:
            while (plan := self._host.next_plan()) is not None:
                with self._changed:
                    self._follow(plan)
        finally:
            self.close()

    def _follow(self, plan: Plan) -> None:
        if self._is_closed:
            return
        is_new, self._round = plan.round != self._round, plan.round
        lane = self._lanes.follow(plan)
        if self._attempt is not None and (is_new or lane is not self._attempt.lane):
            self._call_off(self._attempt)
            self._attempt = None
        # A round that loads a stored sum has no workers. Its lane stays open for later rounds.
        if is_new and lane is not None and plan.workers:
            self._attempt = _Attempt(plan, lane)
            self._queue.put(self._attempt)
        self._changed.notify_all()

    def _call_off(self, attempt: _Attempt) -> None:
        attempt.is_called_off = True
        self._changed.notify_all()
        # The communicator of a finished attempt serves the next step too.
        if not attempt.has_ended():
            attempt.lane.abort("the round was called off")

    def _run_attempts(self) -> None:
        while (attempt := self._queue.get()) is not None:
            self._running = attempt
            outcome: Done | Exception | None
            try:
                with self._settings.buffer.stream.as_current():
                    outcome = self._run(attempt)
            except PeerLostError:
                outcome = None
            except Exception as error:
                outcome = error
            with self._changed:
                attempt.stage = _Stage.ENDED
                attempt.outcome, outcome = None if attempt.is_called_off else outcome, None
                self._changed.notify_all()

    def _run(self, attempt: _Attempt) -> Done:
        lane, workers, all_reduce = attempt.lane, attempt.plan.workers, None
        self._settings.buffer.show_progress(partial(self._host.offer_sum, attempt.plan.round))
        try:
            with lane.use() as group:
                on_slice = partial(self._on_slice, attempt)
                all_reduce = AllReduce(self._settings, group, workers, lane.wait, on_slice)
                report = self._reduce(attempt, all_reduce)
        except Exception:
            lane.abort("its all-reduce has failed")
            if all_reduce is not None:
                all_reduce.drain()
                if lane.has_abandoned_work:
                    self._settings.buffer.abandon()
            raise
        if report.has_overflowed:
            return Done.Overflowed()
        total = self._settings.buffer.hand_over()
        return Done.Exchanged(total, report.norm_squared)

    def _on_slice(self, attempt: _Attempt) -> None:
        # During the pass only the group's own collectives count, which shows the stuck rank.
        if attempt.confirmed is not None and not attempt.is_called_off:
            self._host.count_collective()

    def _reduce(self, attempt: _Attempt, all_reduce: AllReduce) -> Report:
        guesses: dict[int, Offer] = {}
        for index in attempt.lane.order:
            offers, is_guess = self._wait_for_bucket(attempt, index)
            all_reduce.send(index, offers, is_guess=is_guess)
            if is_guess:
                guesses[index] = offers[0]
        with self._changed:
            while (gradients := self._confirmed(attempt)) is None:
                self._changed.wait()
        while True:
            report = all_reduce.report(gradients, self._watcher.ready_at)
            # An aborted NCCL kernel raises nothing, and leaves garbage.
            attempt.lane.check()
            if not report.stale:
                attempt.lane.order = bucket_order(report.ready_at)
                return report
            # What was sent from a pass that has since been redone says nothing about the loop.
            early = gradients[0].early if gradients else {}
            own_guesses = {index for index, offer in guesses.items() if offer is early.get(index)}
            attempt.wrong_guesses += own_guesses.intersection(report.own_stale)
            for index in report.stale:
                all_reduce.send(index, [each.final[index] for each in gradients], is_guess=False)

    def _wait_for_bucket(self, attempt: _Attempt, index: int) -> tuple[list[Offer], bool]:
        """The bucket for each of this host's gradients, and whether it may yet change."""
        groups, step = attempt.plan.own_groups, attempt.plan.round[2]
        # A host that computes several batches in a replay sends them when it has all.
        wanted = (step, groups[0]) if len(groups) == 1 else ()
        with self._changed:
            while True:
                gradients, latest = self._confirmed(attempt), self._watcher.gradient
                if gradients is None and latest.batch == wanted and latest.final:
                    gradients = [latest]
                if gradients is not None:
                    attempt.stage = _Stage.REDUCING
                    return [each.final[index] for each in gradients], False
                if latest.batch == wanted and index in latest.early:
                    attempt.stage = _Stage.REDUCING
                    return [latest.early[index]], True
                # It may be the previous step's, whose memory the next forward pass needs.
                del latest
                self._changed.wait()

    def _confirmed(self, attempt: _Attempt) -> Sequence[Gradient] | None:
        if attempt.is_called_off:
            raise PeerLostError("the round was called off")
        return attempt.confirmed
