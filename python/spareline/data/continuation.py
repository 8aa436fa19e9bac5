"""Where a run from the store begins to read its data."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from spareline.data.batch import BatchId, Redealing
from spareline.data.loader import BatchFunction, BatchLoader, Indexing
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
    #: If it was resized, the batches that each group used before the first resize and after each.
    used_batches: Sequence[Sequence[int]] = ()
    #: How many of its steps shared a batch. The methods count such a batch once.
    turns: int = 1

    def next_in_shards(self) -> list[int]:
        """For each shard, the first batch that neither that run nor its own origins came to."""
        return self._in_shards(self.next_batches)

    def left_over(self, first: int, size: int) -> list[Redealing]:
        """What leads from our samples, of which `first` is the first, to its unused ones."""
        if not self.has_gaps:
            return [Redealing(first, size, tuple(self.next_in_shards()))]
        begun = self._in_shards([0] * len(self.next_batches))
        ranks = range(len(begun) // len(self.next_batches))
        stages = [
            Redealing(0, size, tuple(count for count in used for _ in ranks))
            for used in self.used_batches
        ]
        stages[0] = stages[0]._replace(begun=tuple(begun))
        return [*stages[:-1], stages[-1]._replace(first=first)]

    @property
    def has_gaps(self) -> bool:
        """Whether a resize has left unused batches before the `next_batches`."""
        return bool(self.used_batches) and sum(map(sum, self.used_batches)) < sum(self.next_batches)

    def _in_shards(self, batches: Sequence[int]) -> list[int]:
        ranks = {it.reading.rank: it for it in self.points if it.reading}
        return [
            -(-(ranks[rank].first_batch(group) + batch) // self.turns)
            for group, batch in enumerate(batches)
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
    theirs = earlier.next_in_shards()
    if source.samples_by_step(max(theirs)):
        Check.NEW_SAMPLES.refuse(
            "the batch function chooses its samples by run.current_step, which counts from 1 "
            "again, so it would repeat those of the run that --from-store names",
            "choose them by the BatchId and leave out those that are used, or add that run's "
            "steps to run.current_step, or pass another --seed if it draws them at random, and "
            "begin in a new folder",
        )
    groups = len(earlier.next_batches)
    last = max(range(len(theirs)), key=lambda shard: (theirs[shard], -shard))
    group, rank = divmod(last, first.ranks)
    reached = BatchId(group, theirs[last], rank, groups, first.ranks, own.run_seed)
    if source.is_used_up_at(reached):
        return _warn("that run has used up the function's batches")
    asked = source.use_of_indices(groups, first.ranks)
    ours = source.use_of_indices(own.groups, own.ranks)
    is_same_shape = (groups, first.ranks) == (own.groups, own.ranks)
    # A resize deals out batches whatever their turn.
    if asked and ours and asked.turns == ours.turns and (ours.turns == 1 or not earlier.has_gaps):
        if is_same_shape and ours.turns > 1:  # Each shard goes on with its own turn.
            points.continuation = _after(earlier, own, None, None)
            return None
        return _go_on_in_indices(earlier, asked, ours, points, own)
    # It goes by the numbers alone.
    points.continuation = _after(earlier._replace(used_batches=()), own, None, None)
    points.continuation = points.continuation._replace(redealings=())
    if source.ignores_its_argument(max(theirs)):
        _warn("choose the samples by the BatchId, and not by run.current_step, which begins anew")
        return None
    begin, shards = max(points.continuation.first_batches), own.groups * own.ranks
    if is_same_shape:
        passes_over = False
    elif source.deals_in_turn():
        passes_over = len(theirs) != shards and sum(theirs) != begin * shards
    else:
        # A shard may have data of its own, or stride through its group's.
        begin, passes_over = max(begin, max(theirs) * math.ceil(first.ranks / own.ranks)), True
        points.continuation = points.continuation._replace(first_batches=[begin] * own.groups)
    if (passes_over or earlier.has_gaps) and not source.only_draws(max(theirs)):
        Check.NEW_SAMPLES.refuse(
            "the run that --from-store names had another shape or was resized, and the batch "
            "function deals the samples itself, so this run would pass over some that are unused",
            "choose the samples by indices() of the unchanged BatchId, which deals out the rest, "
            "or keep that run's shape; without this check the data begins anew",
        )


def _go_on_in_indices(
    earlier: EarlierData, theirs: Indexing, ours: Indexing, points: ResumePoints, own: BatchId
) -> None:
    """The size that a function asks for may follow the shape, as for a fixed global batch."""
    if ours.sizes == theirs.sizes:
        sizes = None
    elif len(ours.sizes) == len(theirs.sizes) == 1:
        sizes = min(theirs.sizes), min(ours.sizes)
    else:
        return _warn("keep the function's batch size, or leave out the samples that are used")
    after = _after(earlier._replace(turns=ours.turns), own, sizes, None)
    first_batches = [batch * ours.turns for batch in after.first_batches]
    points.continuation = after._replace(first_batches=first_batches)


def _after(
    earlier: EarlierData, own: BatchId, sizes: tuple[int, int] | None, epoch: int | None
) -> Continuation:
    """`sizes` are those of their batches and of ours. With an `epoch`, we begin where one does."""
    next_batches, redealings = earlier.next_in_shards(), earlier.points[0].redealings
    their_size, size = sizes or (1, 1)
    theirs, shards = len(next_batches), own.groups * own.ranks
    if theirs == shards and their_size == size and epoch is None and not earlier.has_gaps:
        first_batches = list(next_batches[own.rank :: own.ranks])
    else:
        # Our numbers, and so our seeds, follow theirs. Our samples begin with those that are left.
        last = max((batch - 1) * theirs + shard for shard, batch in enumerate(next_batches))
        if earlier.turns > 1:  # A later turn of any shard has a higher number than `last`.
            last = max(next_batches) * theirs - 1
        samples, step = (last + 1) * max(their_size, 0 if epoch else size), shards * size
        unit = math.lcm(step, epoch or 1)
        first_batches = [-(-samples // unit) * unit // step] * own.groups
        left = earlier.left_over(first_batches[0] * step, their_size if sizes else 0)
        redealings = (*redealings, *left) if epoch is None else ()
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
