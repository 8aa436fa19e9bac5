"""A renamed run is refused as a copy once a new run has its old path.

Promise: a renamed folder works as it is (docs/CHECKPOINTS.md).
Cause: any `place.json` at the old path is taken for the original's.
The control gives the new run another path.
"""

from operator_lab import CONTROL, main


def case(lab):
    (lab.dir / "store").mkdir(mode=0o700)
    flags = "run", "--coordinators=1", "--store=store"
    lab.ok(*flags, "--dir=a", "train.py", 5)
    (lab.dir / "a").rename(lab.dir / "first")
    lab.ok(*flags, "--dir=b" if CONTROL else "--dir=a", "--run-name=second", "train.py", 5)
    status, text = lab.cli("run", "--dir=first", "train.py", 10)
    return status and f"the renamed run exits {status}: {text[:200]!r}"


main(case)
