"""A sample that cannot be decoded costs no sound batch."""

import os
import signal
import time
from pathlib import Path

import pytest
from torch.utils.data import DataLoader

from cluster import Cluster
from spareline import BatchId
from spareline.data.loader import BatchLoader

SCRIPT = Path(__file__).with_name("bad_sample_script.py")
OPTIONS = "--groups 2 --spares 1 --coordinators 1"


def get_past_it(cluster: Cluster) -> None:
    cluster.until("g1 was past it", lambda: sum(1 in it for it in cluster.commits().values()) > 22)
    cluster.stop()


def test_a_crash_of_a_loaders_worker_counts_against_the_batch_that_it_prefetched():
    def decode(samples: list[int]) -> int:
        if samples == [5]:
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(samples == [4])  # Meanwhile the other worker gets to the bad batch.
        return samples[0]

    loader = BatchLoader(DataLoader(range(99), num_workers=2, collate_fn=decode))
    ids = [BatchId(0, batch, 0, 1, 1, 0) for batch in range(20)]
    assert list(map(loader, ids[:5])) == [0, 1, 2, 3, 4]
    with pytest.raises(RuntimeError, match="DataLoader worker"):
        loader(ids[5])
    assert list(map(loader, ids[6:])) == list(range(6, 20))


def test_only_the_batch_that_crashes_a_loaders_worker_is_skipped(cluster: Cluster):
    cluster.launch(OPTIONS, SCRIPT, cluster.out, "workers", "crash")
    get_past_it(cluster)
    assert list(cluster.skipped()) == [(1, 20)]


@pytest.mark.parametrize("how", ["raise", "crash"])
def test_a_stream_waits_for_the_repair_of_a_sample(cluster: Cluster, how: str):
    def has_failed_often() -> bool:
        return cluster.output().count("is restarted") > 3 or cluster.status().get("retries", 0) > 3

    cluster.launch(OPTIONS, SCRIPT, cluster.out, "stream", how)
    cluster.until("it had failed often", has_failed_often)
    status = cluster.status()
    assert status["awaits_data"]
    assert any("batch 20, the stream of g1" in it for it in status["warnings"])
    (cluster.out / "repaired").touch()
    get_past_it(cluster)
    assert not cluster.skipped()


@pytest.mark.parametrize("source", ["workers", "stream"])
def test_a_lone_group_skips_a_batch_only_while_others_work(cluster: Cluster, source: str):
    options = "--groups 1 --spares 1 --coordinators 1 --set timeouts.step_retry_s=5"
    cluster.launch(options, SCRIPT, cluster.out, source, "nan")
    cluster.until("the bad batch was skipped", cluster.skipped)
    cluster.train(groups=1)
    (trouble := cluster.out / "trouble").touch()
    cluster.until("the retries were used up", lambda: cluster.status().get("retries", 0) > 5)
    trouble.unlink()
    cluster.train(groups=1)
    cluster.stop()
    assert list(cluster.skipped()) == [(0, 41)]
