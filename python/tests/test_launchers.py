"""What `spareline run` and `spareline launch` show, restart and give up on."""

import os
import re
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from signal import SIGKILL, SIGTERM

import pytest
import torch

from cluster import PATIENCE_S, SPARELINE, Cluster, Machines
from cluster.nodes import Nodes
from cluster.processes import Lab
from test_verdicts import lab  # noqa: F401

ERRORS = Path(__file__).with_name("errors_script.py")
RANKS = Path(__file__).with_name("rank_script.py")
FOREVER = "1000000"


@pytest.fixture
def machines(tmp_path):
    with closing(Machines(tmp_path)) as machines:
        yield machines


def tracebacks(cluster: Cluster) -> int:
    return cluster.output().count("Traceback (most recent call last)")


def test_an_error_at_the_start_is_shown_once(cluster: Cluster):
    cluster.launch("--groups 2", ERRORS, cluster.out, "start", FOREVER)
    cluster.finish(1)
    assert tracebacks(cluster) == 1
    assert "] KeyError: 'my bug in start'" in cluster.output()


def test_a_bug_in_the_loss_halts_the_run_long_before_the_skip_budget_is_used(cluster: Cluster):
    options = "--groups 2 --set timeouts.step_retry_s=4 --set checks.skip_budget=0.5"
    cluster.launch(options, ERRORS, cluster.out, "loss", FOREVER)
    cluster.finish(3)
    assert tracebacks(cluster) == 1
    assert "keeps raising `KeyError: 'my bug in loss'`" in cluster.output()
    assert "warning: no group has a sound gradient for step 20" in cluster.output()
    assert f"step 19/{FOREVER}  no step has committed" in cluster.output()


def test_one_ctrl_c_saves_and_ends_a_stuck_run(cluster: Cluster):
    cluster.launch("--groups 2 --set timeouts.step_retry_s=9999", ERRORS, cluster.out, "loss", "90")
    cluster.until("it was stuck", lambda: "my bug in loss" in cluster.output())
    cluster.stop()
    assert 19 in [event["step"] for event in cluster.events("checkpoint", "c*")]


def test_a_run_that_has_lost_its_evaluations_does_not_end_as_a_success(cluster: Cluster):
    options = "--groups 2 --min-groups 2 --spares 1 --set timeouts.step_retry_s=9999"
    cluster.launch(options, ERRORS, cluster.out, "evaluation", "25")
    cluster.finish(1)
    assert tracebacks(cluster) == 1
    assert "stopped, but the script keeps raising `KeyError: 'my bug in eval" in cluster.output()


def test_a_short_outage_ends_nothing_even_in_a_for_loop(cluster: Cluster):
    cluster.launch(
        "--groups 2 --set timeouts.step_retry_s=9999", ERRORS, cluster.out, "for", FOREVER
    )
    cluster.train(groups=2)
    (outage := cluster.out / "outage").touch()
    cluster.until("they had crashed", lambda: cluster.output().count("is restarted") >= 4)
    outage.unlink()
    cluster.train(groups=2)
    cluster.stop()
    assert tracebacks(cluster) == 1


@pytest.mark.parametrize("where", ["update", "update-with-a-bad-kernel"])
def test_an_update_that_fails_again_halts_the_run(cluster: Cluster, where: str):
    cluster.launch("--groups 2 --min-groups 2 --coordinators 1", ERRORS, cluster.out, where, "5")
    cluster.finish(3)
    assert len(list(cluster.out.glob("*.failed"))) >= 3


def test_a_full_disk_in_an_update_is_named_in_the_status_and_outlasted(cluster: Cluster):
    (full := cluster.out / "full").touch()
    options = "--groups 2 --min-groups 2 --coordinators 1 --set timeouts.step_retry_s=1"
    cluster.launch(options, ERRORS, cluster.out, "update-on-a-full-disk", "5")
    warning = "cannot get past step 3, because the script keeps raising `OSError: [Errno 28]"
    cluster.until("the status named it", lambda: warning in str(cluster.status().get("warnings")))
    full.unlink()
    cluster.finish()
    assert len(list(cluster.out.glob("*.failed"))) >= 3


