"""Status 0 means that the job is finished and saved. `make test-ending` strikes at every moment."""

import os
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import pytest
import torch

import strikes
from cluster import PATIENCE_S, SPARELINE, Cluster, is_running
from cluster.processes import family
from test_launchers import FOREVER, Machines, machines  # noqa: F401

SCRIPT = Path(__file__).with_name("ending_script.py")
TWO_GROUPS = "--groups 2 --min-groups 2 --spares 0 --coordinators 1"
KINDS = ("plain", "early", "fsdp", "huggingface", "lightning")
STRIKES = [(kind, *it) for kind in KINDS for it in strikes.ALL]
IS_FULL = "FULL_FAULTS" in os.environ
only_in_full = pytest.mark.skipif(not IS_FULL, reason="`make test-ending` runs it")
if not IS_FULL:
    STRIKES = [
        ("plain", "evaluation", "pause"),
        ("early", "in_save", "exception"),
        ("huggingface", "evaluation", "kill"),
        ("lightning", "evaluation", "kill"),
    ]


def assert_final(cluster: Cluster) -> None:
    (cluster.out / "export.safetensors").unlink(missing_ok=True)
    final = cluster.export()
    for name, value in torch.load(cluster.out / "model.pt").items():
        assert value.equal(final[name]), name


@pytest.mark.parametrize(("kind", "moment", "fault"), STRIKES)
def test_the_saved_model_is_the_final_one(cluster: Cluster, kind: str, moment: str, fault: str):
    options = f"--groups 2 --coordinators 1 --hosts-per-group {1 + (kind == 'fsdp')}"
    strikes.survive(
        cluster, lambda: cluster.launch(options, SCRIPT, cluster.out, kind, "6"), moment, fault
    )
    assert len(cluster.log()) == 6
    assert_final(cluster)
    own = {"huggingface": "trainer/checkpoint-6/model.safetensors", "lightning": "*/*step=6.ckpt"}
    assert kind not in own or list(cluster.out.glob(own[kind])), "the trainer's last checkpoint"


@only_in_full
def test_a_job_that_is_lost_in_its_save_saves_when_it_is_started_again(cluster: Cluster):
    (slow := cluster.out / "slow").touch()
    cluster.launch("--groups 2 --coordinators 1", SCRIPT, cluster.out, "early", "6")
    cluster.until("it was saving", (cluster.out / "model.pt").exists)
    cluster.black_out()
    slow.unlink()
    cluster.launch("", SCRIPT, cluster.out, "early", "6")
    cluster.finish()
    assert len(cluster.log()) == 6
    assert_final(cluster)


@only_in_full
def test_a_trainer_saves_again_after_a_rewind_to_the_same_last_step(cluster: Cluster):
    for steps, options in ("3", "--keep-last 9"), ("6", ""), ("6", "--rewind-to 3"):
        options += " --groups 2 --coordinators 1"
        cluster.launch(options, SCRIPT, cluster.out, "lightning", steps)
        cluster.finish()
        assert_final(cluster)


def test_a_stream_that_is_stopped_before_its_end_has_not_finished(cluster: Cluster):
    cluster.launch("--groups 2 --coordinators 1", SCRIPT, cluster.out, "stream", FOREVER)
    cluster.train(groups=2)
    cluster.command("stop")
    cluster.finish()
    assert not (cluster.out / "model.pt").exists()


def test_a_run_without_an_end_fails_if_its_save_after_a_stop_is_killed(cluster: Cluster):
    (cluster.out / "kill.in_save").touch()
    cluster.launch("--groups 2 --coordinators 1", SCRIPT, cluster.out, "early", FOREVER)
    cluster.train(groups=2)
    cluster.command("stop")
    cluster.finish(1)
    assert "the code after the loop has not finished" in cluster.output()


def begin_save(
    machines: Machines,  # noqa: F811
    *sizes: int,
    kind: str = "plain",
    outage_s: int = 60,
    settings: tuple[str, ...] = (),
) -> dict[str, subprocess.Popen]:
    """Returns the launchers, once a host is in a save that lasts as long as the file `slow`."""
    (machines.out / "slow").touch()
    shape = ("groups=1", "hosts_per_group=2") if kind == "fsdp" else ("groups=2", "min_groups=2")
    machines.begin(*shape, f"timeouts.outage_s={outage_s}", *settings)
    script = SCRIPT, machines.out, kind, "6"
    launchers = {name: machines.add(name, size, *script) for name, size in zip("ab", sizes)}  # noqa: B905
    machines.until("it was saving", (machines.out / "model.pt").exists)
    return launchers


