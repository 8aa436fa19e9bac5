"""Where the script is in the run. The loop moves it on, and the other parts read it."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, NamedTuple

from spareline._native import Task
from spareline.data.batch import BatchId
from spareline.errors import ExitReason, RunExit, refusal
from spareline.process import launcher


class Pass(NamedTuple):
    """One run of the loop's body."""

    batch: Any
    #: As the script sees it. The log counts this run's batches from 0, and the script may count on
    #: from the run's origin.
    batch_id: BatchId
    #: The same batch as the log names it. `None` in a warm-up pass, which is thrown away.
    in_log: BatchId | None = None
    #: For the random generators, in place of the batch's own.
    seed: int | None = None
    #: `Run.current_step` and `Run.current_log_step`, if it stands for another step than the loop's.
    step: int | None = None
    log_step: int | None = None


@dataclass
class Position:
    #: `Run.current_step`, `Run.current_log_step` and `Run.group`.
    step: int = 1
    log_step: int = 1
    group: int | None = None
    #: `Run.batch_group`.
    batch_group: int = 0
    #: The group that this host will compute in next, as far as it has been told.
    assigned_group: int | None = None
    #: By how much the log's numbers exceed those of the updates, as far as this host knows.
    unused_steps: int = 0
    #: The script names no end, so an operator's stop is its end.
    is_endless: bool = False
    #: The pass that the body is computing, until it calls `step`.
    open_pass: Pass | None = None
    #: The step that the script is working on, as far as `stop` is concerned. `None` while the
    #: script's code runs on a state that is not the run's: in a warm-up pass or a resync.
    script_step: int | None = None
    #: Whether the script's tensors may come from collectives that nobody has checked.
    may_hold_garbage: bool = False

    def computed_pass(self) -> Pass:
        if self.open_pass is None:
            raise refusal(
                "no batch is being computed",
                "call run.step() once for each batch, after all backward passes",
            )
        return self.open_pass

    @contextmanager
    def in_step(self, step: int, log_step: int | None = None) -> Iterator[None]:
        """For code of the script's that works on another step than the loop."""
        usual = self.step, self.log_step
        self.step, self.log_step = step, log_step or self.log_step
        try:
            yield
        finally:
            self.step, self.log_step = usual

    def leave_unless_finished(self, end: Task.End, last_step: int | None) -> None:
        """The code after the loop would take stale or half-trained weights for the result."""
        launcher.report("released" if end.step is None else "dismissed")
        if end.step is None:
            raise RunExit(ExitReason.RELEASED)
        if end.final_updates is not None:
            self.step, self.log_step = end.final_updates, end.step
            return
        is_at_last_step = last_step is not None and end.step - self.unused_steps >= last_step
        is_its_end = end.is_finished or (self.is_endless and not end.is_preempted)
        if not (is_its_end or (is_at_last_step and not end.has_final_state)):
            raise RunExit(ExitReason.STOPPED_EARLY)
        if not end.has_final_state:
            raise RunExit(ExitReason.NO_FINAL_WEIGHTS)
        if self.log_step > end.step:  # The stop has thrown that pass away.
            self.step -= self.log_step - end.step
            self.log_step = end.step
