"""Step 0 of a stored run whose origin does not say what the run takes from it.

No new run is such a one. It took the whole state, but counted its updates from 1, and began the
schedule or the data anew wherever they would not have lasted. A restore that finds no checkpoint
must put the very same state together again, so nothing here may change.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

from torch.optim.lr_scheduler import (
    CosineAnnealingLR,
    LambdaLR,
    LinearLR,
    OneCycleLR,
    PolynomialLR,
    SequentialLR,
)

from spareline.data.batch import BatchId
from spareline.data.continuation import EarlierData, begin_after
from spareline.data.loader import BatchLoader
from spareline.data.resume_points import ResumePoints
from spareline.data.source import Source
from spareline.data.stream_source import StreamSource
from spareline.heuristics import Check
from spareline.pytorch import torch_compat
from spareline.state.inheritance import Heir, Inheritance
from spareline.state.schedules import has_state, values_at
from spareline.state.state import State


def take_schedule(inheritance: Inheritance, state: State, heir: Heir) -> None:
    def would_end() -> bool:
        rates = [group.get("lr", 1) for it in heir.optimizers for group in it.param_groups]
        if heir.schedulers and all(it is not None and it <= 0 for it in rates):
            return True
        steps = heir.last_step or 1
        return any(_runs_out(it, it.last_epoch, steps, 0) for it in state.schedules.outermost())

    if inheritance.take_schedule() is not None or would_end():
        inheritance.reset_schedule()
    state.extras.begin_new_run()


def begin_data(earlier: EarlierData, source: Source, points: ResumePoints, own: BatchId) -> None:
    points.continuation = None
    # A run without distinct seeds was begun before any data could go on.
    if not own.has_distinct_seeds or (isinstance(source, StreamSource) and source.is_finite):
        return
    begin_after(earlier._replace(is_recounted=True), source, points, own)
    if isinstance(source, BatchLoader) and source.has_epochs and points.continuation:
        # It began where an epoch does.
        theirs, facts = earlier.next_in_shards(), source.facts
        last = max((batch - 1) * len(theirs) + shard for shard, batch in enumerate(theirs))
        step = own.groups * own.ranks * int(facts["batch_size"])
        unit = math.lcm(step, int(facts["len(dataset)"]))
        first = -(-(last + 1) * int(earlier.facts["batch_size"]) // unit) * unit // step
        begun = points.continuation
        points.continuation = begun._replace(first_batches=[first] * own.groups, redealings=())


def _runs_out(scheduler: Any, count: int, steps: int, start: int) -> bool:
    """`scheduler` takes over at update `start` of a schedule that has had `count` updates."""
    if isinstance(scheduler, SequentialLR):
        last, milestone = torch_compat.last_of_sequence(scheduler)
        return _runs_out(last, count, steps, start + milestone)
    if (end := _last_update(scheduler)) is not None:
        return steps <= start + end < count + steps
    if not isinstance(scheduler, LambdaLR) or not Check.SCHEDULE.is_on:
        return False

    def ends(function: Callable[[int], Any], first: int) -> bool:
        if (length := _length(function)) is not None:
            return first + steps > start + length
        # A warm-up may begin at 0.
        updates = range(max(first - start, 1), first + steps - start)
        return any(not isinstance(it, float) or it <= 0 for it in values_at(function, updates))

    functions = [each for each in scheduler.lr_lambdas if not has_state(each)]
    return any(ends(each, count) and not ends(each, 0) for each in functions)


def _last_update(scheduler: Any) -> int | None:
    """Beyond it, one of PyTorch's schedules raises, stays at the rate 0, or rises again."""
    if isinstance(scheduler, OneCycleLR):
        return int(scheduler.total_steps)
    if isinstance(scheduler, CosineAnnealingLR):
        return int(scheduler.T_max)
    falls_to_zero = isinstance(scheduler, LinearLR) and scheduler.end_factor == 0
    return scheduler.total_iters if falls_to_zero or isinstance(scheduler, PolynomialLR) else None


def _length(function: Callable[[int], Any]) -> int | None:
    """Hugging Face's and torchtitan's schedules say how many updates they are made for."""
    given = function.keywords if isinstance(function, partial) else {}
    if {"warmup_steps", "stable_steps", "decay_steps", "lr_decay_type"} <= given.keys():
        # One of torchtitan's stable steps is never taken.
        return int(given["warmup_steps"] + given["stable_steps"] + given["decay_steps"]) - 1
    if (total := given.get("num_training_steps")) is not None:
        return int(total)
    phases = [given.get(f"num_{phase}_steps") for phase in ("warmup", "stable", "decay")]
    return None if None in phases else int(sum(filter(None, phases)))
