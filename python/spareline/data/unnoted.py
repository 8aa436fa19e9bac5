"""Goes on in the data of a checkpoint that does not note how its ranks have read.

The first checkpoints of manifest format 2 are such. They list no skips and no resizes either.
"""

from spareline.data.batch import BatchId
from spareline.data.continuation import EarlierData
from spareline.data.fingerprint import BATCH_SIZES
from spareline.data.loader import BatchFunction
from spareline.data.resume_points import Reading, ResumePoints
from spareline.data.source import Source
from spareline.heuristics import Check


def with_readings(
    earlier: EarlierData, source: Source, own: Reading, *, own_rank: int | None, is_fsdp: bool
) -> EarlierData:
    """Its ranks have read as ours do if they divided the model alike, and under FSDP2 each its own.

    `own_rank` is the one that had this host's part. Any other layout stays without readings.
    """
    if own_rank is not None:
        points = [ResumePoints() for _ in range(own.ranks)]
        points[own.rank] = earlier.points[own_rank]
    elif is_fsdp:
        points = list(earlier.points)
    else:
        return earlier
    for rank, each in enumerate(points):
        each.reading = Reading(rank, len(points), own.microbatches, has_distinct_seeds=False)
        if rank == 0 and isinstance(source, BatchFunction):
            first = BatchId(0, 0, 0, 1, len(points), 0, has_distinct_seeds=False)
            if source.size_of(first) == [earlier.facts.get(BATCH_SIZES[0])]:
                checksum = source.first_checksum(each.reading._replace(first_batch=(0, "")))
                each.reading = each.reading._replace(first_batch=(0, checksum or ""))
    Check.NEW_SAMPLES.warn(
        "the checkpoint of --from-store does not say which batches were used, so the data goes on "
        f"as after a run with {len(points)} data-parallel ranks in a group, no skips and no resize",
        "if that run was otherwise, resume it for one step, and start from the checkpoint of that",
    )
    return earlier._replace(points=points)
