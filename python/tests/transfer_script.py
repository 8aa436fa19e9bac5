"""Runs another script, and suffers the fault that a test has ordered in the middle of a transfer.

The order is a file `receiver.fault` or `sender.fault`. The first process to see it takes it, by
giving it its own name.
"""

import os
import runpy
import signal
import sys
import time
from pathlib import Path

from spareline.gradients import bucketing, sum_buffer, transfer
from spareline.parallel.sharding import Sharding

script = sys.argv.pop(1)
out = Path(sys.argv[1])
# So that even these models' states need several collectives.
bucketing._BUCKETS_WANTED, bucketing._BUCKET_FLOATS_MIN, sum_buffer._GROUPS_MAX = 8, 64, 8


def suffer(role: str) -> None:
    taken = out / f"{os.environ['SPARELINE_NAME']}.struck"
    try:
        (out / f"{role}.fault").rename(taken)
    except FileNotFoundError:
        return
    match taken.read_text():
        case "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        case "pause":
            os.kill(os.getpid(), signal.SIGSTOP)
        case "hang":
            while taken.exists():
                time.sleep(0.05)
        case "gpu-hang":
            (out / f"gpu-hang-{os.getpid()}").touch()


def wait_while_ordered(what: str, rank: int) -> None:
    if (order := out / f"{what}.slow").exists() and rank == 0:
        order.write_text("begun")
        while order.exists():
            time.sleep(0.05)


def rendezvous_slowly(self, members) -> bool:
    """One rank is slow to come, and then slow to begin the warm-up pass, as if it compiled."""
    wait_while_ordered("rendezvous", self.group.rank)
    must_warm_up = rendezvous(self, members)
    if must_warm_up:
        wait_while_ordered("warm-up", self.group.rank)
    return must_warm_up


def with_fault(role: str, copy):
    def wrapper(self, start, window):
        # Only the state is several tensors.
        if len(self._tensors) > 1 and start > 0:
            suffer(role)
        copy(self, start, window)

    return wrapper


transfer._Concatenated.read = with_fault("sender", transfer._Concatenated.read)
transfer._Concatenated.write = with_fault("receiver", transfer._Concatenated.write)
rendezvous, Sharding.rendezvous = Sharding.rendezvous, rendezvous_slowly
runpy.run_path(script, run_name="__main__")
