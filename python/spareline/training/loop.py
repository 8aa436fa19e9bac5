"""The loop that runs every pass. In between, `tasks` answers the host.

One step, from the top of `Loop.passes`:

    _next_pass     takes a `Compute` task, and loads its batch
    _begin_pass    resets the model, and goes into the body through `entry`
                   ... the script's forward and backward pass ...
    step           is `run.step`
      _hand_in       gives the host the gradient and the state's digest
      Tasks.serve    answers `Exchange`, waits for the commit, and answers `Apply`
                   ... the script logs, evaluates or saves ...
    _end_pass      tells the host that this work is done

Every other pass goes the same way. Its `Stage` decides what `step` does, and what comes next.
"""

import logging
import time
from collections.abc import Callable, Generator
from contextlib import ExitStack, nullcontext, suppress
from enum import Enum, auto
from functools import partial
from typing import Any

import torch

from spareline._native import Done, SparelineError, Task, has_caught_sigterm
from spareline.checks.observer import Observer
from spareline.errors import ExitReason, GroupBroken, RunExit, refusal
from spareline.host import signals
from spareline.host.connection import ask_to_finish
from spareline.process import launcher
from spareline.training.check_time import CheckTime
from spareline.training.crashes import Crashes, report_bad_batch
from spareline.training.deputy import Deputy
from spareline.training.entry import Entry
from spareline.training.evaluation import Evaluations
from spareline.training.extra_batches import ExtraBatches
from spareline.training.feed import Data, Feed
from spareline.training.follow_up import FollowUp
from spareline.training.link import Connect, Link
from spareline.training.meeting import Meeting
from spareline.training.metrics import Metrics
from spareline.training.position import Pass, Position
from spareline.training.shared_evaluation import EvaluateShare, SharedEvaluation
from spareline.training.spans import span
from spareline.training.takeover import Takeover
from spareline.training.tasks import Tasks
from spareline.training.trainer import Trainer
from spareline.training.update import Commit
from spareline.training.warmup import WarmUp

_CANCEL_POLL_S = 0.05

_log = logging.getLogger(__name__)


class Stage(Enum):
    """The loop goes from `IDLE` into the stage of a task, and back."""

    #: The script has not begun its loop.
    NEW = auto()
    #: The host has not taken a slot. It runs its first pass, and those that the checks ask for.
    WARM_UP = auto()
    #: It answers tasks, until one needs the loop.
    IDLE = auto()
    #: A pass whose gradient is handed in.
    COMPUTE = auto()
    #: A check has turned that gradient down, so the task's batch is computed again.
    RECOMPUTE = auto()
    #: The step has this host's gradient, but a check has raised since, so no `step` is waiting.
    #: Only the body logs, evaluates and saves. It gets its batch once more, and then the `Commit`.
    DELIVER_COMMIT = auto()
    #: The ranks of a sharded model meet.
    MEET = auto()
    #: This group does what follows a step whose owner was lost.
    TAKE_OVER = auto()
    #: The script is about to evaluate a step that it has not computed. A pass of that step first
    #: sets what the body derives from `run.current_step`.
    REHEARSE = auto()
    ENDED = auto()


