"""Under Slurm, a run whose folder was renamed rolls back its durable steps, although every node has them.

Promise: docs/CHECKPOINTS.md (a renamed folder "works as it is"), D7 and B22 (a power cut that loses no disk redoes no
committed step).
Trigger: the job is killed, `mv run renamed`, and the same nodes get the next job. The passes are noisy, as on a GPU.
The control keeps the name.
Expected: a replay of the gradient log up to the last committed step.
Got: a rollback at once, with no pause in which an operator could notice.
Cause: deploy/slurm/spareline.sbatch names the nodes' local folders by a hash of the run's path. The same workers come
back with empty folders, which the leader takes for their word that the data is gone.
"""

import signal
import time

from runbook_slurm import CONTROL, NoSetup, main

NOISE = "(loss * (1 + int.from_bytes(os.urandom(2)) / 2**28)).backward()"


def case(lab):
    lab.config("groups = 2\nmin_groups = 2\ncheckpoint_every_steps = 1000")
    lab.script()
    script = lab.top / "train.py"
    script.write_text(script.read_text().replace("loss.backward()", NOISE))
    job = lab.submit([0, 1])
    lab.trains_beyond(5)
    if lab.cli("checkpoint", "save", "--durable").returncode:
        raise NoSetup("the save has failed")
    before = lab.trains_beyond(lab.stored()[-1] + 40)
    lab.kill(job)
    if not CONTROL:
        lab.dir = lab.dir.rename(lab.top / "renamed")
    last, began = lab.committed(), time.time()
    lab.submit([0, 1])
    lab.trains_beyond(last + 3)
    if events := lab.status()["plan_events"]:
        return f"step {before['durable_step']} was durable, but {time.time() - began:.0f} s into the next job: {events}"


main(case)
