#!/usr/bin/env python3
"""Defects that the documents or the journal already admit, shown on running code.

    cases.py [NAME...]    no name: all cases.
    cases.py --list

Run it from the project's root, with the project's venv on PATH. The exit code is 1 if a bug shows,
0 if none does, and 2 if a case could not be set up. SPARELINE_PROGRAM names the program.
VERBOSE=1 prints each run's output.
"""

import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from textwrap import dedent

PROGRAM = Path(os.environ.get("SPARELINE_PROGRAM", "target/release/spareline")).resolve()
PORTS = [int(it) for it in os.environ.get("CASE_PORTS", "22000-22999").split("-")]
ENV = os.environ | {"OMP_NUM_THREADS": "1"}
CASES = {}


class NotSetUp(Exception):
    pass


def case(function):
    """A case returns whether the bug shows, and what it saw."""
    CASES[function.__name__.replace("_", "-")] = function
    return function


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def need(condition, what):
    if not condition:
        raise NotSetUp(what)


def free_port():
    for _ in range(200):
        port = random.randint(*PORTS)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise NotSetUp("no port is free")


def command(*words, timeout=60):
    done = subprocess.run(
        [PROGRAM, *map(str, words)], env=ENV, capture_output=True, text=True, timeout=timeout
    )
    return done.returncode, (done.stdout + done.stderr).strip()


# PyTorch runs. The model is one weight, and the rate is 1, so the weight ends as minus the sum of
# the steps' mean gradients.

HEAD = """\
import os, sys, time
import torch, spareline

folder, name = sys.argv[1], os.environ["SPARELINE_NAME"]
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), lr=1.0)

def ones(_):
    return torch.ones(1)

def once(what):
    try:
        os.close(os.open(f"{folder}/{what}", os.O_CREAT | os.O_EXCL))
    except FileExistsError:
        return False
    return True

"""
TAIL = """
if run.is_main:
    print(f"RESULT {model.weight.item()}", flush=True)
"""


class Run:
    """`spareline run` on a script."""

    def __init__(self, folder, options, body, prefix=()):
        self.folder, self.script = folder, folder / "train.py"
        self.script.write_text(HEAD + dedent(body) + TAIL)
        self.options, self.prefix = options, prefix
        self.start()

    def start(self):
        words = [*self.prefix, PROGRAM, "run", "--dir", self.folder / "run", *self.options.split()]
        with open(self.folder / "output", "w") as output:
            self.process = subprocess.Popen(
                [*words, self.script, self.folder], env=ENV, stdout=output, stderr=output
            )

    def output(self):
        return (self.folder / "output").read_text()

    def events(self, kind, node="c*"):
        texts = (it.read_text() for it in self.folder.glob(f"run/history/{node}.jsonl"))
        lines = (line for text in texts for line in text.split("\n")[:-1] if f'"{kind}"' in line)
        return [it for it in map(json.loads, lines) if it["event"] == kind]

    def commits(self):
        return {it["step"]: it["groups"] for it in self.events("committed")}

    def step(self):
        return max(self.commits(), default=0)

    def pids(self):
        with suppress(OSError, ValueError):
            nodes = json.loads((self.folder / "run/nodes.json").read_text())
            return {it["name"]: it["pid"] for it in nodes if it["pid"]}
        return {}

    def reach(self, condition, what):
        until(lambda: condition() or self.process.poll() is not None, 120)
        need(condition(), f"{what} did not come: {self.output()[-400:]}")

    def finish(self):
        """The exit code, and the weight that the script printed."""
        need(until(lambda: self.process.poll() is not None, 150), "the run did not end")
        found = re.findall(r"RESULT (\S+)", self.output())
        return self.process.returncode, float(found[-1]) if found else None

    def warnings(self):
        return self.output().count("] warning:")

    def kill(self):
        pids = self.pids().values() if self.process.poll() is None else ()
        self.process.kill()
        self.process.wait()
        # The nodes die with their launcher.
        until(lambda: not any(map(is_running, pids)), 10)