@only_in_full
def test_every_machine_stays_for_a_save_that_is_killed(machines: Machines):  # noqa: F811
    launchers = begin_save(machines, 1, 1)
    os.kill(int((machines.out / "savers").read_text()), SIGKILL)
    (machines.out / "slow").unlink()
    assert [it.wait(PATIENCE_S) for it in launchers.values()] == [0, 0], machines.output()
    assert torch.load(machines.out / "model.pt")


@only_in_full
def test_no_machine_succeeds_if_the_one_that_saves_is_lost(machines: Machines):  # noqa: F811
    launchers = begin_save(machines, 1, 1, outage_s=3)
    launchers.pop(machines.status()["end"]["awaited"][0].removesuffix("-0")).kill()
    assert [it.wait(PATIENCE_S) for it in launchers.values()] == [1], machines.output()
    assert "no launcher answers" in machines.output()


def saver_and_mate(machines: Machines) -> list[str]:  # noqa: F811
    saver = int((machines.out / "savers").read_text())
    return sorted("ab", key=lambda it: saver not in machines.processes(it))


def test_one_group_is_enough_to_save_again(machines: Machines):  # noqa: F811
    launchers = begin_save(machines, 1, 1)
    saver, other = saver_and_mate(machines)
    launchers[other].kill()
    launchers[other].wait()
    launcher = launchers[saver]
    os.kill(int((machines.out / "savers").read_text()), SIGKILL)
    (machines.out / "slow").unlink()
    assert launcher.wait(PATIENCE_S) == 0, machines.output()
    assert torch.load(machines.out / "model.pt")


@only_in_full
def test_a_job_fails_if_the_hosts_for_another_save_never_come(machines: Machines):  # noqa: F811
    launchers = begin_save(machines, 1, 1, kind="fsdp", settings=("timeouts.user_code_s=15",))
    saver, mate = saver_and_mate(machines)
    os.kill(*machines.processes(mate), SIGKILL)
    machines.until("it was tried again", lambda: machines.status()["end"]["is_redone"])
    launchers[mate].kill()
    assert launchers[saver].wait(PATIENCE_S) == 1, machines.output()
    assert "bring the other machines back" in machines.output()


def test_the_same_command_does_not_save_a_finished_sharded_run_again(cluster: Cluster):
    options = "--groups 1 --hosts-per-group 2 --spares 0 --coordinators 1"
    for more, is_saved in ("", True), ("", False), *[("--resume", True)] * IS_FULL:
        cluster.launch(f"{options} {more}", SCRIPT, cluster.out, "fsdp", "6")
        cluster.finish()
        assert (cluster.out / "model.pt").exists() == is_saved
        (cluster.out / "model.pt").unlink(missing_ok=True)


def test_no_second_save_begins_while_the_first_may_go_on(machines: Machines):  # noqa: F811
    launchers = begin_save(machines, 1, 1, kind="fsdp", outage_s=3)
    saver, mate = saver_and_mate(machines)
    machines.send(SIGSTOP, saver)
    os.kill(*machines.processes(mate), SIGKILL)
    machines.until(
        "it had decided", lambda: launchers[mate].poll() or machines.status()["end"]["is_redone"]
    )
    assert launchers[mate].poll() == 1, machines.output()


def test_a_rank_that_only_misses_its_mate_has_not_raised(machines: Machines):  # noqa: F811
    launchers = begin_save(machines, 1, 1, kind="fsdp")
    saver, _ = saver_and_mate(machines)
    machines.send(SIGSTOP, saver)
    os.kill(*machines.processes(saver), SIGKILL)
    machines.until("its news had come first", lambda: machines.status()["end"]["failure"])
    (machines.out / "slow").unlink()
    machines.send(SIGCONT, saver)
    assert [it.wait(PATIENCE_S) for it in launchers.values()] == [0, 0], machines.output()
    assert torch.load(machines.out / "model.pt")


