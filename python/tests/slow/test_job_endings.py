"""A job's exit status says whether it has trained to its end and saved its model."""

import subprocess
import sys
import time
from contextlib import closing
from signal import SIGINT, SIGKILL, SIGTERM, SIGUSR1

import pytest

from cluster import PROGRAM, Cluster, Lab, Nodes, wait
from cluster.processes import session, signal_session
from cluster.slurm import Slurm

from .jobs import BOTH, PATIENCE_S, TWO, finish, reach, result, run, script, start, succeed


def loop(lab: Lab, **options: object) -> list:
    return script(lab, "own_loop", **options)


def coordinators(lab: Lab, name: str = "run", **shape) -> Nodes:
    lab.env["GLOO_SOCKET_IFNAME"] = "lo"
    nodes = Nodes(lab, name, **shape)
    nodes.begin()
    return nodes


def launch(nodes: Nodes, machine: str, hosts: int, words: list) -> subprocess.Popen:
    return nodes.launch(machine, hosts, "--record", nodes.dir, *words)


def test_a_kill_in_the_final_save_leaves_no_torn_model_behind_a_success(lab: Lab):
    status = run(lab, TWO, loop(lab, steps=20, save="killed"))
    assert (lab.dir / "fault").exists()
    assert status != 0 or result(lab)


def test_the_same_command_saves_after_a_save_that_failed(lab: Lab):
    assert run(lab, TWO, loop(lab, steps=20, save="raises")) != 0
    succeed(lab, TWO, loop(lab, steps=20))
    assert result(lab)


@pytest.mark.parametrize("data", ["samples", "stream"])
def test_a_stop_long_before_the_epochs_end_is_not_taken_for_that_end(lab: Lab, data: str):
    cluster = start(lab, TWO, loop(lab, epochs=1, **{data: 10**6}))
    reach(cluster, 20)
    cluster.command("stop")
    finish(cluster)
    assert result(lab) is None


def test_a_host_that_cannot_start_does_not_cut_the_final_save_short(lab: Lab):
    nodes = coordinators(lab)
    launch(nodes, "a", 3, loop(lab, steps=100, broken_device="2", save_s=8)).wait(PATIENCE_S)
    assert nodes.step() == 100
    assert result(lab)


def test_a_save_is_not_cut_short_for_want_of_the_hosts_histories(lab: Lab):
    words = loop(lab, steps=100, save_s=6)
    succeed(lab, TWO, words, "control")
    assert result(lab)
    (lab.dir / "result.json").unlink()
    cluster = start(lab, TWO, words)
    reach(cluster, 10)
    for file in cluster.dir.glob("history/h*.jsonl"):
        file.unlink()
    finish(cluster)
    assert result(lab), cluster.output()


