"""SIGTERM to every process of a job, as a scheduler sends it, saves the last step to the store."""

import os
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from cluster import PATIENCE_S, Cluster
from cluster.disk import faulty_disk
from cluster.processes import family, kill
from test_launchers import Machines, machines  # noqa: F401

#: No replay can give the same weights, and the loader has workers.
SCRIPT = """
import os, sys, time, torch, spareline

def train_step(batch):
    time.sleep(0.05)
    loss = (model(batch) - 1).square().mean() * (1 + int.from_bytes(os.urandom(1)) * 1e-8)
    loss.backward()
    run.step(loss)

if __name__ == "__main__":
    torch.manual_seed(0)
    model = torch.nn.Linear(32, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
    loader = torch.utils.data.DataLoader(
        torch.randn(4096, 32), batch_size=8, num_workers=1, multiprocessing_context=sys.argv[1]
    )
    run.train(train_step, loader, steps=1_000_000)
"""
#: The main group is in `on_step` until the test lets it go on.
EXPORTING_SCRIPT = """
import sys, time, torch, spareline
from pathlib import Path

def export(commit):
    if commit.step == 8 and run.is_main:
        with run.evaluating(seconds=600):
            (exporting := Path(sys.argv[1], "exporting")).touch()
            while exporting.exists():
                time.sleep(0.05)
            Path(sys.argv[1], "exported").touch()

def train_step(batch):
    (loss := model(batch).square().mean()).backward()
    run.step(loss)

torch.manual_seed(0)
model = torch.nn.Linear(4, 2)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.1), on_step=export)
run.train(train_step, lambda _: torch.randn(3, 4), steps=100)
"""


@pytest.fixture
def script(tmp_path: Path) -> Path:
    (tmp_path / "train.py").write_text(SCRIPT)
    return tmp_path / "train.py"


def terminate(*waves: list[int], gap_s: float) -> None:
    for wave in waves:
        for pid in wave:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        time.sleep(gap_s)


def stored_step(cluster: Cluster) -> int:
    manifests = cluster.dir.glob("store/*/step-*/manifest.json")
    return max((int(it.parent.name.removeprefix("step-")) for it in manifests), default=0)


@pytest.mark.parametrize(
    ("order", "gap_s"),
    [
        ("launcher hosts coordinators launcher", 0.01),
        ("coordinators hosts launcher", 0.2),
        ("coordinators launcher hosts", 3),
    ],
)
def test_a_run_on_one_machine_is_saved_and_resumes(cluster: Cluster, script, order, gap_s):
    options = "--groups 2 --set checkpoint_every_steps=0"
    cluster.launch(options, script, "fork")
    cluster.train(groups=2)
    pids = cluster.pids()
    waves = {
        "launcher": [cluster.launcher.pid],
        "coordinators": [pid for name, pid in pids.items() if name[0] == "c"],
        "hosts": [it for name, pid in pids.items() if name[0] == "h" for it in family(pid)],
    }
    terminate(*(waves[it] for it in order.split()), gap_s=gap_s)
    cluster.finish(130)
    assert stored_step(cluster) == max(cluster.commits()) == len(cluster.log())

    for folder in cluster.dir.glob("nodes/h*"):
        shutil.rmtree(folder)
    cluster.launch(options, script, "fork")
    cluster.train(groups=2)


def test_the_save_does_not_wait_for_an_export_in_on_step(cluster: Cluster, script):
    script.write_text(EXPORTING_SCRIPT)
    cluster.launch("--groups 2 --set timeouts.notice_s=10", script, cluster.out)
    cluster.until("the export had begun", (exporting := cluster.out / "exporting").exists)
    cluster.launcher.terminate()
    cluster.until("the store had the step", lambda: stored_step(cluster) == 8)
    exporting.unlink()
    cluster.finish(130)
    assert (cluster.out / "exported").exists()


