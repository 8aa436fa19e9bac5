"""A run that finishes its epochs has trained on every sample, whichever group has sat out."""

import json

import pytest

from cluster import Cluster

SCRIPT = """
import json, os, signal, sys, time, torch, spareline
from pathlib import Path

out, source, lost_in = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
torch.manual_seed(0)
model, sums = torch.nn.Embedding(80, 1), {"seen": torch.zeros(80, dtype=torch.long)}

def count(commit):
    sums["seen"] += commit.stats["seen"]

run = spareline.Run(model, torch.optim.SGD(model.parameters()), state={"sums": sums}, on_step=count)

def train_step(samples):
    time.sleep(0.05)
    if (run.current_step, run.batch_id.group) == (lost_in, 1) and not (out / "killed").exists():
        (out / "killed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    model(samples).sum().backward()
    run.step(stats={"seen": torch.bincount(samples, minlength=80)})

if source == "stream":
    data = spareline.Stream(lambda shard: torch.arange(80).split(2)[shard.index :: shard.count])
else:
    data = torch.utils.data.DataLoader(range(80), 2, shuffle=True)
run.train(train_step, data, epochs=2)
if run.is_main:
    (out / "seen").write_text(json.dumps(sums["seen"].tolist()))
"""


@pytest.mark.parametrize(
    ("source", "groups", "lost_in"), [("loader", 2, 15), ("stream", 2, 25), ("stream", 4, 20)]
)
def test_a_kill_leaves_no_sample_untrained(
    cluster: Cluster, source: str, groups: int, lost_in: int
):
    (script := cluster.out / "script.py").write_text(SCRIPT)
    flags = f"--groups {groups} --min-groups 1 --coordinators 1"
    cluster.launch(flags, script, cluster.out, source, str(lost_in))
    cluster.finish()
    assert (cluster.out / "killed").exists()
    assert source == "stream" or max(cluster.commits()) == 40
    assert json.loads((cluster.out / "seen").read_text()) == [2] * 80
    cluster.command("audit", cluster.dir)
