"""In a run that began with `--from-store`, a coordinator with an empty disk cannot start by its usual command.

Promise: D3 and D157: a coordinator's disk may come back empty, and it catches up. docs/DEPLOYMENT.md:120: "Delete its claim
and the pod, and it catches up on an empty one". The chart passes `--from-store` at every start. docs/PYTORCH.md:172:
keep the old checkpoint only "until the new run has saved one".
Trigger: the new run has saved, and the old run's checkpoints are deleted. Coordinator c2 loses its folder, and is started
by the same command as before. The control keeps the old checkpoints.
Expected: c2 becomes a follower. Got: it exits 2 at every start, with "cannot use --from-store".
"""

from ops_lab import *


def case(lab):
    old = Cluster(lab, "old", store="old-store")
    old.begin()
    old.start("h0", "h1")
    lab.until_step(old.config, 5)
    old.ok("stop", "--wait")
    old.kill(*old.processes)
    new, flags = Cluster(lab, "new", store="new-store"), ["--from-store", lab.dir / "old-store"]
    new.begin(flags)
    new.start("h0", "h1")
    lab.until_step(new.config, 5)
    new.ok("checkpoint", "save", "--durable")
    if not CONTROL:
        for folder in (lab.dir / "old-store").iterdir():
            shutil.rmtree(folder)
    new.kill("c2")
    shutil.rmtree(new.folder("c2"))
    new.start("c2", flags=flags)
    time.sleep(5)
    role = lambda: {it["name"]: it["role"] for it in new.status().get("coordinators", [])}.get("c2")
    need(
        wait(
            lambda: new.processes["c2"].poll() is not None or role() in ("follower", "leader"), 40
        ),
        "c2 neither ends nor joins",
    )
    if new.processes["c2"].poll() is not None:
        status, text = lab.finish(new.processes["c2"])
        print(text)
        return f"the coordinator with an empty folder exits {status}, and does not catch up"


main(case)
