"""What a library's trainer needs from a `Run`, beyond what a script does."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from typing import Any

from torch import Tensor

from spareline.training.applied_gradient import applied_to
from spareline.training.loop import Loop
from spareline.training.shared_evaluation import EvaluateShare
from spareline.training.undoing import undoing_changes


class Adapter:
    """For code that drives another library's trainer with a `Run`. Get it from `run.adapter`.

    A script needs none of this. The integrations use nothing else of a run but its public members.
    """

    def __init__(self, loop: Loop) -> None:
        self._loop = loop

    @property
    def is_sharded(self) -> bool:
        """Whether other ranks may wait in a collective, so that no exception can be passed over."""
        return self._loop.trainer.sharding is not None

    @property
    def state_digest(self) -> int | None:
        """A checksum of this rank's state as of the latest commit. `None` during a resync."""
        return self._loop.trainer.known.digest

    @property
    def state_bytes(self) -> int:
        """About how large the state of all of this group's ranks is."""
        trainer = self._loop.trainer
        return trainer.state.size_bytes() * (1 if trainer.slot is None else trainer.slot.ranks)

    @property
    def is_at_last_step(self) -> bool:
        """Whether `run.current_step` is the last that the script has asked for."""
        return self._loop.position.step == self._loop.trainer.last_step

    @property
    def is_main_so_far(self) -> bool:
        """`run.is_main`, but in `on_step` it does not wait to see whether the main group fails."""
        return self._loop.follow_up.is_main_group() and self._loop.trainer.setup.rank == 0

    @property
    def evaluating_depth(self) -> int:
        """How many `run.evaluating()` blocks are open."""
        return self._loop.evaluations.depth

    def watch_hooks(
        self, owners: Iterable[object], names: Iterable[str], ignored: Sequence[str] = ()
    ) -> None:
        """Names the methods through which a pass reaches the script. Call it before the loop.

        Their variables are then checked like those of a step function.

        Args:
            owners: The objects that have such methods, such as the model and the callbacks.
            names: The methods' names.
            ignored: The attributes of the model that the trainer sets for itself.
        """
        self._loop.checks.watch_hooks(owners, names, ignored)

    def divides_by_microbatches(self) -> None:
        """Says that the trainer's `divide_by` corrects no count of tokens that a script reduces."""
        self._loop.checks.warmup.may_count_tokens = False

    def counts_tokens_in(self, statistic: str) -> None:
        """Says which of the `stats` the metrics count as tokens."""
        self._loop.trainer.floats.tokens_in = statistic

    def sums_gradients(self) -> None:
        """Says that the ranks add up their gradients, and that `divide_by` allows for that."""
        self._loop.checks.warmup.may_sum_gradients = True

    def counts_experts_per_group(self, experts: int) -> None:
        """Says that the user has chosen to sum the loads of so many experts over one group only."""
        self._loop.checks.warmup.per_group.add((experts,))

    def on_every_host(self, changed: list[str]) -> AbstractContextManager[None]:
        """For hooks that the trainer also runs on a host that has missed their step.

        They may change the script's variables, whose names are added to `changed`.
        """
        return self._loop.checks.on_every_host(changed)

    def set_since(self, updates: int) -> dict[str, Any]:
        """The model's attributes that later updates have set. Each of them sets all modes."""
        return self._loop.trainer.state.attributes.set_since(updates)

    def halting(self) -> AbstractContextManager[None]:
        """For the trainer's own checks. Once this host trains, a `BadInputError` halts the run.

        Outside the block it only ends this process, and a spare would go on without the change.
        """
        return self._loop.checks.halting()

    def manage_follow_up(self, waits_after: Callable[[int], bool]) -> None:
        """For a trainer that evaluates and saves the run's last step by itself, after the loop.

        For all other steps whose main group is lost, it sets `run.on_takeover`.

        Args:
            waits_after: Given a number of updates, whether no group may begin its next pass until
                the main group has finished what follows that step, as at the end of an epoch.
        """
        self._loop.follow_up.waits_after, self._loop.follow_up.covers_last_step = waits_after, False

    def applied_gradient(self, parameter: Tensor) -> Any:
        """In `on_step`, a copy of the gradient that the update has used, or `None`."""
        return applied_to(parameter)

    def clears_gradients(self) -> None:
        """Says that the trainer's hooks expect no gradient once the optimizer has stepped."""
        self._loop.trainer.update.clears_gradients = True

    def share_evaluation(self, name: str, function: EvaluateShare) -> dict[str, Any] | None:
        """`run.evaluate` for a trainer that decides by itself when to evaluate the latest step.

        The groups that call this with the same name share the work, so one is enough. It returns
        the totals, or `None` if they are given up. So it does in a group that has been left behind,
        unless that is the main one.
        """
        return self._loop.shared_evaluation.share(name, function)

    def undoing_changes(self) -> AbstractContextManager[None]:
        """For a start hook that is called again. It copies the whole state, and puts it back."""
        return undoing_changes(self._loop.trainer)

    def leave_step_owed(self) -> None:
        """The body skips what follows the latest step, so its end must not count as that work."""
        self._loop.follow_up.abandon()

    def owe_step_until_next_pass(self) -> None:
        """What follows the latest step goes on in the next pass, up to its `settle_step`."""
        self._loop.follow_up.goes_on = not self.is_at_last_step

    def settle_step(self) -> None:
        """Lets the groups go on that `owe_step_until_next_pass` has kept waiting."""
        self._loop.follow_up.report()

    @contextmanager
    def outside_main_group(self) -> Iterator[None]:
        """Makes `run.is_main_group` false, for hooks whose step another group has recorded."""
        trainer = self._loop.trainer
        usual, trainer.is_main_group = trainer.is_main_group, False
        try:
            yield
        finally:
            trainer.is_main_group = usual

    def waited_for(self, seconds: float) -> AbstractContextManager[None]:
        """The other groups wait as for `run.evaluating(seconds)`, but nothing is undone."""
        return self._loop.link.in_user_code(seconds)

    def waited_for_only_at_work(self) -> AbstractContextManager[None]:
        """For work that another group can repeat, inside a `run.evaluating()`.

        The other groups go on once it has been silent for `late_max_s`.
        """
        return self._loop.link.waited_for_only_at_work(self._loop.evaluations.default_s)