def test_a_bug_in_evaluation_ends_every_machine(machines: Machines):
    machines.begin("groups=2", "min_groups=2", "timeouts.step_retry_s=1")
    launchers = [
        machines.add(name, 1, ERRORS, machines.out, "evaluation", FOREVER) for name in "ab"
    ]
    assert [launcher.wait(PATIENCE_S) for launcher in launchers] == [3, 3], machines.output()
    assert "] KeyError: 'my bug in evaluation'" in machines.output()


def test_a_runtime_error_ends_the_run_though_one_machine_always_evaluates(machines: Machines):
    machines.begin("groups=1", "timeouts.step_retry_s=1")
    launcher = machines.add("a", 1, ERRORS, machines.out, "shapes", FOREVER)
    assert launcher.wait(PATIENCE_S) == 3, machines.output()
    assert "the script keeps raising `RuntimeError" in machines.output()


def test_a_bug_in_an_evaluation_without_a_schedule_ends_the_run_at_its_second(machines: Machines):
    machines.begin("groups=1", "timeouts.step_retry_s=1")
    launcher = machines.add("a", 1, ERRORS, machines.out, "clock", FOREVER)
    assert launcher.wait(PATIENCE_S) == 3, machines.output()
    assert "`KeyError: 'my bug in clock'`, last on a-0 after step 31" in machines.output()


def test_a_joining_machine_whose_evaluations_fail_does_not_end_the_run(machines: Machines):
    machines.begin("groups=2", "min_groups=2", "timeouts.step_retry_s=0.1")
    sound = {name: machines.add(name, 1, ERRORS, machines.out, "nowhere", FOREVER) for name in "ab"}
    machines.train(groups=2)
    machines.add("c", 2, ERRORS, machines.out, "evaluation", FOREVER)
    machines.until("it had spares", lambda: machines.status()["host_counts"]["spare"] == 2)
    # It gets both groups, or the other one would take over the evaluations.
    sound[machines.holder(1).removesuffix("-0")].kill()
    machines.until("it had a group", lambda: machines.holder(1).startswith("c-"))
    machines.train(groups=2)
    sound[machines.holder(0).removesuffix("-0")].kill()
    ends = re.compile(r"c-\d has ended")
    machines.until("it had kept failing", lambda: len(ends.findall(machines.output())) >= 3)
    machines.train(groups=2)
    assert "the script keeps raising `KeyError" in machines.status()["script_error"]


def test_a_machine_restarts_one_process_outlives_faults_and_drains(machines: Machines):
    machines.begin("groups=2", "timeouts.step_retry_s=0.1")
    launcher = machines.add("a", 3, ERRORS, machines.out, "nowhere", FOREVER)
    machines.train(groups=2)
    machines.until("all had joined", lambda: len(machines.status()["hosts"]) == 3)
    for index in range(3):
        lines = f"[a-{index}] environment 1 0 2", f"[a-{index}] place a {index}"
        machines.until("each had printed", lambda it=lines: all(x in machines.output() for x in it))

    victim, *others = machines.processes("a")
    os.kill(victim, SIGKILL)
    machines.until("it was restarted", lambda: len(machines.processes("a") - {victim}) == 3)
    assert machines.processes("a") > set(others)

    for fault, sign in [("ecc", "exit status: 1"), ("segfault", "SIGABRT")]:
        (machines.out / fault).touch()
        machines.until("they had failed", lambda it=sign: machines.output().count(it) >= 3)
        (machines.out / fault).unlink()
    machines.train(groups=2)

    machines.until("all were back", lambda: machines.status()["host_counts"]["spare"] == 1)
    processes = machines.processes("a")
    launcher.send_signal(SIGTERM)
    assert launcher.wait(PATIENCE_S) == 0, machines.output()
    assert machines.status()["state"] == "stopped"
    assert not any(Path(f"/proc/{pid}").exists() for pid in processes)


def assert_as_in_plain_pytorch(out: Path) -> None:
    torch.manual_seed(0)
    model, data = torch.nn.Linear(4, 2), torch.randn(64, 8, 4)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for batches in data[:40].split(2):
        optimizer.zero_grad()
        (model(batches) - 1).square().mean().backward()
        optimizer.step()
    assert (out / "killed").exists()
    torch.testing.assert_close(torch.load(out / "weight.pt"), model.weight.data)


