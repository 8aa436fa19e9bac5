"""After one outage of the store at a job's end, every later stop says that a pinned checkpoint did not reach the store.

Promise: B20 (a fault may cost time, but never a right answer), D155 and D88 (a job whose last step is saved exits 0), D18 (if
only the workers' disks are lost, new workers are enough).
Trigger: the second newest checkpoint of a held run is pinned and in the store.
The bucket answers 503 while the run stops, so that stop fails, as it
should. The store comes back with all that it had, and the next job runs on other machines. The control has no outage.
Expected: later stops succeed, since the store has the pinned checkpoint, as `verify --store` shows.
Got: each exits 1 with "these pinned checkpoints did not reach the store". Nothing ever looks again.
"""

from tools_lab import *


def case(lab):
    bucket = Bucket(lab)
    # The shorter limit only saves time.
    run = Cluster(
        lab, store="s3://lab/run", checkpoint_every_steps=0, **{"timeouts.final_save_s": 12}
    )
    run.begin()
    run.start("a0", "a1")
    run.ok("checkpoint", "pin", pinned := run.save("--durable"))
    run.train()
    run.ok("hold", "--wait")
    run.ok("checkpoint", "save", "--durable")
    bucket.gate.fault = None if CONTROL else outage
    status, text = run.cli("stop", "--wait")
    need(status == int(not CONTROL), text)
    bucket.gate.fault = None

    for job in "de":
        run.ok("resume")
        run.start(f"{job}0", f"{job}1")
        run.save("--durable")
        status, text = run.cli("stop", "--wait")
        print(f"the stop of job {job} exits {status}: {text}")
    print(lab.ok("checkpoint", "verify", "--store", "s3://lab/run"))
    if status != 0 and {pinned, run.status()["step"]} <= set(bucket.steps()):
        return f"the store has sound copies of the last step and of the pinned step {pinned}, but `stop --wait` keeps exiting {status}"


main(case)
