#!/usr/bin/env python3
"""Runs a command on cores that no other test uses meanwhile: cores.py COUNT COMMAND [ARGUMENTS]"""

import fcntl
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import IO

from ledger import Meter

#: One lock file for each core. The kernel frees the locks of a process that dies.
POOL = Path(__file__).parents[2] / "target/cores"


class Lease:
    """The cores that this process holds, out of those that it was started on."""

    def __init__(self) -> None:
        self._allowed = sorted(os.sched_getaffinity(0))
        self._held: dict[int, IO] = {}
        self.meter = Meter()

    def hold(self, count: int) -> None:
        """Moves this process, and those that it starts from now on, to `count` cores of its own."""
        count = min(count, len(self._allowed))
        if count == len(self._held):
            return
        if count < len(self._held):
            self.release(keep=count)
        else:
            # Two processes that each held some cores and waited for more could deadlock.
            self.release()
            self._wait_for(count)
            self.meter.watch(self._held)
        for thread in os.listdir("/proc/self/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), self._held)

    def release(self, keep: int = 0) -> None:
        while len(self._held) > keep:
            with self._held.popitem()[1] as lock:
                # Closing the file would not unlock it while a forked child lives.
                fcntl.flock(lock, fcntl.LOCK_UN)
        self.meter.watch(self._held)

    def _wait_for(self, count: int) -> None:
        POOL.mkdir(parents=True, exist_ok=True)
        with open(POOL / "queue", "a") as queue:
            # Only the first in the queue collects cores, so small tests cannot starve a large one.
            fcntl.flock(queue, fcntl.LOCK_EX)
            while True:
                for core in self._allowed:
                    if core not in self._held and self._take(core) and len(self._held) == count:
                        return
                time.sleep(0.02)

    def _take(self, core: int) -> bool:
        lock = (POOL / str(core)).open("a")
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            lock.close()
            return False
        self._held[core] = lock
        return True


if __name__ == "__main__":
    if len(sys.argv) < 3 or not sys.argv[1].isdigit() or int(sys.argv[1]) == 0:
        sys.exit(__doc__)
    lease = Lease()
    lease.hold(int(sys.argv[1]))
    status = subprocess.call(sys.argv[2:])
    lease.meter.charge(" ".join([Path(sys.argv[2]).name, *sys.argv[3:]])[:200])
    sys.exit(status)
