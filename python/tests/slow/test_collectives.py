"""Collectives of the script and of the exchange give the right values through faults, or none."""

import os
import subprocess
import sys
import time
from contextlib import closing
from itertools import pairwise
from pathlib import Path
from signal import SIGKILL

import pytest
import torch

from cluster import Cluster, Lab, Nodes, wait
from cluster.network import ip, new_machine

from .one_weight import last_step
from .shapes import SCRIPTS

FAKE_GPU = Path(__file__).parents[3] / "testing/fakegpu/run"
# A busy machine must not evict anybody.
CALM = " ".join(
    f"--set timeouts.{key}=3" for key in ("heartbeat_min_s", "blocking_min_s", "late_min_s")
)
SHARDED = f"--groups 2 --hosts-per-group 2 {CALM}"


def on_cpus(lab: Lab, name: str = "job") -> Cluster:
    (lab.dir / name).mkdir()
    return Cluster(lab.dir / name)


def on_fake_gpus(lab: Lab, *variables: str) -> Cluster:
    cluster = on_cpus(lab)
    folders = [f"FAKEGPU_{it}={cluster.out}" for it in ("FAULTS", "SHM")]
    cluster.prefix = ["env", *folders, *variables, FAKE_GPU]
    return cluster


def start(cluster: Cluster, options: str, script: str, *words: str) -> Cluster:
    cluster.launch(f"--coordinators 1 {options}", SCRIPTS / f"{script}.py", cluster.out, *words)
    return cluster


def status_within(cluster: Cluster, seconds: float) -> int | None:
    wait(lambda: cluster.launcher.poll() is not None, seconds)
    return cluster.launcher.poll()


def was_refused(cluster: Cluster) -> bool:
    """A refusal comes before the first commit, and says what to do."""
    has_failed = cluster.launcher.poll() not in (None, 0)
    return has_failed and not cluster.commits() and "spareline.BadInput" in cluster.output()


def reaches(cluster: Cluster, step: int) -> bool:
    """False if the script was refused."""
    assert wait(lambda: last_step(cluster) >= step or was_refused(cluster), 240), cluster.output()
    return not was_refused(cluster)


def commit_times(cluster: Cluster) -> list[float]:
    return sorted({it["step"]: it["t"] for it in cluster.events("committed", "c0")[::-1]}.values())


def has_nans(file: Path) -> bool:
    return file.exists() and any(each.isnan().any() for each in torch.load(file).values())


def test_a_gather_in_an_evaluation_gives_no_garbage_when_a_rank_dies(lab: Lab):
    out = (cluster := on_fake_gpus(lab)).out
    (out / "die").touch()
    status_within(start(cluster, SHARDED, "sharded", "export", "--device=cuda", "--steps=25"), 300)
    assert not (out / "die").exists()
    assert (out / "step-20.pt").exists() and not has_nans(out / "step-20.pt"), "control"
    assert not has_nans(out / "step-10.pt")


def held_after_the_loop(cluster: Cluster) -> int:
    """Returns the process of the main group's rank 1."""
    (cluster.out / "hold").touch()
    start(cluster, SHARDED, "sharded", "final", "--device=cuda", "--steps=5")
    note = cluster.out / "after-the-loop"
    return int(cluster.until("the loop had ended", lambda: note.exists() and note.read_text()))


def test_the_final_gather_gives_no_garbage_when_a_nic_dies(lab: Lab):
    cluster = on_fake_gpus(lab, "FAKEGPU_RETRY_MS=3000")
    (cluster.out / f"nic-{held_after_the_loop(cluster)}").touch()
    (cluster.out / "hold").unlink()
    status_within(cluster, 90)
    assert not has_nans(cluster.out / "final.pt")


def test_the_final_gather_ends_when_a_rank_dies(lab: Lab):
    cluster = on_fake_gpus(lab)
    os.kill(held_after_the_loop(cluster), SIGKILL)
    (cluster.out / "hold").unlink()
    assert status_within(cluster, 90) is not None, cluster.output()
    assert not has_nans(cluster.out / "final.pt")


