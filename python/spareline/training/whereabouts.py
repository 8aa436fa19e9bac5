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
from typing import NamedTuple

from spareline.checks.syntax import lines_of_loops
from spareline.process import launcher
from spareline.source import script

# Much less than a launcher gives a host that lacks the last step.
_POLL_S = 0.25

_lines_of_loops = lru_cache(maxsize=256)(lines_of_loops)


class _Place(NamedTuple):
    code: CodeType
    line: int
    module: str | None


class Whereabouts:
    def __init__(self) -> None:
        #: The thread that got the latest batch, and where it was.
        self._latest: tuple[int, list[_Place]] | None = None
        #: Where the script last called `step`.
        self._step: list[_Place] = []
        self._is_closed = threading.Event()

    def note_step(self) -> None:
        self._step = list(_places(sys._getframe(1)))

    def note_batch(self) -> None:
        is_first = self._latest is None
        self._latest = threading.get_ident(), list(_places(sys._getframe(1)))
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
        thread, batch = self._latest
        loops = [(it, lines) for it in batch for lines in _lines_of_loops(it.code, it.line)]
        # A `break` leaves the innermost loop that both takes the batches and steps. A trainer's
        # loops all count as one, because it runs the script's hooks between them.
        inner = next((it for it in loops if _is_inside(self._step, *it)), None)
        if inner is not None and script.is_scripts_own(inner[0].module):
            loops = [inner]
        places = list(_places(sys._current_frames().get(thread)))
        return bool(loops) and not any(_is_inside(places, *it) for it in loops)


def _is_inside(places: list[_Place], around: _Place, lines: range) -> bool:
    return any(it.code is around.code and it.line in lines for it in places)


def _places(frame: FrameType | None) -> Iterator[_Place]:
    """Generators only pass the batches on."""
    while frame is not None:
        if not frame.f_code.co_flags & inspect.CO_GENERATOR:
            yield _Place(frame.f_code, frame.f_lineno, frame.f_globals.get("__name__"))
        frame = frame.f_back