def test_sigterm_saves_a_run_that_is_held(cluster: Cluster, script):
    cluster.launch("--groups 2 --set checkpoint_every_steps=0", script, "fork")
    cluster.train(groups=2, steps=20)
    cluster.command("hold", "--wait")
    cluster.until("the launcher had seen it", lambda: "holds the run" in cluster.output())
    cluster.launcher.terminate()
    cluster.finish(130)
    assert stored_step(cluster) == max(cluster.commits())


@pytest.mark.parametrize(
    ("order", "gap_s", "workers"),
    [
        ("c0 a b a b", 0.01, "fork"),
        ("c0 a b", 2.5, "spawn"),
        ("hosts c0 a b", 1.5, "fork"),
    ],
)
def test_a_job_of_launchers_is_saved_and_resumes_on_other_machines(
    machines: Machines,  # noqa: F811
    script,
    order,
    gap_s,
    workers,
):
    settings = "groups=2", "checkpoint_every_steps=0", f"store={machines.dir / 'store'}"
    machines.begin(*settings)
    launchers = [machines.add(name, 1, script, workers) for name in "ab"]
    machines.train(groups=2)
    waves = {name: family(pid) for name, pid in machines.pids().items()}
    waves["hosts"] = waves["a"][1:] + waves["b"][1:]
    terminate(*(waves[it] for it in order.split()), gap_s=gap_s)
    statuses = [it.wait(PATIENCE_S) for it in (*launchers, machines.launcher)]
    assert statuses == [0, 0, 0], machines.output()
    assert stored_step(machines) == max(machines.commits())

    machines.start_coordinator(*settings)
    for name in "de":
        machines.add(name, 1, script, workers)
    machines.train(groups=2)


def test_a_job_is_saved_although_its_machine_can_write_no_file(
    machines: Machines,  # noqa: F811
    script,
    monkeypatch,
):
    """The workers' folders, histories and logs all block, and the script prints in each pass."""
    script.write_text(SCRIPT.replace("time.sleep(0.05)", "time.sleep(0.05), print(1, flush=True)"))
    machines.begin("groups=2", "checkpoint_every_steps=0", f"store={machines.out / 'store'}")
    env, flag = faulty_disk(SimpleNamespace(dir=machines.out), "frozen", machines.dir)
    with monkeypatch.context() as patch:
        for name, value in env.items():
            patch.setenv(name, value)
        launcher = machines.add("a", 2, script, "fork")
    machines.train(groups=2)
    flag.touch()
    machines.until("a commit had waited", lambda: "slow disk" in str(machines.status()["warnings"]))
    launcher.terminate()
    assert launcher.wait(PATIENCE_S) == 0, machines.output()
    assert list(machines.out.glob(f"store/*/step-*0{max(machines.commits())}/manifest.json"))


def test_a_launcher_ends_although_half_of_the_workers_die_before_they_report_the_signal(
    machines: Machines,  # noqa: F811
    script,
):
    machines.begin("groups=2", f"store={machines.dir / 'store'}")
    launcher = machines.add("a", 2, script, "fork")
    machines.train(groups=2)
    os.kill(victim := min(machines.processes("a")), signal.SIGSTOP)
    launcher.terminate()
    machines.until("it had passed that on", lambda: "hand over their slots" in machines.output())
    os.kill(victim, signal.SIGKILL)
    assert launcher.wait(PATIENCE_S) == 0, machines.output()
    assert stored_step(machines) == max(machines.commits())


def test_a_launcher_that_has_lost_its_leader_fails_if_the_store_shows_a_later_commit(
    machines: Machines,  # noqa: F811
    script,
):
    """The mark stands for a leader that has resumed the run, and that this machine cannot reach."""
    machines.begin("groups=2", f"store={machines.dir / 'store'}")
    launcher = machines.add("a", 2, script, "fork")
    machines.train(groups=2)
    machines.launcher.terminate()
    assert machines.launcher.wait(PATIENCE_S) == 0
    last = max(machines.commits())
    for mark in machines.dir.glob("store/*/committed-*"):
        assert int(mark.read_text()) <= last
        mark.write_text(str(last + 1))
    launcher.terminate()
    assert launcher.wait(PATIENCE_S) == 1
    assert "the run has trained on since it was saved" in machines.output()


