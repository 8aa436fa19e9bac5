"""K41. Promise: D172, a worker gives no commands. docs/SECURITY.md grants this for the shared `host.pem`.

Trigger: an ordinary launcher that has only that file passes `--machine` with another machine's name, and a
health check that fails.
Expected: it cannot speak for that machine. Got: that machine is cordoned, and its worker loses its slot.
Control: it passes a name of its own.
"""

import shutil

from closing_lab import CONTROL, Cluster, main, need, wait


def case(lab):
    lab.ok("credentials", "keys")
    shutil.copytree(
        lab.dir / "keys",
        lab.dir / "workers",
        ignore=lambda _, names: set(names) - {"ca.pem", "host.pem"},
    )
    keys, cluster = "--credentials=keys", Cluster(lab)
    cluster.start(*cluster.addresses, "h0", "h1", flags=[keys])
    cluster.ok("init", keys)
    lab.until_step("run.toml", 10, keys)
    cluster.start("h2", flags=[keys])
    first = lambda: next(
        it for it in lab.status("run.toml", keys, "--hosts")["hosts"] if it["name"] == "h0"
    )
    need(first()["slot"], "h0 has no slot")
    lab.start(
        "launch",
        "--config=run.toml",
        "--credentials=workers",
        "--dir=other",
        "--name-prefix=other",
        "--machine",
        "other" if CONTROL else first()["machine"],
        "--health-check=false",
        "--no-python",
        "sleep",
        "100",
    )
    if wait(lambda: not first()["slot"], 20):
        return f"at another machine's word, h0 is {first()['condition']}"


main(case)
