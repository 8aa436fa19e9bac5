"""Tells an evaluation that is at work from one that hangs.

A thread looks at the evaluating thread now and then. It is at work if it reads or writes, if it is
busy and gets to other code, or if it calls a module. Being busy is not enough, because CUDA spins
while it waits for a hung device. Nor is moving, because a `DataLoader` polls a hung worker.

A mistake costs little: a group that seems to hang is left behind, finishes, and catches up.
"""

import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import torch

from spareline.process import launcher

_POLL_S = 0.25
_BUSY_SHARE_MIN = 0.05
#: A hook on all modules can make `torch.compile` compile again, so it is the last resort.
_HOOK_AFTER_S = 2.0
_REPORT_EVERY_S = 4.0


@contextmanager
def watching(note_progress: Callable[[], None], limit_s: float) -> Iterator[None]:
    """Calls `note_progress` at each sign of life of this thread, for up to `limit_s`."""
    watch = _Watch()
    arguments = note_progress, time.monotonic() + limit_s
    thread = threading.Thread(target=watch.run, args=arguments, name="evaluation", daemon=True)
    thread.start()
    try:
        yield
    finally:
        watch.is_over.set()
        thread.join()


class _Watch:
    def __init__(self) -> None:
        self.is_over = threading.Event()
        self._thread = threading.get_ident()
        self._cpu_clock = time.pthread_getcpuclockid(self._thread)
        self._io_file = Path(f"/proc/self/task/{threading.get_native_id()}/io")
        self._has_called_module = False

    def run(self, note_progress: Callable[[], None], deadline: float) -> None:
        if self.is_over.wait(_POLL_S):
            return
        with ExitStack() as stack:
            launcher.report({"evaluating": True})
            stack.callback(launcher.report, {"evaluating": False})
            cpu_s, io, place = self._sample()
            alive_at, is_hooked = time.monotonic(), False
            reported_at = alive_at
            while not self.is_over.wait(_POLL_S):
                before, (cpu_s, io, place) = (cpu_s, io, place), self._sample()
                is_busy = cpu_s - before[0] > _POLL_S * _BUSY_SHARE_MIN
                now = time.monotonic()
                if self._has_called_module or io != before[1] or (is_busy and place != before[2]):
                    self._has_called_module, alive_at = False, now
                    if now < deadline:
                        note_progress()
                    if now > reported_at + _REPORT_EVERY_S:
                        launcher.report("at_work")
                        reported_at = now
                elif not is_hooked and now > alive_at + _HOOK_AFTER_S:
                    register = torch.nn.modules.module.register_module_forward_pre_hook
                    stack.callback(register(self._on_call).remove)
                    is_hooked = True

    def _on_call(self, *_: object) -> None:
        if not torch.compiler.is_compiling():
            self._has_called_module = True

    def _sample(self) -> tuple[float, list[str], list[tuple[int, int]]]:
        """The thread's CPU time, the bytes that it has read and written, and its stack."""
        io, place = [], []
        with suppress(OSError):
            io = self._io_file.read_text().splitlines()[:2]
        frame = sys._current_frames().get(self._thread)
        while frame is not None:
            place.append((id(frame.f_code), frame.f_lasti))
            frame = frame.f_back
        return time.clock_gettime(self._cpu_clock), io, place
