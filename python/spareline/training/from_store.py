"""Makes the checkpoint of another run this run's step 0.

With `--weights-only` the model is all that the run takes. Otherwise it goes on as a restart of that
run would, or is refused: no part of it begins anew while the count of steps goes on.
"""

from collections.abc import Callable

from spareline._native import Origin
from spareline.data import unnoted
from spareline.data.batch import BatchId
from spareline.data.continuation import EarlierData, begin_after
from spareline.data.loader import BatchLoader
from spareline.data.missed import missed_batches
from spareline.data.source import Source
from spareline.data.stream_source import StreamSource
from spareline.errors import OR_A_PHASE, OR_WEIGHTS_ONLY, refusal
from spareline.heuristics import Check
from spareline.state.copies import Copies, Reach
from spareline.state.inheritance import Heir, Inheritance
from spareline.state.state import State
from spareline.training import recounted


def start_from(
    origin: Origin,
    state: State,
    heir: Heir,
    source: Source | None,
    own: BatchId,
    reach: Callable[[], Reach],
) -> list[int]:
    """Goes over the initial state, and returns the `missed_batches`.

    `own` is any batch of this rank's.
    """
    inheritance = Inheritance(state, heir, weights_only=origin.takes == "weights")
    copies = Copies(state, heir.optimizers, reach()) if origin.takes == "weights" else None
    progress = origin.read(inheritance.add)
    inheritance.take_entries()
    missed = [0] * own.groups
    if copies is not None:
        copies.refill()
        return missed
    earlier, points = inheritance.data(*progress), state.resume_points
    if origin.takes == "state":
        recounted.take_schedule(inheritance, state, heir)
        if source is not None:
            recounted.begin_data(earlier, source, points, own)
    else:
        _continue_schedule(inheritance, heir)
        state.extras.count_on_from(origin)
        if source is not None:
            earlier = _continue_data(inheritance, earlier, source, state, heir, own)
            theirs = earlier.points[0]
            # If that run has begun its data anew, only its own steps count.
            anew = max(0, origin.updates - origin.step)
            points.updates_before_data = theirs.updates_before_data if theirs.continuation else anew
            steps = max(0, origin.updates - points.updates_before_data)
            missed = missed_batches(earlier, steps, source, points, own)
    state.follow(state.settings)
    return missed


def check_stream_goes_on(earlier_updates: int, step: int) -> None:
    """A stream has no batch for this step. Only reading it shows that its epochs are over."""
    if earlier_updates and step == earlier_updates + 1:
        raise refusal(
            f"the run goes on in the stream after {earlier_updates} earlier steps, but those have "
            "read all of its epochs",
            f"count their epochs too; {OR_WEIGHTS_ONLY} if the run is --from-store",
            halts_run=True,
        )


def _continue_schedule(inheritance: Inheritance, heir: Heir) -> None:
    def scheduled() -> list[bool]:
        return ["initial_lr" in group for it in heir.optimizers for group in it.param_groups]

    ours = scheduled()
    reason = inheritance.take_schedule()
    if reason is None and not inheritance.has_optimizer_state:
        reason = "the earlier run's optimizer kept other state than this one"
    if reason is None and scheduled() != ours:
        reason = "the earlier run had a scheduler that this script lacks"
    if reason is not None:
        raise refusal(
            f"--from-store continues the optimizer and the schedule, but {reason}",
            "set it as it was, and change it with --new-settings once this run has been stopped; "
            + OR_WEIGHTS_ONLY,
        )


def _continue_data(
    inheritance: Inheritance,
    earlier: EarlierData,
    source: Source,
    state: State,
    heir: Heir,
    own: BatchId,
) -> EarlierData:
    points = state.resume_points
    if points.reading and not any(it.reading for it in earlier.points):
        own_rank = heir.rank if inheritance.has_same_layout else None
        earlier = unnoted.with_readings(
            earlier, source, points.reading, own_rank=own_rank, is_fsdp=inheritance.was_fsdp
        )
    if reason := begin_after(earlier, source, points, own):
        or_a_phase = f"{OR_A_PHASE}; " * isinstance(source, StreamSource)
        Check.NEW_SAMPLES.refuse(
            f"--from-store continues the data after the earlier run's samples, but {reason}",
            f"read the data as that run did; {or_a_phase}{OR_WEIGHTS_ONLY}; without this check "
            "the data begins anew, and all else goes on",
        )
    if isinstance(source, BatchLoader) and source.has_epochs and points.continuation:
        theirs = int(earlier.facts["batch_size"]) * len(earlier.next_in_shards())
        if theirs != (ours := int(source.facts["batch_size"]) * own.groups * own.ranks):
            raise refusal(
                f"--from-store continues the count of steps, but a step had {theirs} samples and "
                f"now has {ours}, so the epochs would end in the wrong steps",
                f"keep the global batch, or ask for steps in place of epochs; {OR_WEIGHTS_ONLY}",
            )
    return earlier
