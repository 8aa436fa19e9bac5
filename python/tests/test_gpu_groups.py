"""Faults among the GPUs of one group, with real processes on the fake GPU.

On NCCL every rank of a stuck or slow group launches the same collectives. These tests check that
the host at fault is nevertheless the first to lose its slot.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import pairwise, product
from signal import SIGKILL
from statistics import median

import pytest

from cluster import Cluster
from test_faults import assert_identical
from test_gpu_faults import (
    OPTIONS,
    RANKS,
    costing_only,
    device_settings,  # noqa: F401
    evictions,
    fault,
    hanging,
    in_full,
    logged,
    pause,
    pytestmark,  # noqa: F401
)
from test_mesh import HERE, NEEDS_NEW_TORCH, follow_log

GROUPS = 2
SOAKS_F3 = pytest.mark.xfail(reason="soaks-f3", raises=AssertionError, strict=False)


def slots(cluster: Cluster) -> dict[str, int]:
    """The process of each host that has a slot."""
    status, pids = cluster.until("there was a status", cluster.status), cluster.pids()
    return {it["name"]: pids.get(it["name"], 0) for it in status["hosts"] if it["slot"]}


@contextmanager
def replacing_first(cluster: Cluster, group: int, *suspects: str) -> Iterator[Callable]:
    """Waits until a process loses its slot, which must be a suspect's, and until the group is back.

    The faults of the block last until it ends, and so it must call what this yields.
    """
    before, groups = slots(cluster).items(), max(map(len, cluster.commits().values()))
    seen: set[tuple[str, int]] = set()

    def missing() -> set[tuple[str, int]]:
        return before - slots(cluster).items()

    with costing_only(cluster, group):
        yield lambda: seen.update(cluster.until("a host was replaced", missing))
        # While the spares start over for another rank, the host may get its slot back.
        gone = {name for name, _ in missing() or seen}
        assert gone and gone <= set(suspects), evictions(cluster)
        cluster.train(groups=groups, steps=3)


def several_steps(cluster: Cluster) -> str:
    """The delay of each of a pass's 600 kernels. An eviction pays only if they add up to a step."""
    times = [it["t"] for it in logged(cluster, "committed")[-4:]]
    step_s = median(later - earlier for earlier, later in pairwise(times))
    return str(round(max(3000, 5000 * step_s)))


def strike(
    kind: str, content: Callable[[Cluster], str] = lambda _: ""
) -> Callable[[Cluster, int], None]:
    def case(cluster: Cluster, ranks: int) -> None:
        # If all ranks looked alike, the leader's guess could be right for only one of these.
        for group, rank in (1, 0), (0, ranks - 1):
            host = cluster.holder(group, rank)
            with (
                replacing_first(cluster, group, host) as wait,
                fault(cluster, kind, host, content=content(cluster)),
            ):
                wait()

    return case


def a_gpu_that_hangs_in_the_exchange(cluster: Cluster, ranks: int) -> None:
    """A dead path to its peer holds it there until it has hung, and then heals."""
    for group in range(GROUPS):
        host, peer = cluster.holder(group), cluster.holder(1 - group)
        with replacing_first(cluster, group, host) as wait, ExitStack() as faults:
            with fault(cluster, "path", host, peer):
                generation = cluster.status()["generation"]
                cluster.until("a redo", lambda g=generation: cluster.status()["generation"] > g)
                time.sleep(1)
                faults.enter_context(fault(cluster, "gpu-hang", host))
            wait()


def a_stuck_script(cluster: Cluster, ranks: int) -> None:
    host = cluster.holder(0, ranks - 1)
    with replacing_first(cluster, 0, host) as wait, hanging(cluster, host):
        wait()


def dead_paths_to_all_mates(cluster: Cluster, ranks: int) -> None:
    """With two ranks this is one path, and nothing shows which end is at fault."""
    host, *mates = (cluster.holder(0, (1 + rank) % ranks) for rank in range(ranks))
    suspects = [host, *mates * (ranks == 2)]
    with replacing_first(cluster, 0, *suspects) as wait, ExitStack() as faults:
        for mate in mates:
            faults.enter_context(fault(cluster, "path", host, mate))
        wait()


def a_dead_path(cluster: Cluster, ranks: int) -> None:
    ends = cluster.holder(1, ranks - 2), cluster.holder(1, ranks - 1)
    with replacing_first(cluster, 1, *ends) as wait, fault(cluster, "path", *ends):
        wait()


def a_slow_connect(cluster: Cluster, ranks: int) -> None:
    """It is waited for when the group meets again after a kill."""
    killed, slow = cluster.holder(0, 0), cluster.holder(0, 1)
    with replacing_first(cluster, 0, killed), fault(cluster, "connect-slow", slow, content="4500"):
        cluster.send(SIGKILL, killed)
        cluster.train(groups=GROUPS - 1, steps=1)
        cluster.train(groups=GROUPS, steps=1)


def a_hanging_connect(cluster: Cluster, ranks: int) -> None:
    killed, host = cluster.holder(1, 0), cluster.holder(1, 1)
    with fault(cluster, "connect-hang", host):
        cluster.send(SIGKILL, killed)
        cluster.until("the slot was filled", lambda: cluster.holder(1, 0) != killed)
        with replacing_first(cluster, 1, host) as wait:
            wait()
            cluster.until("the host had lost its slot", lambda: host not in slots(cluster))
    cluster.train(groups=GROUPS, steps=3)


