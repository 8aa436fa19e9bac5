"""Runs one drill, watches it as a client would, and strikes it from outside."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from commands import Operator, Reply
from record import parse_lines
from vandals import VANDALS
from workload import digest, read_tensors

POLL_S = 0.1
# How long nodes.json may lag behind a restart.
LAG_S = 2.0
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "term": signal.SIGTERM}


@dataclass(frozen=True)
class Intervention:
    """A fault that the drill knows nothing of. The node `drill` is the drill itself.

    A command without a node must succeed. One for the node `operator` may fail, and only what its
    reply confirms is checked.
    """

    at_s: float
    do: str  # kill, term, pause, wake, garbage, one of VANDALS, or an operator's command
    node: str = ""


@dataclass
class Seen:
    exit_code: int | None = None
    complaints: list[str] = field(default_factory=list)
    shards: list[dict] = field(default_factory=list)
    interventions: list[dict] = field(default_factory=list)
    statuses: list[dict] = field(default_factory=list)
    logs: list[list[dict]] = field(default_factory=list)
    replies: list[Reply] = field(default_factory=list)


def node_processes(folder: Path) -> dict[str, int]:
    """The live processes that write into this drill's histories, by node name."""
    found = {}
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):
            words = (entry / "cmdline").read_text().split("\0")
            history = Path(words[words.index("--history") + 1])
            if history.parent.parent == folder:
                found[history.stem] = int(entry.name)
    return found


