"""Where a run from the store begins to read its data."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from spareline.data.batch import BatchId, Redealing
from spareline.data.loader import BatchFunction, BatchLoader
from spareline.data.resume_points import Continuation, Reading, ResumePoints
from spareline.data.source import Source
from spareline.data.stream_source import StreamSource
from spareline.heuristics import Check

_KEEP_THE_SEED = "keep that run's --seed, and the data goes on after its samples"


class EarlierData(NamedTuple):
    """What the checkpoint of another run says about that run's data."""

    seed: int
    #: For each group, the number of the first batch that it had not come to.
    next_batches: Sequence[int]
    #: The facts of its script.
    facts: Mapping[str, str]
    #: Those of each of its ranks.
    points: Sequence[ResumePoints]

    def next_in_shards(self) -> list[int]:
        """For each shard, the first batch that neither that run nor its own origins came to."""
        ranks = {it.reading.rank: it for it in self.points if it.reading}
        return [
            ranks[rank].first_batch(group) + batch
            for group, batch in enumerate(self.next_batches)
            for rank in sorted(ranks)
        ]


def begin_after(earlier: EarlierData, source: Source, points: ResumePoints, own: BatchId) -> None:
    """Data that would give the earlier run's batches again goes on after them.

    Any other data begins anew. `own` is any batch of this rank's.
    """
    points.continuation = None
    # A run without distinct seeds was begun before streams could go on, and replays as it ran.
    if not Check.NEW_SAMPLES.is_on or not own.has_distinct_seeds:
        return
    readings = [it.reading for it in earlier.points if it.reading]
    if isinstance(source, StreamSource):
        _go_on_in_stream(earlier, source, points, own)
    elif not readings or len({it.rank for it in readings}) != readings[0].ranks:
        _warn("its checkpoint does not tell how it has read, so shuffle with another --seed")
    elif isinstance(source, BatchLoader):
        _go_on_in_dataset(earlier, source, points, own)
    elif isinstance(source, BatchFunction):
        with source.in_step(1):  # As in the warm-up, whatever this host has computed since.
            _go_on_in_function(earlier, readings, source, points, own)


def _go_on_in_dataset(
    earlier: EarlierData, source: BatchLoader, points: ResumePoints, own: BatchId
) -> None:
    ours, theirs = source.facts, earlier.facts
    if any(ours[name] != theirs.get(name) for name in ("len(dataset)", "shuffle")):
        return _warn("leave out the samples that are used")
    if own.run_seed != earlier.seed and ours["shuffle"] == "True":
        return _warn(_KEEP_THE_SEED)
    sizes = int(theirs["batch_size"]), int(ours["batch_size"])
    epoch = int(ours["len(dataset)"]) if source.has_epochs else None
    points.continuation = _after(earlier, own, sizes, epoch)


def _go_on_in_function(
    earlier: EarlierData,
    readings: Sequence[Reading],
    source: BatchFunction,
    points: ResumePoints,
    own: BatchId,
) -> None:
    # The hosts that share a batch may each take a part of it.
    noted = {it.first_batch[1] for it in readings if it.first_batch and it.rank == 0}
    first = next(it for it in readings if it.rank == 0)
    if source.first_checksum(first) not in noted:
        return _warn("keep the function's batch size, or leave out the samples that are used")
    seeds = own.run_seed, earlier.seed
    if seeds[0] != seeds[1] and len({source.first_checksum(first, it) for it in seeds}) > 1:
        return _warn(_KEEP_THE_SEED)
    if source.samples_by_step():
        Check.NEW_SAMPLES.refuse(
            "the batch function chooses its samples by run.current_step, which counts from 1 "
            "again, so it would repeat those of the run that --from-store names",
            "choose them by the BatchId and leave out those that are used, or add that run's "
            "steps to run.current_step, and begin in a new folder",
        )
    theirs = earlier.next_in_shards()
    groups = len(earlier.next_batches)
    last = max(range(len(theirs)), key=lambda shard: (theirs[shard], -shard))
    group, rank = divmod(last, first.ranks)
    reached = BatchId(group, theirs[last], rank, groups, first.ranks, own.run_seed)
    if source.is_used_up_at(reached):
        return _warn("that run has used up the function's batches")
    points.continuation = _after(earlier, own, None, None)
    if source.ignores_its_argument():
        _warn("choose the samples by the BatchId, and not by run.current_step, which begins anew")
        return None
    if (groups, first.ranks) == (own.groups, own.ranks) or source.calls_indices():
        return None
    if not source.deals_in_turn():
        # A shard may have data of its own, or stride through its group's.
        begin = max(theirs) * math.ceil(first.ranks / own.ranks)
        begin = max(begin, *points.continuation.first_batches)
        points.continuation = points.continuation._replace(first_batches=[begin] * own.groups)
    elif len(theirs) == own.groups * own.ranks or sum(theirs) == (
        points.continuation.first_batches[0] * own.groups * own.ranks
    ):
        return None
    Check.NEW_SAMPLES.warn(
        "this run has another shape than the one that --from-store names, and its batch function "
        "deals the samples itself, so it begins after the furthest shard and passes over the rest",
        "choose the samples by batch_id.indices, which deals out those that are left",
    )


def _after(
    earlier: EarlierData, own: BatchId, sizes: tuple[int, int] | None, epoch: int | None
) -> Continuation:
    """`sizes` are those of their batches and of ours. With an `epoch`, we begin where one does."""
    next_batches, redealings = earlier.next_in_shards(), earlier.points[0].redealings
    their_size, size = sizes or (1, 1)
    theirs, shards = len(next_batches), own.groups * own.ranks
    if theirs == shards and their_size == size and epoch is None:
        first_batches = list(next_batches[own.rank :: own.ranks])
    else:
        # Our numbers, and so our seeds, follow theirs. Our samples begin with those that are left.
        last = max((batch - 1) * theirs + shard for shard, batch in enumerate(next_batches))
        samples, step = (last + 1) * their_size, shards * size
        unit = math.lcm(step, epoch or 1)
        first_batches = [-(-samples // unit) * unit // step] * own.groups
        left = Redealing(first_batches[0] * step, their_size if sizes else 0, tuple(next_batches))
        redealings = (*redealings, left) if epoch is None else ()
    return Continuation(first_batches, own.run_seed, own.has_distinct_seeds, redealings)


def _go_on_in_stream(
    earlier: EarlierData, source: StreamSource, points: ResumePoints, own: BatchId
) -> None:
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
        return _warn(_KEEP_THE_SEED)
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
