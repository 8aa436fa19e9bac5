"""The clusters and scripts that several subjects use."""

import time
from pathlib import Path

from cluster import Lab, Nodes, wait

SCRIPTS = Path(__file__).with_name("scripts")
TINY = SCRIPTS / "tiny.py"
STATEFUL = SCRIPTS / "stateful.py"
ENDLESS = SCRIPTS / "endless.py"

# Its weights converge to 1 by step 40.
CONVERGING = """
import os, signal, sys, time, torch, spareline
FOLDER, NAME = sys.argv[1], os.environ["SPARELINE_NAME"]
{at_start}
torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear({width}, {width}) for _ in range({layers})))
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)

def on_step(commit):
    {on_step}

def train_step(batch):
    time.sleep(0.1)
    loss = sum((p - 1).square().sum() for p in model.parameters()) / 2
    {before_backward}
    loss.backward()
    commit = run.step(loss)
    {after_step}

run = spareline.Run(model, optimizer, on_step=on_step)
run.train(train_step, lambda part: torch.tensor([part.group, part.batch]), steps=100_000)
print("finished", run.current_step, flush=True)
"""


def converging(lab: Lab, width: int = 8, layers: int = 1, **code: str) -> Path:
    """Writes that script, with code in the places that are named."""
    places = dict.fromkeys(("at_start", "on_step", "before_backward", "after_step"), "pass")
    places |= {place: text.strip() for place, text in code.items()}
    (path := lab.dir / "train.py").write_text(
        CONVERGING.format(width=width, layers=layers, **places)
    )
    return path


def printed(nodes: Nodes, word: str) -> list[list[str]]:
    """The other words of each line that a host has printed, and that begins with this one."""
    lines = [line for host in nodes.hosts for line in nodes.log(host).splitlines()]
    return [line.split()[1:] for line in lines if line.startswith(f"{word} ")]


def switched(lab: Lab, name: str = "run", **changes) -> Nodes:
    """Three coordinators and three groups, with switches for faults. Nothing is started."""
    shape = {"coordinators": 3, "groups": 3, "min_groups": 2, "step_ms": 50, "seed": 1}
    shape["checkpoint_every_steps"] = 20
    return Nodes(lab, name, has_switches=True, **shape | changes)


def unplaced(lab: Lab, name: str = "run", hosts: int = 3, **changes) -> Nodes:
    """Three coordinators and three groups, whose hosts ask for no slot. Nothing is started."""
    shape = {"coordinators": 3, "groups": 3, "min_groups": 2, "parameters": 2000}
    shape["checkpoint_every_steps"] = 10
    nodes = Nodes(lab, name, hosts=[f"h{index}" for index in range(hosts)], **shape | changes)
    nodes.store.mkdir()
    return nodes


def training(nodes: Nodes) -> Nodes:
    """Starts all nodes at once, and waits until every group trains."""
    nodes.start(*nodes.coordinators, *nodes.hosts)
    nodes.must("init")
    assert wait(lambda: nodes.step() >= 3 and nodes.state() == "training", 120, 0.2), nodes.says()
    return nodes


def storeless(lab: Lab, name: str = "run", **changes) -> Nodes:
    """One coordinator and two groups, without a store. Nothing is started."""
    return Nodes(lab, name, has_store=False, **{"step_ms": 50, "hosts": ["a", "b"]} | changes)


def saving(lab: Lab, name: str = "run", **changes) -> Nodes:
    """One coordinator and two groups, which save every second. Nothing is started."""
    return Nodes(lab, name, **{"checkpoint_every_steps": 10} | changes)


def saved(nodes: Nodes, step: int, env: dict | None = None) -> Nodes:
    """Starts the run, and waits for a checkpoint of this step or a later one."""
    nodes.begin()
    nodes.start(*nodes.hosts, env=env)
    nodes.reach_checkpoint(step)
    return nodes


def stopped(nodes: Nodes, step: int) -> Nodes:
    saved(nodes, step).must("stop", "--wait")
    return nodes


def hold_and_save(nodes: Nodes) -> int:
    """Holds the run, with its last step in every tier and no job left."""
    nodes.must("hold", "--wait")
    step = nodes.save()
    time.sleep(3)
    return step


def rewound(lab: Lab) -> tuple[Nodes, Path]:
    """A stopped run that was rewound to step 10, and its latest record in the store."""
    nodes = stopped(saving(lab, keep_last_checkpoints=9), 30)
    wait(nodes.have_left, 20)
    nodes.must("rewind", "--to", 10)
    assert lab.export("--store", nodes.store).metadata["spareline.step"] == "10"
    records = nodes.store.glob("*/term-*run.json")
    return nodes, max(records, key=lambda path: path.stat().st_mtime)
