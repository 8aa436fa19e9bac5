"""Reproductions for the control plane, on real processes with simulated hosts.

    python cases.py [--list] [NAME...]

Exits 1 if a bug shows, 0 if none does, and 2 if a case could not be set up. KEEP=1 keeps the folders.
"""

import json
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
from lab import PROGRAM, Lab, SetUpFailed, free_port, need, wait

CASES = {}


def case(function):
    """A case returns whether the bug has shown, and what it saw."""
    CASES[function.__name__.replace("_", "-")] = function
    return function


def steps_with(lab, host, after=0):
    """The committed steps in which this host's first group took part, up to the host's first eviction after `after`."""
    status, group = lab.status(), int(lab.slots[host][1:].partition("r")[0])
    evicted = [
        it["after_step"]
        for it in status["evictions"]
        if it["host"] == host and it["after_step"] > after
    ]
    lines = [json.loads(line) for line in lab.must("log", "--json").splitlines()]
    return [
        it["step"]
        for it in lines
        if group in it["groups"] and after < it["step"] <= min(evicted, default=it["step"])
    ]


def blamed(lab):
    return sorted({it["host"] for it in lab.status()["evictions"] if "gradient" in it["reason"]})


def faulty_from_the_start(groups, factor, min_groups=1, tries=8):
    """Returns how many steps have h0-0's gradient, which is `factor` times the right one, and who was blamed."""
    with Lab(groups=groups, min_groups=min_groups) as lab:
        lab.switch(["h0-0"], miscompute=factor)
        lab.start(*lab.coordinators)
        lab.must("init", seconds=60)
        lab.start(*lab.hosts, "s0")
        wait(lambda: lab.step() >= 60 or lab.state() == "halted", 25)
        is_out = any(
            it["host"] == "h0-0" and it["after_step"] == 0 for it in lab.status()["evictions"]
        )
        # If it comes last, the spare takes its slot, and it computes nothing.
        was_spare = lab.host("h0-0").get("condition") == "spare" and not lab.status()["evictions"]
        if not was_spare:
            return 0 if is_out else len(steps_with(lab, "h0-0")), blamed(lab), lab.step()
    need(tries > 1, "h0-0 never got a slot")
    return faulty_from_the_start(groups, factor, min_groups, tries - 1)


@case
def tiny_gradient_from_step_1():
    """CONTROL-4: of three groups, one computes 0.0001 times the right gradient from the first step on."""
    wrong, hosts, _ = faulty_from_the_start(3, 1e4)
    need(
        wrong == 0 and hosts == ["h0-0"],
        f"control: a gradient 10,000 times too large was in {wrong} steps, blamed {hosts}",
    )
    wrong, hosts, step = faulty_from_the_start(3, 1e-4)
    return (
        wrong > 0,
        f"the faulty gradient is in {wrong} of {step} steps, and {hosts or 'nobody'} was blamed",
    )


@case
def tiny_gradient_evicts_the_healthy():
    """CONTROL-4: the same with two groups and a spare."""
    wrong, hosts, step = faulty_from_the_start(2, 1e-4)
    healthy = [it for it in hosts if it != "h0-0"]
    return wrong > 0 or bool(
        healthy
    ), f"the faulty gradient is in {wrong} of {step} steps, and healthy hosts blamed: {healthy}"


@case
def one_machine_trips_the_spike_limit():
    """CONTROL-5: one of four machines begins to compute four times the right gradient, under a limit on spikes."""
    with Lab(groups=4, extra="[run.checks]\ngrad_norm_spike_factor = 2\n") as lab:
        lab.up("s0", step=40)
        need(lab.status()["skipped"]["total"] == 0, "control: healthy steps were skipped")
        lab.switch(["h2-0"], miscompute=4.0)
        target = lab.step() + 40
        wait(lambda: lab.step() >= target or lab.state() == "halted", 30)
        status = lab.status()
        skipped, checked = status["skipped"]["total"], status["checks"]["recomputed"]
        saw = f"{status['state']} at step {status['step']}, {skipped} sound batches skipped, {checked} checked, blamed {blamed(lab)}"
        return status["step"] < target or skipped > 0, saw


