"""Tells the launcher when one of the script's own signal handlers is called.

A script that exits 0 after that may have been pre-empted. Its handler may only have set a flag, so
nothing shows whether it has skipped its save. The launcher takes such an exit for a kill.
"""

import _signal  # type: ignore[import-not-found]
import os
import signal
import threading
from collections.abc import Callable
from dataclasses import dataclass
from types import FrameType
from typing import Any

from spareline import launcher

# Schedulers send these as a warning. A script may have other uses for them, so they do not excuse
# an exit from the loop.
_WARNINGS = signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2, signal.SIGXCPU

# `signal.signal` calls this, under whatever name it was imported.
_set_handler = _signal.signal
_watched: set[int] = set()
_pid = 0
#: A process that the script spawns imports this module too, and must report nothing.
_has_joined = False
_is_after_loop = False
_is_unanswered = False


def watch_set_up() -> None:
    _watch(signal.SIGTERM)


def watch_loop() -> None:
    global _has_joined
    _has_joined = True
    _watch(signal.SIGTERM, *_WARNINGS)


def note_stop() -> None:
    """The script has answered any signal so far by ending its training, so it means to save."""
    global _is_unanswered
    _is_unanswered = False


def watch_code_after_loop(*, is_finished: bool) -> None:
    """If training has not finished, an earlier signal is what has brought the script here."""
    global _is_after_loop
    _is_after_loop = True
    _watch(signal.SIGTERM, *_WARNINGS)
    if _is_unanswered and is_finished:
        launcher.report("signalled")


def _watch(*numbers: int) -> None:
    global _pid
    if not launcher.is_present():
        return
    _watched.update(numbers)
    _pid, _signal.signal = os.getpid(), _set_watched_handler
    if threading.current_thread() is threading.main_thread():
        for number in numbers:
            if callable(handler := signal.getsignal(number)):
                _set_watched_handler(number, handler)


def _set_watched_handler(number: int, handler: Any, /) -> Any:
    is_ours = getattr(handler, "__module__", None) == "spareline.connection"
    if number in _watched and callable(handler) and not (is_ours or isinstance(handler, _Watched)):
        handler = _Watched(handler)
    earlier = _set_handler(number, handler)
    return earlier.handler if isinstance(earlier, _Watched) else earlier


@dataclass(eq=False)
class _Watched:
    handler: Callable[[int, FrameType | None], object]

    def __call__(self, number: int, frame: FrameType | None) -> None:
        global _is_unanswered
        # A child inherits the handler, and a pool ends its workers with SIGTERM.
        if os.getpid() == _pid:
            _is_unanswered = True
            if _is_after_loop or (_has_joined and number == signal.SIGTERM):
                launcher.report("signalled")
        self.handler(number, frame)
