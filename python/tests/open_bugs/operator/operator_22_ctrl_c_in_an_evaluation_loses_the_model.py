"""Ctrl-C in an evaluation of a run without an end kills the code after the loop, and does not say so.

Promise: such a run runs that code after Ctrl-C, and a failure there is status 1 (docs/PYTORCH.md).
Cause: `spareline run` kills its hosts once a stop has gone on without its step, and after a signal
it does not ask for the verdict.
Variants: `--raises` makes that code raise, with no evaluation. The control has neither.
"""

import signal
import sys
import time

from operator_lab import CONTROL, main


def case(lab):
    raises = "--raises" in sys.argv
    env = {} if CONTROL else {"FAILS": 1} if raises else {"EVALUATION_S": 20}
    job = lab.start("run", "--dir=a", "--coordinators=1", "train.py", 0, env=env)
    lab.until_step("a/run.toml", 10)
    time.sleep(1)
    job.send_signal(signal.SIGINT)
    status, _ = lab.finish(job)
    if status == 130 and not (lab.dir / "model.pt").exists():
        return "the status is that of a clean stop, and the model was not written"


main(case)
