"""A run stops when it is told to, saves its last step, and stays stopped."""

import json
import signal
import sys
import time
from contextlib import closing
from signal import SIGCONT, SIGINT, SIGSTOP

from cluster import PROGRAM, Lab, wait

from .shapes import SCRIPTS, converging, printed, switched, training, unplaced


def test_a_host_that_first_reaches_the_coordinators_after_a_stop_does_not_undo_it(lab: Lab):
    nodes = switched(lab, groups=2, min_groups=1)
    nodes.up("s0")
    nodes.switches.cut(["s0", "s1"], nodes.coordinators)  # s0 has joined, and is the control.
    nodes.start("s1")
    time.sleep(3)
    nodes.must("stop", "--wait")
    stopped_at = nodes.step()
    nodes.switches.heal("s0")
    assert wait(lambda: not nodes.is_running("s0"), 20) and nodes.state() == "stopped", "control"
    nodes.switches.heal("s1")
    wait(lambda: nodes.step() > stopped_at + 50, 25)
    assert nodes.state() == "stopped", nodes.says()


def test_a_script_that_was_building_its_model_does_not_undo_a_stop(lab: Lab):
    slow = 'print("begun", NAME, flush=True)\n'
    slow += 'while os.path.exists(FOLDER + "/slow"): time.sleep(0.1)'
    nodes = training(unplaced(lab, script=converging(lab, at_start=slow), min_groups=1))
    (lab.dir / "slow").touch()
    nodes.restart("h0")
    assert wait(lambda: len(printed(nodes, "begun")) == 4, 60)
    nodes.must("stop", "--wait")
    step = nodes.step()
    (lab.dir / "slow").unlink()
    wait(lambda: nodes.step() > step + 20 or not nodes.is_running("h0"), 45, 0.3)
    assert nodes.state() == "stopped", nodes.says()


def hang_in_the_last_update(lab: Lab, name: str, ending: str, *spares: str) -> None:
    """One host of three votes for the last step, and hangs when it applies that."""
    shape = {"min_groups": 1, "coordinators": 1, "step_ms": 1000, "checkpoint_every_steps": 0}
    with closing(switched(lab, name, **shape, timeouts={"final_save_s": 40})) as nodes:
        if ending == "steps":
            nodes.flags |= {host: ["--steps=5"] for host in [*nodes.hosts, *spares]}
        nodes.up(*spares, step=4)
        if ending == "stop":
            nodes.must("stop")
        last = nodes.step() + 1
        nodes.send(SIGSTOP, "c0")  # The hosts finish the step and vote meanwhile.
        time.sleep(3)
        nodes.switches.set("h1-0", hang=True)
        time.sleep(0.5)
        nodes.send(SIGCONT, "c0")
        wait(lambda: nodes.state() == "stopped", 60)
        status = nodes.status()
        steps = {it["name"]: it["step"] for it in status["hosts"]}
        assert status["step"] == last and steps["h1-0"] != last, "the hang has missed the update"
        assert status["state"] == "stopped", nodes.says()
        assert nodes.newest("store") == last, nodes.says()


def test_a_hang_in_the_scripts_last_update_does_not_prevent_the_save(lab: Lab):
    hang_in_the_last_update(lab, "control", "steps", "s0")
    hang_in_the_last_update(lab, "run", "steps")


def test_a_hang_in_the_update_before_a_stop_does_not_prevent_the_save(lab: Lab):
    hang_in_the_last_update(lab, "run", "stop")


def test_the_same_command_trains_on_after_a_second_ctrl_c(lab: Lab):
    def start(log: str):
        own = ["--dir=run", "--python", sys.executable, SCRIPTS / "slow_steps.py"]
        return lab.spawn(
            log, PROGRAM, "run", *own, preexec_fn=lambda: signal.signal(SIGINT, signal.SIG_DFL)
        )

    def step() -> int:
        status = lab.cli("status", "--json", "--config=run/run.toml")
        return json.loads(status.out or "{}").get("step", 0)

    first = start("first")
    assert wait(lambda: step() >= 5, 90), lab.log("first")
    first.send_signal(SIGINT)
    wait(lambda: "Ctrl-C again" in lab.log("first"), 5)
    time.sleep(0.05)
    first.send_signal(SIGINT)
    first.wait(30)
    assert "stopped cleanly" not in lab.log("first"), "the second Ctrl-C came too late"
    assert start("second").wait(120) == 0, lab.log("second")
    assert "after step 30" in [it for it in lab.log("second").splitlines() if "stopped" in it][-1]


