"""Real processes in a temporary folder, for the scripts beside this file."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv

SCRIPT = """
import sys, torch, spareline

torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))

def step(batch):
    model(batch).sum().backward()
    run.step()

run.train(step, lambda _: torch.ones(4), steps=int(sys.argv[1]))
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
        self.dir = Path(tempfile.mkdtemp(prefix="closing-"))
        self.started = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("SPARELINE_", "AWS_"))}
        self.env |= {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"}
        self.program = "spareline"
        (self.dir / "train.py").write_text(SCRIPT)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.started:
            self.kill(process)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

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
