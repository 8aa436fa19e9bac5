"""Chooses the process that runs the rest of the script once training has finished.

The last evaluation and the saving of the model come after the run's last step, so the run no longer
elects anyone. The main process holds a lock on a file meanwhile. The other processes that have the
final weights wait for that lock, and one of them takes over if its holder dies before it is done.
"""

import atexit
import fcntl
import logging
import time
from contextlib import suppress
from pathlib import Path
from typing import IO

import torch.distributed as dist

from spareline import timeouts
from spareline.errors import ExitReason, RunExit
from spareline.run import Run

_log = logging.getLogger(__name__)


class Finish:
    def __init__(self, run: Run, folder: str) -> None:
        self._run, self._folder = run, Path(folder)
        self._file: IO[str] | None = None
        # The ranks of a sharded model could only take over together.
        self._can_take_over = not dist.is_initialized() or dist.get_world_size() == 1

    def claim(self) -> None:
        """Call it as soon as the latest step is known to be the last."""
        if self._run.is_main and self._can_take_over:
            with suppress(OSError):
                fcntl.lockf(self._open(), fcntl.LOCK_EX | fcntl.LOCK_NB)

    def wait_for_turn(self, step: int) -> bool:
        """Returns whether this process has taken over. Raises `RunExit` unless it is to go on."""
        is_main_group = self._run.is_main_group
        if not (self._lock(step) if self._can_take_over else is_main_group):
            raise RunExit(ExitReason.NOT_MAIN_GROUP)
        if not is_main_group:
            _log.warning("the main process has not finished the script, so this one takes over")
        return not is_main_group

    def _lock(self, step: int) -> bool:
        if not self._run.is_main_group:
            time.sleep(timeouts.MAIN_HEAD_START_S)
        try:
            file = self._open()
            fcntl.lockf(file, fcntl.LOCK_EX)
        except OSError:  # Some file systems have no locks.
            return self._run.is_main_group
        file.seek(0)
        if str(step) in file.read().split():
            file.close()
            return False
        # This runs when the script ends, even with an error, but not when it is killed.
        atexit.register(print, step, file=file, flush=True)
        return True

    def _open(self) -> IO[str]:
        if self._file is None:
            self._folder.mkdir(parents=True, exist_ok=True)
            self._file = (self._folder / f"spareline-{self._run.id}.finished").open("a+")
        return self._file
