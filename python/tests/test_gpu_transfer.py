"""A group gets the state over NCCL, with real processes on the fake GPU and one hardware queue.

Each run must end with the weights of a reference that follows its log. `make test-fakegpu-full`
sets FULL_FAULTS, for every fault in every layout.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from signal import SIGCONT, SIGKILL

import pytest

from cluster import SCRIPT, Cluster
from test_faults import assert_identical
from test_gpu_faults import (
    OPTIONS,
    PROMISED_S,
    RANKS,
    costing_only,
    device_settings,  # noqa: F401
    evictions,
    fault,
    finish_unsharded,
    in_full,
    pytestmark,  # noqa: F401
)
from test_mesh import HERE, IS_FULL, NEEDS_NEW_TORCH, follow_log

# On a loaded machine the model can take seconds over a copy, and over a warm-up pass.
SETTINGS = f"{OPTIONS} --set timeouts.transfer_s=10 --set timeouts.stall_s=60"
RECEIVER_FAULTS = ["kill", "pause", "hang", "gpu-hang"]


@pytest.fixture
def queues() -> int:
    return 1


def start(cluster: Cluster, ranks: int, *script: object) -> None:
    options = f"--groups 3 --hosts-per-group {ranks} --spares 2 {SETTINGS}"
    cluster.launch(options, HERE / "transfer_script.py", *script)
    cluster.train(groups=3)


@contextmanager
def one_transfer_per_rank(cluster: Cluster, group: int, ranks: int) -> Iterator[None]:
    """No other host resyncs, and the group takes part from the step after its transfer's."""
    known = max(cluster.commits())
    yield
    copies = [it for it in cluster.events("resynced") if it["step"] >= known]
    found = sorted((it["group"], it["rank"], it["is_transfer"]) for it in copies)
    assert found == [(group, rank, True) for rank in range(ranks)]
    (step,) = {it["step"] for it in copies}
    # The step of the transfer, the group's trial, and its first batch.
    assert [group in cluster.commits()[step + n] for n in (1, 2, 3)] == [False, False, True]


@contextmanager
def struck(cluster: Cluster, role: str, kind: str) -> Iterator[str]:
    """Has group 2 return, and yields the host that has had the fault in mid-copy."""
    (cluster.out / f"{role}.fault").write_text(kind)
    cluster.send(SIGKILL, cluster.holder(2))
    (order,) = cluster.until("the transfer was under way", lambda: [*cluster.out.glob("*.struck")])
    yield order.stem
    for file in [order, *cluster.out.glob("gpu-hang-*")]:
        file.unlink()
    if kind == "pause":
        cluster.send(SIGCONT, order.stem)


def survive(cluster: Cluster, receiver_faults: list[str]) -> None:
    for kind in receiver_faults:
        with costing_only(cluster, 2), struck(cluster, "receiver", kind):
            cluster.train(groups=2, steps=1)
            if kind != "gpu-hang":
                cluster.train(groups=3, steps=2)
        cluster.train(groups=3, steps=2)
    known, before = len(evictions(cluster)), cluster.pids()
    hosts = [it for it in cluster.status()["hosts"] if it["slot"] and it["slot"]["group"] != 2]
    with struck(cluster, "sender", "kill") as sender:
        cluster.train(groups=3, steps=2)
    (group,) = [it["slot"]["group"] for it in hosts if it["name"] == sender]
    assert {each for it in evictions(cluster)[known:] for each in it["groups"]} == {2, group}
    assert all(
        cluster.pids()[it["name"]] == before[it["name"]] for it in hosts if it["name"] != sender
    )
    assert max(gaps(cluster)) < PROMISED_S


def gaps(cluster: Cluster) -> list[float]:
    return [b["t"] - a["t"] for a, b in pairwise(cluster.events("committed", "c0"))]


def test_a_host_gets_the_state_from_the_other_gpus_despite_faults_in_mid_copy(cluster: Cluster):
    start(cluster, 1, SCRIPT, cluster.out, "--device", "cuda", "--own-gpu")
    with (
        costing_only(cluster, 2),
        one_transfer_per_rank(cluster, 2, ranks=1),
        fault(cluster, "connect-slow", cluster.holder(0), content="3000"),
    ):
        cluster.send(SIGKILL, cluster.holder(2))
        cluster.train(groups=2, steps=1)
        cluster.train(groups=3, steps=2)
    survive(cluster, RECEIVER_FAULTS if IS_FULL else ["pause"])
    finish_unsharded(cluster)


@NEEDS_NEW_TORCH
@pytest.mark.parametrize("layout", [it if it == "fsdp" else in_full(it) for it in RANKS])
def test_a_sharded_group_on_gpus_warms_up_first_and_then_gets_one_copy(cluster: Cluster, layout):
    ranks = RANKS[layout]
    start(cluster, ranks, HERE / "gpu_script.py", cluster.out, layout)
    with costing_only(cluster, 2), one_transfer_per_rank(cluster, 2, ranks):
        orders = [cluster.out / "rendezvous.slow", cluster.out / "warm-up.slow"]
        for order in orders:
            order.touch()
        cluster.send(SIGKILL, cluster.holder(2))
        for order in orders:
            cluster.until(f"the {order.stem} had begun", order.read_text)
            cluster.train(groups=2)
            order.unlink()
        cluster.train(groups=3, steps=2)
    if IS_FULL:
        survive(cluster, RECEIVER_FAULTS)
    cluster.stop()
    assert not cluster.events("restore")
    cluster.command("audit", cluster.dir)
    assert_identical(cluster.export(), follow_log(cluster, layout, "adamw", 3, ranks, "cuda"))
