"""K42. Promise: coordinators refuse a command whose file is another run's (docs/CONFIGURATION.md).

Trigger: a run is begun by hand from first.toml, and is killed. A new run, with empty folders and an equal file,
gets its ports. An operator gives `spareline hold --config first.toml`.
Expected: a refusal, since that file's run is not there. Got: the second run is held.
Control: the second run has another name.
"""

from guard_lab import *


def case(lab):
    first, second = Cluster(lab, "first", coordinators=1), Cluster(lab, "second", coordinators=1)
    first.begin()
    first.kill("c0")
    second.addresses, second.keys["name"] = first.addresses, "second" if CONTROL else "first"
    second.write()
    second.begin()
    second.start("h0", "h1")
    lab.until_step(second.config, 5)
    print(first.cli("hold", "--wait"))
    if second.status()["state"] == "held":
        return "a command with the first run's file has held the second run"


main(case)
