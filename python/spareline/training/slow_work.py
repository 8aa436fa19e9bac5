"""Tells a script that takes long over one step, but is at work, from one that hangs.

A process that hangs is replaced and killed. So it must not be one that evaluates or saves without
`run.evaluating()`, or that has been left behind in such a block. Unlike in `signs_of_life`, a pass
may be running, so nothing is hooked. And a real hang may stop the whole run, so a loop that only
polls does not count, and neither do the loggers in other threads.
"""

import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from spareline.process import launcher

_POLL_S = 0.5
#: For how long a sign of work counts.
_LASTING_S = 15
#: A save in another thread moves more than this between two polls, and a logger less.
_BYTES_MIN = 512 * 1024
_POLLS_PER_REPORT = 8


class SlowWork:
    """Watches the thread that creates it, whenever `step` has not changed between two polls."""

    def __init__(self, step: Callable[[], int | None], note_work: Callable[[int], None]) -> None:
        self._step, self._note_work = step, note_work
        self._watched, self._is_closed = threading.get_ident(), threading.Event()
        self._task = Path(f"/proc/self/task/{threading.get_native_id()}")
        self._thread = threading.Thread(target=self._watch, name="slow work", daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._is_closed.set()
        self._thread.join()

    def _watch(self) -> None:
        step, before, until_report = None, None, 0
        while not self._is_closed.wait(_POLL_S):
            earlier, step, until_report = step, self._step(), until_report - 1
            if step is None or step != earlier:
                before = None
                continue
            own, moved = (self._module_calls(), _read_and_written(self._task)[1]), _bytes_moved()
            if before is not None:
                more = sum(max(0, now - before[1].get(task, now)) for task, now in moved.items())
                if own != before[0] or more >= _BYTES_MIN:
                    self._note_work(_LASTING_S)
                    if until_report <= 0:
                        launcher.report("at_work")
                        until_report = _POLLS_PER_REPORT
            before = own, moved

    def _module_calls(self) -> list[tuple[int, int]]:
        """The stack without what the innermost module is doing, which may be to poll."""
        calls: list[tuple[int, int]] = []
        frame = sys._current_frames().get(self._watched)
        while frame is not None:
            if calls or frame.f_code.co_name == "forward":
                calls.append((id(frame), frame.f_lasti if calls else id(frame.f_code)))
            frame = frame.f_back
        return calls


def _bytes_moved() -> dict[Path, int]:
    """What each of Python's threads, and each process below it, has read and written."""
    tasks = [Path(f"/proc/self/task/{thread.native_id}") for thread in threading.enumerate()]
    threads = list(tasks)
    while threads:
        with suppress(OSError):
            for pid in (threads.pop() / "children").read_text().split():
                tasks.append(Path("/proc", pid))
                threads.append(Path("/proc", pid, "task", pid))
    return {task: sum(_read_and_written(task)) for task in tasks}


def _read_and_written(task: Path) -> tuple[int, int]:
    try:
        _, read, _, written, *_ = (task / "io").read_text().split()
    except (OSError, ValueError):
        return 0, 0
    return int(read), int(written)
