"""Measures the share of plain DDP's throughput that is left with a fault in every few steps.

Half of the faults are kills, after which the process starts again, and half are pauses. Most strike
the same two machines, whether those have a slot or not. The floor is what an ideal system keeps.
"""

import argparse
import random
import signal
import threading
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

from costs import cost_of, mean_cost, step_times
from job import Job, Settings
from network import isolate, network
from steps import measure
from workload import WARMUP_STEPS, Shape

SHAPE = Shape(groups=5, gradient_mib=16, compute_s=0.38, gbit=5, bucket_mib=4)
SPARES = 2
BAD_MACHINES, BAD_SHARE = 2, 0.75
PAUSE_S = 0.3, 3.0
#: The leader has learnt its short timeouts by then.
CALM_STEPS = WARMUP_STEPS + 4


class Fault(NamedTuple):
    #: It strikes this long after the end of that step.
    after_step: int
    delay_s: float
    machine: int
    #: 0 for a kill.
    pause_s: float


def draw_faults(count: int, every: int, shape: Shape, seed: int) -> list[Fault]:
    dice, faults = random.Random(seed), []
    bad = dice.sample(range(shape.groups), BAD_MACHINES)
    others = [it for it in range(shape.groups + SPARES) if it not in bad]
    for nth in range(count):
        step = CALM_STEPS + nth * every + dice.randrange(every // 2 + 1)
        machine = dice.choice(bad if dice.random() < BAD_SHARE else others)
        pause_s = dice.choice([0, dice.uniform(*PAUSE_S)])
        faults.append(Fault(step, dice.uniform(0, shape.compute_s), machine, pause_s))
    return faults


def ideal_share(
    faults: list[Fault], steps: int, shape: Shape, step_s: float, start_s: float, trial_steps: int
) -> float:
    """What a system keeps that has no overhead, never waits, and knows of each fault at once.

    It loses the batch in flight. The slot goes to the idle machine with the fewest faults, which
    gets the state at the link's speed, joins with the next step, and trains after its trial.
    """
    copy_s = 3 * shape.gradient_mib * 2**20 * 8 / (shape.gbit * 1e9)
    holders = dict(enumerate(range(shape.groups)))
    up_at = [0.0] * (shape.groups + SPARES)
    counts: Counter[int] = Counter()
    lost: set[tuple[int, int]] = set()
    for after_step, delay_s, machine, pause_s in faults:
        now = after_step * step_s + delay_s
        counts[machine] += 1
        up_at[machine] = max(now, up_at[machine]) + pause_s if pause_s else now + start_s
        if (group := holders.pop(machine, None)) is None:
            continue
        idle = (it for it in range(len(up_at)) if it not in holders)
        ready_at, _, heir = min((max(now, up_at[it]), counts[it], it) for it in idle)
        holders[heir] = group
        last_missed = int((ready_at + copy_s) / step_s) + 1 + trial_steps
        lost |= {(group, step) for step in range(after_step + 1, min(last_missed, steps) + 1)}
    return 1 - len(lost) / (shape.groups * (steps - WARMUP_STEPS))


class FlakyJob(Job):
    def strike(self, fault: Fault) -> None:
        process = self._processes[f"g{fault.machine}r0"]
        if fault.pause_s:
            process.send_signal(signal.SIGSTOP)
            threading.Timer(fault.pause_s, process.send_signal, [signal.SIGCONT]).start()
        else:
            process.kill()
            process.wait()
            self._start_host(fault.machine, 0)


def under_faults(scratch: Path, settings: Settings, faults: list[Fault], plain_s: float) -> str:
    shape, struck_at = settings.shape, []
    with FlakyJob(scratch, settings) as job:
        began_at = time.monotonic()
        job.wait_for_step(1)
        start_s = time.monotonic() - began_at - plain_s
        for fault in faults:
            job.wait_for_step(fault.after_step)
            time.sleep(fault.delay_s)
            struck_at.append(time.time())
            job.strike(fault)
        job.finish()
        times, kills, pauses = step_times(job).values(), [], []
        missing = sum(shape.groups - len(present) for present in job.groups_by_step().values())
        for fault, span in zip(faults, pairwise([*struck_at, time.time()]), strict=True):
            (pauses if fault.pause_s else kills).append(cost_of(job, f"g{fault.machine}r0", *span))
    left_out = missing / (shape.groups * len(times))
    floors = [ideal_share(faults, settings.steps, shape, plain_s, start_s, it) for it in (0, 1)]
    return (
        f"{plain_s / mean(times) * (1 - left_out):.1%} of plain DDP; "
        f"the floor is {floors[0]:.1%}, and {floors[1]:.1%} with a trial after each return\n"
        f"  lost: {left_out:.1%} in batches, {1 - median(times) / mean(times):.1%} in stalls, "
        f"{1 - plain_s / median(times):.1%} in the median step\n"
        f"  kills: {mean_cost(kills)}\n  pauses: {mean_cost(pauses)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", type=int, default=16)
    parser.add_argument("--every", type=int, default=7, help="steps for each fault")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    args = parser.parse_args()
    scratch = isolate()
    steps = CALM_STEPS + args.faults * args.every
    keys = (f"min_groups={SHAPE.groups // 2 + 1}",)
    settings = Settings("spareline", SHAPE, steps, spares=SPARES, run_keys=keys)
    with network(SHAPE.groups + SPARES, SHAPE.ranks, SHAPE.gbit):
        plain = measure(scratch, Settings("plain", SHAPE, WARMUP_STEPS + 8))
        plain_s = min(plain.step_s, plain.median_s)
        print(f"{SHAPE}: plain DDP takes {plain_s:.3f} s")
        for seed in args.seeds:
            faults = draw_faults(args.faults, args.every, SHAPE, seed)
            print(f"seed {seed}: {under_faults(scratch, settings, faults, plain_s)}")


if __name__ == "__main__":
    main()
