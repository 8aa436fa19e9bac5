#!/usr/bin/env python3
"""Broken promises, each on real processes. Run it from the project's root, with the project's Python.

cases.py [NAME...] runs the named cases, or all. --list lists them.
It exits with 1 if a bug shows, 0 if none does, and 2 if a case could not be set up.
"""

import os
import signal
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True

from lab import Lab, NoSetup, Proxy, need, until

CASES = {}


def case(function):
    """A case returns what went wrong, or None."""
    CASES[function.__name__.replace("_", "-")] = function
    return function


SCRIPT = """
import os, signal, sys, time, torch, spareline
FOLDER, NAME = sys.argv[1], os.environ["SPARELINE_NAME"]
torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(WIDTH, WIDTH) for _ in range(LAYERS)))
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)

def on_step(commit):
    ON_STEP

def train_step(batch):
    time.sleep(0.1)
    loss = sum((p - 1).square().sum() for p in model.parameters()) / 2
    loss.backward()
    commit = run.step(loss)
    AFTER_STEP

run = spareline.Run(model, optimizer, on_step=on_step)
run.train(train_step, lambda part: torch.tensor([part.group, part.batch]), steps=100_000)
print("finished", run.current_step, flush=True)
"""


def script(on_step="pass", after_step="pass", width=8, layers=1):
    source = SCRIPT.replace("WIDTH", str(width)).replace("LAYERS", str(layers))
    return source.replace("ON_STEP", on_step.strip()).replace("AFTER_STEP", after_step.strip())


def lose_the_reply(lab, words, has_happened, meanwhile):
    """Gives a command. Once it has taken effect, its next reply is held back during `meanwhile`, and the connection breaks."""
    once, reached, go_on = threading.Lock(), threading.Event(), threading.Event()

    def gate(is_request, _):
        if (
            is_request
            or reached.is_set()
            or not until(has_happened, 0.3)
            or not once.acquire(blocking=False)
        ):
            return True
        reached.set()
        go_on.wait(30)
        return False

    leader = lab.status()["leader"]
    command = lab.begin(*words, ports={leader: Proxy(lab, gate).ports[leader]})
    need(reached.wait(30), f"{words[0]} did not take effect")
    meanwhile()
    go_on.set()
    return lab.end(command)[0]


def delay_a_request(lab, words, nth, meanwhile):
    """The nth piece that a command sends is held up in the network, until the command has been killed and `meanwhile` is done."""
    count, reached, go_on = [0], threading.Event(), threading.Event()

    def gate(is_request, _):
        count[0] += is_request
        if is_request and count[0] == nth:
            reached.set()
            go_on.wait(30)

    leader = lab.status()["leader"]
    command = lab.begin(*words, ports={leader: Proxy(lab, gate).ports[leader]})
    until(lambda: reached.is_set() or command.poll() is not None, 5)
    lab.end(command, 0.2)
    meanwhile()
    go_on.set()
    time.sleep(1)


@case
def finished_run_trains_on():
    """`run.stop()` finishes a run. Its coordinators and its hosts are then merely restarted, as after a loss of power."""
    with Lab(
        hosts=2,
        groups=2,
        script=script(after_step="if commit and commit.step == 20 and run.is_main: run.stop()"),
    ) as lab:
        need(
            until(lambda: lab.status()["state"] == "stopped" and lab.lines("finished"), 60, 0.3),
            "the run did not finish",
        )
        lab.kill(*lab.coordinators, *lab.hosts)
        lab.start(*lab.coordinators, *lab.hosts)
        until(
            lambda: lab.step() > 55 or all(lab.processes[h].poll() is not None for h in lab.hosts),
            90,
            0.5,
        )
        if (step := lab.step()) > 20:
            return f"the run finished at step 20, and is at step {step} after a restart; the store has the steps {list(lab.checkpoints('--store', lab.store))}"


