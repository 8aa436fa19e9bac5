"""A run from the store takes over all of the checkpoint, or is refused by name."""

import json
from contextlib import closing

import pytest
import torch
import torch.distributed.checkpoint as dcp
from safetensors.torch import load_file
from torch import nn

import spareline
from cluster import Cluster
from spareline import convert
from trainer_faults import start_from_store, use_stub


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


def build(*names: str) -> nn.Module:
    torch.manual_seed(0)
    return nn.ModuleDict({name: nn.Linear(2, 2) for name in names})


def train(model, optimizer=None, steps: int = 2, **options) -> None:
    optimizer = optimizer or torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    run = spareline.Run(model, optimizer, **options)
    for batch in run.batches(lambda _: torch.randn(3, 2), steps=steps):
        sum(layer(batch).square().sum() for layer in model.values()).backward()
        run.step()


@pytest.mark.parametrize(
    ("names", "entry", "cause"),
    [
        ("a c", "mean", "it lacks `c.weight`, `c.bias`, and this script lacks `b.bias`"),
        ("a b c", "mean", "it lacks `c.weight`"),
        ("a", "mean", "this script lacks `b.bias`"),
        ("a b", "average", "it lacks `average.x`, and this script lacks `mean.x`"),
    ],
)
def test_other_tensors_are_refused(stub, monkeypatch, names: str, entry: str, cause: str):
    train(build("a", "b"), state={"mean": {"x": torch.ones(2)}})
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=f'(?s){cause}.*skip_checks."from-store"'):
        train(build(*names.split()), state={entry: {"x": torch.ones(2)}})


def test_without_the_check_new_tensors_keep_their_initial_values(stub, monkeypatch):
    train(old := build("a", "b"))
    start_from_store(monkeypatch, stub)
    spareline.skip_checks("from-store")
    train(new := build("a", "c"), torch.optim.SGD(new.parameters(), 0))
    assert new.a.weight.equal(old.a.weight) and new.c.weight.equal(build("a", "c").c.weight)


@pytest.mark.parametrize(
    ("first", "flags", "expected_steps"),
    [("SGD", {}, 2), ("AdamW", {"amsgrad": True}, 2), ("AdamW", {"lr": 0.5}, 4)],
)
def test_another_optimizer_starts_anew(stub, monkeypatch, first, flags, expected_steps):
    model = build("a")
    train(model, None if first == "SGD" else torch.optim.AdamW(model.parameters()))
    start_from_store(monkeypatch, stub)
    train(model := build("a"), optimizer := torch.optim.AdamW(model.parameters(), **flags))
    assert optimizer.state[model.a.weight]["step"] == expected_steps


def test_a_schedule_goes_on_when_the_optimizer_is_divided(stub, monkeypatch):
    def train_with(*parts: str) -> list[float]:
        model = build("a", "b")
        groups = ([p for name in part for p in model[name].parameters()] for part in parts)
        optimizers = [torch.optim.SGD(group, 1 / 16) for group in groups]

        def halve(_) -> None:
            for each in optimizers:
                each.param_groups[0]["lr"] /= 2

        train(model, optimizers, on_step=halve)
        return [each.param_groups[0]["lr"] for each in optimizers]

    train_with("ab")
    start_from_store(monkeypatch, stub)
    assert train_with("a", "b") == [1 / 256] * 2


# Each rank counts in its own way. Its argument is a folder.
COUNTING = """
import json, sys, torch, spareline
from torch.distributed.fsdp import fully_shard
spareline.init_process_group()
torch.manual_seed(0)
rank, model = torch.distributed.get_rank(), fully_shard(torch.nn.Linear(2, 2))
own = {"count": torch.zeros(())}
optimizer = torch.optim.SGD(model.parameters())
run = spareline.Run(model, optimizer, state={"own": own}, on_step=lambda _: own["count"].add_(rank))
for batch in run.batches(lambda _: torch.randn(2), steps=2):
    model(batch).sum().backward()
    run.step()
open(f"{sys.argv[1]}/{rank}.json", "w").write(json.dumps(own["count"].item()))
"""


