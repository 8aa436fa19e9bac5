"""The exchange over NCCL, with real processes on the fake GPU, whose faults these tests switch on.

Each run must end with the weights of a reference that follows its log. `make test-fakegpu-full`
sets FULL_FAULTS, for every layout with one hardware queue and with eight.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from importlib.util import find_spec
from itertools import pairwise, product
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest

from cluster import Cluster, lines
from cluster.run import SCRIPT
from held import POOLS, setting_connections_apart
from test_faults import assert_identical, check
from test_mesh import HERE, IS_FULL, follow_log
from test_stored_sums import digests

pytestmark = pytest.mark.skipif(not find_spec("fakegpu"), reason="this needs testing/fakegpu/run")

# The model runs each kernel on a CPU thread, so its steps are far less even than a GPU's.
TIMEOUTS = {"heartbeat_min_s": 3, "blocking_min_s": 3, "late_min_s": 3}
OPTIONS = " ".join(f"--set timeouts.{key}={value}" for key, value in TIMEOUTS.items())
PROMISED_S = 30
#: How much a count may differ between two moments of a healthy process. Pinned memory is cached,
#: so it shows the most that was ever in use. A sum that every tenth fault leaked would add 20%.
SLACK = {"events": 1.5, "resident_pages": 1.1, "pinned_bytes": 1.1}
#: The ranks of a group. No sum inside it has more than two terms, so their order does not matter.
RANKS = {"fsdp": 2, "fsdp+tp": 4, "fsdp+pp": 4, "fsdp+ep": 2}


@pytest.fixture(autouse=True)
def device_settings(cluster: Cluster, queues: int, monkeypatch):
    monkeypatch.setenv("FAKEGPU_QUEUES", str(queues))
    monkeypatch.setenv("FAKEGPU_FAULTS", str(cluster.out))
    monkeypatch.setenv("FAKEGPU_JITTER_US", "100")
    monkeypatch.setenv("FAKEGPU_MEMORY_MB", "1024")
    monkeypatch.setenv("FAKEGPU_COMM_MB", "8")
    # As on InfiniBand, NCCL itself is slow to notice a dead path.
    monkeypatch.setenv("FAKEGPU_RETRY_MS", "30000")
    yield
    logs = "".join(log.read_text() for log in cluster.dir.glob("logs/h*.log"))
    assert "CONTRACT" not in logs


def in_full(*values: object):
    return pytest.param(
        *values, marks=pytest.mark.skipif(not IS_FULL, reason="this is for test-fakegpu-full")
    )


QUEUES = pytest.mark.parametrize("queues", [1, in_full(8)])


def logged(cluster: Cluster, kind: str) -> list[dict]:
    """From all coordinators, because any one of them may lag."""
    first = {}
    for event in sorted(cluster.events(kind, "c*"), key=lambda it: (it["index"], it["t"])):
        first.setdefault((event["index"], event.get("host")), event)
    return list(first.values())


def evictions(cluster: Cluster) -> list[dict]:
    return logged(cluster, "fenced")


@contextmanager
def costing_only(cluster: Cluster, *groups: int) -> Iterator[None]:
    """At most one of these groups may miss a step, and no host of another may restart."""
    before, known = cluster.pids(), max(cluster.commits())
    hosts = [it for it in cluster.status()["hosts"] if it["slot"]]
    everyone = {it["slot"]["group"] for it in hosts}
    yield
    commits = [it for it in logged(cluster, "committed") if it["step"] >= known]
    absent = {group for it in commits for group in everyone - set(it["groups"])}
    assert len(absent) <= 1 and absent <= set(groups), evictions(cluster)
    others = [it["name"] for it in hosts if it["slot"]["group"] not in absent]
    assert [cluster.pids()[name] for name in others] == [before[name] for name in others]
    assert max(b["t"] - a["t"] for a, b in pairwise(commits)) < PROMISED_S


@contextmanager
def replacing_first(cluster: Cluster, host: str) -> Iterator[None]:
    known = len(evictions(cluster))
    yield
    assert [it["host"] for it in evictions(cluster)[known:]][:1] == [host], evictions(cluster)


@contextmanager
def fault(cluster: Cluster, kind: str, *hosts: str, content: str = "") -> Iterator[None]:
    file = cluster.out / "-".join([kind, *(str(cluster.pids()[host]) for host in hosts)])
    file.write_text(content)
    yield
    file.unlink()


@contextmanager
def hanging(cluster: Cluster, host: str) -> Iterator[None]:
    order = cluster.out / f"{host}.hang"
    order.touch()
    yield
    order.unlink()


def pause(cluster: Cluster, groups: int, group: int, rank: int = 0) -> None:
    """The zombie wakes with the collectives of an old generation on its GPU."""
    zombie, wakes_at = cluster.holder(group, rank), time.monotonic() + 40 * IS_FULL
    with costing_only(cluster, group), replacing_first(cluster, zombie):
        cluster.send(SIGSTOP, zombie)
        cluster.train(groups=groups - 1, steps=1)
        time.sleep(max(0, wakes_at - time.monotonic()))
        cluster.send(SIGCONT, zombie)
        cluster.train(groups=groups, steps=3)


def start_unsharded(cluster: Cluster, options: str = "") -> None:
    """That model accumulates over two passes, and has parameters that some passes do not reach."""
    cluster.start(f"--groups 3 --spares 1 {OPTIONS} {options}", "--device cuda --own-gpu")
    cluster.train(groups=3)


def finish_unsharded(cluster: Cluster) -> None:
    cluster.train(groups=3, steps=15)  # Enough for a whole epoch.
    cluster.stop()
    assert not cluster.events("restore")
    check(cluster, groups=3, device="cuda")


def start_with_wide_gradient(cluster: Cluster, buckets: int) -> None:
    script = HERE / "ports_script.py"
    cluster.launch(f"--groups 3 --spares 1 {OPTIONS}", script, "cuda", str(buckets))
    cluster.train(groups=3)


# With one bucket the exchange seems to stand still, and with many it crawls.
@pytest.mark.parametrize(("queues", "buckets"), [(1, 16), in_full(1, 1), in_full(8, 16)])
def test_a_slow_port_costs_only_its_own_host(cluster: Cluster, buckets: int):
    start_with_wide_gradient(cluster, buckets)
    slow = cluster.holder(1)
    with costing_only(cluster, 1), fault(cluster, "nic-slow", slow, content="200000"):
        cluster.until("the slow host was replaced", lambda: cluster.holder(1) != slow)
        cluster.train(groups=3, steps=2)


@pytest.mark.parametrize(("queues", "buckets"), [in_full(1, 16), in_full(1, 1)])
def test_slow_ports_on_all_hosts_cost_none(cluster: Cluster, buckets: int):
    start_with_wide_gradient(cluster, buckets)
    with ExitStack() as faults:
        for host in [cluster.holder(group) for group in range(3)]:
            faults.enter_context(fault(cluster, "nic-slow", host, content="300000"))
        cluster.train(groups=3, steps=3)
    assert not evictions(cluster)


@QUEUES
def test_a_host_that_stops_every_gpu_costs_only_its_own_group(cluster: Cluster):
    start_unsharded(cluster)
    with costing_only(cluster, 0), hanging(cluster, cluster.holder(0)):
        cluster.train(groups=2, steps=1)
    cluster.train(groups=3)
    with costing_only(cluster, 1), fault(cluster, "gpu-hang", cluster.holder(1)):
        cluster.train(groups=2, steps=1)
    cluster.train(groups=3)
    slow = cluster.holder(2)
    with costing_only(cluster, 2), fault(cluster, "gpu-slow", slow, content="5000"):
        cluster.until("the slow GPU was replaced", lambda: cluster.holder(2) != slow)
    cluster.train(groups=3)
    with costing_only(cluster, 2):
        cluster.send(SIGKILL, cluster.holder(2))
        cluster.train(groups=2, steps=1)
    cluster.train(groups=3)
    pause(cluster, groups=3, group=0)
    finish_unsharded(cluster)


@pytest.mark.parametrize("queues", [in_full(32)])
def test_a_slow_gpu_is_replaced_although_every_loop_waits_for_its_whole_device(cluster: Cluster):
    cluster.start(f"--groups 3 --spares 1 {OPTIONS}", "--device cuda --own-gpu --synchronize")
    cluster.train(groups=3)
    slow = cluster.holder(2)
    with costing_only(cluster, 2), fault(cluster, "gpu-slow", slow, content="3000"):
        cluster.until("the slow GPU was replaced", lambda: cluster.holder(2) != slow)
    finish_unsharded(cluster)


@QUEUES
def test_nccls_own_all_reduce_on_gpus_is_restored_from_its_sums_or_rolled_back(cluster: Cluster):
    options = "--checkpoint-every 0 --stored-sums sync --set reduction=backend"
    start_unsharded(cluster, options)
    with costing_only(cluster, 1), fault(cluster, "nic", cluster.holder(1)):
        cluster.train(groups=2, steps=1)
    cluster.train(groups=3)
    cluster.black_out()
    start_unsharded(cluster, options)
    cluster.black_out()
    assert cluster.events("restore")

    for folder in cluster.dir.glob("nodes/h*/sums"):
        shutil.rmtree(folder)
    assert all(len(found) == 1 for found in digests(cluster).values())
    cluster.start(f"--groups 3 --spares 1 {OPTIONS} {options}", "--device cuda --own-gpu")
    cluster.train(groups=3)
    assert {it["rolled_back_to"] for it in cluster.events("plan")} == {0}
    assert all(len(found) == 1 for found in digests(cluster).values())


@pytest.mark.parametrize("queues", [1])
def test_a_replay_on_gpus_gathers_its_sums_over_nccl(cluster: Cluster):
    options = f"--groups 3 --min-groups 2 --checkpoint-every 0 --stored-sums sync {OPTIONS}"
    script = HERE / "gather_script.py", SCRIPT, cluster.out, "--device", "cuda", "--own-gpu"
    cluster.launch(options, *script)
    cluster.train(groups=3, steps=8)
    cluster.black_out()
    last = max(cluster.commits())
    (cluster.out / "3.fault").write_text("flip")
    (cluster.out / "5.fault").write_text("kill")
    cluster.launch(options, *script)
    cluster.until("a new step had committed", lambda: max(cluster.commits()) > last + 1)
    cluster.stop()
    gathers = lines(cluster.out / "gathers.jsonl")
    gathered = {(generation, step) for generation, step, _, is_whole in gathers if is_whole}
    struck = {(generation, step) for generation, step, is_struck, _ in gathers if is_struck}
    assert {it[1] for it in gathered} >= {2, 4, 6} and {it[1] for it in struck} == {3}
    assert gathered.isdisjoint(struck)
    assert all(len(found) == 1 for found in digests(cluster).values())


def in_every_layout(*, always: tuple[str, int]):
    cases = [it if it == always else in_full(*it) for it in product(RANKS, [1, 8])]
    return pytest.mark.parametrize(("layout", "queues"), cases)


def start_sharded(cluster: Cluster, layout: str, options: str) -> int:
    groups = 3 if IS_FULL else 2
    options = f"--groups {groups} --hosts-per-group {RANKS[layout]} {OPTIONS} {options}"
    cluster.launch(options, HERE / "gpu_script.py", cluster.out, layout)
    return groups


def finish_sharded(cluster: Cluster, layout: str, groups: int) -> None:
    cluster.stop()
    assert not cluster.events("restore")
    cluster.command("audit", cluster.dir)
    expected = follow_log(cluster, layout, "adamw", groups, RANKS[layout], "cuda")
    assert_identical(cluster.export(), expected)


@in_every_layout(always=("fsdp+tp", 1))
def test_a_sharded_model_on_gpus_launches_in_one_order(cluster: Cluster, layout: str):
    """The groups' passes differ, and they check and skip batches. No redo may end a deadlock."""
    (cluster.out / "1-10.bad").touch()
    options = "--spares 0 --set checks.sample_share=0.1 --set timeouts.reduce_s=3600"
    groups = start_sharded(cluster, layout, options)
    cluster.train(groups=groups, steps=50 if IS_FULL else 14)
    assert list(cluster.skipped()) == [(1, 10)] and not evictions(cluster)
    finish_sharded(cluster, layout, groups)