@case
def late_host_undoes_a_stop():
    """CONTROL-1: a host starts before `stop`, and first reaches the coordinators after it."""
    with Lab(groups=2, min_groups=1) as lab:
        lab.up("s0")
        lab.cut(["s0", "s1"], lab.coordinators)  # s0 has joined, and is the control
        lab.start("s1")
        time.sleep(3)
        lab.must("stop", "--wait", seconds=60)
        stopped_at = lab.step()
        lab.cuts["s0"].clear()
        lab.switch(["s0"])
        for name in lab.coordinators:
            lab.cuts[name].discard("s0")
        lab.switch(lab.coordinators)
        need(
            wait(lambda: not lab.is_running("s0"), 20) and lab.state() == "stopped",
            "control: a known host has not left",
        )
        lab.heal()
        wait(lambda: lab.step() > stopped_at + 50, 25)
        return (
            lab.state() != "stopped",
            f"`stop --wait` exited 0 at step {stopped_at}; now at step {lab.step()}, {lab.says()}",
        )


def have_left(lab):
    return wait(lambda: not any(map(lab.is_running, lab.hosts)), 40)


@case
def hold_on_a_stopped_run():
    """CONTROL-2: `hold --after` is confirmed while the run is stopped, and then the hosts start."""
    with Lab() as lab:
        lab.up()
        lab.must("stop", "--wait", seconds=60)
        need(have_left(lab), "the hosts do not leave")
        limit = lab.step() + 20
        code, _ = lab.cli("hold", "--after", limit)
        if code != 0:
            return False, "the hold was refused"
        lab.start(*lab.hosts)
        wait(lambda: lab.step() > limit + 20, 20)
        return lab.step() > limit, f"`hold --after {limit}` exited 0; now {lab.says()}"


@case
def hold_and_a_requeue():
    """CONTROL-2: a scheduler ends the job of a held run with SIGTERM, and starts it again."""
    with Lab() as lab:
        lab.up()
        lab.must("hold", "--wait")
        held_at = lab.step()
        lab.kill(*lab.hosts)
        lab.start(*lab.hosts)
        time.sleep(6)
        need(
            wait(lambda: lab.state() == "held", 30) and lab.step() == held_at,
            "control: the hold did not survive SIGKILL",
        )
        lab.signal(signal.SIGTERM, *lab.hosts)
        need(have_left(lab), "the hosts do not leave")
        lab.start(*lab.hosts)
        wait(lambda: lab.step() > held_at + 20, 20)
        return (
            lab.step() > held_at,
            f"held at step {held_at}, and nobody said `resume`; now {lab.says()}",
        )


@case
def drain_at_the_quorum():
    """CONTROL-11: a drain waits because the quorum needs its host. Then another host restarts."""
    with Lab(groups=3, min_groups=3) as lab:
        lab.up()
        lab.kill("h2-0")
        lab.start("h2-0")
        need(lab.trains(20), "control: the run does not survive the restart of a host")
        if lab.cli("drain", "h0-0")[0] != 0:
            return False, "the drain was refused"
        need(lab.trains(40) and lab.is_running("h0-0"), "the drain does not wait")
        for _ in range(3):  # The pause must last for long enough to save and to copy shards.
            lab.kill("h2-0")
            time.sleep(3)
            lab.start("h2-0")
            if not lab.trains(5, 35):
                return (
                    True,
                    f"35 s after h2-0 came back, h0-0 has {lab.host('h0-0')['condition']}; {lab.says()}",
                )
        return False, lab.says()


@case
def moved_leader_and_a_restarted_host():
    """CONTROL-12: c2 is replaced at a new address and comes to lead. A launcher restarts a host with the old addresses."""
    with Lab() as lab:
        lab.up()
        first_file = lab.write_config("first.toml")
        lab.kill("c2")
        lab.wipe("c2")
        lab.ports["c2"] = free_port()
        lab.write_config("run.toml")
        lab.start("c2")

        def rejoins():
            lab.kill("h0-0")
            need(wait(lambda: lab.state() == "reduced", 10), "the death of the host is not noticed")
            lab.start("h0-0", config=first_file)
            return wait(lambda: lab.state() == "training", 40)

        lab.make_leader("c0", "c1")
        need(rejoins(), "control: the host does not rejoin under a leader that has not moved")
        lab.make_leader("c2")
        return not rejoins(), f"after the restart of h0-0: {lab.says()}"


