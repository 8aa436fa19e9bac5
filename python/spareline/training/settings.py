"""Which settings hold in a step, if the run has been resumed with new ones."""

from collections.abc import Callable, Sequence
from contextlib import ExitStack

from spareline._native import Task
from spareline.state.settings import Facts, SettingsHistory
from spareline.state.state import State
from spareline.training.update import Update


class StepSettings:
    def __init__(self, state: State, update: Update, loaded_updates: Callable[[], int]) -> None:
        self._state, self._update, self._loaded_updates = state, update, loaded_updates
        #: Those of this script. The state follows them from the step that the log names.
        self.own = state.settings
        self.history = SettingsHistory(self.own)
        #: Holds the values of new settings, in a pass of the first step that has them.
        self.lent = ExitStack()

    def note_own(self) -> None:
        """The state has just recorded them."""
        self.own = self._state.settings
        self.note_earlier(())

    def note_earlier(
        self, earlier: Sequence[tuple[int, Facts]], optional: Sequence[str] | None = None
    ) -> None:
        """Each version that the log has, with its last step, and the present `optional` names."""
        own = self.own if optional is None else self.own.with_only(optional)
        self.history = SettingsHistory(own, earlier)

    def are_new_in(self, log_step: int) -> bool:
        return self.history.of_step(log_step).version != self._state.settings.version

    def lend_to_pass(self, task: Task.Compute) -> None:
        """The state takes on new settings in the update, but they are the pass's too."""
        if self.are_new_in(task.step):
            new, updates = self.history.of_step(task.step), self._updates_before(task)
            self.lent.enter_context(self._update.lending_settings(new, updates))

    def before_update(self, task: Task.Apply) -> None:
        if self.are_new_in(task.step):
            new = self.history.of_step(task.step)
            self._update.change_settings(new, self._updates_before(task))

    def _updates_before(self, task: Task.Compute | Task.Apply) -> int:
        """The schedulers are replayed from where the script has put them, perhaps by loading."""
        return max(0, task.step - task.unused_steps - 1 - self._loaded_updates())
