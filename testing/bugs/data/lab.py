"""Starts real runs in a temporary folder, and cleans up after them."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAM = Path(os.environ.get("SPARELINE_PROGRAM", "target/release/spareline")).resolve()
PATIENCE_S = 150


class NotSetUp(Exception):
    """The case could not reach the situation that it is about."""


def free_port() -> int:
    for _ in range(200):
        port = random.randrange(26000, 27000)
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) != 0:
                return port
    raise NotSetUp("no port is free")


class Lab:
    def __init__(self, folder: Path) -> None:
        self.out = folder
        self.dir = folder / "run"
        self.started: list[subprocess.Popen] = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("SPARELINE_")}
        self.env |= {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1", "HF_HUB_OFFLINE": "1"}
        self.env |= {"SPARELINE_PYTHON": sys.executable, "HF_HOME": str(folder / "hf")}
        self.env["TMPDIR"] = str(folder)
        self.access: dict[str, str] | None = None
        self.settings: list[str] = []

    def spawn(self, *command: object, env: dict | None = None, **streams) -> subprocess.Popen:
        with open(self.out / "output", "a") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                env=self.env | (env or {}),
                start_new_session=True,
                **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log} | streams,
            )
        self.started.append(process)
        return process

    def script(self, name: str, **options: object) -> list:
        return [HERE / f"{name}_script.py", self.out, json.dumps(options)]

    def start(self, flags: str, script: list, **streams) -> subprocess.Popen:
        words = ["run", "--dir", self.dir, "--coordinators", "1", *flags.split(), *script]
        return self.spawn(PROGRAM, *words, **streams)

    def run(self, flags: str, script: list) -> int:
        return self.wait(self.start(flags, script))

    def wait(self, process: subprocess.Popen, seconds: float = PATIENCE_S) -> int:
        try:
            return process.wait(seconds)
        except subprocess.TimeoutExpired:
            raise NotSetUp(f"the job did not end: {self.tail()}") from None

    def begin_cluster(self, *settings: str, count: int = 1) -> list[subprocess.Popen]:
        """Coordinators for `spareline launch`."""
        ports = set()
        while len(ports) < count:
            ports.add(free_port())
        addresses = [f"c{number}=127.0.0.1:{port}" for number, port in enumerate(ports)]
        self.access = {"SPARELINE_COORDINATORS": ",".join(addresses)}
        self.settings = [f"--set={it}" for it in settings]
        coordinators = [self.coordinator(f"c{number}") for number in range(count)]
        self.must("init")
        return coordinators

    def coordinator(self, name: str, **streams) -> subprocess.Popen:
        words = ["--name", name, "--dir", self.dir / name, "--store", self.out / "store"]
        return self.spawn(
            PROGRAM, "coordinator", *words, *self.settings, env=self.access, **streams
        )

    def launch(self, machine: str, hosts: int, script: list) -> subprocess.Popen:
        words = ["--machine", machine, "--hosts", hosts, "--dir", self.dir / machine]
        env = self.access | {"GLOO_SOCKET_IFNAME": "lo"}
        return self.spawn(PROGRAM, "launch", *words, "--record", self.dir, *script, env=env)

    def command(self, *words: object) -> subprocess.CompletedProcess:
        access = self.access or {"SPARELINE_CONFIG": str(self.dir / "run.toml")}
        return subprocess.run(
            [PROGRAM, *map(str, words)],
            env=self.env | access,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
        )

    def must(self, *words: object) -> str:
        done = self.command(*words)
        if done.returncode != 0:
            raise NotSetUp(f"`spareline {words[0]}` failed: {done.stderr.strip()[-300:]}")
        return done.stdout

    def status(self) -> dict:
        text = self.command("status", "--hosts", "--json").stdout
        return json.loads(text) if text else {"state": None, "step": 0, "hosts": []}

    def until(self, what: str, condition, seconds: float = PATIENCE_S):
        deadline = time.monotonic() + seconds
        while not (result := condition()):
            if time.monotonic() > deadline:
                raise NotSetUp(f"waited in vain until {what}: {self.tail()}")
            time.sleep(0.1)
        return result

    def reach(self, step: int) -> None:
        self.until(f"step {step}", lambda: self.status()["step"] >= step)

    def pids(self) -> dict[str, int]:
        nodes = json.loads((self.dir / "nodes.json").read_text())
        return {node["name"]: node["pid"] for node in nodes if node["alive"]}

    def steps(self) -> list[dict]:
        return [json.loads(line) for line in (self.dir / "steps.jsonl").read_text().splitlines()]

    def export(self, store: Path | None = None, *more: object) -> dict:
        from safetensors.numpy import load_file

        file = self.out / f"export-{time.monotonic_ns()}.safetensors"
        self.must("checkpoint", "export", file, "--store", store or self.dir / "store", *more)
        return load_file(file)

    def result(self, name: str = "result.json"):
        """What the code after the loop has written, or `None` if it is missing or torn."""
        try:
            return json.loads((self.out / name).read_text())
        except (OSError, ValueError):
            return None

    def output(self) -> str:
        return (self.out / "output").read_text()

    def tail(self) -> str:
        return " | ".join(self.output().strip().splitlines()[-4:])[-500:]

    def close(self) -> None:
        """Every process of a job is in the session of the process that this lab has started."""
        sessions = {process.pid for process in self.started}
        for _ in range(100):
            found = [pid for pid, session in _processes() if session in sessions]
            for pid in found:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            if not found:
                break
            time.sleep(0.05)
        for process in self.started:
            process.wait()

    def signal_all(self, process: subprocess.Popen, number: int) -> None:
        for pid in self.survivors(process):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def survivors(self, process: subprocess.Popen) -> list[int]:
        return [pid for pid, session in _processes() if session == process.pid]


def _processes():
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = stat.read_text().rpartition(") ")[2].split()
        except OSError:
            continue
        if fields and fields[0] != "Z":
            yield int(stat.parent.name), int(fields[3])
