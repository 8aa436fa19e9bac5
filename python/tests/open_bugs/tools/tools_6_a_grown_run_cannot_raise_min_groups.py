"""A run that `resize` has grown cannot have a `min_groups` above the number of groups that it began with.

Promise: docs/CONFIGURATION.md (`min_groups` "may change"), docs/CHANGES.md ("Leave `groups` in the configuration as it is").
Trigger: begin with one group, resize to three, and set `min_groups = 2`, as the README advises. The control begins with three.
Expected: the run pauses below two groups. Got: the coordinators refuse to start, and say "add groups". If `groups` is raised
too, they refuse their folders as another run's.
"""

from tools_lab import *


def case(lab):
    run = Cluster(lab, groups=3 if CONTROL else 1)
    run.begin()
    run.start("h0", "h1", "h2")
    run.train()
    run.ok("resize", "--groups", 3, "--wait")
    run.ok("stop", "--wait")
    run.end_coordinators()
    run.keys["min_groups"] = 2
    run.write()
    run.start(*run.addresses)
    need(
        wait(lambda: run.processes["c0"].poll() is not None or run.status().get("current")),
        "there is no leader",
    )
    if run.processes["c0"].poll():
        return (
            f"the run has three groups, but: {' '.join(lab.finish(run.processes['c0'])[1].split())}"
        )


main(case)
