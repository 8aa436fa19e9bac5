"""With a machine's own credentials, an early `sys.exit(0)` halts nothing, and its launcher never ends.

Promise: a script that leaves its loop early halts the run, with a hint.
Cause: the launcher's report names the host as its machine, so the coordinators refuse it.
The control uses the shared `host.pem`.
"""

import shutil
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "operator"))
from operator_lab import CONTROL, Cluster, main, need, wait

SCRIPT = """
import os, sys, time, torch, spareline

torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
for batch in run.batches(lambda _: torch.ones(4), steps=10**6):
    model(batch).sum().backward()
    time.sleep(0.02)
    commit = run.step()
    if commit and commit.step > 10 and run.is_main and not os.path.exists("left"):
        open("left", "w").close()
        sys.exit(0)
"""


def case(lab):
    (lab.dir / "train.py").write_text(SCRIPT)
    lab.ok("credentials", "keys", "--machine=m")
    (own := lab.dir / "own").mkdir(mode=0o700)
    shutil.copy(lab.dir / "keys/ca.pem", own)
    shutil.copy(lab.dir / "keys" / ("host.pem" if CONTROL else "host@m.pem"), own / "host.pem")
    keys, cluster = "--credentials=keys", Cluster(lab, coordinators=1, min_groups=1)
    del cluster.keys["parameters"]
    cluster.write()
    cluster.start("c0", flags=[keys])
    cluster.ok("init", keys)
    flags = "--config=run.toml", "--credentials=own", "--machine=m", "--dir=m", "--hosts=2"
    launcher = lab.start("launch", *flags, "train.py")
    need(wait((lab.dir / "left").exists), launcher.log.read_text()[-500:])
    if not wait(lambda: "run.stop()" in launcher.log.read_text(), 30):
        return f"after the exit: {cluster.cli('status', keys)[1][:200]!r}"


main(case)