class LaneFaults:
    """Strikes the lane of each group's last rank. Every fault ends with all groups training."""

    def __init__(self, cluster: Cluster, groups: int, ranks: int) -> None:
        self._cluster, self._groups, self._rank = cluster, groups, ranks - 1

    def strike(self, name: str) -> None:
        print(f"{name}, after step {max(self._cluster.commits())}")
        getattr(self, name)()
        self._cluster.train(groups=self._groups, steps=3)

    def dead_path(self) -> None:
        cluster, ends = self._cluster, (0, self._groups - 1)
        with costing_only(cluster, *ends), fault(cluster, "path", *map(self._host, ends)):
            self._train_without_one()

    def dead_paths_of_one_host(self) -> None:
        """Its own group still reaches it, and so do all pings."""
        cluster, host = self._cluster, self._host(1)
        first, second = (fault(cluster, "path", host, self._host(group)) for group in (0, 2))
        with self._blaming(1), first, second:
            self._train_without_one()

    def slow_connect(self) -> None:
        slow = fault(self._cluster, "connect-slow", self._host(0), content="4500")
        with costing_only(self._cluster), slow:
            generation = self._redo_a_round()
            self._cluster.train(groups=self._groups, steps=2)
        assert self._cluster.status()["generation"] == generation, "a communicator was thrown away"

    def slow_connect_after_a_kill(self) -> None:
        cluster, before = self._cluster, self._cluster.status()
        with self._blaming(2), fault(cluster, "connect-slow", self._host(0), content="4500"):
            cluster.send(SIGKILL, self._host(2))
            self._train_without_one()
            cluster.train(groups=self._groups, steps=2)
        # The eviction and the return, whose trial needs no round of its own. No round was redone.
        after = cluster.status()
        assert after["generation"] == before["generation"] + 2
        assert after["checks"]["recomputed"] == before["checks"]["recomputed"] + 1

    def hanging_connect(self) -> None:
        with self._blaming(1), fault(self._cluster, "connect-hang", self._host(1)):
            self._redo_a_round()
            self._train_without_one()

    def ruined_context(self) -> None:
        with self._blaming(1), fault(self._cluster, "gpu-ruined", self._host(1)):
            self._train_without_one()

    def full_device(self) -> None:
        """The new communicator fits only if the old one is freed first, and that is a race."""
        cluster, host, known = self._cluster, self._host(0), len(evictions(self._cluster))
        with costing_only(cluster, 0), fault(cluster, "gpu-full", host):
            while len(evictions(cluster)) == known:
                self._redo_a_round()
                step = max(cluster.commits())
                cluster.until("a step committed", lambda step=step: max(cluster.commits()) > step)
        assert evictions(cluster)[known]["host"] == host

    def hang_in_python(self) -> None:
        with self._blaming(0), hanging(self._cluster, self._host(0)):
            self._train_without_one()

    def kill_in_a_collective(self) -> None:
        """The dead path holds the lane's kernels. The survivors' aborts then leave garbage."""
        cluster, victim = self._cluster, self._host(1)
        with self._blaming(1), fault(cluster, "path", victim, self._host(0)):
            cluster.until("the lane stood still", self._stands_still)
            cluster.send(SIGKILL, victim)
            self._train_without_one()

    def hang_in_a_collective(self) -> None:
        """The GPU hangs after its pass, so to the other groups it looks like a dead NIC."""
        cluster, victim = self._cluster, self._host(1)
        with self._blaming(1), ExitStack() as faults:
            with fault(cluster, "path", victim, self._host(0)):
                cluster.until("the lane stood still", self._stands_still)
                faults.enter_context(fault(cluster, "gpu-hang", victim))
            self._train_without_one()

    def long_pause(self) -> None:
        pause(self._cluster, self._groups, self._groups - 1, self._rank)

    def _host(self, group: int) -> str:
        return self._cluster.holder(group, self._rank)

    @contextmanager
    def _blaming(self, group: int) -> Iterator[None]:
        with costing_only(self._cluster, group), replacing_first(self._cluster, self._host(group)):
            yield

    def _train_without_one(self) -> None:
        self._cluster.train(groups=self._groups - 1, steps=1)

    def _stands_still(self) -> bool:
        return time.time() > logged(self._cluster, "committed")[-1]["t"] + 2

    def _redo_a_round(self) -> int:
        """A path is dead until the leader begins another generation. Returns that one."""
        cluster = self._cluster
        before = cluster.status()["generation"]
        with fault(cluster, "path", self._host(0), self._host(1)):
            cluster.until("the round was redone", lambda: cluster.status()["generation"] > before)
        return before + 1