@case
def halt_ends_by_itself():
    """CONTROL-14: the hosts of a halted run are restarted as by Kubernetes, and two coordinators crash in turn."""
    with Lab(
        extra="[run.timeouts]\nstep_retry_s = 0.2\n[run.checks]\nskip_budget = 0.001\n"
    ) as lab:
        lab.up()
        lab.switch(lab.hosts, nan=True)
        need(wait(lambda: lab.state() == "halted", 40), "the run does not halt")
        before = lab.status()["skipped"]

        def has_gone_on():
            lab.revive(*lab.hosts)
            return lab.status().get("skipped", before)["total"] > before["total"]

        need(
            not wait(has_gone_on, 6),
            "control: the run went on although no coordinator had restarted",
        )
        leader = lab.status()["leader"]
        for name in [next(it for it in lab.coordinators if it != leader), leader]:
            lab.kill(name)
            lab.start(name)
            wait(has_gone_on, 6)
        if not has_gone_on():  # The third has won the election.
            leader = lab.status()["leader"]
            lab.kill(leader)
            lab.start(leader)
        is_resumed = wait(has_gone_on, 15)
        total = lab.status()["skipped"]["total"]
        return (
            is_resumed,
            f"halted with {before['total']} skips of a budget of {before['budget']}; now {total}, and nobody said `resume`",
        )


@case
def caught_host_passes_by_disagreeing():
    """CONTROL-6: a caught host returns when only one other group trains, and still computes twice the gradient."""
    with Lab(extra="[run.checks]\nsample_share = 0.05\n") as lab:
        lab.up()
        lab.switch(["h0-0"], miscompute=2.0)
        need(wait(lambda: blamed(lab) == ["h0-0"], 40), "the host is not caught")
        caught_at = lab.step()
        need(lab.trains(40), "the run does not go on")
        lines = [json.loads(line) for line in lab.must("log", "--json").splitlines()]
        need(
            not any(0 in it["groups"] for it in lines[caught_at:]),
            "control: with three groups its gradient has committed",
        )
        lab.kill("h2-0")
        lost_at = lab.step()
        wait(lambda: lab.step() > lost_at + 100, 25)
        lines = [json.loads(line) for line in lab.must("log", "--json").splitlines()]
        wrong = sum(0 in it["groups"] for it in lines[lost_at:])
        return (
            wrong > 0,
            f"the gradient of the caught host is in {wrong} later steps; {lab.status()['checks']}",
        )


class SlowPath:
    """Passes an operator's connections on to a coordinator. It can hold back the `nth` write of the next one."""

    def __init__(self, target):
        self.target, self.port, self.nth = target, free_port(), None
        self.is_holding, self.release = threading.Event(), threading.Event()
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            try:
                near, _ = self.listener.accept()
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                return
            nth, self.nth = self.nth, None
            threading.Thread(target=self.carry, args=(near, far, nth), daemon=True).start()
            threading.Thread(target=self.carry, args=(far, near, None), daemon=True).start()

    def carry(self, source, sink, nth):
        count = 0
        try:
            while data := source.recv(1 << 16):
                count += 1
                if count == nth:
                    self.is_holding.set()
                    self.release.wait(60)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass


@case
def late_copy_of_a_command():
    """CONTROL-3: the first try of a `resume` is 4 s late. Its second try and a later `hold` are confirmed before it."""
    with Lab(coordinators=1) as lab:
        lab.up()
        path = SlowPath(lab.ports["c0"])
        through = lab.write_config("operator.toml", {"c0": path.port})
        with path.listener:
            for nth in (3, 4, 2):  # the greeting, the question for the leader, the command
                lab.must("hold", "--wait")
                path.nth, path.release = nth, threading.Event()
                began = time.monotonic()
                if lab.cli("resume", config=through)[0] != 0 or not path.is_holding.is_set():
                    path.release.set()
                    continue
                lab.must("hold", "--wait")
                held_at, delay = lab.step(), time.monotonic() - began
                path.release.set()
                if wait(lambda: lab.step() > held_at + 10, 5):
                    return (
                        True,
                        f"`resume` and then `hold --wait` exited 0, at step {held_at}; with a delay of {delay:.1f} s: {lab.says()}",
                    )
            return False, lab.says()


