"""Real processes in a temporary folder, for the guard_*.py scripts. KEEP=1 keeps the folder, VERBOSE=1 shows each command."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import time
import tomllib
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv

# What the training scripts share. `note` appends a line of JSON to the file that $NOTES names.
HEAD = """\
import json, os, sys, time, torch, spareline
from torch import nn
from torch.optim.lr_scheduler import *
from torch.utils.data import DataLoader, TensorDataset

def note(**values):
    with open(os.environ.get("NOTES", "notes") + ".jsonl", "a") as file:
        file.write(json.dumps(values) + "\\n")

torch.manual_seed(0)
"""

# A script that trains until it is stopped.
PLAIN = """
model = nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))

def step(batch):
    time.sleep(0.05)
    (loss := (model(batch[0]) - batch[1]).square().mean()).backward()
    run.step(loss)

run.train(step, DataLoader(TensorDataset(torch.randn(64, 4), torch.randn(64, 1)), batch_size=4), steps=100000)
"""


class SetupError(Exception):
    """The script could not reach the situation that it is about."""


def need(condition, why):
    if not condition:
        raise SetupError(why)
    return condition


def wait(condition, seconds=90):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(0.1)
    return value


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class Lab:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="guard-"))
        self.started = []
        self.env = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith(("SPARELINE_", "AWS_", "AZURE_", "GOOGLE_"))
        }
        self.env |= {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"}
        self.program = "spareline"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.started:
            self.kill(process)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def script(self, text, name="train.py"):
        (self.dir / name).write_text(HEAD + textwrap.dedent(text))

    def start(self, *words, env=None, program=None):
        """Starts `spareline WORDS`."""
        log = self.dir / f"command-{len(self.started)}.log"
        with open(log, "w") as file:
            process = subprocess.Popen(
                [program or self.program, *map(str, words)],
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                env=self.env | {k: str(v) for k, v in (env or {}).items()},
                cwd=self.dir,
                start_new_session=True,
                preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
            )
        process.log = log
        self.started.append(process)
        return process

    def finish(self, process, seconds=150):
        """The exit status and the output. The status is 124 if it took too long."""
        try:
            status = process.wait(seconds)
        except subprocess.TimeoutExpired:
            self.kill(process)
            status = 124
        text = process.log.read_text().strip()
        if os.environ.get("VERBOSE") and "--json" not in process.args:
            print(
                f"  $ {' '.join(map(str, process.args[1:]))} -> {status}\n    "
                + text[-1500:].replace("\n", "\n    "),
                flush=True,
            )
        return status, text

    def cli(self, *words, seconds=150, **options):
        return self.finish(self.start(*words, **options), seconds)

    def ok(self, *words, **options):
        status, text = self.cli(*words, **options)
        need(
            status == 0, f"`spareline {' '.join(map(str, words))}` exited {status}: {text[-1200:]}"
        )
        return text

    def kill(self, process):
        """Kills a process that this lab has started, and its descendants."""
        if process.poll() is not None:
            return
        family = [process.pid]
        for pid in family:
            try:
                os.kill(pid, signal.SIGSTOP)
                for children in Path(f"/proc/{pid}/task").glob("*/children"):
                    family += map(int, children.read_text().split())
            except OSError:
                pass
        for pid in family:
            try:
                os.kill(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
        process.wait()

    def status(self, config, *flags):
        status, text = self.cli("status", "--json", "--config", config, *flags, seconds=20)
        lines = [it for it in text.splitlines() if it.startswith("{")]
        return json.loads(lines[0]) if lines else {}

    def until_step(self, config, step, *flags, seconds=120):
        need(
            wait(
                lambda: (
                    (self.dir / config).exists()
                    and self.status(config, *flags).get("step", 0) >= step
                ),
                seconds,
            ),
            f"step {step} did not commit",
        )

    def listed(self, *where):
        status, text = self.cli("checkpoint", "list", "--json", *where)
        return json.loads(text[text.index("[") :]) if status == 0 else []

    def as_stranger(self, *command, seconds=60):
        """Runs a command as the user `nobody`, and gives its exit status and output. It takes root."""
        need(os.geteuid() == 0, "run this as root, which can start a process as a second user")
        self.dir.chmod(0o755)
        if command[0] == "spareline":  # The second user may have no access to this Python.
            command = os.environ.get("SPARELINE_PROGRAM") or shutil.which("spareline"), *command[1:]
        done = subprocess.run(
            list(map(str, command)),
            user=65534,
            group=65534,
            extra_groups=[],
            cwd="/",
            text=True,
            env={"PATH": "/usr/bin:/bin"},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=seconds,
        )
        return done.returncode, done.stdout.strip()

    def addresses(self, config):
        return ",".join(tomllib.loads((self.dir / config).read_text())["coordinators"].values())

    def pid_of(self, folder, name):
        return next(
            it["pid"]
            for it in json.loads((self.dir / folder / "nodes.json").read_text())
            if it["name"] == name
        )

    def notes(self, name="notes"):
        path = self.dir / f"{name}.jsonl"
        return [json.loads(it) for it in path.read_text().splitlines()] if path.exists() else []


def main(case):
    """`case(lab)` returns what went wrong, or nothing."""
    try:
        with Lab() as lab:
            bug = case(lab)
    except SetupError as error:
        print("SET-UP FAILED:", error)
        sys.exit(2)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok: it does not show")
    sys.exit(1 if bug else 0)


class Cluster:
    """Coordinators and simulated workers, started by hand."""

    def __init__(self, lab, name="run", coordinators=3, step_ms=30, **keys):
        self.lab, self.name, self.step_ms, self.processes = lab, name, step_ms, {}
        self.addresses = {f"c{it}": f"127.0.0.1:{free_port()}" for it in range(coordinators)}
        self.keys, self.config = (
            {"name": name, "groups": 2, "parameters": 3000} | keys,
            f"{name}.toml",
        )
        if "store" in keys:
            (lab.dir / keys["store"]).mkdir(mode=0o700, exist_ok=True)
        self.write()

    def write(self):
        table = lambda values: "".join(f"{k} = {json.dumps(v)}\n" for k, v in values.items())
        (self.lab.dir / self.config).write_text(
            f"[run]\n{table(self.keys)}[coordinators]\n{table(self.addresses)}"
        )

    def folder(self, node):
        return self.lab.dir / self.name / node

    def start(self, *nodes, flags=()):
        for node in nodes:
            role = (
                ["coordinator"]
                if node in self.addresses
                else ["host", f"--compute-ms={self.step_ms}"]
            )
            self.processes[node] = self.lab.start(
                *role, "--config", self.config, "--name", node, "--dir", self.folder(node), *flags
            )

    def begin(self, flags=()):
        self.start(*self.addresses, flags=flags)
        self.ok("init")

    def kill(self, *nodes):
        for node in nodes:
            self.lab.kill(self.processes[node])

    def cli(self, *words, **options):
        return self.lab.cli(*words, "--config", self.config, **options)

    def ok(self, *words, **options):
        return self.lab.ok(*words, "--config", self.config, **options)

    def status(self):
        return self.lab.status(self.config)

    def listed(self):
        return self.lab.listed("--config", self.config)


def in_own_network():
    """Starts this script again in a network namespace whose only other interface is eth9, 10.9.9.1. It takes root."""
    if "GUARD_NETWORK" not in os.environ:
        setup = "ip link set lo up && ip link add eth9 type veth peer name peer9 && ip addr add 10.9.9.1/24 dev eth9"
        line = f'{setup} && ip link set eth9 up && ip link set peer9 up || exit 2; GUARD_NETWORK=1 exec "$@"'
        if subprocess.run(["unshare", "-n", "true"]).returncode:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "-n", "sh", "-c", line, "sh", sys.executable, *sys.argv])


def listening():
    """Each listening socket's address, and the words of `ss` about its process."""
    return [
        (it.split()[3], it.split()[-1])
        for it in subprocess.check_output(["ss", "-ltnpH"], text=True).splitlines()
    ]


def page(lab, url, keys, role="monitor", *flags):
    """The HTTP status that curl gets, or 0."""
    line = [
        "curl",
        "--noproxy",
        "*",
        "-s",
        "-o",
        os.devnull,
        "-w",
        "%{http_code}",
        "--cacert",
        f"{keys}/ca.pem",
        "--cert",
        f"{keys}/{role}.pem",
    ]
    return int(subprocess.run([*line, *flags, url], cwd=lab.dir, capture_output=True).stdout)