def is_running(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    return False


@contextmanager
def training(options, body, prefix=()):
    with tempfile.TemporaryDirectory() as folder:
        run = Run(Path(folder), options, body, prefix)
        try:
            yield run
        finally:
            run.kill()
            if os.environ.get("VERBOSE"):
                print(run.output())


def trains_or_refuses(run, expected):
    """The run must give plain PyTorch's weight, or end with an error."""
    code, weight = run.finish()
    is_wrong = code == 0 and weight != expected
    return is_wrong, (
        f"exit {code}, weight {weight}, plain PyTorch gives {expected}; {run.warnings()} warnings of a check"
    )


BOTH = "--groups 2 --min-groups 2 --coordinators 1"


@case
def counter_in_schedule():
    """A loop's own counter, which a LambdaLR reads. There is no fault."""
    body = """
        iteration = 0
        scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda _: 1.0 if iteration < 10 else 0.5)
        run = spareline.Run(model, optimizer, state={"scheduler": scheduler})
        for batch in run.batches(ones, steps=20):
            iteration += 1
            model(batch).sum().backward()
            run.step()
    """
    with training(BOTH, body) as run:
        return trains_or_refuses(run, -15.0)


@case
def counter_in_loss():
    """`global_step += 1` after run.step, and a loss whose weight follows it. There is no fault."""
    body = """
        run = spareline.Run(model, optimizer)
        global_step = 0
        for batch in run.batches(ones, steps=20):
            loss = model(batch).sum()
            if global_step >= 10:
                loss = loss * 0.5
            loss.backward()
            run.step()
            global_step += 1
    """
    with training(BOTH, body) as run:
        return trains_or_refuses(run, -15.0)


@case
def flag_set_back():
    """A correct script that registers a hook once. Spareline's own test registers it again."""
    body = """
        {skip}
        run = spareline.Run(model, optimizer)
        hooked = []

        def remember(layers, layer):
            layers.append(layer)

        def halve_later(grad):
            return grad * 0.5 if run.current_step > 20 else grad

        for batch in run.batches(ones, steps=30):
            is_due = run.current_step >= 10 and "weight" not in hooked
            if is_due:
                model.weight.register_hook(halve_later)
            model(batch).sum().backward()
            run.step()
            if is_due:
                remember(hooked, "weight")
    """
    with training(BOTH, body.format(skip='spareline.skip_checks("hidden-state")')) as run:
        need(run.finish() == (0, -25.0), f"the control is wrong: {run.finish()}")
    with training(BOTH, body.format(skip="")) as run:
        return trains_or_refuses(run, -25.0)


@case
def change_lost_in_a_kill():
    """A value that is set once, at step 10, and that matters from step 20 on. One host dies between."""
    body = """
        run = spareline.Run(model, optimizer)
        scale = 1.0
        for batch in run.batches(ones, steps=30):
            if run.current_step == 10:
                scale = 0.5
            loss = model(batch).sum()
            if run.current_step > 20:
                loss = loss * scale
            loss.backward()
            commit = run.step()
            if commit and commit.step == 15 and once("killed"):
                os.kill(os.getpid(), 9)
    """
    with training(BOTH, body) as run:
        return trains_or_refuses(run, -25.0)


@case
def world_size():
    """A rate that is scaled by WORLD_SIZE, as under torchrun with two processes."""
    body = """
        optimizer.param_groups[0]["lr"] = 0.5 * int(os.environ["WORLD_SIZE"])
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=10):
            model(batch).sum().backward()
            run.step()
    """
    with training(BOTH, body) as run:
        return trains_or_refuses(run, -10.0)


@case
def break_after_next():
    """Early stopping by `break`, in a loop that calls next(). A `for` loop is refused for that."""
    body = """
        run = spareline.Run(model, optimizer)
        batches = run.batches(ones, steps=40)
        while True:
            batch = next(batches, None)
            if batch is None:
                break
            model(batch).sum().backward()
            commit = run.step()
            if commit and run.is_main and commit.step == 10:
                break
    """
    with training("--groups 2 --spares 1 --coordinators 1", body) as run:
        return trains_or_refuses(run, -10.0)


@case
def edited_script():
    """The script's file is edited while the run goes on, and one host is then restarted."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=30):
            (model(batch).sum() * 1.0).backward()
            commit = run.step()
            if commit and commit.step == 10 and once("reached"):
                while not os.path.exists(f"{folder}/edited"):
                    time.sleep(0.02)
                os.kill(os.getpid(), 9)
    """
    with training(BOTH, body) as run:
        run.reach((run.folder / "reached").exists, "step 10")
        run.script.write_text(run.script.read_text().replace("* 1.0)", "* 2.0)"))
        (run.folder / "edited").touch()
        # A host with other code may be refused, and the run then waits for its quorum.
        if not until(lambda: run.step() > 11 or run.process.poll() is not None, 60):
            return False, "the host with the edited script did not train"
        return trains_or_refuses(run, -30.0)


@case
def stop_lost():
    """The main host calls run.stop() after step 10, and dies two seconds later."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=40):
            model(batch).sum().backward()
            commit = run.step()
            if commit and commit.step == 10 and run.is_main:
                with run.evaluating():
                    run.stop()
                    time.sleep(2)
                    {then}
    """
    with training(BOTH, body.format(then="pass")) as run:
        need(run.finish() == (0, -10.0), f"the control is wrong: {run.finish()}")
    with training(BOTH, body.format(then="once('killed') and os.kill(os.getpid(), 9)")) as run:
        return trains_or_refuses(run, -10.0)


@case
def killed_after_the_loop():
    """The main host dies once, after the loop and before it has saved the model."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=10):
            model(batch).sum().backward()
            run.step()
        if run.is_main and once("killed"):
            os.kill(os.getpid(), 9)
    """
    with training(BOTH, body) as run:
        return trains_or_refuses(run, -10.0)


@case
def gross_error_after_an_outlier():
    """After one real outlier, a machine's gradients become 1,000 times too large."""
    body = """
        spareline.skip_checks("hidden-state", "unsaved-variables")
        run = spareline.Run(model, optimizer, clip_norm=1.0)

        def load(batch_id):
            return torch.full((1,), {outlier} if (batch_id.group, batch_id.batch) == (0, 20) else 1.0)

        for batch in run.batches(load, steps=70):
            is_bad = name == "h1" and run.current_step > 40
            (model(batch).sum() * (1000 if is_bad else 1)).backward()
            commit = run.step()
            if commit and run.is_main and commit.step > 40 and commit.grad_norm > 2:
                print("GROSS", commit.step, flush=True)
    """
    options, counts = "--groups 3 --min-groups 2 --coordinators 1 --set checks.sample_share=0", []
    for outlier in (1.0, 1e5):
        with training(options, body.format(outlier=outlier)) as run:
            run.finish()
            need(any(len(it) == 3 for step, it in run.commits().items() if step < 40), "3 groups")
            counts.append(run.output().count("GROSS"))
    need(counts[0] == 0, "the control commits the error too")
    return counts[1] > 0, f"{counts[1]} of 30 steps commit the error; without the outlier, 0"


@case
def last_step_changes():
    """The last step's sum is lost in a blackout, and the kernels are not deterministic."""
    body = """
        spareline.skip_checks("hidden-state", "same-on-all-hosts", "same-data")

        def note(commit):
            with open(f"{folder}/applied", "a") as file:
                print(commit.step, model.weight.item(), file=file)

        run = spareline.Run(model, optimizer, on_step=note)
        for batch in run.batches(ones, steps=12):
            noise = int.from_bytes(os.urandom(2)) / 2**26
            (model(batch).sum() * (1 + noise)).backward()
            commit = run.step()
            if commit and commit.step == 10 and not os.path.exists(f"{folder}/restarted"):
                with run.evaluating():
                    time.sleep(600)
    """
    with training(f"{BOTH} --set timeouts.sum_holder_s=5", body) as run:
        applied = run.folder / "applied"
        run.reach(lambda: applied.exists() and "\n10 " in applied.read_text(), "step 10")
        time.sleep(1)
        run.kill()
        sums = list(run.folder.glob("run/nodes/*/sums/*/step-10.*"))
        need(sums, "no sum of step 10 was stored")
        for file in sums:
            file.unlink()
        (run.folder / "restarted").touch()
        run.start()
        code, _ = run.finish()
        need(code in (0, 3), run.output()[-400:])
        weights = sorted(set(re.findall(r"^10 (\S+)$", applied.read_text(), re.MULTILINE)))
        return code == 0 and len(weights) > 1, f"exit {code}; committed step 10 has had {weights}"


def stalls(run, limit_s=45):
    run.reach((run.folder / "hung").exists, "the hang")
    time.sleep(1)
    step = run.step()
    has_gone_on = until(lambda: run.step() > step + 1 or run.process.poll() is not None, limit_s)
    if has_gone_on:
        return False, f"the run went on from step {step}"
    steps = run.step() - step
    return (
        True,
        f"{steps} steps have committed in {limit_s} s after step {step}, beside a healthy spare",
    )


@case
def hang_in_an_evaluation():
    """One host of three hangs inside run.evaluating()."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=100_000):
            model(batch).sum().backward()
            commit = run.step()
            if commit and commit.step >= 300 and run.is_main and once("hung"):
                with run.evaluating():
                    time.sleep(3600)
    """
    with training("--groups 3 --min-groups 2 --spares 1 --coordinators 1", body) as run:
        return stalls(run)


@case
def hang_in_a_checks_loader():
    """One host of three hangs while it loads another group's batch for a check."""
    body = """
        spareline.skip_checks("hidden-state", "unsaved-variables")
        run = spareline.Run(model, optimizer)

        def load(batch_id):
            is_foreign = batch_id.batch >= 100 and batch_id.group != run.group
            if name == "h1" and is_foreign and once("hung"):
                time.sleep(3600)
            return torch.ones(1)

        for batch in run.batches(load, steps=100_000):
            model(batch).sum().backward()
            run.step()
    """
    options = "--groups 3 --min-groups 2 --spares 1 --coordinators 1 --set checks.sample_share=0.1"
    with training(options, body) as run:
        return stalls(run)


@case
def lone_group_hangs():
    """The only group hangs once in a pass. The timeouts that could bound the wait are 5 s."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=100_000):
            if run.current_step == 30 and once("hung"):
                time.sleep(3600)
            model(batch).sum().backward()
            run.step()
    """
    limits = " ".join(f"--set timeouts.{it}_s=5" for it in ("no_peers", "user_code", "load_batch"))
    with training(
        f"--groups 1 --spares 1 --coordinators 1 --checkpoint-every 10 {limits}", body
    ) as run:
        return stalls(run, limit_s=90)


@case
def all_groups_hang():
    """Both groups hang once in the same pass. The timeouts that could bound the wait are 5 s."""
    body = """
        run = spareline.Run(model, optimizer)
        for batch in run.batches(ones, steps=100_000):
            if run.current_step == 30 and once(f"hung-{run.group}"):
                once("hung")
                time.sleep(3600)
            model(batch).sum().backward()
            run.step()
    """
    limits = " ".join(f"--set timeouts.{it}_s=5" for it in ("no_peers", "user_code", "load_batch"))
    with training(f"{BOTH} --spares 2 --checkpoint-every 10 {limits}", body) as run:
        return stalls(run, limit_s=90)


def strike_data_network(mbit, queue):
    """Gradients of 4 MB use a second network, on which one host's port then gets this rate and queue."""
    body = """
        os.environ["GLOO_SOCKET_IFNAME"] = f"data{name[1:]}"
        model = torch.nn.Linear(1, 1_000_000, bias=False)
        torch.nn.init.zeros_(model.weight)
        run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1.0))
        for batch in run.batches(ones, steps=1_000_000):
            model(batch).sum().backward()
            commit = run.step()
            if commit and commit.step >= 100 and name == "h1" and once("hung"):
                os.system(f"sh {folder}/cut.sh")
    """
    set_up = "ip link set lo up mtu 1500 && " + " && ".join(
        f"ip link add data{it} type veth peer name end{it} && ip addr add 10.9.{it}.1/24 dev data{it}"
        f" && ip link set data{it} up && ip link set end{it} up"
        for it in range(4)
    )
    # All of these addresses are local, so their packets pass `lo`.
    cut = f"""
        tc qdisc add dev lo root handle 1: htb default 0
        tc class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit
        tc qdisc add dev lo parent 1:1 pfifo limit {queue}
        tc filter add dev lo parent 1: protocol ip u32 match ip src 10.9.1.1 flowid 1:1
        tc filter add dev lo parent 1: protocol ip u32 match ip dst 10.9.1.1 flowid 1:1
    """
    namespace = ["unshare", "--net", "--map-root-user", "sh", "-ec"]
    trial = subprocess.run([*namespace, f"{set_up}\n{cut}"], capture_output=True, text=True)
    need(trial.returncode == 0, f"this needs a network namespace, ip and tc: {trial.stderr[-200:]}")
    prefix = [*namespace, f'{set_up} && exec "$@"', "sh"]
    with training("--groups 3 --min-groups 2 --spares 1 --coordinators 1", body, prefix) as run:
        (run.folder / "cut.sh").write_text(cut)
        is_bug, seen = stalls(run, limit_s=90)
        if is_bug:
            step = run.step()
            os.kill(run.pids()["h1"], signal.SIGKILL)
            need(
                until(lambda: run.step() > step + 2, 30),
                "the others cannot train without h1 either",
            )
            seen += "; it goes on as soon as that host is killed by hand"
        return is_bug, seen


@case
def dead_gloo_network():
    """One host's port on the gradients' network dies, while pings still get through."""
    return strike_data_network(mbit=1, queue=0)


@case
def slow_gloo_network():
    """One host's port on the gradients' network falls to 0.5 Mbit/s."""
    return strike_data_network(mbit=0.5, queue=100)


# Simulated hosts.


TWO_GROUPS = """\
seed = 1
cluster = { groups = 2, hosts_per_group = 1, hosts_per_domain = 1, spares_per_domain = 1, min_groups = 1 }
model = { parameters = 1000 }
step = { compute_ms = 100 }
checkpoint = { every_steps = 10 }
"""


def drill(*lines):
    """What a drill of two groups and two spares printed, and its report."""
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder, "drill.toml")).write_text(TWO_GROUPS + "\n".join(lines))
        _, printed = command("drill", file, "--dir", Path(folder, "run"), timeout=150)
        if os.environ.get("VERBOSE"):
            print(printed)
        report = Path(folder, "run/report.json")
        need(report.exists(), printed[-300:])
        return printed, json.loads(report.read_text())


