"""What the script does after a step, as a host sees it: logging, an evaluation or a save.

The run's log counts that work as *owed* until the step's *owner*, its main group, has finished it.
If the owner is lost before, no further step commits until another group has had the step again.
That leaves out `on_step`, which `deputy` covers.
"""

import time
from collections.abc import Callable
from contextlib import suppress

import torch

from spareline._native import Host, Task, has_caught_sigterm
from spareline.errors import GroupBroken
from spareline.process import launcher
from spareline.training.trainer import Trainer

#: The other groups wait this long for that work without a `run.evaluating()`. Its time belongs to
#: the role, so no eviction or swap would save it.
_GRACE_S = 10.0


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
        #: When the grace of the present step ends.
        self._grace_ends_at: float | None = None

    def connect(self, host: Host) -> None:
        self._host = host
        host.report_script(self.on_takeover is not None, self._trainer.setup.on_step is not None)

    def defers(self, task: Task.Compute) -> bool:
        """Whether to hand the task back. The host repeats it once the owner has finished."""
        updates = task.step - task.unused_steps - 1
        is_first, self._deferred = task.step != self._deferred, task.step
        return is_first and updates > 0 and self.waits_after(updates)

    def is_main_group(self) -> bool:
        """The script asks this, so such work may follow."""
        if self._begun is not None and self._host is not None:
            self._grace_ends_at = self._grace_ends_at or time.monotonic() + _GRACE_S
            self._host.excuse_script(self._grace_ends_at - time.monotonic())
        return self._trainer.is_main_group

    def begin(self, step: int) -> None:
        self._begun, self.is_costly, self._failed_block = step, False, None
        self.goes_on = False

    def abandon(self) -> None:
        """The work is still owed."""
        self._leave_work()

    def _leave_work(self) -> int | None:
        if self._grace_ends_at is not None and self._host is not None:
            self._grace_ends_at = None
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