class Watcher:
    def __init__(self, program: Path, folder: Path, interventions: list[Intervention]):
        self.program, self.folder = program, folder
        self.interventions = sorted(interventions, key=lambda intervention: intervention.at_s)
        self.operator = Operator(program, folder / "config/run.toml", random.Random(folder.name))
        self.commands = ThreadPoolExecutor(1)
        self.seen = Seen(replies=self.operator.replies)
        self.read_bytes: dict[Path, int] = {}
        self.first_commit_t: float | None = None
        self.killed: dict[str, int] = {}
        self.idle_sockets: list[socket.socket] = []

    def run(self, scenario: Path, limit_s: float) -> Seen:
        command = [self.program, "drill", scenario, "--dir", self.folder]
        with scenario.with_suffix(".out").open("w") as out:
            self.drill = subprocess.Popen(command, stdout=out, stderr=out)
        deadline, next_look = time.monotonic() + limit_s, 0.0
        while self.drill.poll() is None:
            time.sleep(POLL_S)
            self.read_histories()
            if self.first_commit_t:
                self.strike(time.time() - self.first_commit_t)
                if time.monotonic() > next_look:
                    self.look()
                    next_look = time.monotonic() + LAG_S
            if time.monotonic() > deadline:
                self.seen.complaints.append(f"the drill still runs after {limit_s:.0f} s")
                self.drill.kill()
                break
        self.seen.exit_code = self.drill.wait()
        self.commands.shutdown(cancel_futures=True)
        self.check_nothing_is_left()
        return self.seen

    def nodes(self) -> dict[str, dict]:
        return {n["name"]: n for n in json.loads((self.folder / "nodes.json").read_text())}

    def read_histories(self) -> None:
        for path in self.folder.glob("history/*.jsonl"):
            with path.open("rb") as file:
                file.seek(self.read_bytes.get(path, 0))
                whole, _, _ = file.read().rpartition(b"\n")
            self.read_bytes[path] = self.read_bytes.get(path, 0) + len(whole)
            for event in parse_lines(whole.decode()):
                if event["event"] == "committed" and not self.first_commit_t:
                    self.first_commit_t = event["t"]
                if event["event"] == "stored":
                    self.read_shard(event | {"node": path.stem})

    def read_shard(self, event: dict) -> None:
        try:
            tensors = read_tensors(Path(event["path"]))
            names = ("parameters", "optimizer.m", "optimizer.v")
            found = digest(event["start"], *(tensors[name] for name in names))
        except FileNotFoundError:
            return  # Retention may have been quicker. The last checkpoint is checked at the end.
        except (ValueError, KeyError) as error:
            found = f"unreadable: {error}"
        self.seen.shards.append(event | {"digest": found, "read_t": time.time()})

    def look(self) -> None:
        """Asks what an operator would ask."""
        nodes = self.nodes()
        for name, pid in self.killed.items():
            if nodes[name]["pid"] != pid:
                self.seen.complaints.append(f"{name} was killed from outside, and is back")
        url = random.choice([n["http"] for n in nodes.values() if n["role"] == "coordinator"])
        with contextlib.suppress(OSError, ValueError):
            asked_t = time.time()
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            status = json.load(direct.open(f"{url}/status", timeout=0.3))
            self.seen.statuses.append(status | {"asked_t": asked_t, "t": time.time()})
        config = self.folder / "config" / "run.toml"
        with contextlib.suppress(subprocess.SubprocessError):
            command = [self.program, "log", "--json", "--config", config]
            log = subprocess.run(command, capture_output=True, text=True, timeout=0.3, check=True)
            self.seen.logs.append(list(parse_lines(log.stdout)))

    def strike(self, now_s: float) -> None:
        while self.interventions and self.interventions[0].at_s <= now_s:
            intervention = self.interventions.pop(0)
            if intervention.do == "garbage":
                self.send_garbage()
            elif intervention.do in VANDALS:
                self.vandalize(intervention)
            elif not intervention.node:
                self.command(intervention)
            elif intervention.node == "operator":
                self.commands.submit(self.operator.give, intervention.do)
            elif intervention.node == "drill":
                self.drill.send_signal(SIGNALS[intervention.do])
            else:
                self.signal_node(intervention)

    def vandalize(self, intervention: Intervention) -> None:
        """Damages a node's folder, or the store, under the feet of whoever uses it."""
        is_store = intervention.node == "store"
        folder = self.folder / "store" if is_store else Path(self.nodes()[intervention.node]["dir"])
        line = {"t": time.time(), "do": "corrupt", "nodes": [intervention.node], "undo": False}
        self.seen.interventions.append(line)
        draw = random.Random(f"{self.folder.name} {intervention}")
        for path in sorted(path for path in folder.rglob("*") if path.is_file()):
            with contextlib.suppress(OSError):
                # Without its empty marker files, a folder is rightly refused as a stranger's.
                if path.stat().st_size:
                    VANDALS[intervention.do](path, draw)

    def command(self, intervention: Intervention) -> None:
        config = self.folder / "config" / "run.toml"
        command = [self.program, *intervention.do.split(), "--config", config]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        if done.returncode:
            self.seen.complaints.append(f"`{intervention.do}` failed: {done.stderr[-200:]!r}")
        if intervention.do in ("hold", "resume"):
            line = {"do": "hold", "nodes": ["drill"], "undo": intervention.do == "resume"}
            self.seen.interventions.append(line | {"t": time.time()})

    def signal_node(self, intervention: Intervention) -> None:
        pid = self.nodes()[intervention.node]["pid"]
        if node_processes(self.folder).get(intervention.node) != pid:
            self.seen.complaints.append(f"nodes.json has a stale pid for {intervention.node}")
            return
        do = {"wake": "pause", "term": "drain"}.get(intervention.do, intervention.do)
        line = {
            "t": time.time(),
            "do": do,
            "nodes": [intervention.node],
            "undo": intervention.do == "wake",
        }
        self.seen.interventions.append(line)
        os.kill(pid, SIGNALS.get(intervention.do, signal.SIGCONT))
        if intervention.do == "kill":
            self.killed[intervention.node] = pid

    def send_garbage(self) -> None:
        status = self.seen.statuses[0]
        addresses = [node["address"] for node in status["coordinators"] + status["hosts"]]
        addresses += [n["http"].split("//")[1] for n in self.nodes().values() if n.get("http")]
        for address in addresses:
            host, port = address.rsplit(":", 1)
            for junk in (
                b"",
                b"\xff" * 64,
                b"\0" * 64,
                b"GET /../.. HTTP/1.1\r\n",
                os.urandom(9999),
            ):
                with contextlib.suppress(OSError):
                    self.idle_sockets.append(socket.create_connection((host, port), timeout=1))
                    self.idle_sockets[-1].sendall(junk)

    def check_nothing_is_left(self) -> None:
        if self.seen.exit_code == -signal.SIGKILL:
            time.sleep(LAG_S)
        for name, pid in node_processes(self.folder).items():
            self.seen.complaints.append(f"{name} outlives the drill")
            os.kill(pid, signal.SIGKILL)
