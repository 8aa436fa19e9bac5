"""Sets Lightning's counters from a step's number, which is all that a host that joins knows."""

import math
import sys
from dataclasses import fields
from typing import Any


class Position:
    def __init__(self, trainer: Any) -> None:
        self._fit, self._loop = trainer.fit_loop, trainer.fit_loop.epoch_loop
        self._accumulation: int = trainer.accumulate_grad_batches
        batches = trainer.num_training_batches
        is_endless = batches == math.inf
        self.steps_per_epoch: int = sys.maxsize if is_endless else batches // self._accumulation

    def epoch_of(self, step: int) -> int:
        return (step - 1) // self.steps_per_epoch

    def ends_epoch(self, step: int) -> bool:
        return step % self.steps_per_epoch == 0

    def before_epoch(self, epoch: int) -> None:
        self.before_step(epoch * self.steps_per_epoch + 1)
        _set(self._fit.epoch_progress, epoch, epoch)

    def before_step(self, step: int) -> None:
        epoch, within = divmod(step - 1, self.steps_per_epoch)
        batches = self._loop.batch_progress
        _set(self._fit.epoch_progress, epoch, epoch, begun=1)
        self.before_batch(step, 0)
        _set(self._optimizer_steps, step - 1, within)
        batches.is_last_batch = False
        self._loop._batches_that_stepped = step - 1

    def before_batch(self, step: int, nth: int) -> None:
        """Between two micro-batches of a step."""
        total, within = step - 1, (step - 1) % self.steps_per_epoch
        _set(self._loop.batch_progress, *(it * self._accumulation + nth for it in (total, within)))

    def before_update(self, step: int) -> None:
        """The step's last micro-batch has its gradient, and the optimizer is about to step."""
        self.before_step(step)
        within, batches = (step - 1) % self.steps_per_epoch, self._loop.batch_progress
        total, current = step * self._accumulation - 1, (within + 1) * self._accumulation - 1
        _set(batches, total, current, begun=1)
        _set(self._optimizer_steps, step - 1, within, begun=1)
        batches.is_last_batch = self.ends_epoch(step)

    def after_update(self, step: int) -> None:
        self.before_update(step)
        self._optimizer_steps.increment_completed()

    def after_batch(self, step: int) -> None:
        self.after_update(step)
        self._loop.batch_progress.increment_processed()
        self._loop.batch_progress.increment_completed()

    def after_training(self, step: int) -> None:
        self.after_batch(step)
        self._loop._batches_that_stepped = step
        epochs = self.epoch_of(step) + 1
        _set(self._fit.epoch_progress, epochs, epochs)

    @property
    def _optimizer_steps(self) -> Any:
        return self._loop.automatic_optimization.optim_progress.optimizer.step


def _set(progress: Any, total: int, current: int, *, begun: int = 0) -> None:
    """Notes that this many are complete, overall and in this epoch, and `begun` more under way."""
    for tracker, count in ((progress.total, total), (progress.current, current)):
        for field in fields(tracker):
            setattr(tracker, field.name, count + begun * (field.name in ("ready", "started")))
