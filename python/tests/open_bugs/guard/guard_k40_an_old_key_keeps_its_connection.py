"""K40. Promise: none, since docs/SECURITY.md:54 says that open connections stay open.

Trigger: one worker has a copy of the old set that nobody updates, as a leaked key would be. The set is rotated.
Expected: after the third stage that worker is out. Got: it stays in the run, and its group commits.
Control: its copy is updated too, so no old key is in use.
"""

from guard_lab import *


def case(lab):
    lab.ok("credentials", "keys")
    shutil.copytree(lab.dir / "keys", lab.dir / "old")
    keys, cluster = "--credentials=keys", Cluster(lab)
    cluster.start(*cluster.addresses, "h0", flags=[keys])
    cluster.start("h1", flags=[keys if CONTROL else "--credentials=old"])
    cluster.ok("init", keys)
    need(
        wait(lambda: len(lab.status("run.toml", keys).get("participants", [])) == 2),
        "the run does not begin",
    )
    lab.until_step("run.toml", 150, keys)
    for _ in range(3):
        lab.ok("credentials", "keys", "--rotate")
        time.sleep(30)
    need(cluster.cli("status", "--credentials=old")[0] == 2, "the old set still opens connections")
    before = lab.status("run.toml", keys)
    time.sleep(3)
    after = lab.status("run.toml", keys)
    print(
        "steps",
        before["step"],
        "to",
        after["step"],
        "with the groups",
        after["participants"],
        "and the evictions",
        after["evictions"],
    )
    if not CONTROL and after["step"] > before["step"] and len(after["participants"]) == 2:
        return (
            "30 s after the last stage, a worker that has only the old key still commits gradients"
        )


main(case)
