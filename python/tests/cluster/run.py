"""`spareline run` as a test sees it: from outside, by its command line and its record."""

import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from .processes import SPARELINE, is_running

if TYPE_CHECKING:
    from torch import Tensor

SCRIPT = Path(__file__).parents[1] / "script.py"
# Only a bound on a failing test. Several interpreters importing torch on two cores take a while.
PATIENCE_S = 180


def lines(path: Path) -> list:
    """The whole lines of a JSONL file that may be growing."""
    whole = path.read_text().split("\n")[:-1]
    return [json.loads(line) for line in whole if line.endswith(("}", "]"))]


def count_hosts(options: str) -> int:
    """How many workers `spareline run` starts with these options."""
    given = {
        k: int(v) for k, v in re.findall(r"--(groups|hosts-per-group|spares)[ =](\d+)", options)
    }
    slots = given.get("groups", 2) * given.get("hosts-per-group", 1)
    return slots + given.get("spares", int(slots == 1))


class Cluster:
    #: Is told the number of workers before each launch.
    make_room: Callable[[int], None] = staticmethod(lambda hosts: None)

    def __init__(self, out: Path, folder: str = "run") -> None:
        self.out = out
        self.dir = out / folder
        self.launcher: subprocess.Popen | None = None
        #: What precedes `spareline run`.
        self.prefix: list = []
        #: How an operator's command finds the run.
        self.access = {"SPARELINE_CONFIG": str(self.dir / "run.toml")}

    def start(self, options: str, script_options: str = "") -> None:
        self.launch(options, SCRIPT, self.out, *script_options.split())

    def launch(self, options: str, *script: object) -> None:
        """A new run may train with one group, unless `options` say otherwise."""
        if not (re.search("min.groups", options) or (self.dir / "run.toml").exists()):
            options = f"--min-groups 1 {options}"
        self.make_room(count_hosts(options))
        command = [*self.prefix, SPARELINE, "run", "--dir", self.dir, *options.split(), *script]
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
        while any(is_running(pid) for pid in pids):
            time.sleep(0.05)

    def stop(self) -> None:
        self.launcher.send_signal(signal.SIGINT)
        self.finish(130)

    def finish(self, code: int = 0) -> None:
        assert self.launcher.wait(PATIENCE_S) == code, self.output()

    def log(self) -> list[list[int]]:
        return [line["groups"] for line in lines(self.dir / "steps.jsonl")]

    def export(self) -> "dict[str, Tensor]":
        # Tests with simulated hosts do without PyTorch.
        from safetensors.torch import load_file

        file = self.out / "export.safetensors"
        self.command("checkpoint", "export", file, "--store", self.dir / "store")
        return load_file(file)

    def close(self) -> None:
        if self.launcher is not None:
            self.launcher.kill()
            self.launcher.wait()