def test_a_broken_all_reduce_of_a_held_out_loss_does_not_stop_the_run(lab: Lab):
    cluster = on_fake_gpus(lab, "FAKEGPU_GARBAGE=0")
    (cluster.out / "die").touch()
    start(cluster, SHARDED, "sharded", "stop", "--device=cuda", "--steps=300")
    assert status_within(cluster, 300) == 0, cluster.output()
    assert last_step(cluster) == 300
    assert not (cluster.out / "die").exists()


def test_stages_with_the_same_names_lose_no_tensor_or_are_refused(lab: Lab):
    def train(naming: str) -> tuple[int, bool, float] | None:
        """The export's status, whether it has every trained tensor, and the gradient's norm."""
        cluster = start(on_cpus(lab, naming), SHARDED, "stages", naming)
        status = status_within(cluster, 120)
        if was_refused(cluster):
            return None
        assert status == 0, cluster.output()
        export = lab.export("--store", cluster.dir / "store")
        exported = [torch.tensor(it) for it in export.tensors.values()]
        stages = [torch.load(cluster.out / f"stage-{rank}.pt") for rank in (0, 1)]
        is_whole = all(any(map(it.equal, exported)) for stage in stages for it in stage.values())
        return export.status, is_whole, float((cluster.out / "norm").read_text())

    _, is_whole, true_norm = train("global")
    assert is_whole, "control"
    if found := train("local"):
        status, is_whole, norm = found
        assert is_whole or status != 0
        assert abs(norm - true_norm) <= 1e-4


@pytest.mark.parametrize(("groups", "optimizer"), [(2, "clones"), (1, "keeps"), (2, "keeps")])
def test_an_optimizer_that_keeps_grad_trains_as_in_plain_pytorch(lab: Lab, groups, optimizer):
    cluster = start(on_cpus(lab), f"--groups {groups} {CALM}", "small", optimizer, "--steps=20")
    status = status_within(cluster, 90)
    if was_refused(cluster):
        return
    assert status == 0, cluster.output()
    plain = [sys.executable, SCRIPTS / "small.py", cluster.out, optimizer, f"--reference={groups}"]
    subprocess.run(plain, env=lab.env, check=True)
    ours, expected = (torch.load(cluster.out / f"{it}.pt") for it in ("final", "reference"))
    torch.testing.assert_close(ours, expected, rtol=0, atol=1e-5)


@pytest.mark.parametrize("new", [["--clip=5"], []], ids=["changed", "removed"])
def test_a_replay_clips_as_the_step_did_whatever_the_new_clip_norm(lab: Lab, new: list[str]):
    def applied() -> list[dict]:
        return [it for it in cluster.events("applied", "h*") if it["step"] == 6]

    options = f"{SHARDED} --stored-sums off --checkpoint-every 5"
    cluster = start(on_cpus(lab), options, "sharded", "none", "--clip=0.1", "--sleep=1.5")
    cluster.until("step 6 was applied", lambda: len(applied()) == 4)
    cluster.black_out()
    start(cluster, f"{options} --new-settings", "sharded", "none", *new)
    assert wait(lambda: last_step(cluster) > 10, 90), cluster.output()
    assert len({it["digest"] for it in applied() if it["rank"] == 0}) == 1


@pytest.mark.parametrize("order", ["contiguous", "strided"])
def test_a_column_major_optimizer_state_survives_a_resync_and_a_restore(lab: Lab, order: str):
    def is_between_saves() -> bool:
        return (now := last_step(cluster)) > step + 200 and now % 20 in range(5, 15)

    options = f"--groups 3 --spares 1 --checkpoint-every 20 {CALM}"
    cluster = start(on_cpus(lab), options, "preconditioned", order)
    if not reaches(cluster, 30):
        return
    cluster.send(SIGKILL, cluster.holder(1))
    cluster.train(groups=2, steps=1)
    step = last_step(cluster)
    cluster.until("200 more steps", is_between_saves)
    commits = cluster.commits()
    assert sum(len(commits[it]) == 3 for it in range(step + 1, step + 201)) >= 100
    cluster.black_out()
    step = last_step(cluster)
    start(cluster, options, "preconditioned", order)
    assert wait(lambda: last_step(cluster) > step + 10, 90), cluster.output()


