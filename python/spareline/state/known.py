"""What this host knows its state to be, so that any other change of it shows."""

from collections.abc import Callable

from spareline.state.digest import Pending
from spareline.state.state import State


class KnownState:
    """The digest of the state as the latest commit or resync left it."""

    def __init__(self, state: State) -> None:
        self.state = state
        #: `None` while the state is being put together, when a pass over all of it would be wasted.
        self.digest: int | None = state.digest().wait()
        self._versions = state.versions()
        #: Whether nothing has run since the vote's digest that could give a tensor other memory.
        self.is_in_place = False

    def refresh(self, digest: Callable[[], Pending] | None = None) -> int:
        """Accepts the state as it is now."""
        self.state.refresh()
        pending = (digest or self.state.digest)()
        self._versions = self.state.versions()
        self.digest = pending.wait()
        return self.digest

    def forget(self) -> None:
        self.digest, self.is_in_place = None, False

    def written(self) -> list[str]:
        """The tensors that have since had a write that autograd counts."""
        return self.state.written_since(self._versions)

    def find_changes(self) -> list[str]:
        """It reads the whole state."""
        state = self.state
        changed = state.changed_extras() + state.buffers.changed()
        if state.digest().wait() != self.digest:
            changed += self.written() or ["a tensor's .data"]
        return changed
