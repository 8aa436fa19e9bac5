"""`spareline run` as a test sees it: from outside, by its command line and its record."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from safetensors.torch import load_file
from torch import Tensor

SPARELINE = Path(sys.executable).with_name("spareline")
SCRIPT = Path(__file__).with_name("script.py")
# Only a bound on a failing test. Several interpreters importing torch on two cores take a while.
PATIENCE_S = 180


def lines(path: Path) -> list:
    """The whole lines of a JSONL file that may be growing."""
    whole = path.read_text().split("\n")[:-1]
    return [json.loads(line) for line in whole if line.endswith(("}", "]"))]


class Cluster:
    def __init__(self, out: Path) -> None:
        self.out = out
        self.dir = out / "run"
        self.launcher: subprocess.Popen | None = None
        #: How an operator's command finds the run.
        self.access = {"SPARELINE_CONFIG": str(self.dir / "run.toml")}

    def start(self, options: str, script_options: str = "") -> None:
        self.launch(options, SCRIPT, self.out, *script_options.split())

    def launch(self, options: str, *script: object) -> None:
        command = [SPARELINE, "run", "--dir", self.dir, *options.split(), *script]
        with open(self.out / "output", "w") as output:
            self.launcher = subprocess.Popen(command, stdout=output, stderr=output)

    def output(self) -> str:
        return (self.out / "output").read_text()

    def command(self, *words: object, check: bool = True) -> str:
        done = subprocess.run(
            [SPARELINE, *words],
            env=os.environ | self.access,
            capture_output=True,
            text=True,
            timeout=60,
        )
        assert done.returncode == 0 or not check, done.stdout + done.stderr
        return done.stdout

    def status(self) -> dict:
        text = self.command("status", "--json", check=False)
        return json.loads(text) if text else {}

    def until(self, what: str, condition: Callable[[], object]):
        deadline = time.monotonic() + PATIENCE_S
        while not (result := condition()):
            assert self.launcher.poll() is None, f"the run ended before {what}:\n{self.output()}"
            assert time.monotonic() < deadline, f"waited in vain until {what}:\n{self.output()}"
            time.sleep(0.1)
        return result

    def events(self, kind: str, node: str = "*") -> list[dict]:
        files = sorted(self.dir.glob(f"history/{node}.jsonl"))
        return [event for file in files for event in lines(file) if event["event"] == kind]

    def commits(self) -> dict[int, list[int]]:
        return {event["step"]: event["groups"] for event in self.events("committed", "c*")}

    def skipped(self) -> dict[tuple[int, int], str]:
        """Why each batch was skipped, by its group and its number."""
        return {(it["group"], it["batch"]): it["why"] for it in self.events("skipped", "c*")}

    def train(self, groups: int, steps: int = 5) -> None:
        """Waits for this many more commits with exactly this many groups."""
        known = max(self.commits(), default=0)

        def have_come() -> bool:
            new = [listed for step, listed in self.commits().items() if step > known]
            return sum(len(listed) == groups for listed in new) >= steps

        self.until(f"{groups} groups had trained", have_come)

    def holder(self, group: int, rank: int = 0) -> str:
        def find() -> str | None:
            slot = {"group": group, "rank": rank}
            hosts = self.status().get("hosts", [])
            return next((host["name"] for host in hosts if host["slot"] == slot), None)

        return self.until(f"g{group}r{rank} was filled", find)

    def leader(self) -> str:
        return self.until("there was a leader", lambda: self.status().get("leader"))

    def pids(self) -> dict[str, int]:
        nodes = json.loads((self.dir / "nodes.json").read_text())
        return {node["name"]: node["pid"] for node in nodes if node["pid"] is not None}

    def send(self, number: signal.Signals, *names: str) -> None:
        pids = self.pids()
        for name in names:
            os.kill(pids[name], number)

    def black_out(self) -> None:
        """Kills every process at once. The launcher takes the others with it."""
        pids = self.pids().values()
        self.close()
        while any(_is_running(pid) for pid in pids):
            time.sleep(0.05)

    def stop(self) -> None:
        self.launcher.send_signal(signal.SIGINT)
        self.finish(130)

    def finish(self, code: int = 0) -> None:
        assert self.launcher.wait(PATIENCE_S) == code, self.output()

    def log(self) -> list[list[int]]:
        return [line["groups"] for line in lines(self.dir / "steps.jsonl")]

    def export(self) -> dict[str, Tensor]:
        file = self.out / "export.safetensors"
        self.command("checkpoint", "export", file, "--store", self.dir / "store")
        return load_file(file)

    def close(self) -> None:
        if self.launcher is not None:
            self.launcher.kill()
            self.launcher.wait()


class SecuredCluster(Cluster):
    """Nodes that are started one by one, with credentials, as on separate machines."""

    def __init__(self, out: Path) -> None:
        super().__init__(out)
        self.nodes: dict[str, subprocess.Popen] = {}
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        self.access = {"SPARELINE_COORDINATORS": f"c0={address}"}
        self.access["SPARELINE_CREDENTIALS"] = str(out / "keys")
        subprocess.run([SPARELINE, "credentials", out / "keys"], check=True, capture_output=True)
        (self.dir / "history").mkdir(parents=True)

    def deploy(self, hosts: int, script_options: str, **run: int) -> None:
        """`run` has the keys of the `[run]` table."""
        described = {"groups": run["groups"], "ranks": 1, "min_groups": 1}
        (self.dir / "run.json").write_text(json.dumps(described))
        options = [f"--store={self.dir / 'store'}", *(f"--set={k}={v}" for k, v in run.items())]
        self.launcher = self._spawn("c0", SPARELINE, "coordinator", *options)
        self.command("init")
        for index in range(hosts):
            self._spawn(f"h{index}", sys.executable, SCRIPT, self.out, *script_options.split())

    def _spawn(self, name: str, *command: object) -> subprocess.Popen:
        environment = os.environ | self.access | {"OMP_NUM_THREADS": "1"}
        environment |= {"SPARELINE_NAME": name, "SPARELINE_DOMAIN": name}
        environment["SPARELINE_DIR"] = str(self.dir / "nodes" / name)
        environment["SPARELINE_HISTORY"] = str(self.dir / f"history/{name}.jsonl")
        with open(self.out / "output", "a") as log:
            self.nodes[name] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        return self.nodes[name]

    def pids(self) -> dict[str, int]:
        return {name: node.pid for name, node in self.nodes.items()}

    def thread_names(self, node: str) -> set[str]:
        threads = Path(f"/proc/{self.nodes[node].pid}/task").glob("*/comm")
        return {thread.read_text().strip() for thread in threads}

    def stop(self) -> None:
        self.command("stop", "--wait")
        (self.dir / "steps.jsonl").write_text(self.command("log", "--json"))
        for node in self.nodes.values():
            if node is not self.launcher:
                assert node.wait(PATIENCE_S) in (0, -signal.SIGKILL), self.output()

    def close(self) -> None:
        for node in self.nodes.values():
            node.kill()
            node.wait()


def _is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False