class Loop:
    #: `passes` sets it.
    _entry: Entry

    def __init__(self, trainer: Trainer) -> None:
        self.trainer, setup = trainer, trainer.setup
        self.position = position = Position()
        self.link = link = Link(trainer, position)
        self.checks = Observer(
            setup.model,
            trainer.known,
            trainer.gradients,
            setup.group,
            saved=[*setup.state.values(), *setup.optimizers],
            on_step=setup.on_step,
            restore=trainer.seed.restore,
            taking_long=link.in_user_code,
        )
        trainer.seed.reach = self.checks.reach
        self._feed = Feed(trainer, position, link)
        self._extra = ExtraBatches(trainer, position, link, self._feed)
        self.crashes = Crashes(trainer, position, self._feed.later_loads.refuse_edits)
        self.follow_up = FollowUp(trainer)
        self.deputy = Deputy(trainer, link, self.follow_up)
        self.evaluations = Evaluations(trainer, link, self.follow_up, self.crashes)
        self.shared_evaluation = SharedEvaluation(
            trainer, position, link, self.follow_up, self.crashes, self.checks.halting
        )
        self._warmup = WarmUp(trainer, position, self._feed, self.checks.warmup)
        self.may_capture = self._warmup.captures.ask
        self._meeting = None if trainer.sharding is None else Meeting(trainer.sharding)
        self._takeover = Takeover(
            trainer, position, link, self.follow_up, self.evaluations, self.deputy
        )
        after_steps = self.follow_up, self.deputy, self.evaluations, self.crashes
        self._tasks = Tasks(
            trainer, position, link, self.checks, self._feed, self._warmup, *after_steps
        )
        self._stage = Stage.NEW
        #: The task that has led to this stage.
        self._task: Task | None = None
        #: What lasts until that task is answered or the stage ends, such as the others' wait.
        self._held = ExitStack()
        #: It stays set if `step` raises, since a task may then be half done.
        self._is_in_step = False

    def plan_evaluation(self, function: EvaluateShare, every: int, parts: int | None) -> None:
        if self._stage is not Stage.NEW:
            raise refusal(
                "run.evaluate() was called after the loop had begun",
                "call it once before the loop, and read `evaluation` from what run.step() returns",
            )
        self.shared_evaluation.plan(function, every, parts)
        self.checks.watch_evaluation(function)

    def passes(
        self, data: Data, steps: int | None, epochs: int | None, connect: Connect
    ) -> Generator[Any, None, None]:
        """Yields the batch of each pass to the script's body."""
        if self._stage is not Stage.NEW:
            raise refusal("the run has one loop, but a second was begun", "pass epochs= to one")
        for name, number in ("steps", steps), ("epochs", epochs):
            if number is not None and number < 1:
                raise refusal(f"{name} is {number}", "ask for one or more, or leave it out")
        self._stage, self._entry = Stage.WARM_UP, Entry(self.trainer, self.position, self.checks)
        try:
            self._feed.open(data, steps, epochs)
            is_finite = self._feed.stream is not None and self._feed.stream.is_finite
            self.position.is_endless = self.trainer.last_step is None and not is_finite
            with self._held:
                self._held.enter_context(self._warmup)
                while self._stage is not Stage.ENDED:
                    try:
                        if (this := self._next_pass(connect)) is not None:
                            self._begin_pass(this)
                            with self.trainer.state.resume_points.sizes.in_body():
                                yield this.batch
                            self._end_pass()
                    except (GroupBroken, Exception) as error:
                        if not self._survives_in_stage(error):
                            raise
                    this = None  # Its batch must not take up memory beside the next.
        except Exception as error:
            self.follow_up.fail(error)
            raise
        except GeneratorExit:
            self.follow_up.fail(None)
            self._stay_for_last_save()
            self.trainer.is_main_group = False
            step = self.position.step
            _log.warning("the script left its loop at step %d, before the run ended", step)
            raise
        finally:
            self._close()

    # From one pass to the next.

    def _next_pass(self, connect: Connect) -> Pass | None:
        """Goes on with the stage, or ends it. `None` if that takes no pass."""
        match self._stage:
            case Stage.IDLE | Stage.COMPUTE:
                self._stage = Stage.IDLE
                return self._begin_task(self._tasks.serve())
            case Stage.DELIVER_COMMIT | Stage.REHEARSE:
                self._end_stage()
            case Stage.RECOMPUTE:
                assert isinstance(self._task, Task.Compute)
                self._held.enter_context(self.link.in_user_code())
                return self._compute(self._task)
            case Stage.WARM_UP:
                if (this := self._warmup.next_pass()) is not None:
                    return this
                self._end_stage()
                if self.link.connection is None:
                    self._join(connect)
            case Stage.MEET:
                self._end_meeting()
            case Stage.TAKE_OVER:
                self._end_takeover()
        return None

    def _begin_task(self, task: Task) -> Pass | None:
        self._task, self._tasks.waiting = task, None
        match task:
            case Task.Compute() if self.follow_up.defers(task):
                self.link.host.answer(Done.Deferred())
            case Task.Compute():
                return self._rehearse_for_evaluation(task) or self._compute(task)
            case Task.Apply():
                return self._deliver_commit(task)
            case Task.Prepare():
                self._resume_warmup(task)
            case Task.Rendezvous():
                return self._meet(task)
            case Task.Repeat():
                return self._take_over(task.step, task.unused_steps)
            case Task.End():
                return self._end_run(task)
        return None

    def _compute(self, task: Task.Compute) -> Pass | None:
        self._stage, position, sharding = Stage.COMPUTE, self.position, self.trainer.sharding
        position.group = position.assigned_group = task.members.group
        position.batch_group = task.group
        self.checks.before_step(task, self.trainer.last_step)
        is_agreed = sharding is None or sharding.agrees_on(task)
        if not (is_agreed and self.shared_evaluation.before_pass(task)):
            self._answer(Done.Failed())
            return None
        position.log_step = position.script_step = task.step
        position.step, position.unused_steps = task.step - task.unused_steps, task.unused_steps
        if (this := self._feed.pass_for(task)) is None:
            assert self._feed.failure is not None
            self._answer(self._feed.failure)
        return this

    def _begin_pass(self, this: Pass) -> None:
        position, link = self.position, self.link
        task = self._task if isinstance(self._task, Task.Compute) and this.in_log else None
        is_split = isinstance(this.batch, list) and self._feed.source.has_microbatches(this.batch)
        self.trainer.begin_pass(task, len(this.batch) if is_split else None)
        self.follow_up.abandon()
        has_joined = link.connection is not None
        self._entry.begin(this, has_joined=has_joined, is_as_new=self._stage is Stage.MEET)
        position.open_pass, position.may_hold_garbage = this, True
        self.crashes.failed_block = None
        self.crashes.on_device = None if task is None else this.in_log
        if link.whereabouts is not None and link.connection is not None:
            link.whereabouts.note_batch()

    def _end_pass(self) -> None:
        with self.checks.halting():
            if self.position.open_pass is not None:
                raise refusal(
                    "the loop went on to the next batch without calling run.step()",
                    "call it once for each batch; to accumulate, split the batch inside the loop",
                )
            self.checks.after_body(self._entry.end)
        self.follow_up.end()

    def _end_stage(self) -> None:
        self._stage = Stage.IDLE
        self._held.close()

    # Inside `run.step`.

    def step(self, metrics: Metrics) -> Commit | None:
        if torch.is_inference_mode_enabled():  # No tensor that is made there can be in the state.
            with torch.inference_mode(False), torch.no_grad():
                return self.step(metrics)
        self._raise_for_on_step()
        trainer, position = self.trainer, self.position
        # Only the body holds on to the batch from here on.
        seen_id = position.computed_pass().batch_id
        batch_id, position.open_pass = position.computed_pass().in_log, None
        if self.link.whereabouts is not None:
            self.link.whereabouts.note_step()
        commit, has_committed, self._is_in_step = None, False, True
        metrics = self.shared_evaluation.with_total(metrics)
        try:
            self._entry.end_pass()
            trainer.overlap.end_pass()
            self._feed.end_pass()
            self._extra.end_pass()
            self.checks.after_pass(position.step)
            trainer.state.masters.attach()
            trainer.state.resume_points.sizes.end_pass(is_warmup=batch_id is None)
            match self._stage:
                case Stage.COMPUTE:
                    assert batch_id is not None
                    self.checks.check_rows(metrics.stats, seen_id, position.batch_group)
                    self._extra.note_sound(position.log_step, batch_id)
                    has_committed = self._hand_in(metrics) and self._tasks.await_commit()
                    commit = None if has_committed else self._take_over_in_this_pass()
                case Stage.DELIVER_COMMIT:
                    trainer.drop_gradient()
                    has_committed = self._tasks.await_commit()
                case Stage.WARM_UP:
                    self._warmup.end_pass(metrics)
                case Stage.TAKE_OVER:
                    trainer.drop_gradient()
                    commit = self._takeover.deliver()
                case _:
                    trainer.drop_gradient()
        finally:
            trainer.return_to_loop()
        self._is_in_step = False
        self._raise_for_on_step()
        modes = trainer.modes_after_step(has_committed=has_committed)
        self.checks.after_step(
            modes.of_state, is_warmup=batch_id is None, has_committed=has_committed
        )
        self._entry.after_step(modes)
        commit = trainer.commit if has_committed else commit
        return commit and self.shared_evaluation.after_commit(commit)

    def _raise_for_on_step(self) -> None:
        """What it has raised after a SIGTERM leads from here to `_stay_for_last_save`."""
        if (error := self.trainer.update.hook.put_off) and self._stage is Stage.COMPUTE:
            raise error

    def _hand_in(self, metrics: Metrics) -> bool:
        """Answers the `Compute` task, unless a check asks for the pass again."""
        feed, checks = self._feed, self.checks
        check_time = CheckTime(self.link.host, self.trainer.state.device)
        feed.later_loads.refuse_edits()
        for_stream = feed.floats_for_stream()
        with checks.halting(), span("checks"):
            result = self.trainer.finish(metrics, for_stream, checks.may_ask_again)
            check_time.mark()
            try:
                request = None if result is None else checks.after_gradient(result)
            except GroupBroken:
                result = request = None
        self.crashes.on_device = None
        if result is None or result.summary is None:
            self.position.may_hold_garbage = True
            self._answer(Done.Failed())
            return True
        # No warm-up shows that a statistic repeats. It may be a coarse clock.
        extras_may_differ = checks.extras_may_differ or self.trainer.floats.metrics.has_stats
        extras = (result.loss or 0.0, result.buffers_norm) if checks.have_extras_repeated else None
        summary = *result.summary, extras, extras_may_differ, checks.may_be_noisy
        done = Done.Computed(
            summary,
            result.digest,
            result.loss,
            feed.ended_in,
            feed.samples,
            result.divisor,
            feed.has_last_batch,
            result.tokens,
        )
        checks.before_answer(done, self.position.step)
        self.position.may_hold_garbage = False
        if request is not None:
            self._stage = Stage.RECOMPUTE
            return False
        check_time.report()
        self._answer(feed.failure or done)
        return True

    def _answer(self, done: Done) -> None:
        """For the task that has led to this stage."""
        self._held.close()
        if not isinstance(done, Done.Deferred | Done.Repeated):
            self.follow_up.report()  # The others must not wait for a pass that cannot begin.
        if self.trainer.sharding is not None:
            self.trainer.sharding.end_task()
        else:
            has_raised = isinstance(done, Done.Raised | Done.SourceDown)
            self._tasks.raised_in = self.position.log_step if has_raised else None
        self.link.host.answer(done)

    # The stages that are no part of a usual step.

    def _join(self, connect: Connect) -> None:
        source = self._feed.source
        connection, self._tasks.waiting = self.link.connect(connect, self._warmup.facts)
        is_usual = not source.has_replaced_warmup_batch
        self.checks.after_joining(connection.store.store, has_usual_warmup_batch=is_usual)
        self.trainer.connect(connection.host)
        self.follow_up.connect(connection.host)
        self.link.open(connection, source, self._warmup.optimizer_state)
        self.crashes.is_at_work = True
        # A spare's workers keep an edit that is taken back before it gets a slot.
        self._feed.later_loads.refuse_edits()
        launcher.report("warm")
        if (group := self.trainer.setup.group) is not None:
            group.note_warm()

    def _resume_warmup(self, slot: Task.Prepare) -> None:
        self._stage, self._tasks.waiting = Stage.WARM_UP, slot
        # The task's own deadline leaves no time for passes.
        self._held.enter_context(self.link.reporting("user_code"))
        self._held.enter_context(self._warmup)
        self._warmup.resume_for(slot)

    def _deliver_commit(self, task: Task.Apply) -> Pass | None:
        self._stage, self._tasks.waiting, self._tasks.raised_in = Stage.DELIVER_COMMIT, task, None
        if (batch_id := self._feed.own_batch(task.step)) is None:
            return None
        self._held.enter_context(self.link.in_user_code())
        return self._feed.load_again(batch_id)

    def _meet(self, task: Task.Rendezvous) -> Pass | None:
        assert self._meeting is not None
        self._stage, self.position.script_step = Stage.MEET, None
        if not self._meeting.begin(task.members, self._held):
            return None
        return self._feed.warmup_pass()._replace(step=1, log_step=1)

    def _end_meeting(self) -> None:
        assert self._meeting is not None and isinstance(self._task, Task.Rendezvous)
        self._meeting.end()
        self._stage, self.position.assigned_group = Stage.IDLE, self._task.members.group
        self._feed.prepare_stream()
        self._answer(Done.Rendezvous())

    def _take_over(self, step: int, unused_steps: int) -> Pass | None:
        self._stage = Stage.TAKE_OVER
        takes_pass = self._takeover.begin(step, unused_steps, self._held)
        return self._extra.pass_for(step - unused_steps, step) if takes_pass else None

    def _take_over_in_this_pass(self) -> Commit | None:
        """A replay ends with each group's own pass of its last step, to compare with the log.

        That step's owner is gone, and its heir's body is then where a further pass would lead it.
        """
        task, trainer = self._task, self.trainer
        assert isinstance(task, Task.Compute)
        is_applied = trainer.commit is not None and trainer.commit.log_step == task.step
        is_own_again = task.is_check and task.group == task.members.group
        if (
            not (is_applied and is_own_again)
            or self.follow_up.on_takeover
            or trainer.update.hook.put_off
        ):
            return None
        repeat = self._tasks.serve()
        if not (isinstance(repeat, Task.Repeat) and repeat.step == task.step):
            return None
        self._stage, self._task, self._tasks.waiting = Stage.TAKE_OVER, repeat, None
        is_owed = self._takeover.begin(repeat.step, repeat.unused_steps, self._held)
        return self._takeover.deliver() if is_owed else None

    def _rehearse_for_evaluation(self, task: Task.Compute) -> Pass | None:
        updates, sharding = task.step - task.unused_steps - 1, self.trainer.sharding
        if self._entry.step == updates or not self.shared_evaluation.is_planned_after(updates):
            return None
        with suppress(GroupBroken):  # The task then fails at its next collective.
            is_agreed = sharding is None or sharding.agrees_on(task)
            if is_agreed and not self.shared_evaluation.is_known(task.step - 1):
                return self._rehearse(task, updates, task.step - 1)
        return None

    def _rehearse(self, task: Task, step: int, log_step: int) -> Pass:
        """The task is begun again afterwards."""
        this = self._extra.pass_for(step, log_step, task)
        self._stage, self._tasks.waiting, self.position.script_step = Stage.REHEARSE, task, None
        self._held.enter_context(self.link.in_user_code(0))
        return this

    def _end_takeover(self) -> None:
        self._end_stage()
        is_finished = self._takeover.end()
        if not isinstance(self._task, Task.End):
            return self._answer(Done.Repeated() if is_finished else Done.Failed())
        if not is_finished:
            raise RunExit(ExitReason.NO_FINAL_WEIGHTS)
        if self.trainer.sharding is not None:
            self.trainer.sharding.end_task()
        self._finish(self._task)

    def _end_run(self, end: Task.End) -> Pass | None:
        assert end.step is not None
        sharding, unused = self.trainer.sharding, self.position.unused_steps
        if sharding is not None and not sharding.group.all_finished(end.step):
            raise RunExit(ExitReason.NO_FINAL_WEIGHTS)
        if end.is_owed and end.is_main_group and self.follow_up.covers_last_step:
            unused = unused if end.final_updates is None else end.step - end.final_updates
            return self._take_over(end.step, unused)
        updates = end.step - unused if end.final_updates is None else end.final_updates
        if self._entry.step < updates and self.follow_up.covers_last_step:
            try:
                return self._rehearse(end, updates, end.step)
            except GroupBroken:
                raise RunExit(ExitReason.NO_FINAL_WEIGHTS) from None
        self._finish(end)
        return None

    def _finish(self, end: Task.End) -> None:
        self._feed.report_unread(end.step or 0)
        self._stage, self.crashes.is_at_work = Stage.ENDED, False
        launcher.report({"finished": self.position.assigned_group or 0})
        signals.watch_code_after_loop(is_finished=end.final_updates is not None)

    def stop(self) -> None:
        """`Run.stop`."""
        step, group = self.position.script_step, self.trainer.setup.group
        if step is None or self.link.connection is None:
            return
        signals.note_stop()
        self.follow_up.goes_on = False
        if self.position.may_hold_garbage and group is not None:
            group.router.check()
        with self.link.in_user_code():
            if end := ask_to_finish(self.link.host, step):
                self._tasks.leave_unless_finished(end)

    def _stay_for_last_save(self) -> None:
        """The body may raise or exit because of a SIGTERM, on all hosts at once.

        A run that outlives its notice trains on, and would then wait for this host's pass for good.
        """
        if not (has_caught_sigterm() and self._stage is Stage.COMPUTE) or self._is_in_step:
            return
        # The script is ending already, for a reason of its own.
        with suppress(BaseException):
            assert self.trainer.slot is not None
            killed_at = time.monotonic() + self.trainer.slot.notice_s
            is_asked_for_pass = self.position.open_pass is not None
            while is_asked_for_pass or isinstance(self._tasks.serve(), Task.Compute | Task.Repeat):
                with self.link.snapshots.script_waiting(nullcontext):
                    while not self.link.host.cancelled():
                        if time.monotonic() > killed_at:
                            return
                        time.sleep(_CANCEL_POLL_S)
                self._tasks.waiting, is_asked_for_pass = None, False
                self.link.host.answer(Done.Failed())

    def _close(self) -> None:
        self._stage = Stage.ENDED
        self.crashes.has_tripped_assert()
        self.link.stop_watching()
        # Workers that were forked after this host joined have copies of its sockets.
        self._feed.close()
        self.link.close()
        self.checks.close()
        self.trainer.close()

    # Exceptions.

    def recovery_from(self, error: BaseException) -> Callable[[], None] | None:
        """For an exception of the body's. `None` if it must end the process.

        Call the result once the exception has been let go of, since its frames hold activations.
        """
        this, sharding = self.position.open_pass, self.trainer.sharding
        self.follow_up.fail(error)
        # Other ranks would be left waiting in a collective, so only a lone rank can go on.
        is_ours = isinstance(error, SparelineError | GroupBroken)
        blamed = this if sharding is None and not is_ours else None
        if self.crashes.has_tripped_assert():
            pass  # A group that checked the batch would die too.
        elif self.checks.expects(error):
            return self._drop_pass
        elif self._stage is Stage.WARM_UP:
            # This is a part of set-up, which only new processes repeat after a rank is lost.
            if blamed is not None and self._warmup.tries_again_after(error):
                return self._drop_pass
        elif sharding is not None and sharding.is_caused_by_a_lost_rank(error):
            return partial(self._discard_pass, Done.Failed())
        elif has_caught_sigterm():
            pass  # The signal may have ended a process that the pass needs, so the batch is sound.
        elif blamed is not None and blamed.in_log is not None:
            report_bad_batch("the step", blamed.in_log, error)
            return partial(self._discard_pass, Done.Raised())
        elif blamed is not None and self._stage is Stage.REHEARSE:
            _log.warning("an extra pass for step %d has raised %r", self.position.step, error)
            return self._drop_pass
        self.crashes.escaping = error
        return None

    def _survives_in_stage(self, error: BaseException) -> bool:
        """For an exception outside the body. The task fails if a lost rank has caused it."""
        sharding = self.trainer.sharding
        if self._stage is Stage.MEET and isinstance(error, GroupBroken):
            assert self._meeting is not None
            self._stage = Stage.IDLE
            self._answer(self._meeting.explain_failure())
            return True
        if self._stage is Stage.TAKE_OVER:
            self._held.close()
            self.follow_up.fail(error)
            if sharding is not None and sharding.is_caused_by_a_lost_rank(error):
                self._discard_pass(Done.Failed())
                return True
        return False

    def _drop_pass(self) -> None:
        self.position.open_pass = None
        self.checks.close()
        self._entry.discard()
        self.trainer.clear()

    def _discard_pass(self, answer: Done) -> None:
        """The task gets this answer, unless its gradient has been handed in or is not needed."""
        is_unanswered = self._stage is Stage.COMPUTE and self.position.open_pass is not None
        self.position.open_pass = None
        self.checks.close()
        if self.trainer.sharding is not None:
            self.trainer.sharding.discard_pass()
        self._entry.discard()
        self.trainer.clear()
        if is_unanswered:
            self._feed.later_loads.refuse_edits()
            self._answer(answer)
