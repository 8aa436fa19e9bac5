"""A run takes a half-copied store for its own, deletes the disks' copies of a pin that this lacks, and still lists it.

Promise: D22 and B22 (a pinned checkpoint stays); docs/CHECKPOINTS.md (after a move, the coordinators "refuse to start
until they find the run there").
Trigger: the copy of the stopped run's store was cut short, and lacks the pinned step's folder. The control copies all.
Expected: a refusal or a warning, or an upload from the disks, which still have two copies.
Got: the run trains and stops with status 0 and no warning, and `checkpoint list` shows the pin in the store. Only the old
store has it, which the operator has every reason to delete now.
Cause: `find` in crates/coordinator/runtime/src/place.rs looks only for the run's folder, an amended store is never
confirmed, and `is_pinned_in` (run_state/catalog.rs) releases the disks' copies on the log's word.
"""

from runbook_lab import *


def case(lab):
    cluster = Cluster(lab, store="store", checkpoint_every_steps=60)
    cluster.begin()
    cluster.ok("hold", "--after=70")
    cluster.start("h0", "h1")
    lab.until_step(cluster.config, 70)
    need(wait(lambda: lab.listed("--store=store"), 20), "step 60 was not uploaded")
    cluster.ok("checkpoint", "pin", 60)
    cluster.ok("stop", "--wait")
    cluster.end_coordinators()

    left_out = None if CONTROL else shutil.ignore_patterns("step-000000000060")
    shutil.copytree(lab.dir / "store", lab.dir / "new", ignore=left_out)
    on_disks = lambda: list(lab.dir.glob("run/h*/shards/*/step-60.*"))
    need(len(on_disks()) >= 2, "the disks do not have the pin")
    cluster.keys["store"] = "new"
    cluster.write()
    cluster.start(*cluster.addresses)
    if not wait(lambda: cluster.status().get("current"), 15):
        return print("the coordinators refuse the store")
    cluster.ok("resume")
    cluster.start("h0", "h1")
    lab.until_step(cluster.config, 200)
    code, _ = cluster.cli("stop", "--wait", seconds=40)
    warnings = [it for it in cluster.status()["warnings"] if "60" in it]
    tiers = [it["tiers"] for it in cluster.listed() if it["pinned"] and not it["failed_read"]]
    is_there = on_disks() or 60 in [it["step"] for it in lab.listed("--store=new")]
    if not (is_there or code or warnings):
        return f"no disk and no store of the run has pin 60, which it lists in {tiers}"


main(case)
