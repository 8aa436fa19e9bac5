"""A copy of a renamed run, whose `store` is a link, deletes the original's checkpoints.

Promise: a copy whose store is elsewhere is refused (docs/CHECKPOINTS.md).
Cause: `place.json` has only the link's old path, which leads nowhere after the rename.
Variants: a bucket's URL with a doubled slash. The control does not rename.
"""

import shutil

from operator_lab import CONTROL, main


def case(lab):
    lab.ok("run", "--dir=a", "--coordinators=1", "--checkpoint-every=10", "train.py", 20)
    (lab.dir / "a/store").rename(lab.dir / "big")
    (lab.dir / "a/store").symlink_to(lab.dir / "big")
    base = lab.dir / "a" if CONTROL else (lab.dir / "a").rename(lab.dir / "base")
    shutil.copytree(base, lab.dir / "fork", symlinks=True)
    lab.cli("run", "--dir=fork", "train.py", 60)
    if 20 not in (steps := [it["step"] for it in lab.listed("--store=big")]):
        return f"the original has ended at step 20, and its store has {steps}"


main(case)