@case
def halted_run_resumes_by_itself():
    """A run halts. Its coordinators are then restarted one by one, and its hosts keep being restarted, as pods are."""
    with Lab(**{"checks.loss_spike_factor": 1.5}) as lab:
        # From the next leader on, every step is beyond the limit, which spends the budget of skips.
        lab.config.write_text(
            lab.config.read_text().replace(
                "checks.loss_spike_factor = 1.5", "checks.max_loss = 0.001"
            )
        )

        def restart_coordinators():
            for name in lab.coordinators:
                lab.kill(name)
                lab.start(name)
                time.sleep(2)

        def skips_after_restarting_the_hosts():
            lab.kill(*lab.hosts)
            lab.start(*lab.hosts)
            until(lambda: all(lab.processes[h].poll() is not None for h in lab.hosts), 30, 0.3)
            return lab.status()["skipped"]["total"]

        restart_coordinators()
        need(until(lambda: lab.status()["state"] == "halted", 60, 0.3), "the run did not halt")
        before = lab.status()["skipped"]["total"]
        need(skips_after_restarting_the_hosts() == before, "the control resumed")
        restart_coordinators()
        if (after := skips_after_restarting_the_hosts()) != before:
            return f"nobody gave `resume`, but the halted run went on, and has now skipped {after} batches in place of {before}"


@case
def restart_ends_a_hold():
    """A run is held. All of its hosts are restarted, first by SIGKILL as a control, and then by SIGTERM."""
    with Lab() as lab:
        need(lab.ask("hold", "--wait")[0] == 0, "the hold failed")
        step = lab.step()
        for number in (signal.SIGKILL, signal.SIGTERM):
            lab.send(number, *lab.hosts)
            until(lambda: all(lab.processes[h].poll() is not None for h in lab.hosts), 30)
            lab.kill(*lab.hosts)
            lab.start(*lab.hosts)
            if until(lambda: lab.step() > step + 20, 17, 0.3):
                need(number == signal.SIGTERM, "the control trained on")
                return f"held after step {step}, nobody gave `resume`, and now: {lab.status()['summary']}"


@case
def starting_host_undoes_a_stop():
    """A host has crashed, and its new process is still building its model when `stop --wait` is given and exits 0."""
    source = script().replace(
        "torch.manual_seed(0)",
        'print("begun", NAME, flush=True)\nwhile os.path.exists(FOLDER + "/slow"): time.sleep(0.1)\ntorch.manual_seed(0)',
    )
    with Lab(script=source, min_groups=1) as lab:
        (lab.dir / "slow").touch()
        lab.kill("h0")
        lab.start("h0")
        need(until(lambda: len(lab.lines("begun")) == 4, 60), "the host did not start")
        need(lab.ask("stop", "--wait", limit=60)[0] == 0, "the stop failed")
        step = lab.step()
        (lab.dir / "slow").unlink()
        until(lambda: lab.step() > step + 20 or lab.processes["h0"].poll() is not None, 45, 0.3)
        if (status := lab.status())["state"] != "stopped":
            return f"the run stopped at step {step}, nothing was started afterwards, and it is at step {status['step']}: {status['summary']}"


@case
def on_step_sees_mixed_weights():
    """on_step looks at weights that converge to 1 by step 40. One host is killed, and a spare resyncs."""
    look = """
    error = max((p - 1).abs().max().item() for p in model.parameters())
    if commit.step > 40 and error > 0.5:
        print("wrong", NAME, commit.step, error, flush=True)
    """
    with Lab(hosts=4, script=script(on_step=look, width=256, layers=8), resync_mbit=20) as lab:
        replace_a_host(lab)
        until(lambda: lab.status()["state"] == "training", 60, 0.3)
        if wrong := lab.lines("wrong"):
            host, step, error = wrong[0]
            return f"on_step of {host} saw a weight that is off by {float(error):.2f} after step {step}, and so in {len(wrong)} steps"


