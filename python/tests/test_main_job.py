"""The examples, with gradients that no pass repeats, reach their last step unattended."""

import os
import shutil
import signal
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
import torch

from cluster import PATIENCE_S, Cluster, lines

SCRIPT = Path(__file__).with_name("noisy_example_script.py")
EXAMPLES = Path(__file__).parents[2] / "examples"
KILL, PREEMPTION, BLACKOUT, LAST = 5, 15, 20, 30
BATCH_SIZE = 4


def passes(cluster: Cluster) -> list[list]:
    return [line for file in cluster.out.glob("*.seen.jsonl") for line in lines(file)]


@contextmanager
def in_the_pass_of(cluster: Cluster, update: int) -> Iterator[None]:
    cluster.until(f"update {update} began", lambda: update in (it[0] for it in passes(cluster)))
    yield
    (cluster.out / f"{update}.wait").unlink()


@pytest.mark.parametrize(("example", "ranks"), [("gpt.py", 1), ("gpt_fsdp.py", 2)])
def test_a_kill_a_preemption_and_the_loss_of_every_disk(cluster: Cluster, example: str, ranks: int):
    def submit() -> None:
        script = [SCRIPT, cluster.out, EXAMPLES / example, f"--batch-size={BATCH_SIZE}"]
        options = f"--groups 2 --hosts-per-group {ranks} --spares 1"
        cluster.launch(options, *script, f"--steps={LAST}")

    for update in KILL, PREEMPTION, BLACKOUT:
        (cluster.out / f"{update}.wait").touch()
    submit()
    with in_the_pass_of(cluster, KILL):
        cluster.send(signal.SIGKILL, cluster.holder(group=1, rank=ranks - 1))

    with in_the_pass_of(cluster, PREEMPTION):
        for pid in cluster.launcher.pid, *cluster.pids().values():
            os.kill(pid, signal.SIGTERM)
    cluster.launcher.wait(PATIENCE_S)
    saved = max(cluster.commits())
    # The kill takes a copy of some sums away, which causes one save unless its host is back soon.
    *earlier, last = sorted({event["step"] for event in cluster.events("durable")})
    assert last == saved and len(earlier) <= 1, cluster.output()
    assert all(step >= KILL - 1 for step in earlier), cluster.output()
    assert not cluster.events("restore"), "the kill has cost more than its step"

    submit()
    with in_the_pass_of(cluster, BLACKOUT):
        cluster.black_out()
    for disk in cluster.dir.glob("nodes/h*"):
        shutil.rmtree(disk)
    submit()
    cluster.finish()

    log = lines(cluster.dir / "steps.jsonl")
    rollbacks = [(it["step"], it["rolled_back_to"]) for it in log if not it["groups"]]
    assert rollbacks == [(BLACKOUT, saved)]
    assert len(log) == LAST + BLACKOUT - saved
    cluster.command("audit", cluster.dir)

    trained = torch.load(cluster.out / "trained.pt")
    assert trained["updates"] == LAST
    samples = Counter(
        torch.arange(len(trained["samples"])).repeat_interleave(trained["samples"]).tolist()
    )
    assert len(samples) == samples.total() == trained["batches"] * ranks * BATCH_SIZE

    # Each group's batches are trained on from its first one, and none is passed over.
    pieces: dict[tuple[int, int, int], list[int]] = {}
    for _, *piece, its_samples in passes(cluster):
        assert pieces.setdefault(tuple(piece), its_samples) == its_samples
    used = {piece for piece, its_samples in pieces.items() if samples.keys() >= set(its_samples)}
    counts = Counter(group for group, _, rank in used if rank == 0)
    assert used == {(g, n, r) for g in (0, 1) for n in range(counts[g]) for r in range(ranks)}
    assert counts.total() == trained["batches"]
