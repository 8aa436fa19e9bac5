"""Scripts whose model is one weight, and whose rate is 1.

So the weight ends as minus the sum of the steps' mean gradients.
"""

import re
import time
from textwrap import dedent

from cluster import Cluster, Lab, wait

BOTH = "--groups 2 --min-groups 2"
HEAD = """\
import os, sys, time
import torch, spareline

folder, name = sys.argv[1], os.environ["SPARELINE_NAME"]
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), lr=1.0)

def ones(_):
    return torch.ones(1)

def once(what):
    try:
        os.close(os.open(f"{folder}/{what}", os.O_CREAT | os.O_EXCL))
    except FileExistsError:
        return False
    return True

"""
TAIL = """
if run.is_main:
    print(f"RESULT {model.weight.item()}", flush=True)
"""


def start(lab: Lab, options: str, body: str, name: str = "job") -> Cluster:
    (out := lab.dir / name).mkdir(exist_ok=True)
    (script := out / "train.py").write_text(HEAD + dedent(body) + TAIL)
    cluster = Cluster(out)
    cluster.launch(f"{options} --coordinators 1", script, out)
    return cluster


def last_step(cluster: Cluster) -> int:
    return max(cluster.commits(), default=0)


def finish(cluster: Cluster) -> tuple[int, float | None]:
    """The exit status, and the weight that the script printed."""
    status = cluster.launcher.wait(150)
    found = re.findall(r"RESULT (\S+)", cluster.output())
    return status, float(found[-1]) if found else None


def trains_or_fails(cluster: Cluster, expected: float) -> None:
    status, weight = finish(cluster)
    assert status != 0 or weight == expected, cluster.output()


def goes_on_after_the_hang(cluster: Cluster, seconds: float) -> None:
    cluster.until("it had hung", (cluster.out / "hung").exists)
    time.sleep(1)
    step = last_step(cluster)
    assert wait(lambda: last_step(cluster) > step + 1, seconds), cluster.output()
