"""A pin that reaches a moved store late is reported as missing for ever.

Promise: the status warns of a checkpoint that stays missing (docs/CHECKPOINTS.md).
Cause: the first look labels it as damaged, and nothing looks at such a checkpoint again.
The control copies it in time.
"""

import shutil
import time

from operator_lab import CONTROL, Cluster, main


def case(lab):
    keys = {"store": "old", "checkpoint_every_steps": 10, "pin_checkpoint_every_steps": 20}
    run = Cluster(lab, coordinators=1, **keys)
    run.begin()
    run.start("h0", "h1")
    lab.until_step(run.config, 60)
    run.ok("stop", "--wait")
    run.kill("c0")
    late = shutil.ignore_patterns("none" if CONTROL else "step-*020")
    shutil.copytree(lab.dir / "old", lab.dir / "new", ignore=late)
    run.keys["store"] = "new"
    run.write()
    run.start("c0")
    run.ok("resume")
    run.start("h0", "h1")
    lab.until_step(run.config, 120)
    (pin,) = lab.dir.glob("old/*/step-*020")
    shutil.copytree(pin, lab.dir / "new" / pin.parent.name / pin.name, dirs_exist_ok=True)
    run.ok("checkpoint", "save", "--durable")
    time.sleep(2)
    return [it for it in run.status()["warnings"] if "was not found" in it]


main(case)