ALL_FAULTS = [name for name in vars(LaneFaults) if name != "strike" and name[0] != "_"]
SHORT_CHOICE = [
    ("ddp", 1, ["dead_paths_of_one_host", "dead_path", "ruined_context"]),
    ("ddp", 1, ["slow_connect", "slow_connect_after_a_kill", "hanging_connect", "full_device"]),
    ("fsdp+ep", 8, ["hang_in_python", "kill_in_a_collective", "dead_path"]),
]
#: These count generations, so they run without sampled checks, each of which begins two.
SLOW_CONNECTS = ["slow_connect", "slow_connect_after_a_kill"]
OTHER_FAULTS = [name for name in ALL_FAULTS if name not in SLOW_CONNECTS]
MATRIX = list(product(["ddp", *RANKS], [1, 8], [OTHER_FAULTS, SLOW_CONNECTS]))


@pytest.mark.parametrize(("layout", "queues", "faults"), MATRIX if IS_FULL else SHORT_CHOICE)
def test_faults_between_groups_of_gpus(cluster: Cluster, layout, queues, faults, monkeypatch):
    """`ddp` stands for plain data parallelism."""
    # By default garbage is NaNs. These bytes make finite floats, which no check for NaNs sees.
    if queues > 1:
        monkeypatch.setenv("FAKEGPU_GARBAGE", "60")
    if layout == "ddp":
        groups = 3
        start_unsharded(cluster)
    else:
        share = 0 if faults == SLOW_CONNECTS else 0.1
        groups = start_sharded(cluster, layout, f"--spares 1 --set checks.sample_share={share}")
        cluster.train(groups=groups)
    lane = LaneFaults(cluster, groups, RANKS.get(layout, 1))
    for name in faults:
        lane.strike(name)
    if layout == "ddp":
        finish_unsharded(cluster)
    else:
        finish_sharded(cluster, layout, groups)