@case
def save_believes_a_stale_coordinator():
    """CONTROL-7: during `checkpoint save --durable`, only a coordinator that has long been cut off still answers."""
    with Lab(every=0) as lab:
        lab.up()
        lab.must("hold", "--wait")
        lab.must("checkpoint", "save", "--durable")
        leader = lab.status()["leader"]
        stale, other = [it for it in lab.coordinators if it != leader]
        time.sleep(1)
        lab.cut([stale], [leader, other])
        lab.must("resume")
        need(lab.trains(50), "the run does not go on")
        lab.switch(lab.hosts, store_down=True)
        asked_at = lab.step()
        command = lab.command("checkpoint", "save", "--durable", "--timeout-s", 15)
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        ) as save:
            time.sleep(3)
            need(save.poll() is None, "control: the save has ended although the store is down")
            lab.kill(leader, other)
            try:
                said = save.communicate(timeout=40)[0].strip()
            finally:
                save.kill()
        return (
            save.returncode == 0,
            f"asked at step {asked_at} with the store down: exit {save.returncode}, printed {said!r}",
        )


@case
def relays_use_up_the_connection_limit():
    """CONTROL-13: 24 groups of two hosts, each on its own machine, and a coordinator that may open 256 files."""

    def launch(open_files):
        with Lab(
            groups=24,
            ranks=2,
            min_groups=24,
            coordinators=1,
            parameters=100,
            ms=300,
            extra="relays = true\n",
        ) as lab:
            lab.open_files = open_files
            for name in lab.hosts:
                lab.host_args[name] = ["--machine", name.partition("-")[0], "--machine-hosts=2"]
            lab.start("c0")
            time.sleep(2)
            if not lab.is_running("c0") and "open files" in lab.log("c0"):
                return True, "the coordinator refuses that limit"
            lab.must("init", seconds=60)
            lab.start(*lab.hosts)
            has_begun = wait(lambda: lab.step() >= 3, 60)
            return (
                has_begun,
                f"{len(lab.status()['hosts'])} of 48 hosts have joined; {lab.says()}; warnings: {lab.status()['warnings']}",
            )

    need(launch(1024)[0], "control: the run does not begin with 1,024 files either")
    has_begun, saw = launch(256)
    return not has_begun, saw


def hang_in_the_last_update(ending, *spares):
    """One host of three votes for the last step, and hangs when it applies that. Returns the status 60 s later."""
    with Lab(
        min_groups=1, coordinators=1, ms=1000, every=0, extra="[run.timeouts]\nfinal_save_s = 40\n"
    ) as lab:
        for name in [*lab.hosts, *spares] if ending == "steps" else []:
            lab.host_args[name] = ["--steps", "5"]
        lab.up(*spares, step=4)
        if ending == "stop":
            lab.must("stop")
        last = lab.step() + 1
        lab.signal(signal.SIGSTOP, "c0")  # The hosts finish the step and vote meanwhile.
        time.sleep(3)
        lab.switch(["h1-0"], hang=True)
        time.sleep(0.5)
        lab.signal(signal.SIGCONT, "c0")
        wait(lambda: lab.state() == "stopped", 60)
        status = lab.status()
        steps = {it["name"]: it["step"] for it in status["hosts"]}
        need(
            status["step"] == last and steps["h1-0"] != last,
            f"the hang has missed the last update: {steps}",
        )
        is_saved = status["state"] == "stopped" and status["checkpoints"]["store"]["step"] == last
        return is_saved, f"{lab.says()}; hosts are at steps {steps}; warnings: {status['warnings']}"


@case
def hang_at_the_last_step():
    """CONTROL-10: a host hangs in the update of the script's last step, and there is no spare."""
    is_saved, saw = hang_in_the_last_update("steps", "s0")
    need(is_saved, f"control: with a spare, {saw}")
    is_saved, saw = hang_in_the_last_update("steps")
    return not is_saved, saw


@case
def hang_at_a_stop():
    """CONTROL-10: the same in the step that `spareline stop` finishes."""
    is_saved, saw = hang_in_the_last_update("stop")
    return not is_saved, saw


