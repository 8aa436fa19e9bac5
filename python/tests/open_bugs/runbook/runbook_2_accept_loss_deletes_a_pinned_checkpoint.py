"""After `accept-loss`, retention deletes a pinned checkpoint of a step that was not given up.

Promise: D22 and B22 (a pinned checkpoint stays until it is unpinned); docs/RUNBOOK.md, by which `accept-loss` gives up
"any steps after that log's end".
Trigger: the coordinators' folders come back from a backup that lists the checkpoint, but is older than its pin. The
control pins before the backup.
Expected: the checkpoint stays, as even the unpinned ones of the lost steps do.
Got: the pin is gone without a word, and two saves later so is the checkpoint, from every tier.
Cause: only the log has the pins, and `note_divergence` in crates/coordinator/core/src/run_state/catalog.rs leaves the
kept checkpoints to retention, although the lost entries may have pinned them.
"""

from runbook_lab import *


def case(lab):
    cluster = Cluster(lab, store="store", checkpoint_every_steps=0)
    cluster.begin()
    cluster.start("h0", "h1")
    pin = cluster.save("--durable")
    if CONTROL:
        cluster.ok("checkpoint", "pin", pin)
    cluster.kill(*cluster.addresses)
    for name in cluster.addresses:
        shutil.copytree(cluster.folder(name), lab.dir / "backup" / name)
    cluster.start(*cluster.addresses)
    cluster.train()
    print(cluster.ok("checkpoint", "pin", pin))
    for _ in range(3):
        cluster.save("--durable")

    cluster.kill(*cluster.processes)
    for name in cluster.addresses:
        shutil.rmtree(cluster.folder(name))
        shutil.copytree(lab.dir / "backup" / name, cluster.folder(name))
    cluster.start(*cluster.addresses)
    need(wait(lambda: "the store shows" in cluster.status().get("summary", ""), 30), "no pause")
    cluster.ok("accept-loss", "--yes")
    stored = lambda: [it["step"] for it in lab.listed("--store=store")]
    need(pin in stored(), "the pin was not in the store")
    cluster.start("h0", "h1")
    for _ in range(3):
        cluster.save("--durable")
    cluster.ok("stop", "--wait")
    if pin not in need(stored(), "the store cannot be listed"):
        return f"checkpoint {pin} was pinned and never unpinned, but the store has only {stored()}"


main(case)
