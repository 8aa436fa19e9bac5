"""Answers the host's tasks that need no pass: the exchange, the update, and copies of the state."""

from dataclasses import dataclass
from functools import partial

from spareline._native import Done, Task
from spareline.checks.observer import Observer
from spareline.errors import RunExit
from spareline.host import signals
from spareline.process import launcher
from spareline.training.crashes import Crashes
from spareline.training.deputy import Deputy
from spareline.training.evaluation import Evaluations
from spareline.training.feed import Feed
from spareline.training.follow_up import FollowUp
from spareline.training.link import Link
from spareline.training.position import Position
from spareline.training.spans import span
from spareline.training.trainer import Trainer
from spareline.training.warmup import WarmUp


@dataclass(eq=False)
class Tasks:
    _trainer: Trainer
    _position: Position
    _link: Link
    _checks: Observer
    _feed: Feed
    _warmup: WarmUp
    _follow_up: FollowUp
    _deputy: Deputy
    _evaluations: Evaluations
    _crashes: Crashes
    #: A task that has been taken from the host, and is to be dealt with next.
    waiting: Task | None = None
    #: The step in which this host's latest pass has raised, and so has not reached `step`.
    raised_in: int | None = None
    #: The step of the latest exchange, if that had a batch of this host's. A trial has none.
    _trained_in: int | None = None

    def serve(self, *, until_applied: bool = False) -> Task:
        """Answers tasks until one needs the loop. That one is kept waiting."""
        link, group = self._link, self._trainer.setup.group
        host, check = link.host, None if group is None else group.setup.check
        with link.snapshots.script_waiting(partial(link.reporting, "user_code")):
            while True:
                if check is not None:
                    check()
                with span("wait"):
                    task = self.waiting or host.next_task(check)
                if isinstance(task, Task.End):
                    self._follow_up.report()
                    self.leave_unless_finished(task)
                if self._needs_loop(task):
                    self.waiting = task
                    return task
                self.waiting = None
                self._carry_out(task)
                if until_applied and isinstance(task, Task.Apply) and task.whole:
                    return task

    def _carry_out(self, task: Task) -> None:
        with span(type(task).__name__.lower()):
            done = self._apply(task) if isinstance(task, Task.Apply) else self._do(task)
        self._link.host.answer(done)
        if isinstance(task, Task.Exchange) and isinstance(done, Done.Exchanged):
            self._trainer.prepare_update(task, done)

    def _needs_loop(self, task: Task) -> bool:
        if isinstance(task, Task.Apply):
            return self._is_for_body(task) and task.step == self.raised_in
        if isinstance(task, Task.Rendezvous):
            return self._trainer.sharding is not None and bool(task.members.peers)
        if isinstance(task, Task.Prepare):
            return self._warmup.has_passes_for(task)
        return isinstance(task, Task.Compute | Task.Repeat | Task.End)

    def _apply(self, task: Task.Apply) -> Done:
        position, sharding = self._position, self._trainer.sharding
        computing, outer, in_body = position.step, position.script_step, position.may_hold_garbage
        try:
            self._link.snapshots.check()
            # The script's hooks see this step, also on a host that did not compute it.
            position.step, position.unused_steps = task.step - task.unused_steps, task.unused_steps
            position.script_step = task.step if task.whole else None
            position.may_hold_garbage = sharding is not None and sharding.collective_update
            if task.is_first_participant and task.is_participant:
                self._follow_up.begin(task.step)
            as_deputy = self._deputy.applying(task, is_for_body=self._is_for_body(task))
            with self._trainer.updating(), as_deputy:
                done = self._trainer.serve(task)
            if self._trainer.update.hook.put_off or not isinstance(done, Done.Applied):
                self._follow_up.abandon()
            position.step, position.script_step = computing, position.script_step or outer
            position.may_hold_garbage = in_body or not isinstance(done, Done.Applied)
            if self._feed.stream is not None:
                self._feed.stream.end_step(position.assigned_group)
        except Exception as error:
            # The step has committed, so the run must know if no host can ever apply it.
            if launcher.may_be_a_bug_in_an_update(error):
                self._checks.after_failed_update(error)
                self._link.host.report_failed_update(task.step, launcher.summary(error))
            raise
        return done

    def _do(self, task: Task) -> Done:
        """The exchange, and the tasks by which a host gets or gives the state."""
        match task:
            case Task.Exchange():
                self._trained_in = task.roster.round[2] if task.roster.own_groups else None
                is_first_step = self._position.log_step == 1 and not self._trainer.commit
                self._checks.before_exchange(task.roster, is_first_step=is_first_step)
            case Task.Prepare():
                self._feed.take_slot(task)
            case Task.Rendezvous():
                if not task.members.peers:
                    self._check_health()
                self._position.assigned_group = task.members.group
                self._feed.prepare_stream()
            case Task.Digest():
                self._feed.prepare_stream()
        if self._feed.stream is not None and not self._feed.pass_on_resume_point(task):
            return Done.Failed()
        self._checks.before_answer(done := self._trainer.serve(task), self._position.step)
        return done

    def _check_health(self) -> None:
        if (health_check := self._trainer.setup.health_check) is not None:
            self._crashes.is_at_work = False
            with self._evaluations.block("health_check"):
                health_check()
            self._crashes.is_at_work = True

    def await_commit(self) -> bool:
        """Returns whether a step with this group's batch has been applied."""
        task = self.serve(until_applied=True)
        if isinstance(task, Task.Compute):
            self._trainer.gradients.set_aside(task.step)
        elif isinstance(task, Task.Repeat):
            self._trainer.gradients.set_aside(task.step + 1)
        return isinstance(task, Task.Apply) and self._is_for_body(task)

    def _is_for_body(self, task: Task.Apply) -> bool:
        has_part = task.step == self._trained_in or task.is_first_participant
        return task.is_participant and has_part

    def leave_unless_finished(self, end: Task.End) -> None:
        self._trainer.is_main_group = end.is_main_group
        try:
            self._position.leave_unless_finished(end, self._trainer.last_step)
        except RunExit:
            signals.raise_what_was_put_off()
            if error := self._trainer.update.hook.put_off:
                raise error from None
            raise
