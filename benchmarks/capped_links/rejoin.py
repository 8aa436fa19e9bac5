"""Compares the ways in which a returning group gets the state: by a transfer, or in chunks.

For each kill it prints the time to full strength, and how long the group's return held up the
others. That is the time by which the steps from the eviction on were longer than the median step.
"""

import argparse
import random
import time
from itertools import pairwise
from pathlib import Path
from statistics import median

from job import Job, Settings
from network import isolate, network
from workload import WARMUP_STEPS, Shape

SHAPES = {
    "fast": Shape(groups=4, gradient_mib=16, compute_s=1, gbit=10),
    "even": Shape(groups=4, gradient_mib=32, compute_s=1, gbit=2),
    "tight": Shape(groups=4, gradient_mib=32, compute_s=0.3, gbit=1),
    "frozen": Shape(groups=4, gradient_mib=4, frozen_mib=256, compute_s=0.5, gbit=0.5),
}
WAYS = {
    "transfer": {"transfers": True},
    "meet, then chunks": {},
    # Any cap on a resync's rate has this effect, even one that no link reaches.
    "chunks, then meet": {"run_keys": ("resync_mbit=1000000",)},
}
STEPS_PER_KILL = 25


def measure(scratch: Path, shape: Shape, way: dict, seed: int) -> str:
    dice, kills = random.Random(seed), []
    steps = WARMUP_STEPS + 3 + 3 * STEPS_PER_KILL
    with Job(scratch, Settings("spareline", shape, steps, save_every=0, spares=3, **way)) as job:
        for nth, victim in enumerate(dice.sample(range(shape.groups), 3)):
            job.wait_for_step(WARMUP_STEPS + 3 + nth * STEPS_PER_KILL)
            time.sleep(dice.uniform(0.05, 0.9) * shape.compute_s)
            job.kill(f"g{victim}r0")
            kills.append((time.time(), victim))
        job.finish()
        commits = list({e["step"]: e for e in reversed(job.history("committed"))}.values())[::-1]
        ways = ["transfer" if e["is_transfer"] else "chunks" for e in job.history("resynced")]
    gaps = {b["step"]: b["t"] - a["t"] for a, b in pairwise(commits)}
    usual, figures = median(gaps.values()), []
    for killed_at, victim in kills:
        left = next(e for e in commits if e["t"] > killed_at and victim not in e["groups"])
        back = next(e for e in commits if e["t"] > left["t"] and victim in e["groups"])
        stall = sum(gaps[step + 1] - usual for step in range(left["step"], back["step"]))
        figures.append(f"{back['t'] - killed_at:.1f} s, stall {stall:.2f} s")
    return f"step {usual:.2f} s; {'; '.join(figures)}; by {', '.join(ways)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=SHAPES)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    scratch = isolate()
    for shape in map(SHAPES.get, args.shapes):
        with network(shape.groups + 3, shape.ranks, shape.gbit):
            for name, way in WAYS.items():
                print(f"{shape}, {name}: {measure(scratch, shape, way, args.seed)}")


if __name__ == "__main__":
    main()
