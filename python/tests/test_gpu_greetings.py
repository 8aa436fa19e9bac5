"""NCCL connects a returning group while the others train. Each GPU has one hardware queue."""

import json
import os
import signal
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest
import torch

import spareline
from cluster import Cluster, lines
from spareline.gradients import messages
from spareline.gradients.lane import Lane
from test_gpu_faults import OPTIONS, device_settings, pytestmark  # noqa: F401
from test_standing_connections import WIDTH, assert_weights, gradient


@pytest.fixture
def queues() -> int:
    return 1


def start(cluster: Cluster) -> None:
    options = f"--groups 3 --min-groups 1 --spares 0 --coordinators 1 {OPTIONS}"
    options += " --set checks.sample_share=0 --set timeouts.transfer_s=10"
    cluster.launch(options, __file__, cluster.out)
    cluster.train(groups=3, steps=2)


def test_a_return_connects_the_gpus_beside_two_passes_and_one_way_in_each(cluster: Cluster):
    start(cluster)
    (cluster.out / "connects.jsonl").unlink()
    cluster.send(signal.SIGKILL, cluster.holder(1))
    cluster.train(groups=2, steps=1)
    cluster.train(groups=3, steps=2)
    cluster.stop()

    assert_weights(cluster)
    connects = [it for it in lines(cluster.out / "connects.jsonl") if it["hosts"] == 3]
    assert len(connects) == 12 and all(it["thread"].endswith("greeting") for it in connects)
    ways = [{tuple(it["way"]) for it in connects if it["nth"] == nth} for nth in (1, 2)]
    assert ways == [{(0, 2), (0, 1), (2, 1)}, {(2, 0), (1, 0), (1, 2)}]


@pytest.mark.parametrize(("rank", "nth"), [(0, 1), (1, 2)], ids=["a sender", "the receiver"])
def test_a_gpu_host_that_freezes_after_its_greeting_wakes_and_rejoins(cluster: Cluster, rank, nth):
    start(cluster)
    (cluster.out / f"freeze-{rank}-{nth}").touch()
    cluster.send(signal.SIGKILL, cluster.holder(1))
    (frozen,) = cluster.until("a host had frozen", lambda: [*cluster.out.glob("*.frozen")])
    cluster.train(groups=2, steps=2)
    cluster.send(signal.SIGCONT, frozen.stem)
    cluster.train(groups=3, steps=2)
    cluster.stop()
    assert_weights(cluster)


def train(out: Path) -> None:
    post, greet, name = messages._post, Lane.greet, os.environ["SPARELINE_NAME"]
    connected, greeted = {}, {}

    def note_connects(group, incoming, outgoing, tag):
        own, known = group.rank(), connected.setdefault(group, set())
        ways = {(peer, own) for _, peer in incoming} | {(own, peer) for _, peer in outgoing}
        with (out / "connects.jsonl").open("a") as file:
            for way in ways - known:
                record = {"hosts": group.size(), "way": way, "nth": 1 + bool(known)}
                print(json.dumps(record | {"thread": threading.current_thread().name}), file=file)
        known |= ways
        return post(group, incoming, outgoing, tag)

    def greet_and_freeze(lane: Lane, *ends) -> None:
        greet(lane, *ends)
        nth = greeted[lane.name] = greeted.get(lane.name, 0) + 1
        with suppress(FileNotFoundError):
            (out / f"freeze-{lane.rank}-{nth}").rename(out / f"{name}.frozen")
            os.kill(os.getpid(), signal.SIGSTOP)

    messages._post, Lane.greet = note_connects, greet_and_freeze
    # So that every message of an exchange passes `_post`.
    Lane.has_only_all_to_all = property(lambda lane: lane.size > 1)
    torch.cuda.set_device(int(name[1:]))
    spareline.host_local("connected", "greeted")
    model = torch.nn.Linear(WIDTH, 1, bias=False, device="cuda")
    torch.nn.init.zeros_(model.weight)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0))
    for group in run.batches(lambda it: it.group, steps=100_000):
        time.sleep(0.05)
        inputs = torch.full((WIDTH,), gradient(run.current_step, group), device="cuda")
        model(inputs).sum().backward()
        run.step()


if __name__ == "__main__":
    train(Path(sys.argv[1]))
