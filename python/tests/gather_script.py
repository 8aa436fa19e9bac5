"""Runs another script whose replays gather their sums, as on NCCL, and notes how each gather ends.

A file `STEP.fault` orders a fault for the gather of that step. The first to see it takes it.
`last.fault` is for the gather that follows the check of the last step, whose lane then trains.
The process that takes the file `abstains` has no network of its own, and joins no gather.
"""

import os
import runpy
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

from spareline import timeouts
from spareline._native import Done
from spareline.gradients import gather, mesh, transfer
from spareline.gradients.averaging import Gradients

script = sys.argv.pop(1)
out = Path(sys.argv[1])
try:
    (out / "abstains").unlink()
except FileNotFoundError:
    transfer.TRANSFER_BACKENDS.add("gloo")
gather._WINDOW_BYTES, mesh._EAGER_HOSTS_MAX = 400_000, 3
usual_gather, usual_all_reduce, fault = Gradients.gather, gather.Gather._all_reduce, []
steps = {}


def noted_gather(self, roster, share):
    # A generation gathers each step once, beginning with that of its first round.
    generation, taken = roster.round[1], out / f"{os.getpid()}.struck"
    step = steps[generation] = max(steps.get(generation, 0) + 1, roster.round[2])
    with suppress(FileNotFoundError):
        is_after_check = roster.connected_in < roster.round[1]
        fault.append(
            (out / f"{'last' if is_after_check else step}.fault").rename(taken).read_text()
        )
    is_struck, done = bool(fault), usual_gather(self, roster, share)
    if (lane := self._rounds.lane_of(roster)) is None or lane.is_aborted:
        (out / "aborted").touch()
    with open(out / "gathers.jsonl", "a") as file:
        file.write(f"{[generation, step, int(is_struck), int(isinstance(done, Done.Gathered))]}\n")
    return done


def faulty_all_reduce(self, window):
    match fault and fault.pop():
        case "flip":
            window[0] ^= 1
        case "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        case "dead path":
            timeouts.GATHER_S = 1
            while not self._lane.is_aborted:
                time.sleep(0.05)
    return usual_all_reduce(self, window)


Gradients.gather, gather.Gather._all_reduce = noted_gather, faulty_all_reduce
runpy.run_path(script, run_name="__main__")
