"""With PyTorch's own process groups, a broken group's processes all start again."""

import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from importlib.util import find_spec
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import pytest
import torch

import libraries_script
import native_script
import shared_context_script
from cluster import PATIENCE_S, Cluster, Machines, children, is_running
from spareline import BatchId
from spareline._native import Task
from spareline.parallel.kinds import choice_of, kind_in
from spareline.parallel.native_group import NativeGroup
from spareline.parallel.replica_group import ReplicaGroup
from spareline.pytorch import torch_compat
from test_faults import assert_identical
from test_gpu_faults import OPTIONS, logged
from test_mesh import HERE, IS_FULL, follow_log

pytestmark = pytest.mark.skipif(torch_compat.RELEASE < (2, 16), reason="this needs PyTorch 2.16")
ON_FAKE_GPU = pytest.mark.skipif(not find_spec("fakegpu"), reason="this needs testing/fakegpu/run")
DEVICES = pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=ON_FAKE_GPU)])


@pytest.fixture(autouse=True)
def native(monkeypatch, tmp_path):
    monkeypatch.setenv("SPARELINE_PROCESS_GROUPS", "native")
    monkeypatch.setenv("FAKEGPU_FAULTS", str(tmp_path))
    monkeypatch.setenv("FAKEGPU_QUEUES", "1")
    monkeypatch.setenv("FAKEGPU_JITTER_US", "100")
    monkeypatch.setenv("FAKEGPU_RETRY_MS", "30000")


def hosts_of(pids: set[int]) -> dict[str, int]:
    hosts = {}
    for pid in pids:
        with suppress(OSError, TypeError):  # It has just ended.
            variables = Path(f"/proc/{pid}/environ").read_text()
            # A successor that still waits has a pipe from its launcher.
            if not os.readlink(f"/proc/{pid}/fd/0").startswith("pipe"):
                hosts[re.search("SPARELINE_NAME=(a-[0-9]+)", variables)[1]] = pid
    return hosts


def slots(cluster: Cluster) -> dict[tuple[int, int], tuple[str, int]]:
    """The host in each slot, and its process."""
    hosts = [
        it for it in cluster.until("there was a status", cluster.status)["hosts"] if it["slot"]
    ]
    pids = hosts_of(cluster.processes("a")) if isinstance(cluster, Machines) else cluster.pids()
    return {
        (it["slot"]["group"], it["slot"]["rank"]): (it["name"], pids.get(it["name"], 0))
        for it in hosts
    }


@contextmanager
def restarting(cluster: Cluster, group: int, rank: int) -> Iterator[tuple[str, int]]:
    """Yields the culprit, which alone may get a strike or lose its slot."""
    before, known = slots(cluster), len(logged(cluster, "fenced"))
    yield (culprit := before[group, rank])
    cluster.train(groups=1, steps=1)
    cluster.until("it was replaced", lambda: slots(cluster).get((group, rank)) != culprit)
    cluster.train(groups=2)
    for slot, (name, pid) in slots(cluster).items():
        assert name == before[slot][0] or slot == (group, rank)
        assert (pid == before[slot][1]) == (slot[0] != group)
    assert {it["host"] for it in logged(cluster, "fenced")[known:]} <= {culprit[0]}
    assert not cluster.events("restore")


def start(cluster: Cluster, layout: str, device: str, ranks=2, optimizer="adamw") -> None:
    options = f"--groups 2 --hosts-per-group {ranks} --spares 2 --coordinators 1 {OPTIONS}"
    script = [HERE / "mesh_script.py", cluster.out, f"--layout={layout}", "--steps=1000000"]
    cluster.launch(options, *script, f"--device={device}", f"--optimizer={optimizer}")
    cluster.train(groups=2)


