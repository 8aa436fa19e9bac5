"""A copy of a run's folders is no longer refused once the store has moved, and deletes the original's pin.

Promise: docs/CHECKPOINTS.md ("Copied a folder whose store is elsewhere: the coordinators refuse to start"), D22.
Trigger: the stopped run is copied. Its store is then renamed, and `store` is changed, as the manual says. The original
pins its last checkpoint. Later the copy is started with that file. The control does not move the store.
Expected: a refusal, as in the control.
Got: the copy trains, and its retention deletes the original's only checkpoint from the store.
Cause: `Place::arrive` in crates/coordinator/runtime/src/place.rs knows only where the original's store was when the copy
was made, and takes any other location for a copy of that store. The store does not record which folders use it.
"""

from runbook_lab import *


def case(lab):
    cluster = Cluster(lab, store="store", checkpoint_every_steps=0)
    cluster.begin()
    cluster.start("h0", "h1")
    cluster.train()
    cluster.ok("stop", "--wait")
    pin = cluster.status()["step"]
    cluster.end_coordinators()
    shutil.copytree(lab.dir / "run", lab.dir / "copy")
    if not CONTROL:
        (lab.dir / "store").rename(lab.dir / "new")
        cluster.keys["store"] = "new"
        cluster.write()
    cluster.start(*cluster.addresses)
    need(wait(lambda: cluster.status().get("current"), 30), "the original has no leader")
    cluster.ok("checkpoint", "pin", pin)
    cluster.end_coordinators()

    cluster.name = "copy"
    cluster.start(*cluster.addresses)
    if wait(lambda: cluster.processes["c0"].poll() == 2, 5):
        return print("the copy is refused")
    cluster.ok("resume")
    cluster.start("h0", "h1")
    for _ in range(3):
        cluster.save("--durable")
    cluster.ok("stop", "--wait")
    stored = [it["step"] for it in lab.listed("--store", cluster.keys["store"])]
    if pin not in need(stored, "the store cannot be listed"):
        return f"the copy has deleted the original's pin {pin}; the store has {stored}"


main(case)
