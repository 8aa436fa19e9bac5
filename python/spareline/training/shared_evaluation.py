"""An evaluation that the groups share. The leader deals out its parts, and adds up their results.

A group takes part once it has applied the step, inside `run.step`. One that has got the weights in
another way, as by a restore, does so before its next pass. Nobody computes a gradient without the
total, so no fault can replace the weights before every part is done. The leader gives up only if
several groups in turn are lost in one part.
"""

import inspect
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import replace
from functools import cache, partial
from itertools import chain
from typing import Any, NamedTuple

import torch

from spareline import timeouts
from spareline._native import Task
from spareline.data.batch import derive_seed, seed_everything
from spareline.errors import GroupBroken, refusal
from spareline.host.connection import await_sum
from spareline.parallel.tokens import after_reductions
from spareline.parallel.uneven import gathering_for_others
from spareline.process import launcher
from spareline.training import totals
from spareline.training.crashes import Crashes
from spareline.training.follow_up import FollowUp
from spareline.training.link import Link
from spareline.training.metrics import Metrics, Number
from spareline.training.position import Position
from spareline.training.totals import Figures
from spareline.training.trainer import Trainer
from spareline.training.update import Commit

#: Given which share of the data to evaluate, and of how many, it returns sums by name.
EvaluateShare = Callable[[int, int], Mapping[str, Number]]

_NAME = "run.evaluate"
_PARTS_MAX = 4096
#: Tells this comparison between the ranks from their others.
_EVALUATION_BEGINS = -4
_UNEVEN_AFTER_S = 10.0
_UNEVEN = (
    "a rank has finished its share of the evaluation, and waits for the others of its group\n"
    "hint: if the ranks exchange activations, as under expert parallelism, give each share the "
    "same number of batches"
)

_GIVEN_UP = (
    "step {step} goes without its shared evaluation, since three groups in turn were lost in one "
    "share\nhint: look in their logs for a crash or a hang, and see whether they ran out of memory"
)

_log = logging.getLogger(__name__)


class _Plan(NamedTuple):
    function: EvaluateShare
    every: int
    parts: int | None


class _Id(NamedTuple):
    log_step: int
    weights: int
    parts: int


class _Outcome(NamedTuple):
    total: Figures | None
    #: The run has gone on without this group. If not, a missing total has been given up.
    has_dropped_out: bool = False


_DROPPED_OUT = _Outcome(None, has_dropped_out=True)


