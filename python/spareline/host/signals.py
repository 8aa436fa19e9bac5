"""Shares SIGTERM with the script's own handlers, and tells the launcher when one is called.

While this process is a host, SIGTERM always makes it hand over its slot or save. The script's
handler runs too, but whatever that does to end the script waits until the host has left the run.

A script that exits 0 after a signal may have been pre-empted. Its handler may only have set a flag,
so nothing shows whether it has skipped its save. The launcher takes such an exit for a kill.
"""

import _signal  # type: ignore[import-not-found]
import os
import signal
import threading
from collections.abc import Callable
from dataclasses import dataclass
from types import FrameType
from typing import Any, NoReturn

from spareline import _native
from spareline.process import launcher
from spareline.source.flags import Flags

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
#: Whether the script's handler of SIGTERM is running while this process is a host.
_is_handling = False
_listener: "SigtermListener | None" = None
#: What the script's handler of SIGTERM has raised while this process was a host.
_put_off: BaseException | None = None
#: What it has set in that time.
flags = Flags()


class SigtermListener:
    """Has the host leave at the first SIGTERM. Until it is closed, none ends the process."""

    def __init__(self, host: _native.Host) -> None:
        global _listener
        read_end, self._pipe = os.pipe()
        os.set_blocking(self._pipe, False)
        reports = launcher.reports_file() if launcher.is_present() else None
        self._thread = threading.Thread(
            target=host.leave_on_sigterm, args=(read_end, reports), name="sigterm", daemon=True
        )
        self._thread.start()
        _listener = self
        _watch(signal.SIGTERM)
        self.go_first()

    def go_first(self) -> None:
        _native.catch_sigterm(self._pipe, callable(signal.getsignal(signal.SIGTERM)))

    def close(self) -> None:
        if _listener is self:
            _stop_listening()
        if self._thread.is_alive():
            # A forked child may keep the pipe open.
            os.write(self._pipe, b"\0")
            self._thread.join()
            os.close(self._pipe)


def _stop_listening() -> None:
    global _listener
    _listener = None
    _native.release_sigterm()


def raise_what_was_put_off() -> None:
    """The host has left the run, so the script's handler may now have its way."""
    global _put_off
    error, _put_off = _put_off, None
    if error is not None:
        raise error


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
    if not launcher.is_present() and _listener is None:
        return
    _watched.update(numbers)
    _pid, _signal.signal = os.getpid(), _set_watched_handler
    if threading.current_thread() is threading.main_thread():
        for number in numbers:
            if callable(handler := signal.getsignal(number)):
                _set_watched_handler(number, handler)


def _set_watched_handler(number: int, handler: Any, /) -> Any:
    if _is_handling and number == signal.SIGTERM and handler == _signal.SIG_DFL:
        # The launcher's SIGTERM often follows the scheduler's, and would end the process unsaved
        # if it came before the listener could go first again.
        handler = _die_unless_host
    if number in _watched and callable(handler) and not isinstance(handler, _Watched):
        handler = _Watched(handler)
    earlier = _set_handler(number, handler)
    if number == signal.SIGTERM and _listener is not None:
        _listener.go_first()
    return earlier.handler if isinstance(earlier, _Watched) else earlier


def _die_unless_host(number: int, _: FrameType | None) -> None:
    if _listener is None:
        _set_handler(number, _signal.SIG_DFL)
        signal.raise_signal(number)


@dataclass(eq=False)
class _Watched:
    handler: Callable[[int, FrameType | None], object]

    def __call__(self, number: int, frame: FrameType | None) -> None:
        global _is_handling, _is_unanswered, _put_off
        if number == signal.SIGTERM and _listener and not _native.has_caught_sigterm():
            # It came while this handler was being set, before the listener could go first again.
            _listener.go_first()
            signal.raise_signal(number)
            return
        # A child inherits the handler, and a pool ends its workers with SIGTERM.
        if os.getpid() == _pid:
            _is_unanswered = True
            if _is_after_loop or (_has_joined and number == signal.SIGTERM):
                launcher.report("signalled")
        if number != signal.SIGTERM or _listener is None:
            self.handler(number, frame)
            return
        # An exception could surface anywhere, even in the middle of an update.
        exit_at_once, os._exit = os._exit, _exit_later
        was_handling, _is_handling = _is_handling, True
        try:
            with flags.noting(self.handler):
                self.handler(number, frame)
        except BaseException as error:
            _put_off = _put_off or error
        finally:
            os._exit, _is_handling = exit_at_once, was_handling


def _exit_later(status: int) -> NoReturn:
    raise SystemExit(status)


os.register_at_fork(after_in_child=_stop_listening)
