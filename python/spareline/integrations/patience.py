"""Decides how long the groups wait for a silent main group, beyond `late_max_s`.

A hang and a slow write look alike. So the first owner of a step is left behind once its time is up,
and the group that repeats its work is waited for. Work that has been slow gets more time next.
"""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from spareline import Run

_SLOW_DISK_BYTES_PER_S = 100e6
_LEAST_S = 2.0


class Patience:
    def __init__(self, run: Run, folder: Callable[[], Path], is_owner: Callable[[], bool]) -> None:
        """The main processes pass on what they have learned in the `folder`."""
        self._run, self._folder, self._is_owner = run, folder, is_owner
        self._seconds = run.evaluating_s = _LEAST_S
        self._began_at: float | None = None

    def begin_step(self) -> None:
        """No step follows the last, for which the other groups could go on."""
        run, self._began_at = self._run, time.monotonic()
        run.evaluating_s = math.inf if run.adapter.is_at_last_step else self._seconds

    def begin_repeat(self) -> None:
        self._run.evaluating_s, self._began_at = math.inf, time.monotonic()
        with self._run.evaluating():  # This extends the block that is open.
            pass

    def end_step(self) -> None:
        began_at, self._began_at = self._began_at, None
        if began_at is not None:
            self.learn(time.monotonic() - began_at)

    @contextmanager
    def beginning_epoch(self) -> Iterator[None]:
        """The main group calls those hooks before the others, so no peer shows what they take."""
        self.recall()
        began_at = time.monotonic()
        with self._run.adapter.waited_for(self._seconds):
            yield
        self.learn(time.monotonic() - began_at)

    @contextmanager
    def not_counting(self) -> Iterator[None]:
        """For an evaluation's batches, which show that they are at work."""
        since = time.monotonic()
        yield
        if self._began_at is not None:
            self._began_at += time.monotonic() - since

    def learn(self, seconds: float) -> None:
        """A process that was left behind has timed its own hang."""
        if seconds > self._seconds and self._run.is_main_group and self._is_owner():
            self.recall()
            self._seconds = max(self._seconds, 2 * seconds)
            with suppress(OSError):
                (self._folder() / "patience").write_text(str(self._seconds))

    def recall(self) -> None:
        """Takes over what the main groups have learned."""
        self._seconds = max(self._seconds, self._run.adapter.state_bytes / _SLOW_DISK_BYTES_PER_S)
        with suppress(OSError, ValueError):
            self._seconds = max(self._seconds, float((self._folder() / "patience").read_text()))