def test_an_exception_after_the_last_step_outlives_the_leader(machines: Machines):  # noqa: F811
    (machines.out / "exception.evaluation").touch()
    launchers = begin_save(machines, 1, 1)
    machines.launcher.kill()
    machines.launcher.wait()
    machines.launcher = machines._spawn("c0", *machines.launcher.args)
    machines.until("the log had it", lambda: machines.status().get("end", {}).get("error"))
    (machines.out / "slow").unlink()
    assert [it.wait(PATIENCE_S) for it in launchers.values()] == [1, 1], machines.output()


def test_a_launcher_that_is_told_to_go_lets_the_save_finish(machines: Machines):  # noqa: F811
    (launcher,) = begin_save(machines, 2).values()
    launcher.terminate()
    machines.until("it had heard", lambda: "hand over their slots" in machines.output())
    (machines.out / "slow").unlink()
    assert launcher.wait(PATIENCE_S) == 0, machines.output()
    assert torch.load(machines.out / "model.pt")


def test_a_save_that_a_signal_handler_ends_has_not_finished(machines: Machines):  # noqa: F811
    (launcher,) = begin_save(machines, 2, kind="handler").values()
    os.kill(saver := int((machines.out / "savers").read_text()), SIGTERM)
    machines.until("it had exited", lambda: not is_running(saver))
    (machines.out / "slow").unlink()
    assert launcher.wait(PATIENCE_S) == 0, machines.output()
    assert torch.load(machines.out / "model.pt")


@pytest.mark.parametrize(
    "kind",
    [
        "flag",
        "earlier warning",
        *(
            pytest.param(it, marks=only_in_full)
            for it in ("late handler", "earlier flag", "late flag")
        ),
    ],
)
def test_a_save_that_ends_on_a_handlers_flag_has_not_finished(cluster: Cluster, kind: str):
    cluster.launch(TWO_GROUPS, SCRIPT, cluster.out, kind, "6")
    cluster.finish()
    assert (cluster.out / "signalled").exists()
    assert_final(cluster)


def test_a_script_that_answers_a_signal_with_stop_saves_once(cluster: Cluster):
    cluster.launch(TWO_GROUPS, SCRIPT, cluster.out, "answered flag", "6")
    cluster.finish()
    assert len(cluster.log()) == 5
    assert "is run again" not in cluster.output()
    assert_final(cluster)


def test_nothing_else_on_its_machine_ends_a_save(machines: Machines):  # noqa: F811
    """Neither a host that cannot start, nor lost histories, nor a leader that is away."""
    (machines.out / "broken.2").touch()
    (launcher,) = begin_save(machines, 3).values()
    saver = int((machines.out / "savers").read_text())
    shutil.rmtree(machines.dir / "history")
    machines.until("the others had gone", lambda: machines.processes("a") == {saver})
    machines.send(SIGSTOP, "c0")
    (machines.out / "slow").unlink()
    machines.until("it had saved", lambda: not machines.processes("a"))
    with pytest.raises(subprocess.TimeoutExpired):
        launcher.wait(5)
    machines.send(SIGCONT, "c0")
    assert launcher.wait(PATIENCE_S) == 0, machines.output()
    assert (machines.out / "savers").read_text() == str(saver)


@pytest.mark.parametrize("how", ["exit", pytest.param("break", marks=only_in_full)])
def test_a_script_that_leaves_its_loop_by_itself_halts_the_run(cluster: Cluster, how: str):
    cluster.launch("--groups 1 --spares 1 --coordinators 1", SCRIPT, cluster.out, how, FOREVER)
    cluster.finish(3)
    assert "hint: call run.stop()" in cluster.output()


def test_an_early_exit_halts_a_run_whose_machine_has_its_own_credentials(machines: Machines):  # noqa: F811
    shutil.rmtree(keys := machines.out / "keys")
    subprocess.run([SPARELINE, "credentials", keys, "--machine=a"], check=True)
    (keys / "host@a.pem").replace(keys / "host.pem")
    machines.begin("groups=1")
    launcher = machines.add("a", 1, SCRIPT, machines.out, "exit", FOREVER)
    assert launcher.wait(PATIENCE_S) == 3, machines.output()
    assert "hint: call run.stop()" in machines.output()


