"""The job exits 1 if the data's loss ends all workers, and their set-up reads that data.

Promise: ERRORS.md, "outages of the data ... never halt a run. It retries without limit".
Cause: the launcher learns of an outage only from the leader or from a warm-up's batch. A lost mount
ends workers that map it, and the new ones fail sooner, where the script lists its files.
The control lists no files in its set-up.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "epochs"))
from epochs_lab import main

SOURCE = """
files = ["a"] if sys.argv[1] == "True" else os.listdir("data")

def load(batch_id):
    open(f"data/{files[0]}").close()
    return torch.tensor(batch_id.indices(2, N))

train(load, steps=100)
"""


def case(lab, control):
    (lab.out / "data").mkdir()
    (lab.out / "data/a").touch()
    job = lab.start("--groups 1 --spares 0 --set timeouts.step_retry_s=10", control)
    lab.reach(10)
    os.kill(lab.pid_of(0), 9)
    (lab.out / "data").rename(lab.out / "away")
    try:
        return f"the job exited {job.wait(35)} during the outage"
    except subprocess.TimeoutExpired:
        (lab.out / "away").rename(lab.out / "data")
    return lab.wait(job) and lab.tail()


main(SOURCE, case)
