"""Waits for a Gloo operation on another thread, so that the caller can give up on it.

When a connection closes, Gloo wakes every operation on it except a receive whose data has begun to
arrive. That one blocks until its timeout, and nothing can interrupt it.
"""

import threading
from collections.abc import Callable
from contextlib import nullcontext, suppress
from queue import Empty, SimpleQueue

import torch

_POLL_S = 0.02
# A fault has several waits at once. The threads that only it has needed end after this time.
_IDLE_S = 2.0

#: The inboxes of the threads that have nothing to wait for.
_idle: "list[SimpleQueue[Wait]]" = []


class Wait:
    """Calls `wait` on another thread, with the caller's CUDA stream and inference mode."""

    def __init__(self, wait: Callable[[], bool]) -> None:
        self._wait: Callable[[], bool] | None = wait
        self._stream = torch.cuda.current_stream() if torch.cuda.is_initialized() else None
        self._is_inference = torch.is_inference_mode_enabled()
        self._outcome: bool | Exception = False
        # An `Event` would cost more than a small collective does.
        self._is_waiting = threading.Lock()
        self._is_waiting.acquire()
        try:
            inbox = _idle.pop()
        except IndexError:
            inbox = SimpleQueue()
            threading.Thread(
                target=_serve, args=[inbox], name="spareline wait", daemon=True
            ).start()
        inbox.put(self)

    def result(self, is_hopeless: Callable[[], bool]) -> bool | None:
        """What `wait` returns or raises. `None` if it has not ended soon after `is_hopeless`."""
        was_hopeless = False
        while not self._is_waiting.acquire(timeout=_POLL_S):
            if was_hopeless:
                return None
            was_hopeless = is_hopeless()
        outcome, self._outcome = self._outcome, False
        if not isinstance(outcome, Exception):
            return outcome
        try:
            raise outcome
        finally:
            del outcome  # Its traceback holds this frame, and the operation's tensors.

    def _run(self) -> None:
        assert self._wait is not None
        stream = nullcontext() if self._stream is None else torch.cuda.stream(self._stream)
        try:
            with stream, torch.inference_mode() if self._is_inference else nullcontext():
                self._outcome = self._wait()
        except Exception as error:
            self._outcome = error.with_traceback(None)
        self._wait = None


def _serve(inbox: "SimpleQueue[Wait]") -> None:
    torch.set_grad_enabled(False)
    while True:
        try:
            wait = inbox.get(timeout=_IDLE_S)
        except Empty:
            # If the inbox has just been taken, a wait is on its way.
            with suppress(ValueError):
                return _idle.remove(inbox)
            continue
        wait._run()
        _idle.append(inbox)
        wait._is_waiting.release()
