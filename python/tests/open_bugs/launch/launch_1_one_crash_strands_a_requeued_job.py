"""In a requeued job, one passing error of a starting worker ends its machine's launcher for good.

Promise: N71 (`launch` restarts any worker that dies) and D160 (a requeue resumes the run).
Trigger: a job is pre-empted, saves, and is requeued. One worker raises OSError once as it starts.
Expected: it is restarted, as in the first job, which meets the same error. The run trains on.
Got: the launcher exits 1 at once. The job keeps its nodes, and trains no step.
"""

import signal

from launch_lab import CONTROL, NoSetup, main, send, wait

ONCE = """\
import os
if os.environ["SPARELINE_NAME"] == "n1-0" and os.path.exists("hiccup"):
    os.remove("hiccup")
    raise OSError(116, "Stale file handle")
"""


def case(lab):
    lab.config("groups = 2\nmin_groups = 2")
    lab.script()
    script, hiccup = lab.top / "train.py", lab.top / "hiccup"
    script.write_text(ONCE + script.read_text())
    hiccup.touch()
    job = lab.submit([0, 1])
    lab.trains_beyond(5)
    send(job, signal.SIGTERM)
    if lab.finish(job) != 0 or hiccup.exists():
        raise NoSetup("the first job did not get over the error and save")
    step = lab.committed()
    if not CONTROL:
        hiccup.touch()
    job = lab.submit([0, 1], SLURM_RESTART_COUNT="1")
    gave_up = lambda: "restarting it would not help" in (lab.dir / "logs/n1.log").read_text()
    wait("it trains, or a launcher gives up", lambda: gave_up() or lab.committed() > step, 120)
    if not wait("it trains", lambda: lab.committed() > step, 25, must=False):
        return (
            f"n1's launcher gave up after one crash; 25 s later the job's status is {job.poll()}, "
            f"at step {lab.committed()} as before: {lab.status().get('summary')}"
        )


main(case)