@pytest.mark.parametrize(
    ("kind", "sign"),
    [
        ("break", "call run.stop()"),
        ("inner break", "call run.stop()"),
        pytest.param("raise", "my bug", marks=only_in_full),
    ],
)
def test_a_script_that_has_left_its_loop_counts_although_the_run_finishes_first(
    cluster: Cluster, kind: str, sign: str
):
    (linger := cluster.out / "linger.0").touch()
    cluster.launch("--groups 2 --min-groups 2 --spares 1", SCRIPT, cluster.out, kind, "9")

    def have_saved() -> bool:
        end = cluster.status().get("end", {})
        return end.get("is_finished") and not end["awaited"]

    cluster.until("the others had saved", have_saved)
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.launcher.wait(5)
    linger.unlink()
    cluster.finish(1)
    assert sign in cluster.output()
    (cluster.out / "model.pt").unlink()
    cluster.launch("", SCRIPT, cluster.out, kind, "9")
    cluster.finish()
    assert_final(cluster)


def test_a_terminal_that_is_full_ends_nothing(cluster: Cluster):
    command = [SPARELINE, "run", "--dir", cluster.dir, "--groups", "2", "--coordinators", "1"]
    with open("/dev/full", "w") as full:
        script = [SCRIPT, cluster.out, "plain", "6"]
        cluster.launcher = subprocess.Popen([*command, *script], stdout=full, stderr=full)
    assert cluster.launcher.wait(PATIENCE_S) == 0
    assert_final(cluster)


def test_a_job_whose_reports_cannot_be_written_saves_once_and_succeeds(machines: Machines):  # noqa: F811
    for host in "a-0", "a-1":
        (machines.dir / f"logs/{host}.reports").mkdir(parents=True, mode=0o700)
    # Nor can the launcher write its `sitecustomize`.
    (machines.dir / "nodes/a").mkdir(parents=True, mode=0o700)
    (machines.dir / "nodes/a/.python").touch()
    machines.begin("groups=2", "min_groups=2")
    launcher, again = machines.add("a", 2, SCRIPT, machines.out, "plain", "6"), "is run again"
    machines.until("it had decided", lambda: launcher.poll() == 0 or again in machines.output())
    assert again not in machines.output()
    assert "cannot write sitecustomize.py" in machines.output()
    assert torch.load(machines.out / "model.pt")


def behind_a_shell(machines: Machines, *arguments: str) -> subprocess.Popen:  # noqa: F811
    machines.begin("groups=2", "checkpoint_every_steps=0")
    shell = "--no-python", "bash", "-c", '"$@"; true', "train.sh", sys.executable
    return machines.add("a", 2, *shell, SCRIPT, machines.out, *arguments)


@pytest.mark.parametrize("to_all", [False, True], ids=["the launcher", "every process"])
def test_pre_emption_saves_whatever_gets_the_signal(machines: Machines, to_all: bool):  # noqa: F811
    launcher = behind_a_shell(machines, "workers", FOREVER)
    machines.train(groups=2)
    for pid in family(launcher.pid) if to_all else [launcher.pid]:
        with suppress(ProcessLookupError):
            os.kill(pid, SIGTERM)
    assert launcher.wait(PATIENCE_S) == 0, machines.output()
    status = machines.status()
    assert status["checkpoints"]["disks"]["step"] == status["step"]
    assert "killed by signal" not in (machines.dir / "logs/a-0.log").read_text()


def test_a_script_behind_a_shell_dies_with_its_launcher(machines: Machines):  # noqa: F811
    launcher = behind_a_shell(machines, "plain", FOREVER)
    machines.train(groups=2)
    processes = family(launcher.pid)[1:]
    launcher.kill()
    machines.until("they had died", lambda: not any(map(is_running, processes)))


def test_a_shell_does_not_hide_that_the_save_was_killed(machines: Machines):  # noqa: F811
    (machines.out / "kill.in_save").touch()
    assert behind_a_shell(machines, "plain", "6").wait(PATIENCE_S) == 0, machines.output()
    assert torch.load(machines.out / "model.pt")