def test_ctrl_c_saves_although_it_has_ended_the_reader_of_the_output(lab: Lab):
    words = ["--groups=2", "--checkpoint-every=0", *loop(lab, steps=10**6)]
    job = lab.start_run("run", "run", *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert wait(lambda: len(Cluster(lab.dir).commits()) >= 20, PATIENCE_S)
    job.stdout.close()
    job.send_signal(SIGINT)
    job.wait(PATIENCE_S)
    assert lab.export("--store", lab.dir / "run/store").status == 0


def test_a_bug_in_the_only_evaluation_fails_the_job(lab: Lab):
    cluster = start(lab, TWO, loop(lab, steps=20, bad_evaluation=20))
    assert finish(cluster) != 0
    assert "a bug in the evaluation" in cluster.output()


def test_sys_exit_in_the_loop_ends_a_run_that_needs_that_group(lab: Lab):
    cluster = start(lab, BOTH, loop(lab, steps=100, exit_at=20))
    reach(cluster, 20)
    assert wait(lambda: cluster.launcher.poll() is not None, 45), cluster.output()


def test_a_launcher_does_not_take_sys_exit_in_the_loop_for_the_runs_end(lab: Lab):
    nodes = coordinators(lab, groups=1)
    status = launch(nodes, "a", 1, loop(lab, steps=100, exit_at=20)).wait(PATIENCE_S)
    assert status != 0 or nodes.state() == "stopped"


def test_a_launchers_host_that_was_still_starting_leaves_a_stopped_run(lab: Lab):
    nodes = coordinators(lab)
    (gate := lab.dir / "slow-start-c-0").touch()
    launchers = [launch(nodes, name, 1, loop(lab, steps=10**6)) for name in "abc"]
    nodes.reach(20, PATIENCE_S)
    nodes.must("stop", "--wait")
    gate.unlink()
    assert wait(lambda: launchers[2].poll() is not None, 45), nodes.says()


def test_a_rolling_restart_of_the_coordinators_does_not_reopen_a_finished_run(lab: Lab):
    nodes, words = coordinators(lab, coordinators=3), loop(lab, steps=200, stop_at=10)
    for _ in range(2):
        assert launch(nodes, "a", 2, words).wait(PATIENCE_S) == 0, nodes.log("a")
        assert nodes.step() == 10
    for name in nodes.coordinators:
        nodes.terminate(name)
        nodes.start(name)
        time.sleep(4)
    launch(nodes, "a", 2, words).wait(PATIENCE_S)
    assert nodes.step() == 10


@pytest.mark.parametrize("workers", [0, 2])
def test_sigterm_for_every_process_of_the_hosts_saves_inside_an_update(lab: Lab, workers: int):
    with closing(coordinators(lab, checkpoint_every_steps=0)) as nodes:
        words = loop(lab, steps=10**6, update_s=0.6, workers=workers)
        launchers = [launch(nodes, name, 1, words) for name in "ab"]
        nodes.reach(3, PATIENCE_S)
        for launcher in launchers:
            signal_session(launcher, SIGTERM)
        wait(lambda: all(it.poll() is not None for it in launchers), 20)
        assert nodes.newest("store") == nodes.step() >= 3, nodes.says()


def test_a_script_behind_a_shell_does_not_outlive_its_launcher(lab: Lab):
    nodes = coordinators(lab)
    (wrapper := lab.dir / "train.sh").write_text(f'"{sys.executable}" "$@"\necho done\n')
    own = ["--machine=a", "--hosts=2", "--dir", nodes.folder("a"), "--record", nodes.dir]
    words = ["--no-python", "bash", wrapper, *loop(lab, steps=10**6)]
    launcher = lab.spawn("a", PROGRAM, "launch", *own, *nodes.access, *words)
    nodes.reach(20, PATIENCE_S)
    launcher.send_signal(SIGKILL)
    assert wait(lambda: not session(launcher), 10)


def two_nodes(lab: Lab) -> Slurm:
    slurm = Slurm(lab, 2, store=lab.dir / "store")
    slurm.env |= {"GLOO_SOCKET_IFNAME": "lo", "SPARELINE_LOCAL_DIR": lab.dir / "local"}
    return slurm


def test_a_slurm_job_that_resumes_and_cannot_start_fails(lab: Lab):
    slurm = two_nodes(lab)
    job = slurm.submit(*loop(lab, steps=10**6))
    slurm.reach(20, PATIENCE_S)
    job.send_signal(SIGUSR1)
    assert slurm.finish(job) == 0, lab.log("job")
    assert slurm.finish(slurm.submit(*loop(lab, steps=10**6, typo=True))) != 0


def test_a_slurm_job_whose_final_save_raises_fails(lab: Lab):
    slurm = two_nodes(lab)
    assert slurm.finish(slurm.submit(*loop(lab, steps=20, save="raises"))) != 0
    assert any("No space left" in file.read_text() for file in slurm.dir.glob("logs/*.log"))


def test_a_slurm_job_that_stops_without_its_store_fails(lab: Lab):
    slurm = two_nodes(lab)
    job = slurm.submit(*loop(lab, steps=10**6))
    slurm.reach(20, PATIENCE_S)
    slurm.store.rename(lab.dir / "unmounted")
    job.send_signal(SIGUSR1)
    assert slurm.finish(job) != 0 or list(slurm.store.glob("**/*manifest*"))