def finish(cluster: Cluster, layout: str, device: str, ranks=2, optimizer="adamw") -> None:
    cluster.stop()
    cluster.command("audit", cluster.dir)
    logs = "".join(log.read_text() for log in cluster.dir.glob("logs/h*.log"))
    assert "CONTRACT" not in logs and "Traceback" not in logs
    assert "slower than they could be" not in cluster.output(), "buckets leave during the pass"
    assert_identical(cluster.export(), follow_log(cluster, layout, optimizer, 2, ranks, device))


@DEVICES
def test_fsdp_gives_plain_pytorchs_weights_through_kills(cluster: Cluster, device: str):
    start(cluster, "fsdp", device)
    for group, rank in (1, 0), (0, 1):
        with restarting(cluster, group, rank) as (_, pid):
            os.kill(pid, SIGKILL)
    # Neither group can be built for the other's half of the state.
    for slot in (0, 0), (1, 1):
        os.kill(slots(cluster)[slot][1], SIGKILL)
    cluster.until("it had restored", lambda: cluster.events("restore"))
    cluster.train(groups=2)
    finish(cluster, "fsdp", device)


def test_the_rank_that_freezes_or_hangs_is_the_one_to_be_replaced(cluster: Cluster):
    start(cluster, "fsdp", "cpu")
    with restarting(cluster, 0, 0) as (_, zombie):
        os.kill(zombie, SIGSTOP)
    os.kill(zombie, SIGCONT)
    with restarting(cluster, 1, 1) as (name, _):
        (cluster.out / f"{name}.hang").touch()
    finish(cluster, "fsdp", "cpu")


@ON_FAKE_GPU
def test_a_slow_gpu_and_a_hung_one_are_traced_through_native_collectives(cluster: Cluster):
    start(cluster, "fsdp", "cuda")
    # If all ranks looked alike, the leader's guess could be right for only one of these.
    for kind, group, rank in ("gpu-slow", 1, 0), ("gpu-hang", 0, 1):
        with restarting(cluster, group, rank) as (_, pid):
            (cluster.out / f"{kind}-{pid}").write_text("3000")
    finish(cluster, "fsdp", "cuda")


@ON_FAKE_GPU
@pytest.mark.cores(4)
@pytest.mark.parametrize("hangs", [False, True] if IS_FULL else [False])
def test_three_groups_on_gpus_are_native_by_default(cluster: Cluster, monkeypatch, hangs: bool):
    """If it `hangs`, the GPU of the mate's next process does so in the set-up."""
    monkeypatch.delenv("SPARELINE_PROCESS_GROUPS")
    options = f"--groups 3 --hosts-per-group 2 --spares 1 --coordinators 1 {OPTIONS}"
    script = [HERE / "mesh_script.py", cluster.out, "--layout=fsdp", "--steps=1000000"]
    cluster.launch(options, *script, "--device=cuda")
    cluster.train(groups=3)
    (mate, process), (culprit, pid) = (slots(cluster)[1, rank] for rank in range(2))
    if hangs:
        (cluster.out / f"{mate}.gpu-hang").touch()
    os.kill(pid, SIGKILL)
    cluster.train(groups=2, steps=1)
    cluster.train(groups=3)
    assert slots(cluster)[1, 0][0] == mate and slots(cluster)[1, 0][1] != process
    assert ("stuck in its set-up" in (cluster.dir / f"logs/{mate}.log").read_text()) == hangs
    assert {it["host"] for it in logged(cluster, "fenced")} == {culprit}
    cluster.stop()
    assert_identical(cluster.export(), follow_log(cluster, "fsdp", "adamw", 3, 2, "cuda"))


def test_proxies_are_the_default_where_a_restart_costs_more_or_gains_nothing(monkeypatch):
    def kind(ranks=2, groups=3, names_gpu=True, is_constant=False) -> type:
        slot = Task.Prepare(0, ranks, groups, 0, None, 0, is_constant=is_constant)
        return kind_in(slot, choice_of(None, names_gpu=names_gpu))

    monkeypatch.setenv("SPARELINE_REPORTS", os.devnull)
    assert kind() is NativeGroup
    others = kind(ranks=1), kind(groups=2), kind(names_gpu=False), kind(is_constant=True)
    assert set(others) == {ReplicaGroup}
    monkeypatch.delenv("SPARELINE_REPORTS")
    assert kind() is ReplicaGroup, "nothing would start the processes again"


