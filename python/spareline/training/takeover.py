"""Does what follows a step whose owner was lost. `follow_up` says when that is owed."""

from contextlib import ExitStack

from spareline.training.deputy import Deputy
from spareline.training.evaluation import Evaluations
from spareline.training.follow_up import FollowUp
from spareline.training.link import Link
from spareline.training.position import Position
from spareline.training.trainer import Trainer
from spareline.training.update import Commit


class Takeover:
    def __init__(
        self,
        trainer: Trainer,
        position: Position,
        link: Link,
        follow_up: FollowUp,
        evaluations: Evaluations,
        deputy: Deputy,
    ) -> None:
        self._trainer, self._position, self._link = trainer, position, link
        self._follow_up, self._evaluations, self._deputy = follow_up, evaluations, deputy
        #: The step by its number in the log.
        self._step = 0
        self._commit: Commit | None = None

    def begin(self, step: int, unused_steps: int, during_pass: ExitStack) -> bool:
        """Returns whether it takes a pass, which only leads the body to the code after `step`."""
        trainer, position, follow_up = self._trainer, self._position, self._follow_up
        self._step = step
        during_pass.enter_context(trainer.modes.preserved())
        owes = follow_up.finished != step
        position.step, position.log_step = step - unused_steps, step
        trainer.is_main_group = True
        if trainer.sharding is not None:
            owes = trainer.sharding.any_rank_owes(step, owes)
        if not owes:
            return False
        follow_up.finished = 0
        trainer.clear()
        self._begin_work()
        if follow_up.on_takeover is not None:
            with self._evaluations.block("on_takeover"):
                follow_up.on_takeover()
            trainer.clear()
            follow_up.end()
            return False
        during_pass.enter_context(self._link.in_user_code(0))
        self._deputy.name_lost_work(step, position.step)
        self._commit, position.script_step = trainer.commit_of(step, position.step), None
        return True

    def deliver(self) -> Commit | None:
        """The body has called `run.step`, which returns this."""
        self._begin_work()
        return self._commit

    def end(self) -> bool:
        """Returns whether the work is finished."""
        return self._follow_up.finished == self._step

    def _begin_work(self) -> None:
        self._position.script_step = self._step
        self._follow_up.begin(self._step)
        self._follow_up.is_costly = True
