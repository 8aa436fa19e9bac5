"""Answers `run.is_main` inside `on_step`, so that no process has to call that hook twice.

Two groups besides the main one are a step's *deputies*. A deputy waits at its hook's first question
until the main group has left its own hook, and then gets False. If the main group is lost before,
a deputy gets True, and so does the work with all that its own call has computed so far.
"""

import logging
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from spareline._native import Task
from spareline.process import launcher
from spareline.training.follow_up import FollowUp
from spareline.training.link import Link
from spareline.training.trainer import Trainer

_LOST = (
    "no group is known to have finished on_step of step {step}, which has read run.is_main; "
    "unless its former main group still does, the job will fail at its end\n"
    "hint: pin a checkpoint near that step, and export from it"
)

_log = logging.getLogger(__name__)


class Deputy:
    def __init__(self, trainer: Trainer, link: Link, follow_up: FollowUp) -> None:
        self._trainer, self._link, self._follow_up = trainer, link, follow_up
        self._hook = trainer.update.hook
        self._hook.on_left = self._report
        #: The step that is being applied to a whole state, by its number in the log.
        self._step: int | None = None
        #: Lasts from a deputy's True to the end of its update.
        self._acting = ExitStack()

    @contextmanager
    def applying(self, task: Task.Apply, *, is_for_body: bool) -> Iterator[None]:
        """The other ranks of a sharded model may not have asked, so there the answer ends here."""
        self._step = task.step if task.whole else None
        try:
            with self._acting:
                yield
        finally:
            self._step = None
        is_acting = self._trainer.is_main_group and not task.is_first_participant
        if is_acting and not (is_for_body and self._trainer.sharding is None):
            self._trainer.is_main_group = False
            self._follow_up.abandon()

    def ask(self) -> None:
        """The script asks whether this is the main group."""
        step, trainer = self._step, self._trainer
        is_open = self._hook.note_question() and not trainer.is_main_group
        if is_open and step is not None and self._link.host.await_turn(step):
            trainer.is_main_group = True
            self._follow_up.begin(step)
            self._follow_up.is_costly = True
            self._acting.enter_context(self._link.in_user_code(0))

    def _report(self) -> None:
        if self._step is not None:
            self._link.host.report_hook(self._step, self._trainer.is_main_group)

    def name_lost_work(self, step: int, updates: int) -> None:
        """For a step that this group is given again. Only a deputy could have done its hook."""
        host, has_asked = self._link.host, self._trainer.figures_of(step).get("asked_for_main")
        if has_asked and self._trainer.setup.on_step and not host.is_hook_finished(step):
            _log.warning(text := _LOST.format(step=updates))
            launcher.report({"warning": text})
            if host.has_ended():
                launcher.report({"lost_work": updates})
            else:
                host.report_lost_hook(step)
