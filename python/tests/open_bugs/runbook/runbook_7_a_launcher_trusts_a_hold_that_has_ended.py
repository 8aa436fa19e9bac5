"""Launchers exit 0 on SIGTERM although the last steps are unsaved, because they last saw the run held and saved.

Promise: docs/DEPLOYMENT.md ("A launcher exits 0 if the last step is saved, and otherwise 1").
Trigger: a held and saved run is resumed, and loses its majority before the launchers' next poll. That comes after 1 s
here, and after 49 s with 24,576 slots. The job is then pre-empted. The control loses the majority 3 s later.
Expected: status 1, so that the operator keeps the machines. The coordinator that is left reports the later step.
Got: status 0, and the store has only the step of the hold.
Cause: `at_rest` in crates/cli/src/commands/launch.rs is replaced only by a leader's status, and is never compared with
the step that the launcher's own hosts, or a follower, have reached.
"""

from runbook_lab import *


def case(lab):
    for attempt in range(1 if CONTROL else 4):
        if bug := once(lab, f"run{attempt}"):
            return bug


def once(lab, name):
    cluster = Cluster(lab, name, store=f"{name}-store", checkpoint_every_steps=0)
    cluster.begin()
    host = 'exec spareline host --parameters=3000 --compute-ms=10 --dir="$SPARELINE_DIR/host"'
    launch = ["launch", "--config", cluster.config, "--no-python"]
    launchers = [
        lab.start(*launch, f"--machine={it}", f"--dir={name}-{it}", "sh", "-c", host) for it in "ab"
    ]
    cluster.train()
    cluster.ok("hold", "--wait")
    saved = int(cluster.ok("checkpoint", "save", "--durable"))
    time.sleep(2.5)
    cluster.ok("resume")
    lab.until_step(cluster.config, saved + 2)
    time.sleep(3 if CONTROL else 0)
    cluster.kill("c0", "c1")
    time.sleep(3)
    last = cluster.status()["step"]
    for it in launchers:
        it.terminate()
    codes = [lab.finish(it, 100)[0] for it in launchers]
    stored = [it["step"] for it in lab.listed(f"--store={name}-store")]
    outcome = f"the launchers exit {codes} after step {last}, and the store has {stored}"
    print(outcome)
    return outcome if 0 in codes and last not in stored else None


main(case)
