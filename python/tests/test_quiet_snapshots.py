"""A save or a resync gets the committed weights, although each pass perturbs them."""

import signal
import threading
from contextlib import contextmanager, nullcontext

import pytest

from cluster import PATIENCE_S, Cluster
from spareline.training.quiet_snapshots import QuietSnapshots
from test_trainer import Host

SAM = """
import time, torch, spareline

torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(1200, 1200) for _ in range(3)))
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1e-4, momentum=0.9))
for x in run.batches(lambda _: torch.randn(2, 1200), steps=10**6):
    kept = [each.data.clone() for each in model.parameters()]
    for each in model.parameters():
        each.data.add_(0.001)
    model(x).square().mean().backward()
    time.sleep(0.2)
    for each, value in zip(model.parameters(), kept):
        each.data.copy_(value)
    run.step()
"""


class Reader:
    """Takes snapshots of a trainer as its host does."""

    def __init__(self, host: Host) -> None:
        self.host, self.digests = host, []
        self.snapshots = QuietSnapshots(host.state, lambda: host.trainer.known.digest)

    def read(self) -> None:
        self.digests.append(self.snapshots.view(0, 1).snapshot().digest)
        self.snapshots.end(self.digests[-1])

    @contextmanager
    def perturbed(self):
        weight = next(self.host.model.parameters()).data
        kept = weight.clone()
        weight.add_(1)
        yield
        weight.copy_(kept)


@pytest.fixture
def reader(tmp_path) -> Reader:
    host = Host(tmp_path)
    host.apply(1, host.compute(1))
    return Reader(host)


def test_snapshots_overlap_the_passes_of_a_script_that_leaves_its_weights_alone(reader: Reader):
    for step in (2, 3):
        done = reader.host.compute(step)
        reader.read()
        reader.snapshots.check()
        reader.host.apply(step, done)


def test_after_one_has_differed_a_snapshot_waits_for_the_script(reader: Reader):
    with reader.perturbed():
        reader.read()
    reader.snapshots.check()
    with reader.perturbed():
        (thread := threading.Thread(target=reader.read, daemon=True)).start()
        thread.join(0.3)
    with reader.snapshots.script_waiting(nullcontext):
        thread.join(PATIENCE_S)
    assert [it == reader.host.trainer.known.digest for it in reader.digests] == [False, True]


def test_the_script_then_waits_for_a_snapshot_that_has_begun(reader: Reader):
    with reader.perturbed():
        reader.read()
    reader.snapshots.check()
    ended = []

    def end() -> None:
        ended.append(True)
        reader.snapshots.end(None)

    with reader.snapshots.script_waiting(nullcontext):
        reader.snapshots.view(0, 1)
        threading.Timer(0.2, end).start()
    assert ended


def test_a_lost_group_returns_although_each_pass_perturbs_the_weights(cluster: Cluster):
    (script := cluster.out / "sam.py").write_text(SAM)
    cluster.launch("--groups 2 --min-groups 1 --spares 1 --checkpoint-every 0", script)
    cluster.train(groups=2, steps=2)
    cluster.send(signal.SIGKILL, cluster.holder(1))
    cluster.train(groups=2, steps=5)
