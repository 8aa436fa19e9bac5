"""Runs all that needs a GPU, in under ten minutes. It needs one GPU with 80 GB, and no network.

Each part has its own time limit, and the others run even if it fails.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import pairwise
from math import dist, hypot
from pathlib import Path
from statistics import mean, median
from typing import Any

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
SPARELINE = Path(sys.executable).with_name("spareline")
#: So many steps of all groups must come before and after each fault.
STEADY_STEPS = 10
#: The kernels are not deterministic, so two runs of plain PyTorch would differ a little too.
WEIGHT_ERROR_MAX = 0.1


class Failure(Exception):
    pass


class Part:
    """What one part has started, and the time that it has left."""

    def __init__(self, folder: Path, device: str, limit_s: float) -> None:
        self.folder, self.device, self.run = folder, device, folder / "run"
        self._deadline = time.monotonic() + limit_s
        self._process: subprocess.Popen | None = None

    @contextmanager
    def running(self, *command: object) -> Iterator[subprocess.Popen]:
        with (self.folder / "output.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        self._process = process
        try:
            yield process
        finally:
            nodes = self.pids().values()
            # A `spareline run` takes its nodes with it.
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            freed_by = time.monotonic() + 10
            while any(map(holds_memory, nodes)) and time.monotonic() < freed_by:
                time.sleep(0.05)

    def spareline_run(self, options: str, *script: object):
        fixed = [f"--dir={self.run}", f"--python={sys.executable}", "--checkpoint-every=0"]
        return self.running(SPARELINE, "run", *fixed, *options.split(), *script)

    def until(self, what: str, condition: Callable[[], Any]) -> Any:
        while True:
            has_exited = self._process.poll() is not None
            if result := condition():
                return result
            if has_exited:
                raise Failure(f"the command exited with {self._process.returncode} before {what}")
            if time.monotonic() > self._deadline:
                raise Failure(f"the time ran out before {what}")
            time.sleep(0.1)

    def pids(self) -> dict[str, int]:
        listing = self.run / "nodes.json"
        nodes = json.loads(listing.read_text()) if listing.exists() else []
        return {node["name"]: node["pid"] for node in nodes}

    def status(self) -> dict:
        command = [SPARELINE, "status", "--json", "--config", self.run / "run.toml"]
        return json.loads(subprocess.run(command, capture_output=True, timeout=20).stdout or "{}")

    def events(self, kind: str, node: str = "c0", since: float = 0) -> list[dict]:
        events = (line for file in self.run.glob(f"history/{node}.jsonl") for line in lines(file))
        return [event for event in events if event["event"] == kind and event["t"] > since]

    def log(self) -> str:
        files = [self.folder / "output.log", *sorted(self.run.glob("logs/*"))]
        return "".join(f"--- {file.name}\n{file.read_text(errors='replace')}" for file in files)


def lines(file: Path) -> list[dict]:
    """The whole lines of a JSONL file that may be growing."""
    whole = file.read_text().split("\n")[:-1] if file.exists() else []
    return [json.loads(line) for line in whole if line.endswith("}")]


def holds_memory(pid: int) -> bool:
    """A killed process keeps its GPU memory until the last of its threads has gone."""
    try:
        is_zombie = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] == "Z"
        return not is_zombie or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def passes(part: Part) -> None:
    if part.device == "cuda":
        with part.running(sys.executable, HERE / "passes.py") as process:
            part.until("the passes were timed", lambda: process.poll() == 0)
        print(part.log())


def tests(part: Part) -> None:
    # The other files may import packages that only their own tests need.
    everything = sorted(REPOSITORY.glob("python/tests/test_*.py"))
    files = [f for f in everything if any(x in f.read_text() for x in ("NEEDS_GPU", "device"))]
    command = [
        sys.executable,
        "-m",
        "pytest",
        "-v",
        "--tb=short",
        "--continue-on-collection-errors",
    ]
    command += ["--numprocesses=5", "--dist=worksteal", f"--basetemp={part.folder / 'pytest'}"]
    with part.running(*command, "-k", f"{part.device} or int32", *files) as pytest:
        part.until("the tests had ended", lambda: pytest.poll() is not None)
    if pytest.returncode:
        raise Failure("some tests have failed")
    print(" ", part.log().splitlines()[-1].strip("= "))


def step(modes: list[str], part: Part) -> None:
    """Compares a Llama under Spareline with plain PyTorch, for each mode of stored sums."""
    script, results = HERE / "llama.py", part.folder / "results.jsonl"
    with part.running(sys.executable, script, "plain", part.device, results):
        [plain] = part.until("plain PyTorch had finished", lambda: lines(results))
    for mode in modes:
        results.unlink()
        shutil.rmtree(part.run, ignore_errors=True)
        options = f"--groups=1 --spares=0 --stored-sums={mode}"
        with part.spareline_run(options, script, "spareline", part.device, results):
            [ours] = part.until(f"stored sums {mode} had finished", lambda: lines(results))
            warnings = part.status().get("warnings")
        # The newest sum may still have been on its way.
        stored = {event["step"] for event in part.events("stored_sum", "*")}
        if mode != "off" and len(stored) < len(part.events("committed")) - 1:
            raise Failure("some steps have no stored sum; is the disk too small?")
        print(f"  stored sums {mode}:")
        for passes, steps_ms in ours["steps_ms"].items():
            ours_ms, plain_ms = mean(steps_ms), mean(plain["steps_ms"][passes])
            each = ", ".join(f"{ms:.0f}" for ms in steps_ms)
            print(f"    {ours_ms:.1f} ms against {plain_ms:.1f}: {ours_ms / plain_ms:.4f} ({each})")
        error = dist(ours["moved"], plain["moved"]) / hypot(*plain["moved"])
        print(f"    extra memory: {ours['peak_gradients'] - plain['peak_gradients']:.2f} gradients")
        print(f"    the weights differ from plain PyTorch's by {error:.1e} of how far they moved")
        print(f"    warnings: {warnings}")
        if not error < WEIGHT_ERROR_MAX:
            raise Failure("the weights are not those of plain PyTorch")


def faults(example: str, groups: int, ranks: int, part: Part) -> None:
    """Kills one host and pauses another. On a GPU all of their collectives go through NCCL."""
    script = [HERE / "one_gpu.py", REPOSITORY / "examples" / example, f"--device={part.device}"]
    options = f"--groups={groups} --hosts-per-group={ranks} --spares=2"
    with part.spareline_run(options, *script, "--steps=1000000"):
        try:
            strike(part, signal.SIGKILL, {"group": 0, "rank": 0}, groups)
            strike(part, signal.SIGSTOP, {"group": 1, "rank": ranks - 1}, groups)
        except Failure:
            for pid in (pid for name, pid in part.pids().items() if name.startswith("h")):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGUSR1)
            time.sleep(0.5)
            raise
    digests = defaultdict(set)
    for event in part.events("applied", "h*") + part.events("resynced", "h*"):
        digests[event["step"], event["rank"]].add(event["digest"])
    if any(len(found) > 1 for found in digests.values()):
        raise Failure("the replicas' weights differ")
    print(f"  the replicas were identical in all {len(digests) // ranks} steps")


def strike(part: Part, how: signal.Signals, slot: dict, groups: int) -> None:
    def steady_steps(since: float) -> list[float] | None:
        times: list[float] = []
        for commit in part.events("committed", since=since):
            times = [*times, commit["t"]] if len(commit["groups"]) == groups else []
        return times if len(times) > STEADY_STEPS else None

    steady = part.until("all groups trained", partial(steady_steps, time.time()))
    step_s = median(b - a for a, b in pairwise(steady))
    hosts = part.until("the status came", lambda: part.status().get("hosts"))
    victim = next(host["name"] for host in hosts if host["slot"] == slot)
    others = [h["name"] for h in hosts if h["slot"] and h["slot"]["group"] != slot["group"]]
    pids, struck_at = part.pids(), time.time()
    os.kill(pids[victim], how)
    resyncs = part.until("a host had resynced", lambda: part.events("resynced", "h*", struck_at))
    back_at = part.until("all groups were back", partial(steady_steps, resyncs[0]["t"]))[0]
    times = [commit["t"] for commit in part.events("committed", since=steady[0])]
    stall_s = max(b - a for a, b in pairwise(times) if b > struck_at) - step_s
    evicted = [event.get("host") for event in part.events("fenced", since=struck_at)]
    print(
        f"  {how.name} of {victim}: steps of {step_s * 1000:.0f} ms, stall {stall_s:.2f} s, "
        f"all groups back after {back_at - struck_at:.1f} s, evicted {evicted}"
    )
    if restarted := [name for name in others if part.pids()[name] != pids[name]]:
        raise Failure(f"healthy hosts of other groups were restarted: {restarted}")
    if how == signal.SIGSTOP:
        with suppress(ProcessLookupError):
            os.kill(pids[victim], signal.SIGCONT)
        part.until("training went on beside the woken host", partial(steady_steps, time.time()))


#: Each part, and its time limit in seconds.
PARTS = {
    "tests": (tests, 140),
    "passes": (passes, 40),
    "step": (partial(step, ["off", "auto"]), 230),
    "faults": (partial(faults, "gpt.py", 3, 1), 70),
    "fsdp-faults": (partial(faults, "gpt_fsdp.py", 2, 2), 80),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "parts", nargs="*", metavar="PART[=SECONDS]", default=PARTS, help=", ".join(PARTS)
    )
    parser.add_argument("--device", choices=["cuda", "cpu"], default="cuda")
    parser.add_argument("--logs", type=Path, help="a folder for each part's whole log")
    args = parser.parse_args()
    chosen = dict(each.partition("=")[::2] for each in args.parts)
    if unknown := chosen.keys() - PARTS.keys():
        parser.error(f"there is no part called {unknown.pop()}")
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    failed = []
    for name, seconds in chosen.items():
        (function, limit_s), began = PARTS[name], time.monotonic()
        print(f"{name}:")
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            part = Part(Path(folder), args.device, float(seconds or limit_s))
            try:
                function(part)
            except Exception as error:
                failed.append(name)
                print(f"{part.log()[-2000:]}\n  FAILED: {error!r}")
            if args.logs:
                args.logs.mkdir(parents=True, exist_ok=True)
                (args.logs / f"{name}.log").write_text(part.log())
        print(f"  ({time.monotonic() - began:.0f} s)")
    sys.exit(f"failed: {', '.join(failed)}" if failed else None)


if __name__ == "__main__":
    main()
