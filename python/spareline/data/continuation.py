"""Where a run from the store begins to read its data."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from spareline.data.batch import BatchId
from spareline.data.resume_points import Continuation, ResumePoints
from spareline.data.source import Source
from spareline.data.stream_source import StreamSource
from spareline.heuristics import Check


class EarlierData(NamedTuple):
    """What the checkpoint of another run says about that run's data."""

    seed: int
    #: For each group, the number of the first batch that it had not come to.
    next_batches: Sequence[int]
    #: The facts of its script.
    facts: Mapping[str, str]
    #: Those of each of its ranks.
    points: Sequence[ResumePoints]


def begin_after(earlier: EarlierData, source: Source, points: ResumePoints, own: BatchId) -> None:
    """An endless stream that would give the earlier run's batches again goes on after them.

    Any other data begins anew. `own` is any batch of this rank's.
    """
    points.continuation = None
    # A run without distinct seeds was begun before streams could go on, and replays as it ran.
    if not Check.NEW_SAMPLES.is_on or not own.has_distinct_seeds:
        return
    if not isinstance(source, StreamSource):
        # Only a `DataLoader` that shuffles is known to have an order that the seed decides.
        if own.run_seed == earlier.seed or earlier.facts.get("shuffle") != "True":
            _warn("give the run another --seed and shuffle, or leave out the samples that are used")
        return
    # Unless the checkpoint tells how the stream was read, it may have been read as it is now.
    theirs = next((it.reading for it in earlier.points if it.reading), points.reading)
    assert theirs is not None and points.reading is not None
    begun = earlier.points[0].continuation or Continuation(
        [], earlier.seed, theirs.has_distinct_seeds
    )
    if source.is_finite or not source.has_facts(earlier.facts, theirs):
        return _warn("leave out the samples that are used, or shuffle them in another order")
    if own.run_seed != earlier.seed and source.is_changed_by_seed(own, begun.run_seed):
        # The seed may change only an augmentation, or the order within a shuffle buffer.
        return _warn("keep that run's --seed, and the stream goes on after its samples")
    places = {it.reading.rank: it for it in earlier.points if it.reading}
    shards = len(earlier.next_batches) * theirs.ranks, own.groups * own.ranks
    if len(places) != theirs.ranks:
        cause = "its checkpoint does not tell which shards its ranks have read"
    elif shards[0] != shards[1]:
        cause = f"it had {shards[0]} shards, and this run has {shards[1]}"
    elif theirs.microbatches != points.reading.microbatches:
        cause = "its steps had another number of microbatches"
    else:
        points.continuation = begun._replace(first_batches=[])
        for group in range(own.groups):
            earlier_group, rank = divmod(group * own.ranks + own.rank, theirs.ranks)
            first = places[rank].first_batch(earlier_group) + earlier.next_batches[earlier_group]
            points.continuation.first_batches.append(first)
            if point := places[rank].encoded(earlier_group):
                points.put(group, point)
        return
    Check.NEW_SAMPLES.refuse(
        "the stream would repeat the samples of the run that --from-store names, in the same "
        f"order, and cannot go on after them, because {cause}",
        "give the stream's shuffle another seed, such as torchtitan's dataloader.seed, or leave "
        "out the samples that are used, and begin in a new folder: this run has already noted "
        "its stream's first batch",
    )


def _warn(hint: str) -> None:
    Check.NEW_SAMPLES.warn(
        "this run reads its data from the beginning, so if the run that --from-store names had "
        "the same data, it trains on those samples again, and may do so in the same order",
        hint,
    )
