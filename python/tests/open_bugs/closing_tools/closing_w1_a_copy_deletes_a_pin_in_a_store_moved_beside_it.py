"""A copy of a run's folder takes its original's moved store, and deletes the original's pin.

Promise: CHECKPOINTS.md, "Copied a folder whose store is elsewhere: The coordinators refuse to start",
and CHANGELOG.md, a copy "is refused a new store outside that folder while its original's store is
missing". A pin stays until it is unpinned.
Trigger: scratch/run has its store in scratch/store, and a backup in project/run. The store is moved to
project/store. The backup is started with that location before the original is.
Cause: `carried` in runtime/src/place.rs calls a store `Inside` if it lies below any folder that it
shares with the coordinator's, so one beside the run's folder counts too. It began with that function.
In the control the store gets another name, and the copy is refused.
"""

import shutil

from closing_lab import CONTROL, Cluster, main, need, wait

HOSTS = "h0", "h1"


def case(lab):
    def stored():
        return [it["step"] for it in lab.listed("--store", run.keys["store"])]

    (lab.dir / "scratch").mkdir()
    keys = {"store": "scratch/store", "checkpoint_every_steps": 0, "keep_last_checkpoints": 2}
    run = Cluster(lab, coordinators=1, **keys)
    run.name = "scratch/run"
    run.begin()
    run.start(*HOSTS)
    lab.until_step(run.config, 3)
    run.ok("stop", "--wait")
    pin = run.status()["step"]
    run.kill("c0", *HOSTS)
    shutil.copytree(lab.dir / "scratch/run", lab.dir / "project/run")
    run.start("c0")
    need(wait(lambda: run.status().get("current")), "the original has no leader")
    run.ok("checkpoint", "pin", pin)
    run.kill("c0")

    run.name, run.keys["store"] = "project/run", "project/moved" if CONTROL else "project/store"
    (lab.dir / "scratch/store").rename(lab.dir / run.keys["store"])
    run.write()
    need(pin in stored(), "the store lacks the pin")
    run.start("c0")
    if wait(lambda: run.processes["c0"].poll() == 2, 5):
        return print("the copy is refused")
    run.ok("resume")
    run.start(*HOSTS)
    for _ in range(3):
        lab.until_step(run.config, run.status().get("step", 0) + 2)
        run.ok("checkpoint", "save", "--durable")
    run.ok("stop", "--wait")
    if pin not in need(stored(), "the store cannot be listed"):
        return f"the copy has deleted the original's pin {pin}; the store has {stored()}"


main(case)
