"""A machine stays cordoned for good, although its health check passes again and again.

Promise: N73, docs/DEPLOYMENT.md:34: a machine is cordoned until three checks in a row pass.
Trigger: two launchers share a machine, as the chart's pods of one node do. The check of one fails, and that
launcher is then ended, as when its pod is deleted. With --control it stays, and its check passes again.
Expected: the other launcher's passing checks lift the cordon, and its spare fills a vacant slot.
Got: the cordon stays after 15 passes, and the run stays reduced beside the idle spare.
"""

from control_lab import *


def pod(lab, name, machine):
    lab.spawn(
        name,
        [
            "spareline",
            "launch",
            "--config",
            lab.config,
            "--machine",
            machine,
            "--name-prefix",
            name,
            "--hosts",
            1,
            "--dir",
            lab.folder(name),
            "--health-every-s",
            1,
            "--health-check",
            f"test ! -e sick-{name} && echo >> passes-{name}",
            "train.py",
        ],
    )


def test(lab):
    passes = lambda: (lab.dir / "passes-b").stat().st_size if (lab.dir / "passes-b").exists() else 0
    lab.begin()
    for name in ("h0", "h1"):
        pod(lab, name, name)
    trains(lab, 5, 90)
    pod(lab, "a", "node")
    pod(lab, "b", "node")
    try:
        lab.until_status("the spares", lambda it: len(it["hosts"]) == 4 and passes() >= 5, 90)
    except NoSetup:
        tail(lab, "a")
        raise
    (lab.dir / "sick-a").touch()
    lab.until_status("the cordon", lambda it: it["cordons"], 15)
    if not CONTROL:
        lab.processes["a"].terminate()
        lab.until("the launcher's exit", lambda: not lab.is_running("a"), 30)
    (lab.dir / "sick-a").unlink()
    lab.processes["h0"].terminate()
    first = passes()
    lab.until("15 passes", lambda: passes() >= first + 15, 40)
    status = show(lab, "after 15 passes")
    if status["cordons"]:
        return f"after 15 passes in a row, the run is {status['state']} with {status['cordons']}"


main(Lab(SCRIPT, groups=2, checkpoint_every_steps=20), test)