@pytest.mark.parametrize("when", ["early", "late"])
def test_a_spare_starts_over_only_if_it_has_read_a_wrong_rank(cluster: Cluster, monkeypatch, when):
    site = "import os\nif 'RANK' in list(os.environ): print('the site is customized')"
    (cluster.out / "sitecustomize.py").write_text(site)
    monkeypatch.setenv("PYTHONPATH", str(cluster.out), prepend=":")
    options = "--groups 2 --min-groups 2 --hosts-per-group 2 --spares 1"
    cluster.launch(options, RANKS, cluster.out, when)
    cluster.finish()
    assert_as_in_plain_pytorch(cluster.out)
    assert ("h4 starts over: it is now rank 1" in cluster.output()) == (when == "early")
    assert "[h0] the site is customized" in cluster.output()
    logs = "".join(log.read_text() for log in cluster.dir.glob("logs/*"))
    # Nothing can keep a TCPStore quiet whose server dies in the moment in which it connects.
    assert logs.count("frame #0") == logs.count("TCP client failed to connect/validate")


def test_machines_give_a_sharded_script_its_true_rank(machines: Machines):
    machines.begin("groups=2", "min_groups=2", "hosts_per_group=2")
    sizes = {"a": 3, "b": 1, "c": 1}
    launchers = [machines.add(*it, RANKS, machines.out, "early") for it in sizes.items()]
    assert [launcher.wait(PATIENCE_S) for launcher in launchers] == [0] * 3, machines.output()
    assert_as_in_plain_pytorch(machines.out)
    # Each host may have been given a wrong rank once, and the killed one's replacement again.
    assert machines.output().count("it is now rank") <= 5, "the hosts displace each other"


def test_a_machine_gives_up_on_a_script_that_cannot_start_on_some_ranks(machines: Machines):
    machines.begin("groups=1", "hosts_per_group=2", "timeouts.step_retry_s=1")
    launcher = machines.add("a", 2, RANKS, machines.out, "broken")
    assert launcher.wait(PATIENCE_S) == 1, machines.output()
    assert "KeyError: 'my bug on rank 1'" in machines.output()


def test_a_sharded_script_under_another_launchers_ranks_is_refused(machines: Machines):
    machines.begin("groups=1", "hosts_per_group=2")
    script = [sys.executable, RANKS, machines.out, "early"]
    hosts = [machines._spawn(name, "env", "RANK=0", "WORLD_SIZE=3", *script) for name in "ab"]
    machines.until("one was refused", lambda: any(host.poll() == 1 for host in hosts))
    assert "`spareline launch`, in place of torchrun" in machines.output()


@pytest.mark.parametrize(
    ("scheme", "keys", "endpoint"),
    [
        ("s3", "AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_SESSION_TOKEN", "AWS_ENDPOINT_URL"),
        ("gs", "GOOGLE_BEARER_TOKEN", "GOOGLE_BASE_URL"),
        ("az", "AZURE_STORAGE_ACCOUNT_NAME AZURE_STORAGE_TOKEN", "AZURE_STORAGE_ENDPOINT"),
        ("az", "AZURE_STORAGE_ACCOUNT_NAME AZURE_STORAGE_SAS_KEY", "AZURE_STORAGE_ENDPOINT"),
    ],
)
def test_keys_that_will_expire_are_refused_before_any_worker_starts(
    tmp_path, scheme: str, keys: str, endpoint: str
):
    environment = os.environ | dict.fromkeys([*keys.split(), "AWS_REGION"], "a")
    environment[endpoint], store = "http://127.0.0.1:9", f"{scheme}://bucket/run"
    (script := tmp_path / "train.py").touch()
    command = [SPARELINE, "run", "--dir", tmp_path / "run", "--store", store, script]
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert done.returncode == 2 and "the store's keys will expire" in done.stderr


def test_a_worker_without_a_launcher_refuses_keys_that_will_expire(lab: Lab):  # noqa: F811
    lab.env |= dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"], "a")
    lab.env["AWS_ENDPOINT_URL"] = "http://127.0.0.1:9"
    nodes = Nodes(lab, store="s3://bucket/run", hosts=["a"])
    nodes.start("c0")
    nodes.cli("init", "--skip-store-check").must()
    lab.env["AWS_SESSION_TOKEN"] = "a"
    nodes.start("a")
    assert nodes.processes["a"].wait(PATIENCE_S) == 2
    assert "the store's keys will expire" in nodes.log("a")
