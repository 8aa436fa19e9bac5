"""Runs one loop under `spareline run` and on plain PyTorch, and compares the final weights."""

import json
import os
import shutil
import sys
import textwrap
from dataclasses import dataclass, field, replace
from pathlib import Path

from cluster import Cluster, Lab
from cluster.processes import TIMED_OUT

from .shapes import SCRIPTS

PLAIN = Path(__file__).parents[1] / "plain_pytorch.py"
PATIENCE_S = 90
TOLERANCE = 1e-6
KILL = [(1, 15)]

TEMPLATE = """\
import copy, os, time
import numpy as np, torch, spareline, lab
from torch import nn

torch.manual_seed(0)
model = nn.Sequential(nn.Linear(4, 16), nn.Dropout(0.1), nn.Tanh(), nn.Linear(16, 1))
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
options = {{}}
{setup}
run = spareline.Run(model, optimizer, **options)

def train_step(batch):
    x, y = batch
{body}

run.train(train_step, lab.batch, steps=lab.STEPS)
{after}
"""
#: `PASS` in a body stands for this.
PASS = "loss = (model(x) - y).square().mean(); loss.backward(); commit = run.step(loss)"


@dataclass
class Loop:
    setup: str = ""
    body: str = "PASS"
    after: str = "lab.save(run, model)"
    steps: int = 30
    groups: int = 2
    #: With several, the reference is the same run without faults, and not plain PyTorch.
    ranks: int = 1
    #: Each is (group, step): that host is killed just before it computes that step.
    kills: list = field(default_factory=list)
    options: str = ""
    #: What counts as sound, apart from status 0 with the right weights:
    #: "early": a refusal before the first commit. The documents allow such a script.
    #: "late": a refusal at any step.
    #: "any": any other status, because a fault has kept the script from saving.
    #: "must": only another status.
    may_fail: str = "early"
    #: Whether the others train on while a group is out. Then only its return is judged.
    trains_on: bool = False
    #: How often the same command is run, as long as it fails.
    attempts: int = 1

    def source(self) -> str:
        body = textwrap.dedent(self.body).strip().replace("PASS", PASS)
        parts = {"setup": textwrap.dedent(self.setup), "after": textwrap.dedent(self.after)}
        return TEMPLATE.format(body=textwrap.indent(body, " " * 4), **parts)


def prepare(loop: Loop, folder: Path) -> dict:
    folder.mkdir()
    (folder / "script.py").write_text(loop.source())
    shutil.copy(SCRIPTS / "loop_parts.py", folder / "lab.py")
    return {"LAB_FOLDER": folder, "LAB_STEPS": loop.steps, "LAB_KILLS": json.dumps(loop.kills)}


def run_plainly(lab: Lab, loop: Loop, folder: Path) -> None:
    paths = os.pathsep.join(filter(None, [str(folder), os.environ.get("PYTHONPATH")]))
    env = prepare(loop, folder) | {"LAB_PLAIN": 1, "PYTHONPATH": paths}
    job = lab.spawn("plain", sys.executable, PLAIN, loop.groups, "script.py", env=env, cwd=folder)
    assert lab.end_run(job, PATIENCE_S) == 0, lab.log("plain")


def run_spareline(lab: Lab, loop: Loop, folder: Path) -> int:
    """Returns the last attempt's exit status."""
    env = prepare(loop, folder)
    # Every step then has all groups, so the log is the one that plain PyTorch follows.
    quorum = 1 if loop.trains_on else loop.groups
    shape = f"--groups {loop.groups} --min-groups {quorum} --hosts-per-group {loop.ranks}"
    words = f"{shape} {loop.options} script.py".split()
    for _ in range(loop.attempts):
        job = lab.start_run(folder.name, "run", *words, env=env, cwd=folder)
        status = lab.end_run(job, PATIENCE_S)
        assert status != TIMED_OUT, lab.log(folder.name)
        if status == 0:
            break
    return status


def check(lab: Lab, loop: Loop) -> None:
    ours, theirs = lab.dir / "real", lab.dir / "reference"
    status = run_spareline(lab, loop, ours)
    commits, output = Cluster(ours).commits(), lab.log("real")
    assert list(ours.glob("run/history/c*.jsonl")), output
    if status != 0:
        is_refused = status == 3 or "spareline.BadInputError" in output
        assert is_refused or (commits and loop.may_fail in ("any", "must")), output
        assert not (commits and loop.may_fail == "early"), output
        return
    assert loop.may_fail != "must", output
    if loop.trains_on:
        assert len(commits[loop.steps]) == loop.groups
        return

    import torch

    if loop.ranks == 1:
        run_plainly(lab, loop, theirs)
    else:
        run_spareline(lab, replace(loop, kills=[]), theirs)
    weights, expected = (torch.load(folder / "weights.pt") for folder in (ours, theirs))
    for one, other in zip(weights, expected, strict=True):
        assert float((one - other).abs().max()) <= TOLERANCE, output