@case
def two_groups_disagree():
    """Every check shows that two groups differ. One is wrong by half, and spares are idle."""
    printed, _ = drill(
        "run = { seconds = 8 }",
        "checks = { sample_share = 1 }",
        'fault = [{ at_s = 2, do = "miscompute", target = "g1", factor = 1.5 }]',
    )
    wrong = re.search(r"\S+ \(g\dr0\) has \w+ after step \d+; the replay has \w+", printed)
    return bool(wrong), wrong[0] if wrong else "the weights equal the replay"


@case
def cut_off_group_is_kept():
    """One host of two reaches the coordinators, but no other host. The leader guesses, so 8 drills run."""

    def cut_off(group):
        fault = f'fault = [{{ at_s = 3, do = "isolate", target = "{group}", from = "all-hosts" }}]'
        return drill("run = { seconds = 40 }", fault)[1]

    with ThreadPoolExecutor(8) as pool:
        reports = list(pool.map(cut_off, ["g0", "g1"] * 4))
    ages = [it["checkpoint_age"]["disks"] for it in reports if it["groups_at_end"] < 2]
    return bool(
        ages
    ), f"{len(ages)} of 8 drills end with one group, and checkpoints {ages} steps old"


class SlowPath:
    """A path to a coordinator that delays one request: the first that follows a status."""

    def __init__(self, port):
        self.port, self.to = free_port(), port
        self.server = socket.create_server(("127.0.0.1", self.port))
        self.has_held, self.release = threading.Event(), threading.Event()
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with suppress(OSError):
            while True:
                client, _ = self.server.accept()
                server, answered = socket.create_connection(("127.0.0.1", self.to)), [0]
                for pump in (self._forward, self._answer):
                    threading.Thread(
                        target=pump, args=(client, server, answered), daemon=True
                    ).start()

    def _forward(self, client, server, answered):
        with suppress(OSError):
            while data := client.recv(1 << 16):
                if answered[0] > 150 and not self.has_held.is_set():
                    self.has_held.set()
                    self.release.wait(120)
                server.sendall(data)
            server.shutdown(socket.SHUT_WR)

    def _answer(self, client, server, answered):
        with suppress(OSError):
            while data := server.recv(1 << 16):
                answered[0] += len(data)
                client.sendall(data)