@pytest.mark.cores(5)
@pytest.mark.skipif(not IS_FULL, reason="this is for test-mesh and test-fakegpu-full")
@pytest.mark.parametrize(
    ("layout", "ranks", "optimizer", "device"),
    [
        ("fsdp+tp", 4, "adamw", "cpu"),
        ("fsdp+ep", 4, "adamw", "cpu"),
        ("fsdp+cp", 4, "adamw", "cpu"),
        ("fsdp", 2, "muon", "cpu"),
        pytest.param("fsdp+pp", 4, "adamw", "cuda", marks=ON_FAKE_GPU),
    ],
)
def test_other_layouts_train_through_a_kill_and_a_drain(cluster, layout, ranks, optimizer, device):
    start(cluster, layout, device, ranks, optimizer)
    for number, group, rank in (SIGKILL, 1, ranks - 1), (SIGTERM, 0, 0):
        with restarting(cluster, group, rank) as (_, pid):
            os.kill(pid, number)
    finish(cluster, layout, device, ranks, optimizer)


@ON_FAKE_GPU
@pytest.mark.parametrize("library", ["memory", "communicator"])
def test_a_library_may_reach_the_other_gpu_by_itself(cluster: Cluster, library: str, monkeypatch):
    monkeypatch.setenv("FAKEGPU_QUEUES", "0")
    options = f"--groups 2 --hosts-per-group 2 --spares 2 --coordinators 1 {OPTIONS}"
    script = libraries_script.__file__, cluster.out, library
    cluster.launch(f"{options} --set global_batch=constant", *script)
    cluster.train(groups=2)
    # If both ranks looked alike, the leader's guess could be right for only one of the hangs.
    faults = [("hang", 0, 0), ("hang", 1, 1)]
    if library == "communicator":  # Its gradients travel over Gloo.
        faults = [(SIGKILL, 1, 1), ("exchange-hang", 0, 0)]
    if IS_FULL:
        faults += [(SIGKILL, 1, 0), ("hang", 0, 1), ("gpu-hang", 1, 0), (SIGSTOP, 0, 0)]
        faults += [("hang", 1, 0), ("gpu-hang", 0, 1)]
    for fault, group, rank in faults:
        with restarting(cluster, group, rank) as (_, pid):
            (cluster.out / f"{fault}-{pid}").touch() if isinstance(fault, str) else os.kill(
                pid, fault
            )
        if fault == SIGSTOP:
            os.kill(pid, SIGCONT)
    cluster.stop()
    weight = libraries_script.whole_weight().requires_grad_()
    for step in range(len(cluster.log())):
        batches = [libraries_script.load(BatchId(it, step, 0, 2, 1, 0)) for it in (0, 1)]
        loss = (torch.cat(batches) @ weight.T - 1).square().mean()
        weight.data -= 0.001 * torch.autograd.grad(loss, weight)[0]
    torch.testing.assert_close(cluster.export()["weight"], weight.data)


@pytest.mark.e2e
def test_a_for_loop_under_launchers_outlasts_a_pause_and_a_kill(tmp_path):
    with closing(Machines(tmp_path)) as machines:
        machines.begin("groups=2", "hosts_per_group=2", "min_groups=2")
        machines.add("a", 5, native_script.__file__)
        machines.train(groups=2)
        before = slots(machines)
        paused = [before[group, 0][1] for group in range(2)]
        for pid in paused:
            os.kill(pid, SIGSTOP)
        time.sleep(3 * native_script.TIMEOUT.total_seconds())
        for pid in paused:
            os.kill(pid, SIGCONT)
        machines.train(groups=2)
        assert slots(machines) == before

        os.kill(before[1, 1][1], SIGKILL)
        machines.until("its mate had ended", lambda: slots(machines)[1, 0] != before[1, 0])
        machines.train(groups=2)
        after = slots(machines)
        assert after[1, 0][0] == before[1, 0][0] and after[0, 0] == before[0, 0]
        assert "Traceback" not in machines.output() and not machines.events("restore")