@case
def on_step_guard_keeps_a_group_out():
    """The same with an assertion, which the run's true weights always meet. Hosts that end are restarted."""
    guard = "assert commit.step < 40 or max((p - 1).abs().max().item() for p in model.parameters()) < 0.5"
    with Lab(hosts=4, script=script(on_step=guard, width=256, layers=8), resync_mbit=20) as lab:
        ended = [replace_a_host(lab)]
        lab.start(*ended)

        def is_back():
            ended.extend(dead := [h for h in lab.hosts if lab.processes[h].poll() is not None])
            lab.start(*dead)
            return lab.status()["state"] == "training"

        if not until(lambda: is_back() or len(ended) > 4, 90, 0.3) or len(ended) > 4:
            return f"{len(ended) - 1} joining hosts in a row died of the assertion: {lab.status()['summary']}"


def replace_a_host(lab):
    need(
        until(
            lambda: (
                lab.step() > 50 and any(h["condition"] == "spare" for h in lab.status()["hosts"])
            ),
            90,
            0.3,
        ),
        "no spare",
    )
    need(not lab.lines("wrong"), "the weights were wrong without a fault")
    lab.kill(victim := lab.workers()[0])
    until(lambda: lab.status()["state"] != "training", 5)
    return victim


@case
def repeated_unpin_deletes_a_pinned_checkpoint():
    """An `unpin` takes effect, and loses its reply. Someone sees that, and pins the checkpoint again."""
    with Lab(checkpoint_every_steps=0) as lab:
        step = lab.save("--durable")
        need(lab.ask("checkpoint", "pin", step)[0] == 0, "the pin failed")

        def is_unpinned():
            return step not in lab.status()["checkpoints"]["pinned"]

        code = lose_the_reply(
            lab,
            ["checkpoint", "unpin", step],
            is_unpinned,
            lambda: need(lab.ask("checkpoint", "pin", step)[0] == 0, "the second pin failed"),
        )
        return (
            is_lost(lab, step)
            and f"pin, unpin (seen in the status; exit {code}), pin (exit 0): the checkpoint of step {step} was deleted"
        )


def is_lost(lab, step):
    if step in lab.status()["checkpoints"]["pinned"]:
        return None
    for _ in range(3):
        time.sleep(0.3)
        lab.save("--durable")
    return (
        until(
            lambda: (
                step not in lab.checkpoints() and step not in lab.checkpoints("--store", lab.store)
            ),
            10,
            0.3,
        )
        or None
    )


@case
def repeated_resume_ends_a_later_hold():
    """A `resume` takes effect, and loses its reply. The run is then held again."""
    with Lab() as lab:
        need(lab.ask("hold", "--wait")[0] == 0, "the hold failed")
        code = lose_the_reply(
            lab,
            ["resume"],
            lambda: lab.status()["state"] == "training",
            lambda: need(lab.ask("hold", "--wait")[0] == 0, "the second hold failed"),
        )
        time.sleep(1)
        if lab.status()["state"] != "held":
            return f"hold, resume (seen in the status; exit {code}), hold --wait (exit 0): {lab.status()['summary']}"


@case
def late_unpin_deletes_a_pinned_checkpoint():
    """An `unpin` gets no answer and is killed. A later `pin` is confirmed. Then the first request arrives."""
    with Lab(checkpoint_every_steps=0) as lab:
        step = lab.save("--durable")

        def pin():
            return need(lab.ask("checkpoint", "pin", step)[0] == 0, "the pin failed")

        for nth in range(1, 7):
            pin()
            delay_a_request(lab, ["checkpoint", "unpin", step], nth, pin)
            if is_lost(lab, step):
                return f"unpin (no answer, killed), pin (exit 0): the checkpoint of step {step} was deleted"


@case
def late_stop_ends_a_resumed_run():
    """The same for other commands: a `stop` gets no answer and is killed, and a later `resume` is confirmed."""
    with Lab() as lab:
        for nth in range(1, 7):
            states = []

            def resume():
                time.sleep(1)
                states.append(lab.status()["state"])
                need(lab.ask("resume")[0] == 0, "the resume failed")

            delay_a_request(lab, ["stop"], nth, resume)
            if states != ["training"]:
                return None  # The stop got through in time.
            if (status := lab.status())["state"] != "training":
                return f"stop (no answer, killed), resume (exit 0): {status['summary']}"


