"""Tells the launcher what the script was doing when it raised, which decides who is blamed."""

import logging
from collections.abc import Callable

import torch

from spareline._native import has_caught_sigterm
from spareline.data.batch import BatchId
from spareline.process import launcher
from spareline.training.position import Position
from spareline.training.trainer import Trainer

_log = logging.getLogger(__name__)


class Crashes(launcher.CrashReporter):
    def __init__(
        self, trainer: Trainer, position: Position, refuse_edits: Callable[[], object]
    ) -> None:
        super().__init__(self._during, self.has_tripped_assert, refuse_edits)
        self._trainer, self._position = trainer, position
        #: Whether an exception now would say something about the script, and not about this host.
        self.is_at_work = False
        #: The batch of the latest pass, until its gradient has shown that the GPU got through it.
        self.on_device: BatchId | None = None

    def has_tripped_assert(self) -> bool:
        """Whether the pass has ruined the GPU that way or by a bad address. It tells the launcher.

        Kernels run late, so the error may come from any later call, and in other words.
        """
        batch_id, group = self.on_device, self._trainer.setup.group
        device = self._trainer.state.device
        # An aborted collective leaves garbage, on which a sound batch may trip too.
        is_broken = group is not None and (group.has_failed or group.router.failure is not None)
        if batch_id and device.type == "cuda" and not is_broken and not self.tripped:
            try:
                torch.cuda.current_stream(device).query()
            except RuntimeError as error:
                if launcher.DEVICE_ASSERT in str(error):
                    self.note_assert(launcher.in_pass(batch_id.group, batch_id.batch), error)
                elif launcher.DEVICE_CRASH.search(str(error)):
                    self.note_assert(launcher.CRASHED, error)
        return self.tripped is not None

    def _during(self) -> launcher.Activity:
        group, this = self._trainer.setup.group, self._position.open_pass
        if not self.is_at_work or (group and group.has_failed) or has_caught_sigterm():
            return None
        if this is not None:
            batch_id = this.in_log
            return None if batch_id is None else launcher.in_pass(batch_id.group, batch_id.batch)
        commit = self._trainer.commit
        return launcher.after_step(self._position.log_step if commit is None else commit.log_step)


def report_bad_batch(what: str, batch_id: BatchId, error: BaseException) -> None:
    during = launcher.in_pass(batch_id.group, batch_id.batch, is_caught=True)
    launcher.report_error(error, during, is_caught=True)
    _log.exception(
        "%s failed on batch %d of group %d, which is skipped if it fails on another machine too",
        *(what, batch_id.batch, batch_id.group),
    )
