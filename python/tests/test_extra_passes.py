"""A pass that recovery runs gets a step, a batch and modes that fit, alike on all ranks."""

import json

import pytest

from cluster import Cluster

HEAD = """
import json, os, sys, torch, spareline

def say(name, value):
    with open(f"{sys.argv[1]}/{name}.jsonl", "a") as file:
        file.write(json.dumps(value) + "\\n")

def die_once():
    if not os.path.exists(marker := f"{sys.argv[1]}/killed"):
        open(marker, "w").close()
        os.kill(os.getpid(), 9)

torch.manual_seed(0)
"""
SHARDED = """
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

spareline.init_process_group()
mesh = init_device_mesh("cpu", (dist.get_world_size(),))
"""


def train(cluster: Cluster, options: str, source: str, *arguments: str) -> None:
    (script := cluster.out / "train.py").write_text(HEAD + source)
    cluster.launch(f"{options} --coordinators 1", script, cluster.out, *arguments)
    cluster.finish()


def said(cluster: Cluster, name: str) -> list:
    return list(map(json.loads, (cluster.out / f"{name}.jsonl").read_text().splitlines()))


BRANCHES = """
model = fully_shard(torch.nn.Linear(4, 4), mesh=mesh)
model.more, state, latched = 0, {"more": 0}, 0

def on_step(commit):
    if commit.step == 2:
        model.more = state["more"] = 1

optimizer = torch.optim.SGD(model.parameters())
run = spareline.Run(model, optimizer, state={"state": state}, on_step=on_step)

def train_step(batch):
    global latched
    if run.current_step >= 3:
        latched = 1
    pieces = 1 + (run.current_step >= 3) + latched + model.more + state["more"]
    for _ in range(pieces):
        model(batch).sum().backward()
    if commit := run.step():
        say("pieces", [commit.step, pieces])
        if commit.step == 4 and dist.get_rank() == 1:
            die_once()

run.train(train_step, lambda _: torch.randn(4), steps=7)
"""


def test_old_and_new_ranks_meet_although_the_body_branches_on_the_run_so_far(cluster: Cluster):
    train(cluster, "--groups 1 --hosts-per-group 2 --spares 1", SHARDED + BRANCHES)
    assert (cluster.out / "killed").exists()
    pieces = {(step, count) for step, count in said(cluster, "pieces")}
    assert pieces == {(step, 5 if step >= 3 else 1) for step in range(1, 8)}


CHANGED_DATA = """
model = torch.nn.Linear(4, 4)
run = spareline.Run(model, torch.optim.SGD(model.parameters()))

def load(has_mask):
    return {"x": torch.randn(4)} | ({"mask": torch.rand(4)} if has_mask else {})

def train_step(batch):
    (model(batch["x"]) * (batch["mask"] if run.current_step == 4 else 1)).sum().backward()
    if (commit := run.step()) and commit.step == 4 and run.is_main:
        with run.evaluating():
            die_once()
            say("exports", commit.step)

data = {
    "by step": {1: lambda _: load(False), 4: lambda _: load(True), 5: lambda _: load(False)},
    "by batch": lambda it: load(it.batch == 3),
}
run.train(train_step, data[sys.argv[2]], steps=6)
"""


@pytest.mark.parametrize("data", ["by step", "by batch"])
def test_a_repeated_step_gets_a_batch_of_that_step(cluster: Cluster, data: str):
    train(cluster, "--groups 2 --min-groups 2 --spares 1", CHANGED_DATA, data)
    assert set(said(cluster, "exports")) == {4}
    assert "KeyError" not in cluster.output()


SCHEDULED = """
model = torch.nn.Linear(4, 4)
model.scale = 0.0

def on_step(commit):
    if total := commit.previous_evaluation:
        say("evaluations", [commit.step - 1, total["scale"]])

run = spareline.Run(model, torch.optim.SGD(model.parameters()), on_step=on_step)

def train_step(batch):
    model.scale = 1 / run.current_step
    (model(batch) * model.scale).sum().backward()
    run.step()

run.evaluate(lambda index, count: {"scale": model.scale}, every=4)
run.train(train_step, lambda _: torch.randn(4), steps=int(sys.argv[2]))
say("final", model.scale)
"""


def test_a_new_process_evaluates_with_what_the_body_sets_for_that_step(cluster: Cluster):
    for steps in "4", "5":
        train(cluster, "--groups 1 --spares 1", SCHEDULED, steps)
    assert {tuple(it) for it in said(cluster, "evaluations")} == {(4, 1 / 4)}


BAD_BATCH = """
model = torch.nn.Linear(4, 4)
run = spareline.Run(model, torch.optim.SGD(model.parameters()))
run.evaluate(lambda index, count: {"count": 1}, every=4)

for batch in run.batches(lambda _: torch.randn(4), steps=int(sys.argv[2])):
    if sys.argv[2] == "5" and run.current_step == 4:
        say("tried", run.batch_id.batch)
        if run.batch_id.batch == 3:
            assert sys.argv[3] == "crashes"
            os.kill(os.getpid(), 9)
    model(batch).sum().backward()
    if commit := run.step():
        say("steps", commit.step)
"""


@pytest.mark.parametrize("how", ["raises", "crashes"])
def test_an_extra_pass_that_has_ended_its_process_gets_another_batch(cluster: Cluster, how: str):
    for steps in "4", "5":
        train(cluster, "--groups 1 --spares 1", BAD_BATCH, steps, how)
    assert set(said(cluster, "tried")) >= {3, 2}
    assert said(cluster, "steps")[-1] == 5


WITHOUT_AUTOGRAD = """
model = torch.nn.Linear(4, 4)
optimizer = torch.optim.AdamW(model.parameters())
run = spareline.Run(model, optimizer, on_step=lambda _: model.weight.clamp_(-0.1, 0.1))

def train_step(batch):
    model(batch).sum().backward()
    with torch.enable_grad() if run.current_step == 5 else getattr(torch, sys.argv[2])():
        if (commit := run.step()) and commit.step == 3:
            die_once()

run.train(train_step, lambda _: torch.randn(4), steps=5)
say("largest", model.weight.abs().max().item())
"""


@pytest.mark.parametrize("mode", ["no_grad", "inference_mode"])
def test_every_update_has_the_autograd_mode_of_the_first_step(cluster: Cluster, mode: str):
    train(cluster, "--groups 1 --spares 1", WITHOUT_AUTOGRAD, mode)
    assert said(cluster, "largest") == [pytest.approx(0.1)]
    assert "leaf Variable" not in cluster.output()
