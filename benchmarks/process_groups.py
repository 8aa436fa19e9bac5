"""What a kill costs with proxy and with native process groups, under FSDP2 on Gloo.

For each kill it prints the time of a step, the longest gap between two commits, and the time until
a step commits with all groups again. The two modes take turns. For 48 groups, on 32 cores:

    python benchmarks/process_groups.py --groups 48 --runs 1 --steps 8
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

SCRIPT = Path(__file__).parents[1] / "examples/mesh.py"

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--groups", type=int, default=2)
parser.add_argument("--ranks", type=int, default=2)
parser.add_argument("--runs", type=int, default=3)
parser.add_argument("--steps", type=int, default=20, help="that are timed before each kill")
parser.add_argument("--modes", nargs="+", default=["proxy", "native"], choices=["proxy", "native"])
parser.add_argument("--limit-s", type=float, default=300, help="for each run")
args = parser.parse_args()


class Measurement:
    def __init__(self, folder: Path, launcher: subprocess.Popen) -> None:
        self._folder, self._launcher = folder, launcher
        self._began = time.time()

    def take(self) -> str:
        self._wait_until("all groups train", lambda: self._commits(self._began, args.groups))
        started_at = self._commits(self._began, args.groups)[0]
        self._wait_until("the next processes are ready", self._are_successors_idle)
        ready_at = time.time()
        self._wait_until(
            "the steps are timed", lambda: len(self._commits(ready_at, args.groups)) > args.steps
        )
        victim, before, killed_at = self._last_rank(), self._commits(ready_at), time.time()
        os.kill(victim, signal.SIGKILL)
        # A step that all had computed may still commit.
        self._wait_until("the group is out", lambda: self._without_last_group(killed_at))
        out_at = self._without_last_group(killed_at)[0]
        self._wait_until("the group is back", lambda: self._commits(out_at, args.groups))
        back_at = self._commits(out_at, args.groups)[0]

        step_s = statistics.median(b - a for a, b in pairwise(before))
        during = (it for it in self._commits() if before[-1] <= it <= back_at)
        gap_s = max(b - a for a, b in pairwise(during))
        later = (it for it in self._events("committed") if killed_at < it["t"] <= back_at)
        return (
            f"started in {started_at - self._began:.0f} s, step {step_s * 1000:.0f} ms, "
            f"gap {gap_s:.2f} s, all groups after {back_at - killed_at:.1f} s, "
            f"{sum(args.groups - len(it['groups']) for it in later)} batches lost"
        )

    def _events(self, kind: str) -> list[dict]:
        files = self._folder.glob("history/c0.jsonl")
        lines = (line for file in files for line in file.read_text().split("\n")[:-1])
        return [it for it in map(json.loads, lines) if it["event"] == kind]

    def _commits(self, since: float = 0, groups: int | None = None) -> list[float]:
        later = (it for it in self._events("committed") if it["t"] > since)
        return [it["t"] for it in later if groups in (None, len(it["groups"]))]

    def _without_last_group(self, since: float) -> list[float]:
        later = (it for it in self._events("committed") if it["t"] > since)
        return [it["t"] for it in later if args.groups - 1 not in it["groups"]]

    def _pids(self) -> dict[str, int]:
        nodes = json.loads((self._folder / "nodes.json").read_text())
        return {it["name"]: it["pid"] for it in nodes}

    def _last_rank(self) -> int:
        command = ["spareline", "status", "--json", "--config", self._folder / "run.toml"]
        slot = {"group": args.groups - 1, "rank": args.ranks - 1}
        hosts = json.loads(subprocess.check_output(command))["hosts"]
        return self._pids()[next(it["name"] for it in hosts if it["slot"] == slot)]

    def _are_successors_idle(self) -> bool:
        """Those of native ranks import PyTorch beside the first steps, which slows those."""
        waiting = children(self._launcher.pid) - set(self._pids().values())
        before = list(map(processor_time, waiting))
        time.sleep(1)
        return before == list(map(processor_time, waiting))

    def _wait_until(self, what: str, condition: Callable[[], object]) -> None:
        while not condition():
            if self._launcher.poll() is not None or time.time() > self._began + args.limit_s:
                raise TimeoutError(f"waited in vain until {what}")
            time.sleep(0.2)


def children(pid: int) -> set[int]:
    found: set[int] = set()
    for file in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            found.update(map(int, file.read_text().split()))
    return found


def processor_time(pid: int) -> list[str]:
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return []


def measure(mode: str, folder: Path) -> str:
    shape = f"--groups {args.groups} --hosts-per-group {args.ranks} --spares 1 --coordinators 1"
    script = [SCRIPT, "--layout=fsdp", "--steps=1000000"]
    command = ["spareline", "run", "--dir", folder / "run", *shape.split(), *script]
    environment = os.environ | {"SPARELINE_PROCESS_GROUPS": mode}
    with (
        open(folder / "output", "w") as output,
        subprocess.Popen(command, env=environment, stdout=output, stderr=output) as launcher,
    ):
        try:
            return Measurement(folder / "run", launcher).take()
        except TimeoutError as error:
            print(*(folder / "output").read_text().splitlines()[-20:], sep="\n", file=sys.stderr)
            return str(error)
        finally:
            launcher.kill()  # It takes the others with it.


for _ in range(args.runs):
    for mode in args.modes:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
            print(f"{mode}: {measure(mode, Path(name))}", flush=True)
