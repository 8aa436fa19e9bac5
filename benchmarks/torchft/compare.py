"""Measures Spareline against torchft at its default and its best settings, and prints a table."""

import argparse
import os
import random
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from importlib.metadata import version
from statistics import median

from job import Job
from replica import COMPUTE_S, Torchft, Workload

WINDOW_S = 6
FAULTS = 3

# The tightest timeouts that abort no healthy step. They fit this step time only, and the join
# timeout must stay above Gloo's, or the survivors of a fault split into rival quorums.
TUNED = Torchft(
    gloo_timeout_s=1,
    join_timeout_ms=2000,
    quorum_tick_ms=10,
    heartbeat_timeout_ms=500,
    quorum_retries=600,
)
# Room for large tensors, and the fastest of its ways to move state.
TUNED_FOR_BULK = replace(TUNED, gloo_timeout_s=2, join_timeout_ms=4000, transfer_chunks=8)


@dataclass(frozen=True)
class Figure:
    seconds: float
    remark: str = ""

    def __str__(self) -> str:
        return f"{self.seconds * 1000:,.1f} ms{self.remark}"


def stall(job: Job, step_s: float, fault: Callable[[], None]) -> Figure:
    """The survivors' longest gap between commits, less the usual one."""
    time.sleep(random.uniform(0, step_s))
    since = time.monotonic()
    fault()
    crashed = job.settle()
    return Figure(max(job.gaps(since)) - step_s, f" ({crashed} more crashed)" if crashed else "")


def many_groups(job: Job) -> Iterator[Figure]:
    step_s = job.step_s(WINDOW_S)
    yield Figure(step_s - COMPUTE_S)
    stalls = [stall(job, step_s, job.kill_one)]
    if stalls[0].seconds < 10:  # A minute-long timeout needs no repeating.
        stalls += [stall(job, step_s, job.kill_one) for _ in range(FAULTS - 1)]
    yield middle(stalls)


def large_gradient(job: Job) -> Iterator[Figure]:
    yield Figure(job.step_s(WINDOW_S))


def large_state(job: Job) -> Iterator[Figure]:
    step_s, stalls = job.step_s(WINDOW_S), []
    for _ in range(FAULTS):
        stalls.append(stall(job, step_s, job.add))
    yield middle(stalls)
    yield Figure(step_s)


def middle(figures: list[Figure]) -> Figure:
    return Figure(median(f.seconds for f in figures), max(f.remark for f in figures))


@dataclass(frozen=True)
class Experiment:
    workload: Workload
    #: The groups at the start. The others join during the experiment.
    present: int
    best: Torchft
    measure: Callable[[Job], Iterator[Figure]]
    #: For each figure, its title and the most that Spareline's may be, over torchft's better one.
    rows: dict[str, float | None]

    def run(self, tuning: Torchft | None) -> list[Figure | str]:
        figures: list[Figure | str] = []
        try:
            with Job(self.workload, tuning) as job:
                job.add(self.present)
                if job.settle():
                    raise TimeoutError("replicas crashed at the start")
                figures.extend(self.measure(job))
        except TimeoutError as error:
            figures += [str(error)] * (len(self.rows) - len(figures))
        print(tuning or "Spareline", *figures, sep=" | ", file=sys.stderr)
        return figures


EXPERIMENTS = {
    "groups": Experiment(
        Workload(groups=48),
        48,
        TUNED,
        many_groups,
        {"48 groups, tiny model: overhead a step": 0.2, "48 groups: stall on a kill": 0.1},
    ),
    "gradient": Experiment(
        Workload(groups=8, gradient_bytes=64 << 20),
        8,
        TUNED_FOR_BULK,
        large_gradient,
        {"8 groups, 64 MiB of gradients: a step": 1},
    ),
    "state": Experiment(
        Workload(groups=8, frozen_bytes=1 << 30),
        8 - FAULTS,
        TUNED_FOR_BULK,
        large_state,
        {"1 GiB of state: stall when a group joins": 0.25, "1 GiB of state: a step": None},
    ),
}


def verdict(ours: Figure | str, theirs: list[Figure | str], goal: float | None) -> list[str]:
    measured = [figure.seconds for figure in theirs if isinstance(figure, Figure)]
    if not isinstance(ours, Figure) or not measured:
        return ["", ""]
    ratio = ours.seconds / min(measured)
    return [f"{ratio:.2f}", f"≤ {goal}: {'met' if ratio <= goal else 'missed'}" if goal else ""]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=EXPERIMENTS, help="run one experiment")
    only = parser.parse_args().only
    os.environ.update(OMP_NUM_THREADS="1", GLOO_SOCKET_IFNAME="lo", RUST_LOG="error")

    table = [["", "Spareline", "torchft, default", "torchft, best", "Ratio", "Goal"], ["---"] * 6]
    for experiment in [EXPERIMENTS[only]] if only else EXPERIMENTS.values():
        columns = [experiment.run(tuning) for tuning in (None, Torchft(), experiment.best)]
        for (title, goal), ours, *theirs in zip(experiment.rows.items(), *columns, strict=True):
            table.append([title, str(ours), *map(str, theirs), *verdict(ours, theirs, goal)])
    for row in table:
        print("|", " | ".join(row), "|")
    packages = ", ".join(f"{name} {version(name)}" for name in ("torch", "torchft-nightly"))
    print(f"\n{os.cpu_count()} cores, {packages}")


if __name__ == "__main__":
    main()
