"""Measures the share of plain DDP's fault-free throughput that each system keeps under kills.

It also times the steps that Spareline replays after a blackout.
"""

import argparse
import random
import time
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from statistics import median

from costs import cost_of, mean_cost
from job import Job, Settings
from network import isolate, network
from steps import measure
from workload import WARMUP_STEPS, Shape

SHAPE = Shape(groups=8, gradient_mib=64, compute_s=1.5, gbit=2)
PARTS = ("spareline", "torchft", "torchrun", "replay")


def fastest_plain(scratch: Path, sizes_mib: list[int]) -> tuple[Shape, float]:
    """The shape with DDP's best buckets, and the seconds of its step without faults."""
    seconds = {}
    for mib in sizes_mib:
        shape = replace(SHAPE, bucket_mib=mib)
        timing = measure(scratch, Settings("plain", shape, WARMUP_STEPS + 6))
        print(f"plain DDP with buckets of {mib} MiB: {timing}")
        seconds[shape] = min(timing.step_s, timing.median_s)
    best = min(seconds, key=seconds.get)
    return best, seconds[best]


def under_kills(scratch: Path, settings: Settings, plain_s: float, args: argparse.Namespace) -> str:
    """The seed gives each system the same victims, at the same points of the same steps."""
    dice, groups = random.Random(args.seed), settings.shape.groups
    kills = {}
    with Job(scratch, settings) as job:
        for nth, victim in enumerate(dice.sample(range(groups), args.kills)):
            job.wait_for_step(WARMUP_STEPS + nth * args.every + dice.randint(1, args.every // 2))
            time.sleep(dice.uniform(0.05, 0.9) * settings.shape.compute_s)
            kills[f"g{victim}r0"] = time.time()
            job.kill(f"g{victim}r0")
            (job.folder / f"g{groups + nth}r0.join").touch()
        job.finish()
        ends = sorted({e["step"]: e["t"] for e in reversed(job.events("step"))}.items())
        gaps = [b - a for (step, a), (_, b) in pairwise(ends) if step >= WARMUP_STEPS]
        longest = ", ".join(f"{gap:.2f}" for gap in sorted(gaps, reverse=True)[: args.kills])
        missing = sum(groups - len(present) for present in job.groups_by_step().values())
        step_s = job.seconds_per_step()
        costs = [cost_of(job, *kill, time.time()) for kill in kills.items()]
        return (
            f"{plain_s / step_s:.1%} ({step_s:.3f} s); median step {median(gaps):.3f} s, "
            f"longest {longest} s; {missing} batches left out"
        ) + f"\n  {mean_cost(costs)}" * (settings.system == "spareline")


def replay(scratch: Path, shape: Shape, plain_s: float) -> str:
    """Kills every process 12 steps after a checkpoint. No gradient can be computed again."""
    saved, last = 15, 27
    with Job(scratch, Settings("spareline", replace(shape, is_noisy=True), last + 2, saved)) as job:
        job.wait_for_step(last)
        time.sleep(shape.compute_s / 2)
        job.kill_all()
        before, blackout_at = job.history("applied"), time.time()
        job.start()
        job.finish()
        after = [event for event in job.history("applied") if event["t"] > blackout_at]
    if len({(event["step"], event["digest"]) for event in before + after}) != last + 2:
        raise AssertionError("a replayed step has given other weights than it first did")
    ends = {event["step"]: event["t"] for event in after}
    replayed_s = (ends[last] - ends[min(ends)]) / (last - min(ends))
    return (
        f"steps {min(ends)} to {last} took {replayed_s:.3f} s each, {replayed_s / plain_s:.2f} of "
        f"a live one; the next was applied {ends[last + 1] - blackout_at:.1f} s after the blackout"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--kills", type=int, choices=range(1, SHAPE.groups + 1), default=3)
    parser.add_argument("--every", type=int, default=20, help="steps for each kill")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--buckets", type=int, nargs="+", default=[1, 4, 8], help="DDP's, in MiB")
    parser.add_argument(
        "--gloo-timeouts", type=float, nargs="+", default=[0.75], help="for torchft"
    )
    parser.add_argument("--dcp-every", type=int, nargs="+", default=[4], help="for torchrun")
    args = parser.parse_args()
    scratch = isolate()
    base = Settings("spareline", SHAPE, WARMUP_STEPS + args.kills * args.every, spares=args.kills)
    contenders = {"spareline": base}
    for seconds in args.gloo_timeouts:
        name = f"torchft with a Gloo timeout of {seconds:g} s"
        contenders[name] = replace(base, system="torchft", gloo_timeout_s=seconds)
    for steps in args.dcp_every:
        name = f"torchrun with a save every {steps} steps"
        contenders[name] = replace(base, system="torchrun", save_every=steps)

    with network(SHAPE.groups + args.kills, SHAPE.ranks, SHAPE.gbit):
        print(SHAPE)
        shape, plain_s = fastest_plain(scratch, args.buckets)
        for name, settings in contenders.items():
            if settings.system in args.parts:
                try:
                    outcome = under_kills(scratch, replace(settings, shape=shape), plain_s, args)
                except TimeoutError as error:
                    outcome = f"stalled: {error}"
                print(f"{name}: {outcome}")
        if "replay" in args.parts:
            print("replay:", replay(scratch, SHAPE, plain_s))


if __name__ == "__main__":
    main()
