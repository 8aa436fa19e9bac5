"""`stop --preempt` saves only once an evaluation has ended, unlike a SIGTERM.

Promise: five minutes before Slurm's time limit the run saves and stops (docs/DEPLOYMENT.md).
Cause: the stop waits for the step in flight, which waits for the evaluation.
The control's evaluation takes a second.
"""

from operator_lab import CONTROL, main, need, wait


def case(lab):
    env = {"EVALUATION_S": 1 if CONTROL else 120}
    lab.start("run", "--dir=a", "--coordinators=1", "train.py", 1000, env=env)
    need(wait((lab.dir / "evaluating").exists), "no evaluation began")
    lab.ok("stop", "--preempt", "--config=a/run.toml")
    if not wait(lambda: lab.listed("--store=a/store"), 35):
        return "nothing is saved after 35 s"


main(case)
