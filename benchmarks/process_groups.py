"""What a kill costs with proxy and with native process groups, under FSDP2 on Gloo.

For each kill it prints the longest gap between two commits, and the time until a step commits with
all groups again. The two modes take turns.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

SCRIPT = Path(__file__).parents[1] / "examples/mesh.py"
PATIENCE_S = 300

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--groups", type=int, default=2)
parser.add_argument("--ranks", type=int, default=2)
parser.add_argument("--runs", type=int, default=3)
parser.add_argument("--wait-s", type=float, default=10, help="of training before each kill")
args = parser.parse_args()


def events(folder: Path, node: str, kind: str) -> list[dict]:
    files = folder.glob(f"history/{node}.jsonl")
    lines = (line for file in files for line in file.read_text().split("\n")[:-1])
    return [it for it in map(json.loads, lines) if it["event"] == kind]


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, "the run does not go on"
        time.sleep(0.2)


def measure(mode: str, folder: Path) -> str:
    def commits(since: float = 0, groups: int | None = None) -> list[float]:
        later = (it for it in events(folder, "c0", "committed") if it["t"] > since)
        return [it["t"] for it in later if groups in (None, len(it["groups"]))]

    shape = f"--groups {args.groups} --hosts-per-group {args.ranks} --spares 1 --coordinators 1"
    script = [SCRIPT, "--layout=fsdp", "--steps=1000000"]
    command = ["spareline", "run", "--dir", folder, *shape.split(), *script]
    environment = os.environ | {"SPARELINE_PROCESS_GROUPS": mode}
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(command, env=environment, **quiet) as launcher:
        try:
            wait_until(lambda: len(commits(groups=args.groups)) >= 30)
            time.sleep(args.wait_s)
            nodes = json.loads((folder / "nodes.json").read_text())
            last = {"group": args.groups - 1, "rank": args.ranks - 1}.items()
            starts = {it["name"]: events(folder, it["name"], "restored") for it in nodes}
            victim = next(n for n in nodes if any(last <= it.items() for it in starts[n["name"]]))
            before, killed_at = commits(), time.time()
            os.kill(victim["pid"], signal.SIGKILL)
            wait_until(lambda: commits(killed_at, args.groups - 1))
            out_at = commits(killed_at, args.groups - 1)[0]
            wait_until(lambda: commits(out_at, args.groups))
        finally:
            launcher.kill()
    back_at = commits(out_at, args.groups)[0]
    gap_s = max(b - a for a, b in pairwise(it for it in commits() if before[-1] <= it <= back_at))
    step_ms = (before[-1] - before[-21]) / 20 * 1000
    return f"step {step_ms:.0f} ms, gap {gap_s:.2f} s, all groups after {back_at - killed_at:.1f} s"


for _ in range(args.runs):
    for mode in "proxy", "native":
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
            print(f"{mode}: {measure(mode, Path(name, 'run'))}", flush=True)
