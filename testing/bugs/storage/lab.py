"""Real processes in a temporary folder: a cluster started by hand, or `spareline run`."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAM = str(Path(os.environ.get("SPARELINE_PROGRAM", "target/release/spareline")).resolve())
_taken = set()


class SetupError(Exception):
    """The case could not reach the situation that it is about."""


def need(condition, why):
    if not condition:
        raise SetupError(why)


def port():
    for _ in range(1000):
        number = random.randrange(24000, 25000)
        with socket.socket() as probe:
            if number not in _taken and probe.connect_ex(("127.0.0.1", number)) != 0:
                _taken.add(number)
                return number
    raise SetupError("no free port")


def wait(condition, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if condition():
            return True
        time.sleep(0.1)
    return bool(condition())


class Lab:
    """A temporary folder, and the processes that were started in it."""

    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="storage-"))
        self.started = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("SPARELINE_", "AWS_"))}
        self.env |= {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.started:
            self.end(process)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def spawn(self, log, *command, env=None):
        with open(self.dir / f"{log}.log", "a") as file:
            process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                env=self.env | (env or {}),
                cwd=self.dir,
                start_new_session=True,
            )
        self.started.append(process)
        return process

    def end(self, process):
        """Kills a process of this lab, and its descendants."""
        if process.poll() is not None:
            return
        family = [process.pid]
        for pid in family:
            for children in Path(f"/proc/{pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    family += map(int, children.read_text().split())
        for pid in family:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        process.wait()

    def log(self, name):
        return (self.dir / f"{name}.log").read_text()

    def call(self, *command, seconds=60, env=None):
        """The exit status and the output. The status is 124 if the command took too long."""
        name = f"command-{len(self.started)}"
        process = self.spawn(name, *command, env=env)
        try:
            status = process.wait(seconds)
        except subprocess.TimeoutExpired:
            self.end(process)
            status = 124
        text = self.log(name).strip()
        if os.environ.get("VERBOSE") and "--json" not in command:
            print(
                f"  $ {' '.join(map(str, command[1:]))} -> {status}\n    "
                + text[-1500:].replace("\n", "\n    "),
                flush=True,
            )
        return status, text

    def cli(self, *arguments, **options):
        return self.call(PROGRAM, *arguments, **options)

    def run(self, folder, *flags, script=(), file="train.py", seconds=150):
        """`spareline run` with one of the scripts beside this file, to its end."""
        return self.cli(
            "run",
            "--dir",
            folder,
            "--coordinators=1",
            "--python",
            sys.executable,
            *flags,
            HERE / file,
            *script,
            seconds=seconds,
        )

    def listed(self, *where):
        status, text = self.cli("checkpoint", "list", "--json", *where)
        return (
            json.loads(text[text.index("[\n") if "[\n" in text else text.rindex("[") :])
            if status == 0
            else []
        )

    def steps_in(self, store):
        return [each["step"] for each in self.listed("--store", store)]


class Cluster:
    """Coordinators and simulated hosts."""

    def __init__(
        self,
        lab,
        name="run",
        groups=2,
        ranks=1,
        coordinators=1,
        every=10,
        store="store",
        parameters=10_000,
        step_ms=100,
        extra="",
        ports=None,
        address="127.0.0.1",
    ):
        self.lab, self.name, self.processes = lab, name, {}
        self.parameters, self.step_ms = parameters, step_ms
        self.store = store if store is None or "://" in str(store) else lab.dir / store
        self.ports = ports or [port() for _ in range(coordinators)]
        self.coordinators = [f"c{i}" for i in range(len(self.ports))]
        self.slots = {f"h{g}{r}": f"g{g}r{r}" for g in range(groups) for r in range(ranks)}
        self.hosts = list(self.slots)
        self.config = lab.dir / f"{name}.toml"
        self.config.write_text(
            f'[run]\nname = "{name}"\ngroups = {groups}\nhosts_per_group = {ranks}\n'
            f"checkpoint_every_steps = {every}\n"
            + (f'store = "{self.store}"\n' if store else "")
            + f"{extra}\n[coordinators]\n"
            + "".join(
                f'{c} = "{address}:{p}"\n'
                for c, p in zip(self.coordinators, self.ports, strict=False)
            )
        )

    def folder(self, node):
        return self.lab.dir / self.name / node

    def start(self, *nodes, flags=(), env=None):
        for node in nodes:
            role = (
                ["coordinator"]
                if node in self.coordinators
                else [
                    "host",
                    f"--parameters={self.parameters}",
                    f"--compute-ms={self.step_ms}",
                    f"--slot={self.slots[node]}" if node in self.slots else "--spare",
                ]
            )
            self.processes[node] = self.lab.spawn(
                f"{self.name}-{node}",
                PROGRAM,
                *role,
                "--name",
                node,
                "--config",
                self.config,
                "--dir",
                self.folder(node),
                *flags,
                env=env,
            )

    def kill(self, *nodes):
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.processes[node].wait()

    def terminate(self, *nodes):
        for node in nodes:
            self.processes[node].terminate()
        return [self.processes[node].wait(30) for node in nodes]

    def cli(self, *arguments, **options):
        return self.lab.cli(*arguments, "--config", self.config, **options)

    def must(self, *arguments, **options):
        status, text = self.cli(*arguments, **options)
        need(status == 0, f"`{' '.join(map(str, arguments))}` exited {status}: {text[-300:]}")
        return text

    def status(self):
        try:
            return json.JSONDecoder().raw_decode(self.cli("status", "--json", seconds=10)[1])[0]
        except ValueError:
            return {}

    def step(self):
        return self.status().get("step") or 0

    def newest(self, tier):
        return (self.status().get("checkpoints", {}).get(tier) or {}).get("step") or 0

    def listed(self):
        return self.lab.listed("--config", self.config)

    def begin(self, flags=()):
        self.start(*self.coordinators, flags=flags)
        self.must("init")

    def up(self, until, env=None):
        """Trains until the last tier has a checkpoint of that step or a later one."""
        self.begin()
        self.start(*self.hosts, env=env)
        self.reach(until)

    def reach(self, step, seconds=60):
        tier = "store" if self.store else "disks"
        need(wait(lambda: self.newest(tier) >= step, seconds), f"no checkpoint of step {step}")
