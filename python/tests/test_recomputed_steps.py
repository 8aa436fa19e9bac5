"""A replay applies a recomputed step only if all that its passes hand in repeats."""

from collections import defaultdict

import pytest

from cluster import Cluster

SCRIPT = """
import itertools, os, pathlib, sys, time
import torch, spareline

out, noisy = pathlib.Path(sys.argv[1]), sys.argv[2]
torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
model.register_buffer("usage", torch.zeros(7, dtype=torch.uint8))
shown = open(out / "shown", "a", buffering=1)

def draw(name):
    return list(os.urandom(3)) if name == noisy else [1, 2, 3]

def show(commit):
    values = commit.loss, commit.stats["times"].tolist(), model.usage.tolist()
    shown.write(f"{commit.log_step} {values}\\n")

run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), on_step=show)
for _ in run.batches(spareline.Stream(lambda it: itertools.count(it.index, it.count))):
    model(torch.ones(4)).sum().backward()
    model.usage[-3:] = torch.tensor(draw("buffer"))
    time.sleep(0.03)
    loss = 1 + int.from_bytes(bytes(draw("loss"))) / 2**26
    run.step(loss, stats={"times": torch.tensor(draw("stats"))})
"""


@pytest.mark.parametrize("noisy", ["stats", "buffer", "loss", "nothing"])
def test_a_step_keeps_its_statistics_and_buffers_or_is_redone(cluster: Cluster, noisy: str):
    script = cluster.out / "train.py"
    script.write_text(SCRIPT)
    options = "--coordinators 1 --groups 2 --checkpoint-every 0 --stored-sums off"
    cluster.launch(options, script, cluster.out, noisy)
    cluster.train(groups=2, steps=3)
    cluster.black_out()
    cluster.launch(options, script, cluster.out, noisy)
    cluster.train(groups=2)
    cluster.stop()

    shown = defaultdict(set)
    for line in (cluster.out / "shown").read_text().splitlines():
        shown[line.split()[0]].add(line)
    assert all(len(it) == 1 for it in shown.values())
    rollbacks = [it["rolled_back_to"] for it in cluster.events("plan")]
    assert rollbacks == ([] if noisy == "nothing" else [0])
