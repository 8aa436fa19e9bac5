"""A small cluster of real processes on loopback, in a temporary folder that is removed afterwards."""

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

PROGRAM = str(Path(os.environ.get("SPARELINE_PROGRAM", "target/release/spareline")).resolve())
HERE = Path(__file__).resolve().parent
ENV = {k: v for k, v in os.environ.items() if not k.startswith(("SPARELINE_", "AWS_"))}
ENV |= {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"}
_taken = set()


class NotSetUp(Exception):
    """The case could not be set up, which says nothing about the bug."""


def free_port():
    for _ in range(1000):
        port = random.randrange(28000, 29000)
        with socket.socket() as probe:
            if port not in _taken and probe.connect_ex(("127.0.0.1", port)) != 0:
                try:
                    with socket.socket() as bound:
                        bound.bind(("127.0.0.1", port))
                except OSError:
                    continue
                _taken.add(port)
                return port
    raise NotSetUp("no free port")


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.2)
    return None


def children(pid):
    found = []
    for task in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            found += map(int, task.read_text().split())
    return found


def listeners(pids):
    """(pid, ip, port) of each TCP socket on which one of these processes listens."""
    table = {}
    for name, family in (("tcp", socket.AF_INET), ("tcp6", socket.AF_INET6)):
        for line in Path("/proc/net", name).read_text().splitlines()[1:]:
            fields = line.split()
            if fields[3] == "0A":
                address, port = fields[1].split(":")
                raw = bytes.fromhex(address)
                raw = b"".join(raw[i : i + 4][::-1] for i in range(0, len(raw), 4))
                table[f"socket:[{fields[9]}]"] = socket.inet_ntop(family, raw), int(port, 16)
    found = set()
    for pid in pids:
        for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
            try:
                if (link := os.readlink(descriptor)) in table:
                    found.add((pid, *table[link]))
            except OSError:
                pass
    return sorted(found)


class Lab:
    def __init__(self, run="groups = 2", coordinators=1, credentials=False, env=None):
        self.dir = Path(tempfile.mkdtemp(prefix="spareline-case-"))
        self.processes, self.env = {}, ENV | (env or {})
        self.ports = {f"c{i}": free_port() for i in range(coordinators)}
        self.pages = {name: free_port() for name in self.ports}
        self.config = self.dir / "run.toml"
        table = "".join(f'{name} = "127.0.0.1:{port}"\n' for name, port in self.ports.items())
        self.config.write_text(
            f"[run]\n{run}\n[coordinators]\n{table}".replace("$DIR", str(self.dir))
        )
        self.flags = ["--config", str(self.config)]
        if credentials:
            self.keys = self.dir / "keys"
            subprocess.run([PROGRAM, "credentials", self.keys], capture_output=True, check=True)
            self.flags += ["--credentials", str(self.keys)]

    def spawn(self, name, *arguments, env=None, before=(), **options):
        with open(self.dir / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [*before, PROGRAM, *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env=self.env | (env or {}), cwd=self.dir, start_new_session=True, **options,
            )  # fmt: skip
        return self.processes[name]

    def coordinator(self, name, *more, **options):
        page = f"--http=127.0.0.1:{self.pages[name]}"
        self.spawn(
            name,
            "coordinator",
            "--name",
            name,
            "--dir",
            self.dir / name,
            page,
            *self.flags,
            *more,
            **options,
        )

    def begin(self, **options):
        for name in self.ports:
            self.coordinator(name, **options)
        code, text = self.command("init", "--timeout-s", "30", seconds=40)
        if code != 0:
            raise NotSetUp(f"init exited with {code}: {text}")

    def host(self, name, *more, **options):
        model = ["--parameters=10000", "--compute-ms=50"]
        self.spawn(
            name,
            "host",
            "--name",
            name,
            "--dir",
            self.dir / name,
            *model,
            *self.flags,
            *more,
            **options,
        )

    def launch(self, machine, hosts, *script, **options):
        own = [
            "--machine",
            machine,
            "--dir",
            self.dir / machine,
            "--hosts",
            hosts,
            "--python",
            sys.executable,
        ]
        return self.spawn(machine, "launch", *own, *self.flags, *script, **options)

    def command(self, *arguments, seconds=20, flags=True):
        line = [PROGRAM, *map(str, arguments), *(self.flags if flags else [])]
        try:
            done = subprocess.run(
                line, capture_output=True, text=True, timeout=seconds, env=self.env, cwd=self.dir
            )
        except subprocess.TimeoutExpired:
            return 124, "timed out"
        return done.returncode, (done.stdout + done.stderr).strip()

    def status(self):
        try:
            return json.JSONDecoder().raw_decode(self.command("status", "--json", seconds=8)[1])[0]
        except ValueError:
            return {}

    def step(self):
        return self.status().get("step", 0)

    def train_to(self, step, seconds=90):
        if not wait_for(lambda: self.step() >= step, seconds):
            raise NotSetUp(f"the run did not reach step {step}: {self.status().get('summary')}")

    def log(self, name):
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def kill(self, *names):
        for name in names:
            process = self.processes.pop(name)
            if process.poll() is None:
                below = children(process.pid)
                process.kill()
                process.wait()
                for pid in below:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*list(self.processes))
        time.sleep(0.2)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)
