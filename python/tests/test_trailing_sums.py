"""With `"trailing"` a step commits before its sum is on a disk. Here the disks hang in between."""

import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from cluster import Cluster
from cluster.disk import faulty_disk
from test_rollbacks import check, start

# No wait for the disks runs out, however loaded the machine is.
OPTIONS = (
    "--groups 2 --min-groups 2 --checkpoint-every 0 --set timeouts.sum_write_s=300"
    " --stored-sums trailing"
)


def commit_on_hung_disks(cluster: Cluster) -> Path:
    """Returns the file whose removal ends the hang."""
    env, flag = faulty_disk(SimpleNamespace(dir=cluster.out), "sums", cluster.dir)
    flag.touch()
    cluster.prefix = ["env", *(f"{name}={value}" for name, value in env.items())]
    start(cluster, OPTIONS)
    cluster.until("both hosts had applied a step", lambda: len(cluster.events("applied")) == 2)
    status = cluster.status()
    assert (status["step"], status["durable_step"]) == (1, 0)
    return flag


@pytest.mark.parametrize("noise", [0, 1], ids=["exact", "noisy"])
def test_a_kill_of_everything_before_the_sync_redoes_that_step(cluster: Cluster, noise: int):
    (cluster.out / "noise").write_text(str(noise))
    flag = commit_on_hung_disks(cluster)
    cluster.black_out()
    assert max(cluster.commits()) == 1 and not cluster.events("stored_sum")

    flag.unlink()
    # With that `sum_write_s`, the rollback waits out `sum_holder_s` for the sum.
    start(cluster, f"{OPTIONS} --set timeouts.sum_holder_s=10")
    cluster.train(groups=2)
    cluster.stop()
    assert [it["redone_steps"] for it in check(cluster, groups=2)] == [1] * noise
    cluster.command("audit", cluster.dir)


def test_an_evaluation_begins_only_once_its_step_is_durable(cluster: Cluster):
    (cluster.out / "evaluates_at").write_text("1")
    flag = commit_on_hung_disks(cluster)
    cluster.until("both were about to evaluate", lambda: len([*cluster.out.glob("*.entering")]) > 1)
    time.sleep(1)
    assert not (cluster.out / "evaluated").exists()

    flag.unlink()
    cluster.until("they had evaluated", (cluster.out / "evaluated").exists)
    assert cluster.status()["durable_step"] >= 1
