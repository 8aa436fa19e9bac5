"""What the script does after a step, as a host sees it: logging, an evaluation or a save.

The run's log counts that work as *owed* until the step's *owner*, its main group, has finished it.
If the owner is lost before, no further step commits until another group has had the step again.
"""

import logging
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext, suppress
from typing import cast

import torch

from spareline import launcher
from spareline._native import Host, SparelineError, Task, has_caught_sigterm
from spareline.errors import GroupBroken
from spareline.flags import Flags
from spareline.training.repeated_hook import Kept, RepeatedHook, Yes
from spareline.training.small_state import SmallState
from spareline.training.trainer import Trainer

#: A new main process may have to open its loggers, perhaps only at its first logging interval. So
#: in this many steps, the other groups wait this long for it without a `run.evaluating()`.
_GRACE_STEPS, _GRACE_S = 100, 10.0

_NOT_REPEATED = (
    "the main group was lost in on_step of step {step}, and a second call did not get to "
    "run.is_main, so that work is missing and the job will fail at its end\n"
    "hint: let the Commit, or numbers in Run(state=...), decide when to evaluate or save"
)

_log = logging.getLogger(__name__)


class FollowUp:
    def __init__(self, trainer: Trainer) -> None:
        self._trainer = trainer
        self._host: Host | None = None
        #: `Run.on_takeover`.
        self.on_takeover: Callable[[], object] | None = None
        #: The latest step that this process has finished as an owner, by its number in the log.
        self.finished = 0
        #: The step that it is at work on as an owner.
        self._begun: int | None = None
        #: The innermost block that has raised in that work, and whether a machine was at fault.
        self._failed_block: tuple[str, bool] | None = None
        #: Whether that work is worth a message of its own, so that a fault cannot cause a repeat.
        self.is_costly = False
        #: For a trainer: whether the pass after this many updates waits for that step's owner.
        self.waits_after: Callable[[int], bool] = lambda _: False
        self._deferred = 0
        #: For a trainer: whether the work goes on in the next pass, until that calls `report`.
        self.goes_on = False
        self._unreported: int | None = None
        #: False for a trainer that makes up for the run's last step by itself.
        self.covers_last_step = True
        #: The latest step whose `on_step` this process has run in the main group.
        self._hooked = 0
        #: Set in a repeat of `on_step`.
        self._repeat: RepeatedHook | None = None
        #: How many more steps have a grace, and when that of the present one ends.
        self._graces_left = _GRACE_STEPS
        self._grace_ends_at: float | None = None

    def connect(self, host: Host) -> None:
        self._host = host
        takes_from_late_owner = self.on_takeover is not None
        self._trainer.update.hook.may_be_repeated = not takes_from_late_owner
        host.report_script(takes_from_late_owner)

    def defers(self, task: Task.Compute) -> bool:
        """Whether to hand the task back. The host repeats it once the owner has finished."""
        updates = task.step - task.unused_steps - 1
        is_first, self._deferred = task.step != self._deferred, task.step
        return is_first and updates > 0 and self.waits_after(updates)

    def before_update(self, task: Task.Apply) -> None:
        if task.is_first_participant:
            self._hooked = task.step
            if task.is_participant:
                self.begin(task.step)

    def is_main_group(self) -> bool:
        """The script asks this, so such work may follow."""
        self._trainer.update.hook.note_question()
        self._ask_in_repeat()
        if self._begun is not None and self._graces_left and self._host is not None:
            self._grace_ends_at = self._grace_ends_at or time.monotonic() + _GRACE_S
            self._host.excuse_script(self._grace_ends_at - time.monotonic())
        if self._repeat is None or not self._trainer.is_main_group:
            return self._trainer.is_main_group
        (yes := Yes(1)).ask = self._ask_in_repeat
        return cast(bool, yes)

    def _ask_in_repeat(self) -> None:
        if self._repeat is not None:
            self._repeat.on_question()

    def begin(self, step: int) -> None:
        self._begun, self.is_costly, self._failed_block = step, False, None
        self.goes_on = False

    def abandon(self) -> None:
        """The work is still owed."""
        self._leave_work()

    def _leave_work(self) -> int | None:
        if self._grace_ends_at is not None and self._host is not None:
            self._graces_left, self._grace_ends_at = self._graces_left - 1, None
            self._host.excuse_script(0)
        step, self._begun = self._begun, None
        return step

    def end(self) -> None:
        if (step := self._leave_work()) is not None and self._host is not None:
            self.finished = self._unreported = step
            if not self.goes_on:
                self.report()

    def report(self) -> None:
        step, self._unreported = self._unreported, None
        if step is not None and self._host is not None:
            self._host.report_follow_up(step, self.is_costly)

    def note_failed_block(self, name: str, error: BaseException) -> None:
        self._failed_block = self._failed_block or (name, launcher.is_fault_of_a_machine(error))

    def fail(self, error: BaseException | None) -> None:
        """The script's own error counts as the work's end, since it would end the next owner too.

        A `for` loop shows its error only inside a block. The launcher therefore hears at once that
        the work is given up, whatever this process may say or fail to say as it ends.
        """
        sharding, device = self._trainer.sharding, self._trainer.state.device
        block, is_fault = self._failed_block or (None, False)
        is_fault |= isinstance(error, GroupBroken) or has_caught_sigterm()
        is_fault |= sharding is not None and sharding.group.is_broken_after(error)
        is_fault |= error is not None and launcher.is_fault_of_a_machine(error)
        if self._begun is not None and not is_fault:
            with suppress(RuntimeError):  # A GPU that has failed raises here.
                if device.type == "cuda":
                    torch.cuda.current_stream(device).query()
                launcher.report({"gave_up": {"step": self._begun, "block": block}})
                self.is_costly, self.goes_on = True, False
                self.end()
        self.abandon()

    def may_owe_hook(self, step: int) -> bool:
        """Whether `on_step` has asked for the main group in that step, and this was another."""
        has_asked = self._trainer.figures_of(step).get("asked_for_main", False)
        return has_asked and self._trainer.setup.on_step is not None and self._hooked != step

    def repeat_hook(self, step: int, updates: int) -> None:
        """Calls `on_step` again."""
        trainer = self._trainer
        assert trainer.setup.on_step is not None
        with closing(Kept(trainer)) as kept, trainer.updating():
            moments = [*map(SmallState.decode, trainer.figures_of(step).get("moments", ()))]
            # A rank that has only loaded the step would take another way than its mates.
            flags = Flags()
            if trainer.commit and trainer.commit.log_step == step and trainer.sharding is None:
                moments = trainer.update.hook.with_own_tensors(moments)
                flags = trainer.update.hook.flags
            repeat = RepeatedHook(trainer, kept, moments)
            try:
                with flags.hidden():
                    repeat.rewind()
                    self._repeat = repeat
                    with repeat:
                        trainer.setup.on_step(trainer.commit_of(step, updates))
            except (SparelineError, GroupBroken):
                raise
            except Exception as error:
                # The first call got further, perhaps with tensors that it has then used up.
                if repeat.has_asked or not repeat.must_ask or launcher.is_fault_of_a_machine(error):
                    raise
                _log.exception("on_step cannot run twice in step %d", updates)
            finally:
                self._repeat = None
                kept.restore()
        if repeat.must_ask and not repeat.has_asked:
            _log.warning(text := _NOT_REPEATED.format(step=updates))
            launcher.report({"warning": text})
            launcher.report({"lost_work": updates})
        self._hooked = step

    def evaluating(self) -> AbstractContextManager[None]:
        return nullcontext() if self._repeat is None else self._repeat.writable()

    @contextmanager
    def undoing_changes(self) -> Iterator[None]:
        flags = [(it, it.requires_grad) for it in self._trainer.setup.model.parameters()]
        with closing(Kept(self._trainer)) as kept:
            try:
                yield
            finally:
                for parameter, flag in flags:
                    parameter.requires_grad_(flag)
                kept.restore()

    def has_counted_twice(self) -> bool:
        """Whether this is a repeat of `on_step` whose verdicts are void."""
        return self._repeat is not None and self._repeat.has_counted_twice()