def a_full_gpu(cluster: Cluster, ranks: int) -> None:
    """Nothing needs new memory until the group has to meet again. Then either may happen."""
    killed, host = cluster.holder(0, 0), cluster.holder(0, 1)
    with replacing_first(cluster, 0, killed, host), fault(cluster, "gpu-full", host):
        cluster.send(SIGKILL, killed)
        cluster.train(groups=GROUPS - 1, steps=1)
        cluster.train(groups=GROUPS, steps=1)


def a_kill(cluster: Cluster, ranks: int) -> None:
    """The abort leaves huge integers, on which the mates' kernels may ruin their contexts."""
    with costing_only(cluster, 1):
        cluster.send(SIGKILL, cluster.holder(1, 0))
        cluster.train(groups=GROUPS - 1, steps=1)
        cluster.train(groups=GROUPS, steps=3)


def a_pause(cluster: Cluster, ranks: int) -> None:
    pause(cluster, GROUPS, group=0, rank=ranks - 1)


SUITES = {
    "short": [strike("gpu-slow", several_steps), dead_paths_to_all_mates],
    "gpus": [
        strike("gpu-slow", lambda _: "10000"),
        strike("gpu-hang"),
        a_gpu_that_hangs_in_the_exchange,
        a_stuck_script,
        strike("gpu-ruined"),
        a_full_gpu,
        a_kill,
        a_pause,
    ],
    "errors": [dead_paths_to_all_mates, a_dead_path],
    "paths": [dead_paths_to_all_mates, a_dead_path, a_slow_connect, a_hanging_connect],
    "stragglers": [strike("gpu-slow", several_steps)],
}


@NEEDS_NEW_TORCH
@pytest.mark.parametrize(
    ("layout", "queues", "suite"),
    [
        ("fsdp+tp", 8, "short"),
        *(in_full(*it) for it in product(RANKS, [1, 8], ["gpus", "paths", "errors", "stragglers"])),
    ],
)
def test_the_host_at_fault_among_a_groups_gpus_is_replaced_first(
    cluster: Cluster, layout: str, suite: str, monkeypatch
):
    monkeypatch.setenv("FAKEGPU_GARBAGE", "127")
    if suite == "errors":
        monkeypatch.setenv("FAKEGPU_RETRY_MS", "0")
    with training(cluster, layout, GROUPS):
        for case in SUITES[suite]:
            case(cluster, RANKS[layout])


@NEEDS_NEW_TORCH
@pytest.mark.parametrize(
    ("layout", "groups", "queues"),
    [
        *(in_full("fsdp+tp", 3, 1), in_full("fsdp+pp", 3, 8)),
        *(in_full("fsdp", 2, 1), in_full("fsdp+ep", 2, 8)),
    ],
)
def test_a_gpu_whose_nic_is_dead_is_replaced_first(cluster: Cluster, layout: str, groups: int):
    """Among two groups or two ranks, it takes a witness to tell it from the end of its one path."""
    with training(cluster, layout, groups):
        for group, rank in (0, 1), (1, 0):
            # The NIC dies at any moment, which is mostly in a pass.
            host = cluster.holder(group, rank)
            with replacing_first(cluster, group, host) as wait, fault(cluster, "nic", host):
                wait()
            # A dead path holds this host in the exchange until its NIC has died.
            host = cluster.holder(group, rank)
            with replacing_first(cluster, group, host) as wait, ExitStack() as faults:
                with fault(cluster, "path", host, cluster.holder(1 - group, rank)):
                    generation = cluster.status()["generation"]
                    cluster.until("a redo", lambda g=generation: cluster.status()["generation"] > g)
                    time.sleep(1)
                    faults.enter_context(fault(cluster, "nic", host))
                wait()


@NEEDS_NEW_TORCH
@pytest.mark.parametrize(
    ("layout", "queues", "kind"),
    [
        pytest.param("fsdp+tp", 1, "nic", marks=[*in_full().marks, SOAKS_F3]),
        in_full("fsdp", 8, "nic"),
        in_full("fsdp+pp", 8, "connect-hang"),
    ],
)
def test_a_gpu_that_is_cut_off_before_the_loop_is_replaced_first(
    cluster: Cluster, layout: str, kind: str
):
    hold, ranks = cluster.out / "set-up.hold", RANKS[layout]
    hold.touch()
    options = f"--groups {GROUPS} --hosts-per-group {ranks} --spares 1 {OPTIONS}"
    cluster.launch(options, HERE / "gpu_script.py", cluster.out, layout)
    cluster.until(
        "all hosts had joined", lambda: len(cluster.status().get("hosts", [])) > 2 * ranks
    )
    cluster.until("all slots were filled", lambda: len(slots(cluster)) == 2 * ranks)
    host, before = cluster.holder(1, 1), set(slots(cluster))
    with fault(cluster, kind, host):
        hold.unlink()
        cluster.until("a host was replaced", lambda: before - set(slots(cluster)))
        assert before - set(slots(cluster)) == {host}
        cluster.train(groups=GROUPS)
    cluster.stop()
    assert_identical(cluster.export(), follow_log(cluster, layout, "adamw", GROUPS, ranks, "cuda"))


@contextmanager
def training(cluster: Cluster, layout: str, groups: int) -> Iterator[None]:
    ranks = RANKS[layout]
    options = f"--groups {groups} --hosts-per-group {ranks} --spares 2 {OPTIONS}"
    cluster.launch(options, HERE / "gpu_script.py", cluster.out, layout)
    cluster.train(groups=groups, steps=7)
    yield
    cluster.stop()
    assert not cluster.events("restore")
    assert_identical(cluster.export(), follow_log(cluster, layout, "adamw", groups, ranks, "cuda"))