def test_a_jobs_last_step_does_not_outlive_a_blackout(lab: Lab):
    for name in ("control", "run"):
        with closing(switched(lab, name)) as nodes:
            nodes.flags |= {host: ["--steps=100"] for host in nodes.hosts}
            nodes.up(step=20)
            if name == "control":
                nodes.must("stop", "--wait")
            nodes.flags.clear()
            nodes.restart(*nodes.coordinators, *nodes.hosts)
            wait(lambda: nodes.step() > 110 or nodes.have_left(), 40)
            assert nodes.step() > 100, (name, nodes.says())


def test_a_job_of_one_node_saves_after_it_has_moved_to_another(lab: Lab):
    for name, domain in (("control", "node1"), ("run", "node2")):
        nodes = switched(lab, name, groups=2, min_groups=1, timeouts={"final_save_s": 15})
        with closing(nodes):
            nodes.flags |= {host: ["--domain=node1"] for host in nodes.hosts}
            nodes.up(step=25)
            nodes.must("stop", "--wait")
            assert wait(nodes.have_left, 40)
            nodes.start("n0", "n1", flags=["--domain", domain])
            assert nodes.trains(150, 60), nodes.says()
            nodes.must("stop", "--wait")


def test_a_run_that_its_script_has_finished_stays_so_after_a_blackout(lab: Lab):
    script = converging(
        lab, after_step="if commit and commit.step == 20 and run.is_main: run.stop()"
    )
    nodes = training(unplaced(lab, hosts=2, groups=2, script=script))
    assert wait(lambda: nodes.state() == "stopped" and printed(nodes, "finished"), 60, 0.3)
    nodes.restart(*nodes.coordinators, *nodes.hosts)
    wait(lambda: nodes.step() > 55 or nodes.have_left(), 90, 0.5)
    assert nodes.step() <= 20, nodes.says()


def test_run_stop_holds_although_its_caller_is_killed(lab: Lab):
    after_step = """
    # The next main process repeats this code, and must not be the one that stops the run.
    if commit and commit.step == 30 and run.is_main and not os.path.exists(FOLDER + "/died"):
        run.stop()
        print("called", NAME, flush=True)
        if os.path.exists(FOLDER + "/die"):
            os.rename(FOLDER + "/die", FOLDER + "/died")
            os.kill(os.getpid(), signal.SIGKILL)
    """
    script = converging(lab, after_step=after_step)
    for name in ("control", "run"):
        with closing(training(unplaced(lab, name, script=script))) as nodes:
            if name == "run":
                (lab.dir / "die").touch()
            assert wait(lambda: printed(nodes, "called"), 60)
            wait(lambda: nodes.state() == "stopped" or nodes.step() > 130, 40, 0.3)
            assert nodes.state() == "stopped", (name, nodes.says())
    assert (lab.dir / "died").exists()


def test_run_stop_in_on_step_holds_although_an_operator_stops_in_that_step(lab: Lab):
    long_pass = """
    if run.current_step == 30 and not run.is_warmup_pass:
        print("computing", NAME, flush=True)
        time.sleep(3)
    """
    script = converging(lab, on_step="if commit.step == 30: run.stop()", before_backward=long_pass)
    nodes = training(unplaced(lab, hosts=2, groups=2, script=script))
    assert wait(lambda: printed(nodes, "computing"), 60, 0.05)
    nodes.must("stop", "--wait")
    assert wait(nodes.have_left, 60)
    nodes.start(*nodes.hosts)
    wait(lambda: nodes.step() > 60 or nodes.have_left(), 60, 0.3)
    assert nodes.step() <= 30, nodes.says()
