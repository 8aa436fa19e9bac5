"""Every sound sample trains once, whatever is damaged, checked or restarted."""

import os
import time
from contextlib import closing
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest

from cluster import Lab

from .jobs import BOTH, TWO, finish, reach, result, run, script, start, succeed


@pytest.mark.parametrize("sample", [100, 3], ids=["later", "in-the-first-batch"])
def test_a_damaged_sample_is_skipped(lab: Lab, sample: int):
    succeed(lab, BOTH, script(lab, "own_loop", steps=30, shuffle=False, unreadable=[sample]))


def test_a_skipped_batch_hides_no_step_from_the_main_process(lab: Lab):
    succeed(lab, TWO, script(lab, "own_loop", steps=40, shuffle=False, unreadable=[105, 300, 545]))
    assert set(map(int, (lab.dir / "logged").read_text().split())) == set(range(1, 41))


def test_a_stream_with_a_bad_sample_loses_no_sound_batch(lab: Lab):
    cluster = start(lab, TWO, script(lab, "own_loop", steps=400, stream=10**6, unreadable=[121]))
    cluster.until("the step was retried often", lambda: cluster.status().get("retries", 0) > 5)
    assert any("keeps raising" in it for it in cluster.status()["warnings"])
    cluster.stop()
    assert cluster.commits() and not cluster.skipped()


@pytest.mark.parametrize("epochs", [None, 3])
def test_a_group_without_a_file_of_the_stream_fails_the_job(lab: Lab, epochs: int | None):
    assert run(lab, "--groups 3", script(lab, "own_loop", stream=900, files=2, epochs=epochs)) != 0


@pytest.mark.parametrize("share", [0, 0.002])
def test_a_pause_loses_no_sample_of_a_concatenated_hugging_face_stream(lab: Lab, share: float):
    words = script(lab, "hf_stream", kind="concatenated", steps=330)
    cluster = start(lab, f"{TWO} --set checks.sample_share={share}", words)
    reach(cluster, 20)
    os.kill(pid := cluster.pids()["h1"], SIGSTOP)
    reach(cluster, 150)
    os.kill(pid, SIGCONT)
    assert finish(cluster) == 0, cluster.output()
    for group in (0, 1):  # Group g reads the samples g, g + 2 and so on, in order.
        counts = result(lab)[group::2]
        last = max(index for index, count in enumerate(counts) if count)
        assert set(counts[:last]) == {1}


@pytest.mark.parametrize(("share", "limit"), [(0, 499), (0.01, 1000)])
def test_a_new_host_does_not_read_a_mapped_stream_from_its_start(lab: Lab, share, limit):
    def lines_of_group_1() -> list[str]:
        lines = reads.read_text().splitlines() if reads.exists() else []
        return [line for line in lines if line.startswith("1 ")]

    words = script(lab, "hf_stream", kind="mapped", steps=1400)
    with closing(start(lab, f"{TWO} --set checks.sample_share={share}", words)) as cluster:
        reach(cluster, 400)
        cluster.send(SIGKILL, "h1")
        time.sleep(1)
        (reads := lab.dir / "reads").unlink()
        assert int(cluster.until("group 1 was back", lines_of_group_1)[0].split()[2]) <= limit


def test_a_check_that_reads_a_slow_stream_again_evicts_nobody(lab: Lab):
    flags = f"{TWO} --set timeouts.load_batch_s=1 --set checks.sample_share=0.01"
    words = script(lab, "own_loop", stream=10**6, steps=10**6, load_s=0.1, step_s=0)
    with closing(start(lab, flags, words)) as cluster:
        reach(cluster, 230)
        assert "evicted" not in cluster.command("log")


def test_no_two_of_800_000_batches_share_a_seed(lab: Lab):
    import numpy
    import torch

    from spareline import BatchId
    from spareline.data.loader import BatchFunction

    load = BatchFunction(lambda _: torch.randint(10**12, (4,)))
    ids = (BatchId(group, batch, 0, 8, 1, 0) for batch in range(100_000) for group in range(8))
    batches = numpy.array([load(it).tolist() for it in ids])
    assert len(numpy.unique(batches, axis=0)) == len(batches)


SLOW_TO_SEEK = """
import itertools, os, sys, time, torch, spareline

is_slow = os.path.exists(sys.argv[1])

def build(shard):
    for number in itertools.count(shard.index, shard.count):
        time.sleep(0.5 * (is_slow and shard.run_seed == 1 and number < 60))
        yield torch.tensor([number % 7.0])

torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters()))
for batch in run.batches(spareline.Stream(build)):
    time.sleep(0.1)
    model(batch).backward()
    run.step()
"""


def test_a_seek_goes_on_while_it_gets_batches(lab: Lab):
    (file := lab.dir / "seeking.py").write_text(SLOW_TO_SEEK)
    limits = "--set timeouts.load_batch_s=2 --set timeouts.stall_s=3"
    flags = f"--groups 2 --min-groups 1 --spares 0 --seed 1 {limits}"
    with closing(start(lab, flags, [file, lab.dir / "slow"])) as cluster:
        cluster.train(groups=2, steps=40)
        (lab.dir / "slow").touch()
        cluster.send(SIGKILL, cluster.holder(1))
        cluster.train(groups=1)
        cluster.train(groups=2)
        assert "in data loading" not in cluster.output()