class SharedEvaluation:
    def __init__(
        self,
        trainer: Trainer,
        position: Position,
        link: Link,
        follow_up: FollowUp,
        crashes: Crashes,
        halting: Callable[[], AbstractContextManager[None]],
    ) -> None:
        self._trainer, self._position, self._link = trainer, position, link
        self._follow_up, self._crashes, self._halting = follow_up, crashes, halting
        self._plan: _Plan | None = None
        #: The plan's latest outcome, by the step in the log and the digest of the state.
        self._latest: dict[tuple[int, int | None], _Outcome] = {}
        #: The results that differ each time, such as a duration. The lowest rank's counts.
        self._unsteady: set[str] = set()
        #: What the coming pass carries for `on_step`.
        self._carried = self._nothing = totals.to_carried(None)

    # For `Run.evaluate`.

    def plan(self, function: EvaluateShare, every: int, parts: int | None) -> None:
        if self._plan is not None:
            raise refusal(
                "run.evaluate() was called twice",
                "let one function return all results; it can choose them by run.current_step",
            )
        _check_takes_a_share(function)
        if type(every) is not int or every < 1:
            raise refusal(f"every is {every!r}", "pass a number of steps, 1 or more")
        if parts is not None and (type(parts) is not int or not 1 <= parts <= _PARTS_MAX):
            raise refusal(f"parts is {parts!r}", f"pass 1 to {_PARTS_MAX}, or leave it out")
        self._plan = _Plan(partial(self._with_any_length, function), every, parts)
        if self._trainer.sharding is not None:
            self._trainer.sharding.evaluates = True

    def _with_any_length(self, function: EvaluateShare, *share: int) -> Mapping[str, Number]:
        if (sharding := self._trainer.sharding) is None or sharding.fsdp_weights is None:
            return function(*share)
        with gathering_for_others(sharding.group.router, sharding.fsdp_weights, _waiting_for_ranks):
            return function(*share)

    def after_commit(self, commit: Commit) -> Commit | None:
        """Adds the evaluation if one is due. `None` if this group has dropped out of it."""
        if self._plan is None or commit.step % self._plan.every:
            return commit
        total, has_dropped_out = self._planned_total(self._plan, commit.log_step, commit.step)
        if total is None:
            return None if has_dropped_out else commit
        # A blackout must not undo the weights that the body is about to export or to judge.
        with self._link.reporting("user_code"):
            await_sum(self._link.host)
        return replace(commit, evaluation=totals.for_script(total))

    def is_planned_after(self, updates: int) -> bool:
        return self._plan is not None and updates > 0 and updates % self._plan.every == 0

    def before_pass(self, task: Task.Compute) -> bool:
        """Returns whether this group can go on with the task."""
        self._carried, updates = self._nothing, task.step - task.unused_steps - 1
        if self._plan is None or not self.is_planned_after(updates):
            return True
        total, has_dropped_out = self._planned_total(self._plan, task.step - 1, updates)
        self._carried = totals.to_carried(total)
        return not has_dropped_out

    def with_total(self, metrics: Metrics) -> Metrics:
        if self._plan is None or self._trainer.setup.on_step is None:
            return metrics
        carried = self._carried if self._trainer.setup.rank == 0 else self._nothing
        return replace(metrics, stats={**metrics.stats, totals.CARRIED: carried})

    def _planned_total(self, plan: _Plan, log_step: int, updates: int) -> _Outcome:
        trainer, sharding = self._trainer, self._trainer.sharding
        key = log_step, trainer.known.digest
        try:
            if not self.is_known(log_step):
                outcome = self._total(_NAME, plan.function, plan.parts, log_step, updates)
                self._latest = {} if outcome.has_dropped_out else {key: outcome}
        except (GroupBroken, Exception) as error:
            if sharding is None or not sharding.is_caused_by_a_lost_rank(error):
                raise
            self._follow_up.abandon()
            sharding.discard_pass()
            trainer.clear()
            return _DROPPED_OUT
        return self._latest.get(key, _DROPPED_OUT)

    def is_known(self, log_step: int) -> bool:
        """A new rank takes the outcome that the others of its group have been given."""
        key = log_step, self._trainer.known.digest
        if self._any_rank(log_step, key not in self._latest):
            known = next(filter(None, self._gather(self._latest.get(key))), None)
            self._latest = {} if known is None else {key: _Outcome(*known)}
        return key in self._latest

    # For `Adapter.share_evaluation`.

    def share(self, name: str, function: EvaluateShare) -> dict[str, Any] | None:
        log_step, updates = self._position.log_step, self._position.step
        total = self._total(name, function, None, log_step, updates).total
        return None if total is None else totals.for_script(total)

    # One evaluation.

    def _total(
        self, name: str, function: EvaluateShare, parts: int | None, log_step: int, updates: int
    ) -> _Outcome:
        trainer = self._trainer
        assert trainer.slot is not None
        with self._evaluating(name, updates):
            weights = derive_seed(name, *self._gather(trainer.known.digest))
            this = _Id(log_step, weights, parts or trainer.slot.groups)
            compute = cache(partial(self._compute_with_care, function, this.parts))
            outcome = self._work_for_leader(this, compute)
            # This group may be the only one that will ever log the step.
            if outcome.has_dropped_out and any(self._gather(trainer.is_main_group)):
                outcome = _Outcome(totals.add(map(compute, range(this.parts))))
            if outcome.total is not None:
                totals.for_script(outcome.total)  # A refusal must come before a step carries it.
        return outcome

    def _work_for_leader(self, this: _Id, compute: Callable[[int], Figures]) -> _Outcome:
        host, finished, heard_at = self._link.host, None, time.monotonic()
        while True:
            is_asker = self._trainer.setup.rank == 0
            answer = host.ask_about_evaluation(this, finished) if is_asker else "wait"
            if answer is not None or not host.has_ended():
                heard_at = time.monotonic()
            elif time.monotonic() > heard_at + timeouts.LAST_REQUEST_S:
                host.next_task()  # It raises if the run has failed.
                answer = "over"
            match self._gather(answer)[0]:
                case int(part):
                    finished, heard_at = (part, compute(part)), time.monotonic()
                case dict(total):
                    return _Outcome(total)
                case "over":
                    return _DROPPED_OUT
                case "given up":
                    _warn(_GIVEN_UP.format(step=self._position.step))
                    return _Outcome(None)
                case "wait" if host.has_ended():
                    launcher.report("at_work")
            # The wait has an end, because the leader gives this group any part that is stuck.
            host.note_script_progress(0.0)

    def _compute_with_care(self, function: EvaluateShare, parts: int, part: int) -> Figures:
        """The leader has other groups confirm an odd result. The only group must do that itself."""
        assert self._trainer.slot is not None
        figures = self._compute(function, parts, part)
        is_finite = all(math.isfinite(it) for row in figures.values() for it in row)
        if is_finite or self._trainer.slot.groups > 1:
            return figures
        return self._compute(function, parts, part)

    def _compute(self, function: EvaluateShare, parts: int, part: int) -> Figures:
        """The sum over the group's ranks. Those that have the same tokens count once."""
        sets = self._by_tokens(function, parts, part)
        if disputed := set().union(*map(totals.disputed, sets)):
            self._unsteady.update(*self._gather(sorted(self._unsteady)))
        if disputed - self._unsteady:
            again = self._by_tokens(function, parts, part)
            self._unsteady.update(*map(totals.unsteady, chain(*sets), chain(*again)))
        return totals.add(totals.count_once(each, self._unsteady) for each in sets)

    def _by_tokens(self, function: EvaluateShare, parts: int, part: int) -> list[list[Figures]]:
        """The results of each set of ranks that have the same tokens."""
        trainer, place = self._trainer, self._trainer.batch_id(0, 0)
        index = part * place.ranks + place.rank
        # A part must come out the same in any group, whatever that has computed before.
        words = place.run_seed, self._position.step, index, place.rng_stream, "evaluation"
        seed_everything(derive_seed(*words))
        trainer.modes.eval()
        sharding = trainer.sharding
        noting: AbstractContextManager[list[Any]]
        noting = nullcontext([]) if sharding is None else sharding.noting_reducers()
        with trainer.state.buffers.preserved(), noting as reducers:
            own = totals.figures_of(function(index, parts * place.ranks))
        tokens = [] if sharding is None else sharding.token_place()
        by_tokens: dict[str, list[Figures]] = {}
        with _waiting_for_ranks():
            places, reduced, results = zip(*self._gather([tokens, reducers, own]), strict=True)
        for theirs, figures in zip(after_reductions(places, reduced), results, strict=True):
            by_tokens.setdefault(str(theirs), []).append(figures)
        return list(by_tokens.values())

    @contextmanager
    def _evaluating(self, name: str, updates: int) -> Iterator[None]:
        trainer = self._trainer
        trainer.clear()
        try:
            with (
                self._halting(),
                self._link.in_user_code(0),
                self._position.in_step(updates),
                trainer.overlap.outside_pass(),
                trainer.modes.preserved(),
                torch.no_grad(),
                torch.autocast(trainer.state.device.type, enabled=False),
            ):
                yield
        except Exception:
            self._crashes.failed_block = name
            self._follow_up.abandon()  # The other groups may yet get a total to log.
            raise
        trainer.clear()
        if trainer.is_main_group and trainer.setup.rank == 0:
            self._crashes.note_evaluated(name)

    def _gather(self, value: Any) -> list[Any]:
        group = self._trainer.setup.group
        return [value] if group is None else group.gather(value)

    def _any_rank(self, log_step: int, flag: bool) -> bool:
        if (group := self._trainer.setup.group) is not None:
            agrees, flag = group.compare([log_step, _EVALUATION_BEGINS], flag)
            if not agrees:
                group.router.abort("the ranks were asked for different steps")
                group.router.check()
        return flag


@contextmanager
def _waiting_for_ranks() -> Iterator[None]:
    """A rank with a batch more than this one may wait for it in the model's own collectives."""
    (timer := threading.Timer(_UNEVEN_AFTER_S, _warn, [_UNEVEN])).start()
    try:
        yield
    finally:
        timer.cancel()


@cache
def _warn(text: str) -> None:
    _log.warning(text)
    launcher.report({"warning": text})


def _check_takes_a_share(function: object) -> None:
    try:
        inspect.signature(function).bind(0, 1)  # type: ignore[arg-type]
    except TypeError as error:
        raise refusal(
            f"run.evaluate() cannot call its function with an index and a count: {error}",
            "write `def validate(index, count)`, which evaluates share `index` of `count`, such as "
            "the samples [index::count]",
        ) from None
