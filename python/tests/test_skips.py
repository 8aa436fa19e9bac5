"""A batch is skipped for a fault of its own, and for nothing else."""

import re

import pytest

from cluster import Cluster

PRELUDE = """
import ctypes, functools, os, resource, sys, time, torch, spareline
from pathlib import Path

out = Path(sys.argv[1])
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1e-9))

def train_on(losses):
    (loss := (losses + model.weight[0, 0]).sum()).backward()
    run.step(loss, divide_by=len(losses))
"""


def launch(cluster: Cluster, flags: str, source: str, *arguments: str) -> None:
    (script := cluster.out / "script.py").write_text(PRELUDE + source)
    cluster.launch(f"--coordinators 1 --spares 0 {flags}", script, cluster.out, *arguments)


UNEVEN = """
def load(it):
    odd = {(0, 3): 3.8, (1, 5): 5.0, (1, 7): 2.9}
    return torch.full(([1000, 20][it.group],), odd.get((it.group, it.batch), 2.0))

run.train(train_on, load, steps=7)
"""


def test_the_loss_limit_and_the_status_have_the_loss_of_the_commit(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 2 --set checks.max_loss=3", UNEVEN)
    cluster.finish()
    assert cluster.skipped().keys() == {(0, 3), (1, 3)}
    shown = re.findall(r"step 7/7 +loss ([\d.]+)", cluster.output())[-1]
    assert float(shown) == pytest.approx(2058 / 1020, abs=0.01)


CACHED = """
@functools.cache
def ask_service(sample):
    if run.current_step == 30 and not (out / "repaired").exists():
        raise ConnectionRefusedError

def train_step(samples):
    ask_service(samples.item())
    train_on(samples)

stream = spareline.Stream(lambda shard: torch.arange(30).split(1)[shard.index :: shard.count])
loader = torch.utils.data.DataLoader(range(30))
run.train(train_step, stream if sys.argv[2] == "stream" else loader, epochs=1)
"""


@pytest.mark.parametrize("source", ["stream", "loader"])
def test_a_cache_does_not_make_an_outage_look_like_a_bad_batch(cluster: Cluster, source: str):
    launch(cluster, "--groups 1 --set timeouts.step_retry_s=0.5", CACHED, source)
    retries = lambda: cluster.status().get("retries", 0)  # noqa: E731
    cluster.until("the controls were tried", lambda: cluster.skipped() or retries() > 3)
    (cluster.out / "repaired").touch()
    cluster.until("the batch was dealt with", lambda: cluster.skipped() or 30 in cluster.commits())
    assert not cluster.skipped()


FATAL = """
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
host, times = os.environ["SPARELINE_NAME"], int(sys.argv[3])

def failures():
    return len(list(out.glob("*.failed")))

# A pass of the stand-in's new process would prove that there is no outage, so it comes back last.
while "in turn" in sys.argv and (out / f"1-{host}.failed").exists() and failures() < times:
    time.sleep(0.1)

for batch in run.batches(torch.utils.data.DataLoader(range(12)), epochs=1):
    if batch == 11 and failures() < times:
        (out / f"{failures()}-{host}.failed").touch()
        eval(sys.argv[2])
    train_on(batch)
"""


def test_a_last_batch_that_crashes_is_skipped_alone_and_costs_no_restore(cluster: Cluster):
    launch(cluster, "--groups 3 --min-groups 1", FATAL, "ctypes.string_at(0)", "99")
    cluster.finish()
    assert cluster.skipped().keys() == {(2, 3)}
    assert not cluster.events("restore")


@pytest.mark.parametrize(("failure", "times"), [("1 / 0", 2), ("ctypes.string_at(0)", 3)])
def test_a_batch_that_ends_its_stand_in_too_is_tried_again(cluster: Cluster, failure, times):
    launch(cluster, "--groups 3 --min-groups 1", FATAL, failure, str(times), "in turn")
    cluster.finish()
    assert len(list(cluster.out.glob("*.failed"))) == times and not cluster.skipped()
