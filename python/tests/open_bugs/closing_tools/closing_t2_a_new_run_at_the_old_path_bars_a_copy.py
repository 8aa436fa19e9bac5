"""A copy of a run's folder, with its store inside, is refused once a new run has the old path.

Promise: CHECKPOINTS.md, "Copied or moved a folder with its store inside: It works as it is". A move
to another file system is such a copy.
Cause: `settle` in runtime/src/place.rs takes the new run for the original, since `store_of` does not
compare lineages. That run's store lacks this one, so it seems to have been moved.
A plain rename is refused too, if an earlier release has last used both folders.
The control begins no new run.
"""

import shutil

from closing_lab import CONTROL, main


def case(lab):
    def train(folder, steps):
        return "run", "--dir", folder, "--coordinators", 1, "train.py", steps

    lab.ok(*train("run", 2))
    shutil.copytree(lab.dir / "run", lab.dir / "archive")
    shutil.rmtree(lab.dir / "run")
    if not CONTROL:
        lab.ok(*train("run", 2))
    status, text = lab.cli(*train("archive", 4))
    causes = [it for it in text.splitlines() if "cause:" in it]
    return status and f"the archived run exits {status}: {causes or text[-500:]}"


main(case)