@case
def rerun_after_two_interrupts():
    """CONTROL-15: `spareline run` gets Ctrl-C twice, and the same command is given again. It needs PyTorch."""
    with tempfile.TemporaryDirectory(prefix="control") as folder:
        folder = Path(folder)
        command = [
            PROGRAM,
            "run",
            "--dir",
            folder / "run",
            Path(__file__).resolve().parent / "train.py",
        ]

        def start(log):
            with open(folder / log, "w") as out:
                return subprocess.Popen(
                    command,
                    stdout=out,
                    stderr=out,
                    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
                )

        def end(process, seconds):
            try:
                return process.wait(seconds)
            except subprocess.TimeoutExpired:
                for _ in range(3):
                    process.send_signal(signal.SIGINT)
                    time.sleep(1)
                process.kill()
                raise SetUpFailed("`spareline run` does not end") from None

        def step():
            asked = subprocess.run(
                [PROGRAM, "status", "--json", "--config", folder / "run" / "run.toml"],
                capture_output=True,
            )
            return json.loads(asked.stdout or "{}").get("step", 0)

        first = start("first")
        has_trained = wait(lambda: step() >= 5, 90)
        first.send_signal(signal.SIGINT)
        wait(lambda: "Ctrl-C again" in (folder / "first").read_text(), 5)
        time.sleep(0.05)
        first.send_signal(signal.SIGINT)
        end(first, 30)
        need(
            has_trained and "stopped cleanly" not in (folder / "first").read_text(),
            "the second Ctrl-C came too late",
        )
        code = end(start("second"), 120)
        said = [line for line in (folder / "second").read_text().splitlines() if "stopped" in line][
            -1:
        ]
        return code != 0 or "after step 30" not in "".join(
            said
        ), f"the same command exited {code}: {said}"


@case
def last_step_outlives_a_blackout():
    """CONTROL-8: a job with --steps 100 is killed, and started again without a last step."""
    steps = []
    for is_clean in (True, False):
        with Lab() as lab:
            for name in lab.hosts:
                lab.host_args[name] = ["--steps", "100"]
            lab.up(step=20)
            if is_clean:
                lab.must("stop", "--wait", seconds=60)
            lab.kill(*lab.hosts, *lab.coordinators)
            lab.host_args.clear()
            lab.start(*lab.coordinators, *lab.hosts)
            wait(lambda: lab.step() > 110 or not any(map(lab.is_running, lab.hosts)), 40)
            steps.append(lab.step())
            wait(lambda: not any(map(lab.is_running, lab.hosts)), 2)
            codes, saw = [lab.processes[it].poll() for it in lab.hosts], lab.says()
    need(steps[0] > 100, "control: after a clean stop the run does not pass step 100 either")
    return steps[1] <= 100 and codes == [0] * 3, f"{saw}; the hosts exited with {codes}"


@case
def one_node_job_moves_to_another_node():
    """CONTROL-9: a run whose hosts are all in one domain stops cleanly, and resumes with hosts that are all in another."""

    def resume_in(domain):
        with Lab(groups=2, min_groups=1, extra="[run.timeouts]\nfinal_save_s = 15\n") as lab:
            lab.host_args.update({name: ["--domain", "node1"] for name in lab.hosts})
            lab.host_args.update({name: ["--domain", domain] for name in ("n0", "n1")})
            lab.up(step=25)
            lab.must("stop", "--wait", seconds=60)
            need(have_left(lab), "the hosts do not leave")
            lab.start("n0", "n1")
            need(lab.trains(150, 60), f"the run does not resume: {lab.says()}")
            code, _ = lab.cli("stop", "--wait", seconds=60)
            return code, f"`stop --wait` exited {code}; {lab.says()}"

    need(resume_in("node1")[0] == 0, "control: new hosts in the same domain cannot save either")
    code, saw = resume_in("node2")
    return code != 0, saw


def main(names):
    order = sorted(
        CASES, key=lambda name: int(CASES[name].__doc__.partition(":")[0].removeprefix("CONTROL-"))
    )
    if names == ["--list"]:
        for name in order:
            print(f"{name}: {CASES[name].__doc__}")
        return 0
    if unknown := [it for it in names if it not in CASES]:
        print(f"no such case: {', '.join(unknown)}")
        return 2
    shown = failed = False
    for name in names or order:
        try:
            is_bug, saw = CASES[name]()
        except (SetUpFailed, OSError, KeyError, subprocess.TimeoutExpired) as error:
            failed = True
            print(f"SET-UP FAILED {name}: {error!r}", flush=True)
            continue
        shown |= bool(is_bug)
        print(f"{'BUG' if is_bug else 'ok '} {name}: {saw}", flush=True)
    return 1 if shown else 2 if failed else 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.exit(main(sys.argv[1:]))