@case
def list_denies_a_pin():
    """`checkpoint list --json` while the coordinators are down."""
    with Lab() as lab:
        step = lab.save("--durable")
        need(
            lab.ask("checkpoint", "pin", step)[0] == 0 and lab.checkpoints()[step]["pinned"],
            "the pin failed",
        )
        lab.kill(*lab.coordinators)
        if lab.checkpoints().get(step, {}).get("pinned") is False:
            return f'it exits 0, and says "pinned": false of the pinned checkpoint of step {step}'


@case
def run_stop_is_lost():
    """The main host calls `run.stop()` in step 30, and is killed after the call has returned."""
    after_step = """
    if commit and commit.step == 30 and run.is_main:
        run.stop()
        print("called", NAME, flush=True)
        if os.path.exists(FOLDER + "/die"):
            os.kill(os.getpid(), signal.SIGKILL)
    """
    for dies in (False, True):
        with Lab(script=script(after_step=after_step)) as lab:
            if dies:
                (lab.dir / "die").touch()
            need(until(lambda: lab.lines("called"), 60), "nobody called run.stop()")
            until(lambda: lab.status()["state"] == "stopped" or lab.step() > 130, 40, 0.3)
            if (status := lab.status())["state"] != "stopped":
                need(dies, "the control did not stop")
                return (
                    f"run.stop() returned in step 30, and the run trains on: step {status['step']}"
                )


@case
def run_stop_in_on_step_is_lost():
    """Every host calls `run.stop()` in on_step of step 30. The run is given `stop` during that step, as at a time limit, and its hosts start again."""
    source = script(
        on_step='if commit.step == 30: run.stop(); print("called", NAME, flush=True)'
    ).replace(
        "    loss.backward()",
        """    if run.current_step == 30 and not run.is_warmup_pass:
        print("computing", NAME, flush=True)
        time.sleep(3)
    loss.backward()""",
    )
    with Lab(hosts=2, groups=2, script=source) as lab:
        need(until(lambda: lab.lines("computing"), 60), "step 30 did not begin")
        need(lab.ask("stop", "--wait", limit=60)[0] == 0, "the stop failed")
        need(
            until(lambda: all(lab.processes[h].poll() is not None for h in lab.hosts), 60),
            "the hosts did not exit",
        )
        calls = len(lab.lines("called"))
        lab.start(*lab.hosts)
        until(
            lambda: lab.step() > 60 or all(lab.processes[h].poll() is not None for h in lab.hosts),
            60,
            0.3,
        )
        if (step := lab.step()) > 30:
            return f"{calls} of 2 hosts called run.stop() in on_step of step 30, and the run trains on: step {step}"


@case
def a_majority_does_not_resume():
    """Two of three coordinators are killed, and one comes back on its own intact disk."""
    with Lab() as lab:
        gone = [c for c in lab.coordinators if c != lab.status()["leader"]]
        lab.kill(*gone)
        time.sleep(2)
        step = lab.status()["step"]
        lab.start(gone[0])
        if not until(lambda: lab.step() > step + 2, 60, 0.5):
            summary = lab.status()["summary"]
            lab.start(gone[1])
            need(
                until(lambda: lab.step() > step + 2, 30, 0.5),
                "the control, with all three, did not resume",
            )
            return f"two of three coordinators and all hosts are up, and nothing commits for 60 s: {summary}"


