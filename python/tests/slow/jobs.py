"""Jobs whose scripts take options in JSON, and write their results into the lab's folder."""

import json
from pathlib import Path

from cluster import Cluster, Lab, wait

from .shapes import SCRIPTS

PATIENCE_S = 150
TWO = "--groups 2"
BOTH = "--groups 2 --min-groups 2"


def script(lab: Lab, name: str, **options: object) -> list:
    return [SCRIPTS / f"{name}.py", lab.dir, json.dumps(options)]


def start(lab: Lab, flags: str, words: list, folder: str = "run") -> Cluster:
    cluster = Cluster(lab.dir, folder)
    cluster.launch(f"--coordinators 1 {flags}", *words)
    return cluster


def finish(cluster: Cluster) -> int:
    return cluster.launcher.wait(PATIENCE_S)


def run(lab: Lab, flags: str, words: list, folder: str = "run") -> int:
    """Returns the exit status."""
    return finish(start(lab, flags, words, folder))


def succeed(lab: Lab, flags: str, words: list, folder: str = "run") -> Cluster:
    cluster = start(lab, flags, words, folder)
    assert finish(cluster) == 0, cluster.output()
    return cluster


def reach(cluster: Cluster, step: int) -> None:
    cluster.until(f"step {step}", lambda: max(cluster.commits(), default=0) >= step)


def hold_after(lab: Lab, cluster: Cluster, step: int) -> None:
    hold = ["hold", "--after", step, "--release"]
    assert wait(lambda: lab.cli(*hold, env=cluster.access).status == 0, PATIENCE_S)
    cluster.until("the run was held", lambda: cluster.status().get("state") == "held")


def result(lab: Lab):
    """What the code after the loop has written, or `None` if it is missing or torn."""
    try:
        return json.loads((lab.dir / "result.json").read_text())
    except (OSError, ValueError):
        return None


def stored_weight(lab: Lab, store: Path):
    return lab.export("--store", store).tensors["weight"]