@pytest.mark.parametrize(("groups", "queues"), [in_full(2, 1), in_full(2, 8), in_full(8, 1)])
def test_a_dead_nic_among_few_gpus_or_many_is_replaced_first(cluster: Cluster, groups: int):
    """Two groups need a spare as their witness, and the probe of eight has a sweep."""
    cluster.start(f"--groups {groups} --spares 1 {OPTIONS}", "--device cuda --own-gpu")
    cluster.train(groups=groups)
    for group in 0, 1:
        cluster.until("there was a spare", lambda: len(cluster.status()["hosts"]) > groups)
        host = cluster.holder(group)
        with (
            costing_only(cluster, group),
            replacing_first(cluster, host),
            fault(cluster, "nic", host),
        ):
            cluster.train(groups=groups - 1, steps=1)
        cluster.train(groups=groups)
    if groups > 2:
        # The last round of the probe has this pair.
        ends = groups - 2, groups - 1
        with costing_only(cluster, *ends), fault(cluster, "path", *map(cluster.holder, ends)):
            cluster.train(groups=groups - 1, steps=1)
    cluster.train(groups=groups, steps=15)
    cluster.stop()
    check(cluster, groups=groups, device="cuda")


KNOWN_44 = pytest.mark.xfail(reason="known-44", raises=AssertionError, strict=True)


