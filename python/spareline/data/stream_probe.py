"""Checks, before a host trains, that another host could find its place in the stream."""

import copy
import logging
from contextlib import closing, suppress
from dataclasses import replace
from typing import Any, NamedTuple

from spareline._native import SparelineError
from spareline.data.fingerprint import checksum, fingerprint
from spareline.data.shard_reader import ShardReader
from spareline.data.source import EndOfStream
from spareline.data.stream import USE_A_FACTORY, Stream, StreamShard
from spareline.errors import refusal
from spareline.process import launcher

MAKE_IT_REPEAT = (
    "give every shuffle a fixed seed, sort lists of files, do not read from a queue or from data "
    "that changes during the run, and build a new iterator each time"
)
SEEK_FASTER = (
    "To seek in bounded time, use a loader whose state_dict resumes exactly, such as torchdata's "
    "StatefulDataLoader over a dataset with a state_dict, and spareline.BlockShuffle in place of a "
    "shuffle buffer"
)

_log = logging.getLogger(__name__)


class Probed(NamedTuple):
    #: The first batch of this rank's shard, and that of another.
    batches: list[Any]
    #: Of the first shard's first batch, and of the batches after it.
    first_checksum: str
    next_checksum: str
    #: Whether a loader resumes exactly from its state.
    is_exact: bool


def probe(stream: Stream, first: StreamShard, rank: int) -> Probed:
    with closing(ShardReader(stream, first)) as reader:
        batch, first_checksum = _first_batch(reader)
        point = reader.position(with_state=True)
        with suppress(EndOfStream):
            for _ in range(reader.checked_batches):
                point = reader.extend(point, reader.read())
        has_all_shards = reader.has_all_shards
    with closing(ShardReader(stream, first)) as reader:
        _, checksum_again = _first_batch(reader)
        if checksum_again != first_checksum or not reader.matches(point):
            raise refusal(
                "the stream gave other batches when it was read a second time, so a host that "
                "takes over could not find its place in it",
                MAKE_IT_REPEAT,
            )
    with closing(ShardReader(stream, first)) as reader:
        _first_batch(reader)
        with closing(ShardReader(stream, replace(first, index=rank or 1))) as it:
            other, other_checksum = _first_batch(it)
        if not reader.matches(point):
            raise refusal(
                "reading one shard of the stream changed the batches of another. A host reads "
                "two when it checks or replays another group's batch, and would lose samples",
                "build a new dataset for each shard, and keep no position outside it",
            )
    is_copy = other_checksum == first_checksum and fingerprint(batch)
    if is_copy and not stream.is_split_by_spareline:
        raise refusal(
            "two shards of the stream begin with the same batch, so the groups would repeat "
            "one another's samples",
            "choose the samples by shard.index and shard.count, or seed them with shard.seed",
        )
    is_exact = False
    if point.state:
        with closing(ShardReader(stream, first, point)) as reader:
            is_exact = reader.matches(point)
    if not is_exact and (stream.later_phases or stream.shards):
        raise refusal(
            "the stream has phases or fixed shards, but its loader has no state from which it "
            "resumes exactly, so no other loader could go on where it stops",
            SEEK_FASTER,
        )
    if stream.later_phases:
        _try_phases(stream, first)
    stream.check_epochs_are_apart(
        lambda: begins_with(stream, replace(first, epoch=1)) == first_checksum
    )
    _warn_of_costs(is_exact=is_exact, has_all_shards=has_all_shards)
    batches = [other, batch] if rank else [batch, other]
    return Probed(batches, first_checksum, point.checksum, is_exact)


def _try_phases(stream: Stream, shard: StreamShard) -> None:
    """Reads a batch of each, so that a mistake does not show only when its phase begins."""
    stream, firsts = copy.copy(stream), stream.later_phases
    stream.later_phases = dict(enumerate(firsts.values(), 1))
    with closing(ShardReader(stream, shard)) as reader, suppress(EndOfStream):
        reader.read()
        for first in firsts:
            try:
                reader.read()
            except (OSError, SparelineError, EndOfStream):
                raise
            except Exception as error:
                raise refusal(
                    f"the phase from batch {first} on cannot take over: {error!r}",
                    "its loader must load the state_dict of the loader before it",
                ) from error


def _warn_of_costs(*, is_exact: bool, has_all_shards: bool) -> None:
    costs = []
    if has_all_shards:
        costs.append(
            "Spareline cannot split this dataset, so every host loads all groups' batches and "
            f"keeps its own. To load each batch once, {USE_A_FACTORY}."
        )
    if not is_exact:
        costs.append(
            "the loader has no state from which it resumes exactly, so a host that takes over "
            f"reads the epoch from its beginning. {SEEK_FASTER}."
        )
    for text in costs:
        _log.warning("%s", text)
        launcher.report({"warning": text})


def _first_batch(reader: ShardReader) -> tuple[Any, str]:
    batch = reader.read()
    return batch, checksum(batch)


def begins_with(stream: Stream, shard: StreamShard) -> str:
    with closing(ShardReader(stream, shard)) as reader:
        return _first_batch(reader)[1]
