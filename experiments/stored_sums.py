"""Times live and replayed steps of a PyTorch run in each mode of `stored_sums`.

    python experiments/stored_sums.py runs/sums --modes off auto sync

The model's layers sleep, as an accelerator would compute. Each run trains, loses all of its
processes, and replays from step 0. It also reports when a sum was written, relative to its commit.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from itertools import pairwise
from pathlib import Path
from statistics import median

LAYERS = 32

parser = argparse.ArgumentParser()
parser.add_argument("dir", type=Path)
parser.add_argument("--modes", nargs="+", default=["off", "auto", "sync"])
parser.add_argument("--groups", type=int, default=4)
parser.add_argument("--mib", type=int, default=64, help="the size of the gradient")
parser.add_argument("--step-s", type=float, default=1.5)
parser.add_argument("--steps", type=int, default=14)
parser.add_argument("--host", action="store_true", help="be one of the run's hosts")
args = parser.parse_args()


def train() -> None:
    import torch

    import spareline

    torch.manual_seed(0)
    weights = torch.nn.ParameterList(torch.randn(args.mib * 2**18 // LAYERS) for _ in range(LAYERS))
    run = spareline.Run(weights, torch.optim.SGD(weights.parameters(), lr=0.1))
    for _ in run.batches(lambda batch_id: batch_id.batch):
        time.sleep(args.step_s / 3)
        loss = torch.zeros(())
        for weight in weights:
            loss = loss + weight.square().mean()
            loss.register_hook(lambda _: time.sleep(args.step_s * 2 / 3 / LAYERS))
        loss.backward()
        run.step(loss)


def events(kind: str) -> list[dict]:
    texts = (path.read_text() for path in args.dir.glob("history/*.jsonl"))
    lines = (line for text in texts for line in text.split("\n")[:-1] if line.endswith("}"))
    return [event for event in map(json.loads, lines) if event["event"] == kind]


def first_times(kind: str, after_t: float = 0) -> dict[int, float]:
    latest_first = sorted(events(kind), key=lambda event: -event["t"])
    return {event["step"]: event["t"] for event in latest_first if event["t"] > after_t}


def median_gap_ms(times: dict[int, float], last: int) -> float:
    return 1e3 * median(b - a for a, b in pairwise(times[step] for step in range(2, last + 1)))


def run_until(mode: str, step: int) -> None:
    """Kills the launcher once this step has committed, which takes every other process with it."""
    options = f"--groups {args.groups} --min-groups {args.groups} --checkpoint-every 0"
    command = [Path(sys.executable).with_name("spareline"), "run", "--dir", args.dir]
    command += [*options.split(), "--stored-sums", mode, __file__, *sys.argv[1:], "--host"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
        while step not in first_times("committed"):
            assert run.poll() is None, f"the run has ended; see {args.dir}/logs"
            time.sleep(0.2)
        run.kill()
    time.sleep(1)


def measure(mode: str) -> None:
    run_until(mode, args.steps)
    commits, restarted_t = first_times("committed"), time.time()
    written = {event["step"]: 0.0 for event in events("stored_sum")}
    for event in events("stored_sum"):
        written[event["step"]] = max(written[event["step"]], event["t"])
    in_time = sum(t < commits[step] for step, t in written.items() if step in commits)
    run_until(mode, max(commits) + 1)
    live_ms = median_gap_ms(commits, args.steps)
    replayed_ms = median_gap_ms(first_times("applied", restarted_t), args.steps)
    print(
        f"{mode}: a live step takes {live_ms:.0f} ms, and a replayed one {replayed_ms:.0f} ms; "
        f"{in_time} of {len(commits)} sums were written before their commit",
        flush=True,
    )
    shutil.rmtree(args.dir)


if args.host:
    train()
else:
    for mode in args.modes:
        measure(mode)
