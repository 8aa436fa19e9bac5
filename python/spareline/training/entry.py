"""The one way into the loop's body. A pass gets a step, a batch of that step, and its modes.

    begin          the body is about to get the batch
    end_pass       it has called `run.step`
    after_step     `run.step` returns
    end            the body has ended
    discard        it has raised, and the loop goes on

A pass that is thrown away leaves no mode behind, and neither does code that an exception has ended.
"""

from contextlib import ExitStack

import torch

from spareline.checks.observer import Observer
from spareline.data.batch import seed_everything
from spareline.data.rebuilding import symbols_preserved
from spareline.training.first_values import FirstValues
from spareline.training.modes import Noted
from spareline.training.position import Pass, Position
from spareline.training.trainer import Trainer


class Entry:
    """Build it when the loop begins."""

    def __init__(self, trainer: Trainer, position: Position, checks: Observer) -> None:
        self._modes, self._position, self._checks = trainer.modes, position, checks
        self._first_values = FirstValues(trainer.state.attributes, trainer.setup.state.values())
        #: Those of step 1, with the set-up that the first pass has done.
        self._first_modes = self._modes.note()
        self._is_first_pass = True
        #: The step of the latest pass. What the body sets in each pass is as in that step.
        self.step = 1
        #: The modes to return to when the body ends, and if it raises.
        self._at_end: Noted | None = None
        self._on_error: Noted | None = None
        self._began_with_autograd = True
        #: What lasts until `run.step`, and until the end of the body.
        self._in_pass, self._in_body = ExitStack(), ExitStack()
        #: Undoes writes to what the batch shares with its source.
        self._batch_writes = ExitStack()

    def begin(self, this: Pass, *, has_joined: bool, is_as_new: bool) -> None:
        """With `is_as_new`, the pass goes as a new process's first one does."""
        position, modes, is_real = self._position, self._modes, this.in_log is not None
        # Set-up is kept, but later warm-up passes stand for another step than the coming one.
        self._at_end = modes.note() if has_joined and not is_real else None
        if this.step is not None:
            self._in_body.enter_context(position.in_step(this.step, this.log_step))
        self.step = position.step
        at_start = self._checks.before_pass(self.step, is_warmup=not is_real, has_joined=has_joined)
        if is_as_new:
            at_start = None
            modes.return_to(self._first_modes)
            self._in_pass.enter_context(self._first_values.lent())
            self._in_pass.enter_context(self._checks.as_in_first_pass())
        # A switch that the script makes only once must outlast its pass.
        is_undone = is_real and not self._checks.may_switch_once()
        self._on_error = modes.note(at_start) if is_undone else None
        self._began_with_autograd = torch.is_grad_enabled()
        self._batch_writes.enter_context(symbols_preserved())
        seed_everything(this.batch_id.seed if this.seed is None else this.seed)

    def end_pass(self) -> None:
        self._batch_writes.close()
        if self._is_first_pass:
            self._is_first_pass, has_autograd = False, self._first_modes.has_autograd
            self._first_modes = self._modes.note()._replace(has_autograd=has_autograd)
        if self._at_end is not None:
            self._in_pass.close()
        self._on_error = None

    def after_step(self, modes: Noted) -> None:
        # The script may call `run.step` in a `no_grad` block, which an exception would leave.
        self._on_error = modes._replace(has_autograd=self._began_with_autograd)

    def end(self) -> None:
        if self._at_end is not None:
            self._in_pass.close()
            self._in_body.close()
            self._modes.return_to(self._at_end)
        self._at_end = self._on_error = None

    def discard(self) -> None:
        self._batch_writes.close()
        self._at_end = self._at_end or self._on_error
        self.end()
