"""Tells the launcher while a script that holds on to its iterator is outside its loop.

A `break` does not close such an iterator, and the script then looks like one that hangs between two
steps. A launcher kills those at the run's end, and this one may be writing the model. The script
may also be between two loops over the same batches, so it is judged only when it exits.
"""

import inspect
import sys
import threading
from collections.abc import Iterator
from functools import lru_cache
from types import CodeType, FrameType

from spareline import launcher
from spareline.training.syntax import lines_of_loop

# Much less than a launcher gives a host that lacks the last step.
_POLL_S = 0.25

_lines_of_loop = lru_cache(maxsize=256)(lines_of_loop)


class Whereabouts:
    def __init__(self) -> None:
        #: The thread that got the latest batch, and the loops that it was in.
        self._latest: tuple[int, list[tuple[CodeType, range]]] | None = None
        self._is_closed = threading.Event()

    def note_batch(self) -> None:
        loops = [(code, _lines_of_loop(code, line)) for code, line in _places(sys._getframe(1))]
        is_first = self._latest is None
        self._latest = threading.get_ident(), [it for it in loops if it[1]]
        if is_first:
            threading.Thread(target=self._watch, name="whereabouts", daemon=True).start()

    def close(self) -> None:
        self._is_closed.set()

    def _watch(self) -> None:
        had_left = False
        while not self._is_closed.wait(_POLL_S):
            if self._has_left() != had_left:
                had_left = not had_left
                launcher.report("left" if had_left else "returned")

    def _has_left(self) -> bool:
        assert self._latest is not None
        thread, loops = self._latest
        places = _places(sys._current_frames().get(thread))
        return bool(loops) and not any(
            code is it and line in lines for code, line in places for it, lines in loops
        )


def _places(frame: FrameType | None) -> Iterator[tuple[CodeType, int]]:
    """Generators only pass the batches on."""
    while frame is not None:
        if not frame.f_code.co_flags & inspect.CO_GENERATOR:
            yield frame.f_code, frame.f_lineno
        frame = frame.f_back
