"""Tests, in warm-up passes, that it does not matter which group computes a micro-batch.

That holds if a pass is the sum of its micro-batches. So with each of them twice, and the same
random numbers for both copies, the gradient and `divide_by` must double.

All ranks of a group run these passes together, so each decision rests on what `gather` returns.
"""

import math
from functools import partial
from typing import TYPE_CHECKING

from torch import Tensor

from spareline.checks.probes import TOLERANCE, Probes
from spareline.checks.requests import Batch, Passes, PassRequest
from spareline.data.microbatches import OR_CONSTANT
from spareline.heuristics import Check

if TYPE_CHECKING:
    from spareline.parallel.sharding import Sharding

#: Sums in float32 differ by less than this share.
_ROUNDING = 1e-5
_TWICE = 'global_batch is "balanced", but with each micro-batch twice in the list,'
_RAISED = (
    f"{_TWICE} the step function raised an exception",
    f"take a list of any length, since it grows while a group is out, {OR_CONSTANT}",
)


def check_doubling(probes: Probes, sharding: "Sharding | None") -> Passes[None]:
    yield PassRequest(Batch.DEALT_ONCE)
    once, before = _handed_in(probes)
    probes.provoked_errors = errors = list[Exception]()
    try:
        yield PassRequest(Batch.DEALT_TWICE)
    except GeneratorExit:  # The body of a `for` loop has raised.
        Check.MICRO_BATCHES.warn(*_RAISED)
        raise
    probes.provoked_errors = None
    tell = partial(probes.gather, list(map(repr, errors)))
    if errors and sharding is not None:
        errors[0].add_note(": ".join(_RAISED))
        tell = partial(sharding.leave_pass_together, errors[0], tell)
    if raised := [error for of_rank in tell() for error in of_rank]:
        Check.MICRO_BATCHES.refuse(f"{_RAISED[0]}: {raised[0]}", _RAISED[1])
    twice, after = _handed_in(probes)
    if not math.isclose(after, 2 * before, rel_tol=TOLERANCE):
        Check.MICRO_BATCHES.refuse(
            f"{_TWICE} divide_by went from {before:g} to {after:g} and did not double. So the "
            "gradient would have another scale while a group is out",
            f"count divide_by from the list that the step function gets, {OR_CONSTANT}",
        )
    is_wrong = (error := probes.distance(twice, 2 * once)) > TOLERANCE
    if not is_wrong and error > _ROUNDING and not any(probes.gather(probes.may_be_noisy)):
        # A term that each pass adds once is missing from every further copy. Rounding varies.
        yield PassRequest(Batch.DEALT_THRICE)
        third, second = _handed_in(probes)[0] - twice, twice - once
        is_wrong = probes.distance(third - once, second - once) < TOLERANCE
    if is_wrong:
        Check.MICRO_BATCHES.refuse(
            f"{_TWICE} the gradient did not double, by {error:.2g} of its norm. So the weights "
            "would depend on which groups are out",
            "run the model inside a `for` loop over the whole list, which seeds each micro-batch's "
            "dropout, add any penalty for each micro-batch, "
            f"and do not divide the losses by the list's length, {OR_CONSTANT}",
        )


def _handed_in(probes: Probes) -> tuple[Tensor, float]:
    gradient, divisor = probes.handed_in
    return gradient, math.fsum(probes.gather(divisor))
