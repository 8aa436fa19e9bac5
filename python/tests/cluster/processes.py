"""A folder, and the processes that a test starts in it."""

import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

from safetensors import safe_open

SPARELINE = Path(sys.executable).with_name("spareline")
#: The same command without an interpreter, where one is built. It starts much sooner.
PROGRAM = Path(os.environ.get("SPARELINE_PROGRAM", SPARELINE)).absolute()
#: The exit status of a command that was killed for taking too long.
TIMED_OUT = 124

T = TypeVar("T")
# Below the ephemeral range, so that a port stays free while its process restarts.
_ports = iter(random.sample(range(21000, 29000), 8000))
_reservations: list[socket.socket] = []


def wait(condition: Callable[[], T], seconds: float, every: float = 0.1) -> T:
    """The condition's first true value, or its last."""
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(every)
    return result


def free_port() -> int:
    """Reserves it against other tests as `spareline run` does, by the UDP port of that number."""
    while True:
        port = next(_ports)
        with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as reservation:
            reservation.bind(("127.0.0.1", port))
            socket.create_server(("127.0.0.1", port)).close()
            _reservations.append(reservation.dup())
            return port


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def of_each_thread(pid: int, file: str) -> list[str]:
    """Reads a file in /proc. A thread, or the whole process, may end meanwhile."""
    found = []
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                found.append((thread / file).read_text().strip())
    return found


def children(pid: int) -> list[int]:
    return [int(child) for text in of_each_thread(pid, "children") for child in text.split()]


def family(pid: int) -> list[int]:
    """The process, and then its descendants."""
    return [pid, *(it for child in children(pid) for it in family(child))]


def session(leader: subprocess.Popen) -> list[int]:
    """The live processes in the session of one that `Lab.spawn` has started."""
    found = []
    for pid in (int(it.name) for it in Path("/proc").glob("[0-9]*")):
        with suppress(ProcessLookupError):
            found += [pid] * (os.getsid(pid) == leader.pid and is_running(pid))
    return found


def signal_session(leader: subprocess.Popen, number: signal.Signals) -> None:
    for pid in session(leader):
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def kill(*processes: subprocess.Popen) -> None:
    """Kills these at once, with their descendants."""
    for pid in [pid for it in processes if it.poll() is None for pid in family(it.pid)]:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    for process in processes:
        process.wait()


class Result(NamedTuple):
    status: int
    out: str
    err: str = ""

    @property
    def text(self) -> str:
        return (self.out + self.err).strip()

    def must(self) -> str:
        assert self.status == 0, self.text
        return self.out


class Export(NamedTuple):
    status: int
    metadata: dict[str, str]
    tensors: dict


class Lab:
    def __init__(self, folder: Path) -> None:
        self.dir = folder
        self.started: list[subprocess.Popen] = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("SPARELINE_", "AWS_"))}
        self.env["OMP_NUM_THREADS"] = "1"

    def _start(self, *command: object, env: dict | None = None, **options) -> subprocess.Popen:
        variables = self.env | {name: str(value) for name, value in (env or {}).items()}
        options = {"stdin": subprocess.DEVNULL, "cwd": self.dir, "env": variables} | options
        self.started.append(subprocess.Popen(list(map(str, command)), **options))
        return self.started[-1]

    def spawn(self, log: str, *command: object, **options) -> subprocess.Popen:
        """Starts a process in its own session. `options` are `Popen`'s, but `env` only adds."""
        with open(self.dir / f"{log}.log", "a") as file:
            options = {"stdout": file, "stderr": file, "start_new_session": True} | options
            return self._start(*command, **options)

    def log(self, name: str) -> str:
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def begin(self, *words: object, **options) -> subprocess.Popen:
        """Starts a command of `spareline`, whose result `end` takes."""
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return self._start(PROGRAM, *words, **pipes, **options)

    def end(self, process: subprocess.Popen, seconds: float = 30) -> Result:
        try:
            output = process.communicate(timeout=seconds)
        except subprocess.TimeoutExpired:
            kill(process)
            return Result(TIMED_OUT, *process.communicate())
        return Result(process.returncode, *output)

    def cli(self, *words: object, seconds: float = 60, **options) -> Result:
        return self.end(self.begin(*words, **options), seconds)

    def start_run(self, log: str, folder: object, *words: object, **options) -> subprocess.Popen:
        own = ["--dir", folder, "--coordinators=1", "--python", sys.executable]
        return self.spawn(log, PROGRAM, "run", *own, *words, **options)

    def run(self, folder: object, *words: object, seconds: float = 150) -> Result:
        """`spareline run` to its end. `words` are its flags, the script and the script's flags."""
        log = f"run-{len(self.started)}"
        status = self.end_run(self.start_run(log, folder, *words), seconds)
        return Result(status, self.log(log))

    def end_run(self, process: subprocess.Popen, seconds: float) -> int:
        try:
            return process.wait(seconds)
        except subprocess.TimeoutExpired:
            kill(process)
            return TIMED_OUT

    def checkpoints(self, *where: object) -> list[dict]:
        listed = self.cli("checkpoint", "list", "--json", *where)
        return json.loads(listed.out) if listed.status == 0 else []

    def steps_in(self, store: object) -> list[int]:
        return [each["step"] for each in self.checkpoints("--store", store)]

    def export(self, *where: object) -> Export:
        path = self.dir / f"export-{len(self.started)}.safetensors"
        if status := self.cli("checkpoint", "export", path, *where).status:
            return Export(status, {}, {})
        with safe_open(path, "np") as file:
            names = file.keys()
            return Export(0, file.metadata(), {name: file.get_tensor(name) for name in names})

    def close(self) -> None:
        kill(*self.started)
