"""`resize --wait` never returns if the run finishes or is stopped before the new groups train.

Promise: `--wait` returns once the command has taken effect. `hold --wait` fails if the run finishes first.
Trigger: the run reaches its last step before the new group's worker has come. The control has a spare.
Expected: the command ends, with an error.
Got: it waits in silence for as long as the coordinators run, which under Helm is for ever.
Cause: `Options::watch` in crates/cli/src/commands/steer.rs gives up only at a halt.
"""

from runbook_lab import *


def case(lab):
    cluster = Cluster(lab, step_ms=50)
    cluster.begin()
    cluster.start("h0", "h1", *["h2"] * CONTROL, flags=["--steps=150"])
    lab.until_step(cluster.config, 3)
    command = lab.start("resize", "--groups=3", "--wait", "--config", cluster.config)
    need(wait(lambda: cluster.status().get("state") == "stopped", 40), "the run did not finish")
    if lab.finish(command, 20)[0] == 124:
        return "`resize --wait` still waits 20 s after the run has finished"


main(case)
