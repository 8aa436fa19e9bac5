"""A run from the store of a rewound run skips the batches that the rewind has skipped."""

import json
from contextlib import closing

import pytest

from cluster import Cluster

# Each weight counts how often its sample has been trained on.
COUNTS = """
import sys, time, torch, spareline
model = torch.nn.Embedding.from_pretrained(torch.zeros(20_000, 1), freeze=False)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1))

def train_step(samples):
    time.sleep(0.1)
    model(samples).sum().neg().backward()
    run.step()

loader = torch.utils.data.DataLoader(range(20_000))
run.train(train_step, loader, steps=int(sys.argv[1]))
"""


def trained(cluster: Cluster) -> set[int]:
    (cluster.out / "export.safetensors").unlink(missing_ok=True)
    return set(cluster.export()["weight"].flatten().nonzero().flatten().tolist())


def rewind_and_stop(cluster: Cluster, *, is_resized: bool) -> tuple[int, set[int], set[int]]:
    """The target, its samples, and those of the abandoned steps."""
    (script := cluster.out / "train.py").write_text(COUNTS)
    cluster.launch("--groups 2 --coordinators 1 --checkpoint-every 0 --keep-last 5", script, "9999")
    cluster.train(groups=2, steps=2)
    target = int(cluster.command("checkpoint", "save", "--durable"))
    kept = trained(cluster)
    if is_resized:
        cluster.command("resize", "--groups", "3")
    cluster.train(groups=2 + is_resized, steps=3)
    cluster.command("hold", "--wait")
    cluster.command("checkpoint", "save", "--durable")
    abandoned = trained(cluster) - kept
    cluster.command("rewind", "--to", str(target), "--wait")
    cluster.stop()
    return target, kept, abandoned


def start_new(new: Cluster, old: Cluster, steps: int, flags: str = "") -> None:
    options = f"--groups 2 --min-groups 2 --coordinators 1 --from-store {old.dir}/store {flags}"
    new.launch(options, old.out / "train.py", str(steps))


@pytest.mark.parametrize("is_resized", [False, True])
def test_the_data_goes_on_after_the_abandoned_steps(cluster: Cluster, is_resized: bool):
    target, kept, abandoned = rewind_and_stop(cluster, is_resized=is_resized)
    with closing(Cluster(cluster.out, "new")) as new:
        start_new(new, cluster, target + 3)
        new.finish()
        added = trained(new) - kept
    assert len(added) == 6 and len(abandoned) >= 6 and added.isdisjoint(abandoned)


def test_a_record_that_lacks_the_position_is_not_passed_over_in_silence(cluster: Cluster):
    target, kept, abandoned = rewind_and_stop(cluster, is_resized=False)
    for file in cluster.dir.glob("store/*/*run.json"):
        record = json.loads(file.read_text())
        keys = "run", "run_name", "origin", "has_begun", "rewinds", "log_id"
        file.write_text(json.dumps({key: record[key] for key in keys}))
    with closing(Cluster(cluster.out, "new")) as new:
        start_new(new, cluster, target + 3)
        new.finish(2)
        assert "does not say which batches it left out" in new.output()
        start_new(new, cluster, target + 3, f"--from-step {target}")
        new.finish()
        assert "so this run trains on them" in new.output()
        assert kept < trained(new) <= kept | abandoned