@pytest.mark.parametrize("queues", [1])
@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("9 path-2-3 path-2-7", {"2": [3, 7]}),
        ("2 nic-0", {"0": [1, 2]}),
        # This network connects only a ring, which is all that an all-reduce needs.
        pytest.param("4 path-0-2 path-1-3", {}, marks=KNOWN_44),
        in_full("2 nic-1", {"1": [0, 2]}),
        in_full("2 path-0-1", {"0": [1], "1": [0]}),
        in_full("8", {}),
        in_full("24 path-22-23", {"22": [23], "23": [22]}),
        in_full("8 nic-5", {"5": [2, 4]}),
        in_full("7 connect-hang-0", {"0": [2, 4]}),
        # Ranks 0 and 5 share neither a row nor a column, so training does not need their path.
        in_full("16 path-1-13 path-0-5 path-0-6 --mesh-width 4", {"1": [13], "13": [1]}),
    ],
)
@pytest.mark.e2e
def test_a_probe_among_many_gpus_names_the_dead_paths(arguments: str, expected: dict):
    command = [sys.executable, HERE / "probe_script.py", *arguments.split()]
    printed = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    assert json.loads(printed)["unreachable"] == expected


@pytest.mark.skipif(not os.environ.get("SOAK"), reason="this is for test-fakegpu-soak")
@pytest.mark.parametrize(("layout", "queues"), list(product(["ddp", *RANKS], [1, 8])))
def test_a_hundred_faults_leak_nothing_on_the_gpus_that_survive(cluster: Cluster, layout: str):
    ranks = RANKS.get(layout, 1)
    options = f"--groups 3 --hosts-per-group {ranks} --spares 2 --checkpoint-every 20 {OPTIONS}"
    # Hosts fail far more often here than any that the leader would go on using.
    options += " --set timeouts.quarantine_min_s=0.1 --set timeouts.link_memory_s=0.1"
    if layout == "ddp":
        cluster.start(options, "--device cuda --own-gpu --note-held")
    else:
        cluster.launch(options, HERE / "gpu_script.py", cluster.out, layout)
    cluster.train(groups=3)
    survivor, chance, held = cluster.holder(0), Random(0), []
    steady = {cluster.holder(0, rank) for rank in range(ranks)}
    for nth in range(100):
        group, rank = chance.choice([1, 2]), chance.choice(range(ranks))
        victim = cluster.holder(group, rank)
        if nth % 10 == 4:
            strike = fault(cluster, "path", cluster.holder(1, rank), cluster.holder(2, rank))
        else:
            strike = hanging(cluster, victim) if nth % 10 == 9 else nullcontext()
        with costing_only(cluster, 1, 2), strike:
            if nth % 5 != 4:
                cluster.send(SIGKILL, victim)
            cluster.train(groups=2, steps=1)
        cluster.train(groups=3, steps=3)
        others = [pid for it, pid in cluster.pids().items() if it[0] == "h" and it not in steady]
        note = lines(cluster.out / f"{survivor}.held.jsonl")[-1]
        held.append(setting_connections_apart(note, others))
    if layout == "ddp":
        finish_unsharded(cluster)
    else:
        finish_sharded(cluster, layout, groups=3)
    # At any moment a communicator may be waiting to be freed, and now and then a client is about to
    # be made anew. So this compares the third least of many.
    first, last = (
        {k: sorted(it[k] for it in part)[2] for k in held[0]} for part in (held[10:30], held[-20:])
    )
    print(first, last)
    limits = {key: first[key] * SLACK.get(key, 1) for key in first} | POOLS
    # These depend on who has a slot and has checked whom. One that outlives its peer is a file.
    limits["connections"] = max(it["connections"] for it in held[10:30])
    assert not {key for key in last if last[key] > limits[key]}, (first, last)
