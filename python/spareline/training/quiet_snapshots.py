"""Keeps snapshots from weights that the script has changed for a while, and will put back.

A save or a peer's resync reads the state on another thread while the script runs. SAM perturbs the
weights in every pass, and an evaluation may swap an average in. Such a snapshot fails its digest,
and so would each later one. So once one has differed from the state, snapshots are only taken while
the script waits for the run, and the script goes on only when they have ended.
"""

import logging
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from spareline._native import View
from spareline.state.state import State

_log = logging.getLogger(__name__)


class QuietSnapshots:
    def __init__(self, state: State, state_digest: Callable[[], int | None]) -> None:
        self._state, self._state_digest = state, state_digest
        self._changed = threading.Condition()
        self._must_wait = self._is_script_waiting = False
        #: The chunk that is being read, with the digest that the whole state had.
        self._reading: tuple[int, int, int | None] | None = None
        #: The same for those that have been read, each with the digest of what was read.
        self._unchecked: dict[tuple[int, int, int | None], int] = {}

    def view(self, index: int, of: int) -> View:
        """The host calls this on its thread for snapshots, and then `end`."""
        with self._changed:
            self._changed.wait_for(lambda: self._is_script_waiting or not self._must_wait)
            self._reading = index, of, self._state_digest()
        return self._state.view(index, of)

    def end(self, digest: int | None) -> None:
        with self._changed:
            if self._reading is not None and digest is not None and not self._must_wait:
                self._unchecked[self._reading] = digest
            self._reading = None
            self._changed.notify_all()

    def check(self) -> None:
        """Call it before an update, which comes only when all snapshots have ended."""
        unchecked, self._unchecked = self._unchecked, {}
        for (index, of, whole), digest in unchecked.items():
            is_current = whole is not None and whole == self._state_digest()
            if is_current and digest != self._state.chunk_digest(index, of):
                self._must_wait = True
                _log.warning(
                    "the weights differed while a save or a resync read them, as they do if the "
                    "script perturbs or swaps them, so from now on the script waits for those"
                )
                return

    @contextmanager
    def script_waiting(
        self, taking_long: Callable[[], AbstractContextManager[None]]
    ) -> Iterator[None]:
        """The other groups wait for this one inside `taking_long`."""
        self._set_waiting(True)
        yield
        self._set_waiting(False)
        if self._must_wait and self._reading is not None:
            with taking_long(), self._changed:
                self._changed.wait_for(lambda: self._reading is None)

    def close(self) -> None:
        """The host cannot close while a snapshot waits."""
        self._set_waiting(True)

    def _set_waiting(self, is_waiting: bool) -> None:
        with self._changed:
            self._is_script_waiting = is_waiting
            self._changed.notify_all()
