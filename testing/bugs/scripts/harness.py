"""Runs one script under `spareline run` and on plain PyTorch, and compares the final weights."""

import json
import os
import shutil
import signal
import subprocess
import sys
import textwrap
from dataclasses import dataclass, field, replace
from pathlib import Path

import torch

HERE = Path(__file__).resolve().parent
PROGRAM = Path(os.environ.get("SPARELINE_PROGRAM", "target/release/spareline")).resolve()
PATIENCE_S = 90
TOLERANCE = 1e-6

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
#: As a control, this runs the same script without its kills.
NO_FAULTS = ("", "")


@dataclass
class Case:
    bug: str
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
    #: A text in the script and its replacement, with which the bug must not show.
    control: tuple[str, str] | None = None

    def source(self) -> str:
        body = textwrap.dedent(self.body).strip().replace("PASS", PASS)
        parts = {"setup": textwrap.dedent(self.setup), "after": textwrap.dedent(self.after)}
        return TEMPLATE.format(body=textwrap.indent(body, " " * 4), **parts)

    def as_control(self) -> "Case":
        if self.control == NO_FAULTS:
            return replace(self, kills=[])
        texts = {it: getattr(self, it).replace(*self.control) for it in ("setup", "body", "after")}
        return replace(self, **texts)


@dataclass
class Outcome:
    statuses: list
    output: str
    #: The groups of each committed step.
    commits: dict
    weights: list | None


class SetupError(Exception):
    pass


def call(command: list, folder: Path, variables: dict) -> tuple[int | None, str]:
    """The status is `None` if it did not end in time."""
    environment = os.environ | {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"} | variables
    with open(folder / "output", "w") as output:
        process = subprocess.Popen(
            command,
            cwd=folder,
            env=environment,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        status = process.wait(PATIENCE_S)
    except subprocess.TimeoutExpired:
        status = None
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)  # The launcher takes its nodes with it.
            process.wait()
    return status, (folder / "output").read_text()


def prepare(case: Case, folder: Path) -> dict:
    folder.mkdir(parents=True)
    (folder / "script.py").write_text(case.source())
    shutil.copy(HERE / "lab.py", folder)
    kills = json.dumps(case.kills)
    return {"LAB_FOLDER": str(folder), "LAB_STEPS": str(case.steps), "LAB_KILLS": kills}


def run_plainly(case: Case, folder: Path) -> list:
    paths = os.pathsep.join(filter(None, [str(folder), os.environ.get("PYTHONPATH")]))
    variables = prepare(case, folder) | {"LAB_PLAIN": "1", "PYTHONPATH": paths}
    command = [sys.executable, HERE / "plain.py", str(case.groups), "script.py"]
    status, output = call(command, folder, variables)
    if status != 0:
        raise SetupError(f"the script fails on plain PyTorch:\n{output}")
    return torch.load(folder / "weights.pt")


def run_spareline(case: Case, folder: Path) -> Outcome:
    variables = prepare(case, folder)
    # Every step then has all groups, so the log is the one that plain.py follows.
    quorum = 1 if case.trains_on else case.groups
    shape = f"--groups {case.groups} --min-groups {quorum} --hosts-per-group {case.ranks}"
    words = f"{shape} --coordinators 1 {case.options} script.py".split()
    command = [PROGRAM, "run", "--dir", "run", "--python", sys.executable, *words]
    statuses, output = [], ""
    while len(statuses) < case.attempts and statuses[-1:] not in ([0], [None]):
        status, text = call(command, folder, variables)
        statuses.append(status)
        output += text
    if not (histories := list(folder.glob("run/history/c*.jsonl"))):
        raise SetupError(f"the run did not start:\n{output}")
    lines = [line for each in histories for line in each.read_text().split("\n")[:-1]]
    events = [json.loads(line) for line in lines if '"committed"' in line]
    commits = {each["step"]: each["groups"] for each in events}
    is_explained = statuses[-1] == 3 or "spareline.BadInputError" in output
    if statuses[-1] and not is_explained and not (commits and case.may_fail in ("any", "must")):
        raise SetupError(f"the run has failed, and was not refused: {output[-600:]}")
    file = folder / "weights.pt"
    return Outcome(statuses, output, commits, torch.load(file) if file.exists() else None)


def judge(case: Case, folder: Path) -> tuple[bool, str]:
    """Whether the bug shows, and what happened."""
    outcome = run_spareline(case, folder / "real")
    status, commits = outcome.statuses[-1], len(outcome.commits)
    said = f"status {' and then '.join(map(str, outcome.statuses))}"
    if status is None:
        return True, f"the run had not ended after {PATIENCE_S} s, with {commits} commits"
    if status != 0:
        return case.may_fail == "early" and commits > 0, f"{said} after {commits} commits"
    if case.may_fail == "must":
        return True, f"{said}, although the script has raised an exception"
    if case.trains_on:
        missed = sum(len(groups) < case.groups for groups in outcome.commits.values())
        is_back = len(outcome.commits[case.steps]) == case.groups
        where = "back" if is_back else "not back"
        return not is_back, f"{said}, a group missed {missed} steps and is {where}"
    if outcome.weights is None:
        return True, f"{said}, but no process has saved the model"

    if case.ranks == 1:
        expected = run_plainly(case, folder / "plain")
    elif (expected := run_spareline(replace(case, kills=[]), folder / "calm").weights) is None:
        raise SetupError("the run without faults has saved no model")
    pairs = zip(outcome.weights, expected, strict=True)
    distance = max(float((ours - theirs).abs().max()) for ours, theirs in pairs)
    if distance <= TOLERANCE:
        return False, f"{said}, and the weights are right"
    told = "a warning" if "warning: the loop" in outcome.output else "no warning"
    return True, f"{said} with {told}, and a weight is off by {distance:.2g}"
