"""Splits what each fault has cost a run of Spareline's into its parts."""

import re
from collections.abc import Sequence
from datetime import datetime
from itertools import pairwise
from statistics import mean, median
from typing import NamedTuple

from job import Job
from workload import WARMUP_STEPS


class Cost(NamedTuple):
    #: From the fault until the log has the eviction.
    noticed_s: float
    #: From then until another host has the slot, if one gets it.
    replaced_s: float
    #: From then until its holder has the state, if it needs that.
    resync_s: float
    #: How much longer than usual the step of the eviction takes.
    eviction_stall_s: float
    #: The same for all steps after it, up to the first with the group's batch.
    return_stall_s: float
    batches: float

    def __str__(self) -> str:
        times = (f"{name[:-2]} {s * 1000:.0f}" for name, s in list(self._asdict().items())[:-1])
        return f"{', '.join(times).replace('_', ' ')} ms; {self.batches:.2g} batches"


def step_times(job: Job) -> dict[int, float]:
    pairs = pairwise(_commits(job))
    return {b["step"]: b["t"] - a["t"] for a, b in pairs if a["step"] >= WARMUP_STEPS}


def cost_of(job: Job, host: str, struck_at: float, until: float) -> Cost | None:
    """`None` unless the host was evicted between these times, and its group came back."""
    evictions = _logged(job, f'a host failed host="{host}" slot=g(\\d+)r0 .*fenced=true')
    evicted_at, group = next((it for it in evictions if struck_at < it[0] < until), (None, 0))
    if evicted_at is None:
        return None
    commits = [e for e in _commits(job) if e["t"] > evicted_at]
    if (back := next((e for e in commits if group in e["groups"]), None)) is None:
        return None
    moves = _logged(job, f"a host took a slot .* slot=g({group})r0")
    moved_at = next((t for t, _ in moves if evicted_at <= t < back["t"]), evicted_at)
    resyncs = (e["t"] for e in job.history("resynced") if e["group"] == group)
    resynced_at = next((t for t in resyncs if moved_at < t < back["t"]), moved_at)
    times, first = step_times(job), commits[0]["step"]
    stalls = [times[step] - median(times.values()) for step in range(first, back["step"] + 1)]
    waits = (b - a for a, b in pairwise([struck_at, evicted_at, moved_at, resynced_at]))
    return Cost(*waits, stalls[0], sum(stalls[1:]), back["step"] - first)


def mean_cost(costs: Sequence[Cost | None]) -> str:
    known = [cost for cost in costs if cost is not None]
    average = f": {Cost(*map(mean, zip(*known, strict=True)))}" if known else ""
    return f"{len(known)} of {len(costs)} evicted a group{average}"


def _commits(job: Job) -> list[dict]:
    """Each as the first coordinator has recorded it."""
    first = {e["step"]: e for e in reversed(job.history("committed"))}
    return [first[step] for step in sorted(first)]


def _logged(job: Job, pattern: str) -> list[tuple[float, int]]:
    """The time of each such line of the coordinators', and the number that the pattern captures."""
    text = "".join(log.read_text() for log in job.folder.glob("c?.log"))
    found = re.findall(f"^(\\S+) +\\w+ {pattern}", text, re.MULTILINE)
    return sorted((datetime.fromisoformat(at).timestamp(), int(number)) for at, number in found)