@case
def gradient_link_fails():
    """One of three hosts loses the network interface that carries gradients, and keeps the other. It needs user namespaces."""
    if "IS_IN_A_NAMESPACE" not in os.environ:
        env = os.environ | {
            "IS_IN_A_NAMESPACE": "1",
            "SPARELINE_INSECURE_NETWORK": "true",
            "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin",
        }
        inside = [
            "unshare",
            "--map-root-user",
            "--net",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            sys.executable,
            __file__,
            "gradient-link-fails",
        ]
        done = subprocess.run(inside, env=env, capture_output=True, text=True)
        need(done.returncode == 0 or "BUG: " in done.stdout, (done.stdout + done.stderr)[-300:])
        return done.stdout.partition("BUG: ")[2].strip()
    holder = subprocess.Popen(["unshare", "--net", "sleep", "600"])
    need(
        until(
            lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5
        ),
        "no namespace",
    )
    enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    for prefix, end in (([], 1), (enter, 2)):
        lines = ["link set lo up"]
        for name, net in (("control", 1), ("gradients", 2)):
            lines += [f"link add name {name} type veth peer name {name} netns {holder.pid}"] * (
                end == 1
            ) + [f"addr add 10.{net}.0.{end}/24 dev {name}", f"link set {name} up"]
        subprocess.run(
            [*prefix, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True
        )
    os.environ["GLOO_SOCKET_IFNAME"] = "gradients"
    with Lab(script=script(), ip="10.1.0.1", prefixes={"h2": enter}) as lab:
        for prefix, peer in (([], "10.2.0.2"), (enter, "10.2.0.1")):
            # Packets go to an address that nobody has, so neither end gets an error.
            subprocess.run(
                [
                    *prefix,
                    "ip",
                    "neigh",
                    "replace",
                    peer,
                    "lladdr",
                    "02:00:00:00:00:01",
                    "dev",
                    "gradients",
                    "nud",
                    "permanent",
                ],
                check=True,
            )
        time.sleep(1)
        step = lab.step()
        if not until(lambda: lab.step() > step, 60, 0.5):
            status = lab.status()
            return f"no commit for 60 s, although two groups are sound: {status['state']}: {status['summary']}; {status['warnings']}"


@case
def hang_in_an_evaluation():
    """One of three groups hangs inside `run.evaluating()`, as on a file system that has gone."""
    after_step = """
    if commit and commit.step % 20 == 0 and run.is_main:
        with run.evaluating():
            print("evaluating", commit.step, flush=True)
            time.sleep(0.5 if commit.step < 100 else 1000)
    """
    with Lab(script=script(after_step=after_step)) as lab:
        need(until(lambda: ["100"] in lab.lines("evaluating"), 90, 0.3), "no evaluation")
        if not until(lambda: lab.step() > 101, 45, 0.5):
            return f"no commit for 45 s, although evaluations had taken 0.5 s: {lab.status()['summary']}; {lab.status()['warnings']}"


@case
def nan_host_with_long_steps():
    """Passes take 35 s. One host's gradient is NaN once, and the two other groups are sound."""
    source = script(
        after_step='if commit: print("commit", commit.step, time.time(), flush=True)'
    ).replace(
        "    loss.backward()",
        """    if run.current_step == 10 and not run.is_warmup_pass:
        time.sleep(35)
        loss = loss * (float("nan") if NAME == "h1" else 1)
    loss.backward()""",
    )
    with Lab(script=source) as lab:
        need(until(lambda: lab.step() >= 11, 150, 0.5), "step 10 did not commit")
        times = {int(step): float(t) for step, t in lab.lines("commit")}
        if (late := times[10] - times[9] - 35) > 30:
            return f"the step was {late:.0f} s late"


def main(names):
    if names == ["--list"]:
        for name, function in CASES.items():
            print(f"{name}: {function.__doc__}")
        return 0
    if unknown := set(names) - set(CASES):
        print(f"no such case: {' '.join(unknown)}")
        return 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    codes = set()
    for name in names or CASES:
        try:
            finding = CASES[name]()
            codes.add(int(bool(finding)))
            print(f"{name}: {f'BUG: {finding}' if finding else 'ok'}", flush=True)
        except NoSetup as error:
            codes.add(2)
            print(f"{name}: could not be set up: {error}", flush=True)
    return 1 if 1 in codes else max(codes)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