@case
def late_unpin():
    """The network delays one request of an `unpin`. The checkpoint is then pinned again."""
    with tempfile.TemporaryDirectory() as folder:
        folder, port, nodes, path = Path(folder), free_port(), [], None
        (config := folder / "run.toml").write_text(
            f'[run]\ngroups = 2\ncheckpoint_every_steps = 10\nstore = "{folder}/store"\n'
            f'[coordinators]\nc0 = "127.0.0.1:{port}"\n'
        )

        def ask(*words):
            return command(*words, "--config", config)

        def start(name, *words):
            words = [PROGRAM, *words, "--name", name, "--config", config, "--dir", folder / name]
            nodes.append(
                subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            )

        def stored():
            return sorted(
                int(it.parent.name[5:]) for it in folder.glob("store/*/step-*/manifest.json")
            )

        try:
            start("c0", "coordinator")
            need(ask("init")[0] == 0, "init failed")
            for name in ("h0", "h1"):
                start(name, "host", "--parameters=1000", "--compute-ms=50")
            need(until(stored, 30), "no checkpoint came")
            need(ask("hold", "--wait")[0] == 0, "hold failed")
            step = stored()[-1]
            need(ask("checkpoint", "pin", step)[0] == 0, "pin failed")
            path = SlowPath(port)
            slow = f"--coordinators=c0=127.0.0.1:{path.port}"
            unpinned, _ = command("checkpoint", "unpin", step, slow)
            need(path.has_held.is_set(), "no request was delayed")
            pinned, answer = ask("checkpoint", "pin", step)
            need(pinned == 0, answer)
            path.release.set()
            time.sleep(1)
            need(ask("resume")[0] == 0, "resume failed")
            need(until(lambda: stored()[-1] > step + 60, 40), "the run did not go on")
            return step not in stored(), (
                f"unpin exits {unpinned}, then pin exits 0 ('{answer}'); the store now has {stored()}"
            )
        finally:
            if path:
                path.server.close()
            for node in nodes:
                node.kill()
                node.wait()


def main():
    if "--list" in sys.argv:
        for name, function in CASES.items():
            print(f"{name}: {function.__doc__}")
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    names = sys.argv[1:] or CASES
    shows, is_broken = False, False
    for name in names:
        try:
            need(name in CASES, "there is no such case")
            need(PROGRAM.exists(), f"{PROGRAM} is missing")
            is_bug, seen = CASES[name]()
            shows |= is_bug
            print(f"{'BUG' if is_bug else 'ok '} {name}: {seen}", flush=True)
        except (NotSetUp, subprocess.TimeoutExpired) as error:
            is_broken = True
            print(f"??? {name}: could not be set up: {error}", flush=True)
    return 1 if shows else 2 if is_broken else 0


if __name__ == "__main__":
    sys.exit(main())