def test_each_rank_gets_its_own_state_or_is_refused(cluster: Cluster, tmp_path_factory):
    script = cluster.out / "counting.py"
    script.write_text(COUNTING)
    shape = "--groups 1 --spares 0 --coordinators 1 --hosts-per-group"
    cluster.launch(f"{shape} 2", script, cluster.out)
    cluster.finish()
    origin = f"--from-store {cluster.dir / 'store'}"
    with closing(Cluster(tmp_path_factory.mktemp("same"))) as new:
        new.launch(f"{shape} 2 {origin}", script, new.out)
        new.finish()
        assert [json.loads((new.out / f"{rank}.json").read_text()) for rank in (0, 1)] == [0, 4]
    with closing(Cluster(tmp_path_factory.mktemp("other"))) as new:
        new.launch(f"{shape} 1 {origin}", script, new.out)
        new.finish(1)
        assert "state['own'] differed between the ranks" in new.output()


# The ranks' copies of the weight drift apart, because their rates differ. Its argument is a folder.
DRIFTING = """
import sys, torch, spareline
spareline.init_process_group()
rank, model = torch.distributed.get_rank(), torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1.0 + rank))
for batch in run.batches(lambda _: torch.ones(1), steps=2):
    model(batch).backward()
    run.step()
open(f"{sys.argv[1]}/{rank}.json", "w").write(str(model.weight.item()))
"""


def test_each_rank_gets_its_own_copy_or_is_refused(cluster: Cluster, tmp_path_factory):
    script, file, store = cluster.out / "drifting.py", cluster.out / "model", cluster.dir / "store"
    script.write_text(DRIFTING)
    shape = "--groups 1 --spares 0 --coordinators 1 --hosts-per-group"
    cluster.launch(f"{shape} 2", script, cluster.out)
    cluster.finish()
    cluster.command("checkpoint", "export", file, "--store", store, check=False)
    assert not file.exists()
    cluster.command("checkpoint", "export", file, "--store", store, "--first-copy")
    assert load_file(file)["weight"] == -2
    with closing(Cluster(tmp_path_factory.mktemp("same"))) as new:
        new.launch(f"{shape} 2 --from-store {store}", script, new.out)
        new.finish()
        assert [json.loads((new.out / f"{rank}.json").read_text()) for rank in (0, 1)] == [-4, -8]
    with closing(Cluster(tmp_path_factory.mktemp("other"))) as new:
        new.launch(f"{shape} 1 --from-store {store}", script, new.out)
        new.finish(1)
        assert "`weight` differed between the ranks" in new.output()


NAMED_OPTIMIZER = """
import torch, spareline
class Counting(torch.optim.SGD):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            state = self.state[parameter]
            state.update(count=state.get("count", 0) + 1, best=1e999, last=parameter.grad + 0)
class Layer(torch.nn.Linear):
    def get_extra_state(self): return {"version": 2}
    def set_extra_state(self, _): pass
torch.manual_seed(0)
model = torch.nn.ModuleDict({"optimizer": Layer(1, 1, bias=False)})
run = spareline.Run(model, Counting(model.parameters()))
for batch in run.batches(lambda _: torch.ones(1), steps=3):
    model.optimizer(batch).backward()
    run.step()
"""


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_an_export_has_a_submodule_named_optimizer_and_what_is_no_tensor(cluster: Cluster):
    script, file, store = cluster.out / "named.py", cluster.out / "all", cluster.dir / "store"
    script.write_text(NAMED_OPTIMIZER)
    cluster.launch("--groups 1 --spares 1 --coordinators 1", script)
    cluster.finish()
    assert list(cluster.export()) == ["optimizer.weight"]
    cluster.command("checkpoint", "export", file, "--store", store, "--optimizer")
    convert.to_dcp(file, cluster.out / "dcp")
    state = {"count": 0, "best": 0.0, "last": torch.zeros(1, 1)}
    model = {"optimizer.weight": torch.zeros(1, 1), "optimizer._extra_state": {"version": 0}}
    loaded = {"model": model, "optimizer": {"state": {"optimizer.weight": state}}}
    dcp.load(loaded, checkpoint_id=cluster.out / "dcp", no_dist=True)
    assert state == {"count": 3, "best": float("inf"), "last": 1}
    assert model["optimizer._extra_state"] == {"version": 2}


def test_a_name_that_a_checkpoint_uses_for_other_state_is_refused(stub):
    with pytest.raises(spareline.BadInputError, match="submodule `spareline` another name"):
        train(build("spareline"))
