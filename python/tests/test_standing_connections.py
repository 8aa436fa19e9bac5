"""Survivors go on with their connections, and what a frozen worker sends never enters a sum."""

import json
import os
import signal
import sys
import time
from importlib.util import find_spec
from pathlib import Path

import pytest
import torch

import spareline
from cluster import Cluster, lines
from spareline.gradients.lane import Lane

NEEDS_FAKE_GPU = pytest.mark.skipif(not find_spec("fakegpu"), reason="this needs a fake GPU")
WIDTH, MOMENTS = 4096, ["before", "during"]


@pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=NEEDS_FAKE_GPU)])
def test_a_worker_that_freezes_before_or_in_a_send_wakes_and_rejoins(cluster: Cluster, device: str):
    """The others are still in their passes when they hear of the eviction."""
    timeouts = {"heartbeat_min_s": 3, "blocking_min_s": 20, "late_min_s": 20, "reduce_s": 60}
    options = "".join(f" --set timeouts.{key}={value}" for key, value in timeouts.items())
    options += " --groups 3 --spares 0 --coordinators 1 --set checks.sample_share=0"
    cluster.launch(options, __file__, cluster.out, device)
    for moment in MOMENTS:
        cluster.train(groups=3, steps=3)
        zombie = cluster.holder(2)
        (cluster.out / "order").write_text(moment)
        cluster.train(groups=2, steps=2)
        cluster.send(signal.SIGCONT, zombie)
    cluster.train(groups=3, steps=2)
    cluster.stop()

    assert lines(cluster.out / "inherited.jsonl") == [[True]] * len(MOMENTS)
    assert_weights(cluster)


def assert_weights(cluster: Cluster) -> None:
    means = [
        sum(gradient(step, it) for it in groups) / len(groups)
        for step, groups in cluster.commits().items()
    ]
    torch.testing.assert_close(cluster.export()["weight"], torch.full((1, WIDTH), -sum(means)))


def gradient(step: int, group: int) -> float:
    return 1.0 + group + step % 3


def train(out: Path, device: str) -> None:
    all_to_all, note_exchange, hand_over = Lane.all_to_all, Lane.note_exchange, Lane.hand_over
    order, plan, evictions, freezes = out / "order", out / "plan", [], []

    def send_and_freeze(lane: Lane, *arguments):
        work = all_to_all(lane, *arguments)
        if freezes:
            signal.raise_signal(freezes.pop())
        return work

    def note(lane: Lane, *arguments) -> None:
        if (lane.size, lane.rank, lane.schedule) == (2, 0, None) and plan.exists():
            with (out / "inherited.jsonl").open("a") as file:
                print(json.dumps([lane.is_inherited]), file=file)
        note_exchange(lane, *arguments)

    def note_eviction(lane: Lane, peers):
        legacy = hand_over(lane, peers)
        evictions.append((lane.size, len(peers)) == (3, 2) and plan.exists())
        return legacy

    def strike(step: int, group: int) -> None:
        if group == 2 and order.exists() and (moment := order.read_text()):
            order.unlink()
            (new := out / "new").write_text(f"{step + 1} {moment}")
            new.rename(plan)
        at, moment = plan.read_text().split() if plan.exists() else (0, "")
        if int(at) == step and group == 2:
            freezes.append(signal.SIGSTOP)
            if moment == "before":
                signal.raise_signal(freezes.pop())
        elif int(at) == step:
            while sum(evictions) <= MOMENTS.index(moment):
                time.sleep(0.01)

    Lane.all_to_all, Lane.note_exchange, Lane.hand_over = send_and_freeze, note, note_eviction
    if device == "cuda":
        torch.cuda.set_device(int(os.environ["SPARELINE_NAME"][1:]))
    spareline.host_local("struck", "evictions", "freezes")
    model = torch.nn.Linear(WIDTH, 1, bias=False, device=device)
    torch.nn.init.zeros_(model.weight)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0))
    struck = set()
    for group in run.batches(lambda it: it.group, steps=100_000):
        step = run.current_step
        if step not in struck and step > 1:
            struck.add(step)
            strike(step, group)
        time.sleep(0.05)
        model(torch.full((WIDTH,), gradient(step, group), device=device)).sum().backward()
        run.step()


if __name__ == "__main__":
    train(Path(sys.argv[1]), sys.argv[2])