def test_a_new_rank_joins_the_process_groups_that_each_evaluation_makes(lab: Lab):
    cluster = start(on_cpus(lab), f"{SHARDED} --spares 1", "sharded", "new_group")
    if not reaches(cluster, 25):
        return
    cluster.send(SIGKILL, cluster.holder(0, 1))
    cluster.train(groups=1, steps=1)
    cluster.train(groups=2, steps=1)
    step = last_step(cluster)
    assert wait(lambda: last_step(cluster) > step + 25, 60), cluster.output()


def test_a_functional_all_reduce_of_grad_crashes_nothing(lab: Lab):
    control = start(on_cpus(lab, "control"), SHARDED, "averaged_by_hand", "in-place")
    assert status_within(control, 90) == 0, control.output()
    cluster = start(on_cpus(lab), SHARDED, "averaged_by_hand", "functional")
    assert status_within(cluster, 45) == 0 or was_refused(cluster), cluster.output()
    assert "SIGSEGV" not in cluster.output()


@pytest.mark.parametrize(("interface", "seconds", "limit_s"), [("ctl", 10, 8), ("data", 90, 30)])
def test_the_loss_of_gloos_network_on_one_host_is_a_short_stall(lab, interface, seconds, limit_s):
    """Each host has a network namespace with two interfaces. Its other connections use `ctl`."""
    lab.env |= {"SPARELINE_INSECURE_NETWORK": "true", "GLOO_SOCKET_IFNAME": interface}
    hosts, networks = [f"h{it}" for it in range(4)], {"ctl": "10.1.0", "data": "10.2.0"}
    shape = {"groups": 3, "min_groups": 1, "hosts": hosts, "script": SCRIPTS / "small.py"}
    nodes = Nodes(lab, address="10.1.0.254", **shape)
    for name, net in networks.items():
        ip(f"link add name {name} type bridge", f"addr add {net}.254/24 dev {name}")
        ip(f"link set {name} up")
    for index, host in enumerate(hosts):
        pid, there = new_machine(lab)
        for name, net in networks.items():
            ip(f"link add {name}{index} type veth peer name {name} netns {pid}")
            ip(f"link set {name}{index} master {name} up")
            ip(f"addr add {net}.{index + 1}/24 dev {name}", f"link set {name} up", inside=there)
        slot = f"g{index}r0" if index < 3 else "spare"
        nodes.prefixes[host], nodes.flags[host] = [*there, "env", f"SPARELINE_SLOT={slot}"], ["sgd"]
    (nodes.dir / "history").mkdir()
    nodes.flags["c0"] = ["--history", nodes.dir / "history/c0.jsonl"]
    nodes.begin()
    nodes.start(*hosts)
    record = Cluster(lab.dir)
    assert wait(lambda: sum(len(it) == 3 for it in record.commits().values()) >= 20, 240)
    ip(f"link set {interface}1 nomaster")
    step = last_step(record)
    time.sleep(seconds)
    times = [*commit_times(record)[step - 1 :], time.time()]
    assert max(b - a for a, b in pairwise(times)) < limit_s


def test_a_dead_nic_costs_under_30_s_when_updates_take_most_of_a_step(lab: Lab):
    cluster = on_fake_gpus(lab, "FAKEGPU_RETRY_MS=30000", "FAKEGPU_QUEUES=8")
    words = ["sgd", "--device=cuda", "--sleep=1", "--update=6"]
    with closing(start(cluster, "--groups 3 --spares 1", "small", *words)):
        cluster.train(groups=3, steps=6)
        (cluster.out / f"nic-{cluster.pids()[cluster.holder(1)]}").touch()
        cluster.train(groups=2, steps=1)
    gaps = sorted(b - a for a, b in pairwise(commit_times(cluster)))
    assert gaps[-1] - gaps[len(gaps) // 2] <= 30
