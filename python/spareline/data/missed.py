"""How many batches a run from the store must make up for the earlier run, if it counts epochs."""

from collections.abc import Sequence

from spareline.data.batch import BatchId, Redealing
from spareline.data.continuation import EarlierData
from spareline.data.loader import BatchLoader
from spareline.data.resume_points import ResumePoints
from spareline.data.source import Source
from spareline.data.stream_source import StreamSource


def missed_batches(
    earlier: EarlierData, steps: int, source: Source, points: ResumePoints, own: BatchId
) -> list[int]:
    """By group, how far it begins behind a run that has had so many steps without a fault.

    Call this after `begin_after`. All ranks get the same.
    """
    if points.continuation is None or not isinstance(source, BatchLoader | StreamSource):
        return [0] * own.groups
    shards = own.groups * own.ranks
    is_dealt_anew = earlier.used_batches or len(earlier.next_in_shards()) != shards
    if isinstance(source, StreamSource) and is_dealt_anew:
        return [0] * own.groups  # Its shards were dealt anew, so it has no end.
    if len(points.redealings) > len(earlier.points[0].redealings):
        by_group = [[it] for it in points.continuation.first_batches]
    else:
        firsts = earlier.next_in_shards()
        by_group = [firsts[it : it + own.ranks] for it in range(0, shards, own.ranks)]
    if isinstance(source, StreamSource):
        # A group's stream ends with the first of its shards.
        reached = [max(it) for it in by_group]
        return [max(steps, *reached) - it for it in reached]
    size = int(source.facts["batch_size"])
    if size * shards != int(earlier.facts["batch_size"]) * len(earlier.next_in_shards()):
        return [0] * own.groups  # Its steps are no measure of the epochs.
    due = steps * shards * size + _jumped_samples(points.redealings, size)
    ends = (-((group * own.ranks * size - due) // (shards * size)) for group in range(own.groups))
    return [max(0, end - min(each)) for end, each in zip(ends, by_group, strict=True)]


def _jumped_samples(redealings: Sequence[Redealing], size: int) -> int:
    """By how much the count of a run's samples is ahead of those that have been used."""
    jumped = 0
    for redealing in reversed(redealings):
        first, size = redealing.first_position(size), redealing.their_size(size)
        jumped += first - (sum(redealing.used) + sum(redealing.begun)) * size
    return jumped