def test_a_successor_imports_early_only_what_the_scripts_variables_cannot_have_changed(cluster):
    options = "--groups 2 --hosts-per-group 2 --spares 1 --coordinators 1"
    cluster.launch(f"{options} {OPTIONS}", HERE / "successor_script.py", cluster.out)
    cluster.train(groups=2)
    with restarting(cluster, 1, 1) as (name, pid):
        os.kill(pid, SIGKILL)
    cluster.until("it was restarted", lambda: cluster.pids().get(name, pid) != pid)
    early = cluster.out / f"early-{cluster.pids()[name]}"
    cluster.until("its successor had begun", lambda: early.exists() and early.read_text())
    mate = slots(cluster)[1, 0][1]
    assert (cluster.out / f"early-{mate}").read_text() == "torch"
    assert (cluster.out / f"early-{pid}").read_text() == ""
    pids = children(cluster.launcher.pid)
    assert len(pids) > len(cluster.pids())

    def processes_of(name: str) -> int:
        found = 0
        for pid in children(cluster.launcher.pid):
            with suppress(OSError):
                found += f"SPARELINE_NAME={name}\0" in Path(f"/proc/{pid}/environ").read_text()
        return found

    drained = cluster.holder(0, 1)
    cluster.until("it had a successor", lambda: processes_of(drained) == 2)
    cluster.command("drain", "--force", drained)
    cluster.until("its successor had gone too", lambda: processes_of(drained) == 0)
    pids += children(cluster.launcher.pid)
    cluster.stop()
    assert not any(map(is_running, pids))


@pytest.mark.parametrize(
    ("script", "words"),
    [
        ([shared_context_script.__file__], "exchange activations, as for context parallelism"),
        ([HERE / "layouts_script.py", "all-to-all"], "Run(data_parallel="),
        ([HERE / "layouts_script.py", "identical stages"], "they are stages of a pipeline"),
        ([HERE / "native_mistakes_script.py", "count"], "depends on a collective in the loop"),
        ([HERE / "native_mistakes_script.py", "on_step"], "on_step called the collective"),
    ],
)
def test_the_checks_see_native_collectives(cluster: Cluster, script: list, words: str):
    cluster.launch("--groups 2 --hosts-per-group 2 --spares 0 --coordinators 1", *script)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert words in cluster.output()


def test_a_host_that_would_get_the_other_kind_is_refused_until_a_new_job(cluster, monkeypatch):
    def launch() -> None:
        options = "--groups 1 --hosts-per-group 2 --spares 0 --coordinators 1"
        cluster.launch(options, *script)
        cluster.train(groups=1, steps=1)

    script = HERE / "mesh_script.py", cluster.out, "--layout=fsdp", "--steps=1000000"
    launch()
    of_run = Path(f"/proc/{cluster.pids()['h0']}/environ").read_text().split("\0")
    own = {"SPARELINE_NAME": "by-hand", "SPARELINE_DIR": str(cluster.out / "by-hand")}
    own |= dict(it.split("=", 1) for it in of_run if it.startswith("SPARELINE_COORDINATORS="))
    monkeypatch.delenv("SPARELINE_PROCESS_GROUPS")
    command = [sys.executable, *map(str, script)]
    options = {"capture_output": True, "text": True, "timeout": PATIENCE_S}
    refused = subprocess.run(command, env=os.environ | own, **options)
    assert "another kind of process groups than h" in refused.stderr
    cluster.train(groups=1, steps=1)
    assert not cluster.events("fenced")
    cluster.stop()
    launch()
