"""A run that finishes its epochs has trained on every sample, whichever group has sat out."""

import json
from contextlib import closing

import pytest
import torch
from torch.optim.lr_scheduler import LambdaLR, OneCycleLR

from cluster import Cluster
from spareline import Run, Stream
from trainer_faults import use_stub

SCRIPT = """
import json, os, signal, sys, time, torch, spareline
from pathlib import Path

out, source, lost_in = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
torch.manual_seed(0)
model, sums = torch.nn.Embedding(80, 1), {"seen": torch.zeros(80, dtype=torch.long)}

def count(commit):
    assert commit.groups == commit.stats["batches"]
    sums["seen"] += commit.stats["seen"]

run = spareline.Run(model, torch.optim.SGD(model.parameters()), state={"sums": sums}, on_step=count)

def train_step(samples):
    time.sleep(0.05)
    if (run.current_step, run.batch_id.group) == (lost_in, 1) and not (out / "killed").exists():
        (out / "killed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    model(samples).sum().backward()
    run.step(stats={"seen": torch.bincount(samples, minlength=80), "batches": torch.tensor(1)})

def build(shard):
    yield from torch.arange(80).split(2)[shard.index :: shard.count]
    if source == "uneven" and (shard.index, shard.epoch) == (0, 1):
        yield torch.arange(0)

if source == "loader":
    data = torch.utils.data.DataLoader(range(80), 2, shuffle=True)
else:
    data = spareline.Stream(build)
run.train(train_step, data, epochs=2)
if run.is_main:
    (out / "seen").write_text(json.dumps(sums["seen"].tolist()))
"""


@pytest.mark.parametrize(
    ("source", "groups", "lost_in"),
    [("loader", 2, 15), ("stream", 2, 25), ("stream", 2, 37), ("stream", 4, 20), ("uneven", 2, 37)],
)
def test_a_kill_leaves_no_sample_untrained(
    cluster: Cluster, source: str, groups: int, lost_in: int
):
    (script := cluster.out / "script.py").write_text(SCRIPT)
    flags = f"--groups {groups} --min-groups 1 --coordinators 1"
    cluster.launch(flags, script, cluster.out, source, str(lost_in))
    cluster.finish()
    assert (cluster.out / "killed").exists()
    # Only an absent group may know that its shard is the shortest.
    assert source == "uneven" or max(cluster.commits()) == 80 // groups
    assert json.loads((cluster.out / "seen").read_text()) == [2] * 80
    cluster.command("audit", cluster.dir)


def test_a_run_from_the_store_makes_up_what_its_origin_has_missed(
    cluster: Cluster, tmp_path_factory
):
    (script := cluster.out / "script.py").write_text(SCRIPT.replace("epochs=2", "steps=8"))
    flags = "--groups 2 --min-groups 1 --coordinators 1"
    cluster.launch(flags, script, cluster.out, "stream", "3")
    cluster.finish()
    assert any(len(it) == 1 for it in cluster.commits().values())
    with closing(Cluster(tmp_path_factory.mktemp("new"))) as new:
        (script := new.out / "script.py").write_text(SCRIPT.replace("epochs=2", "epochs=1"))
        new.launch(f"{flags} --from-store {cluster.dir / 'store'}", script, new.out, "stream", "0")
        new.finish()
    assert json.loads((new.out / "seen").read_text()) == [1] * 80


def test_a_stream_whose_first_batch_is_bad_finishes(cluster: Cluster):
    """The pass that finds the end has that batch once more."""
    spoiled = SCRIPT.replace("model(samples).sum()", "(model(samples).sum() / samples.all())")
    (script := cluster.out / "script.py").write_text(spoiled.replace("epochs=2", "epochs=1"))
    cluster.launch("--groups 2 --min-groups 2 --coordinators 1", script, cluster.out, "stream", "0")
    cluster.finish()
    assert json.loads((cluster.out / "seen").read_text()) == [0, 0] + [1] * 78


@pytest.mark.parametrize("is_cycle", [False, True])
def test_further_steps_of_a_stream_stay_at_the_schedules_end(monkeypatch, tmp_path, is_cycle: bool):
    use_stub(monkeypatch, tmp_path)
    model, rates = torch.nn.Linear(1, 1), []
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    if is_cycle:
        scheduler = OneCycleLR(optimizer, 0.1, total_steps=5)
    else:
        scheduler = LambdaLR(optimizer, lambda step: 1 - step / 5)
    run = Run(model, optimizer, state={"scheduler": scheduler})
    for batch in run.batches(Stream(lambda it: torch.ones(8, 1) + it.index), steps=8, epochs=1):
        model(batch).backward()
        rates += [optimizer.param_groups[0]["lr"]] if run.step() else []
    assert rates[4:] == [abs(rates[4])] * 4