@pytest.mark.parametrize("has_new_leaders", [False, True])
def test_a_launcher_fails_in_time_if_the_last_save_gets_nowhere(
    machines: Machines,  # noqa: F811
    script,
    has_new_leaders,
):
    """Each leader would give up after 8 s, and none of the new ones lasts that long."""
    store = machines.dir / "store"
    settings = "groups=2", f"store={store}", "timeouts.final_save_s=8", "timeouts.outage_s=5"
    machines.begin(*settings)
    launcher = machines.add("a", 2, script, "fork")
    machines.train(groups=2)
    store.rename(machines.dir / "unmounted")
    store.touch()
    terminate(family(launcher.pid), gap_s=4)
    for _ in range(12 * has_new_leaders):
        if launcher.poll() is not None:
            break
        machines.launcher.kill()
        machines.launcher.wait()
        machines.start_coordinator(*settings)
        time.sleep(6)
    assert launcher.wait(PATIENCE_S) == 1, machines.output()
    assert ("has not stopped in time" in machines.output()) == has_new_leaders, machines.output()


@pytest.mark.parametrize(
    ("has_sums", "hosts"), [(True, 2), (False, 2), (False, 1)], ids=["replay", "impasse", "alone"]
)
def test_signals_before_a_replay_has_ended_save_the_last_step_or_say_that_they_have_not(
    machines: Machines,  # noqa: F811
    script,
    has_sums,
    hosts,
):
    """To the leader, the SIGTERM of a host that has come back alone is a drain, and no stop."""
    store, sums = machines.dir / "store", "auto" if has_sums else "off"
    settings = "groups=2", "checkpoint_every_steps=0", f"store={store}", f"stored_sums={sums}"
    # A killed process closes its connection only once its memory is freed. If that outlasts the
    # heartbeat timeout, the host counts as cut off, and the leader waits for it before any replay.
    machines.begin(*settings, "timeouts.heartbeat_min_s=5")
    first = machines.add("a", 2, script, "fork")
    machines.train(groups=2, steps=100)
    machines.command("hold", "--wait")
    kill(first)

    def loads(host: str) -> int:
        """A host that joins after the replay has begun gets its state from the other."""
        return len(machines.events("restored", host) + machines.events("resynced", host))

    before = {host: loads(host) for host in ("a-0", "a-1")}
    shutil.rmtree(machines.out / "a.keys")
    launcher = machines.add("a", hosts, script, "fork")
    if has_sums:
        machines.until("both had loaded", lambda: all(loads(it) > before[it] for it in before))
    else:
        machines.until("it waited", lambda: "cannot be replayed" in machines.status()["summary"])
    last = machines.status()["step"]
    terminate([machines.launcher.pid, *family(launcher.pid)], gap_s=0)
    statuses = [it.wait(PATIENCE_S) for it in (launcher, machines.launcher)]
    assert statuses == [0 if has_sums else 1, 0], machines.output()
    assert stored_step(machines) == last * has_sums
    assert not machines.events("plan")


def test_the_last_step_is_saved_although_the_leader_dies_with_the_signals(cluster: Cluster, script):
    cluster.launch("--groups 2 --set checkpoint_every_steps=0", script, "fork")
    cluster.train(groups=2)
    leader = cluster.pids()[cluster.leader()]
    terminate(family(cluster.launcher.pid), gap_s=0.02)
    os.kill(leader, signal.SIGKILL)
    cluster.finish(130)
    assert stored_step(cluster) == max(cluster.commits())
