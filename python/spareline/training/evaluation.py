"""The blocks in which a script evaluates or saves, while the other groups wait."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext

from spareline.host.connection import await_sum
from spareline.training.crashes import Crashes
from spareline.training.follow_up import FollowUp
from spareline.training.link import Link
from spareline.training.trainer import Trainer


class Evaluations:
    def __init__(self, trainer: Trainer, link: Link, follow_up: FollowUp, crashes: Crashes) -> None:
        self._trainer, self._link = trainer, link
        self._follow_up, self._crashes = follow_up, crashes
        #: The `seconds` of a block of the main group that declares none.
        self.default_s = 0.0
        #: How many blocks the script is in.
        self.depth = 0

    def block(self, name: str, seconds: float = 0.0) -> AbstractContextManager[None]:
        """`Run.evaluating`. The leader counts the exceptions of each name."""
        seconds = seconds or (self.default_s if self._follow_up.is_main_group() else 0)
        return self._block(name, seconds)

    @contextmanager
    def _block(self, name: str, seconds: float) -> Iterator[None]:
        trainer, group = self._trainer, self._trainer.setup.group
        with (
            trainer.state.buffers.preserved(),
            trainer.overlap.outside_pass(),
            self._link.in_user_code(seconds),
            nullcontext() if group is None else group.router.evaluating(),
        ):
            # A blackout must not undo the weights that the block is about to export or to judge.
            if self.depth == 0 and self._link.connection is not None:
                await_sum(self._link.host)
            self.depth += 1
            self._follow_up.is_costly = True
            modes = trainer.modes.note()
            try:
                yield
            except BaseException as error:
                trainer.modes.return_to(modes)
                self._follow_up.note_failed_block(name, error)
                if isinstance(error, Exception) and self._follow_up.is_main_group():
                    self._crashes.failed_block = self._crashes.failed_block or name
                raise
            finally:
                self.depth -= 1
        if self._follow_up.is_main_group() and trainer.setup.rank == 0:
            self._crashes.note_evaluated(name)
