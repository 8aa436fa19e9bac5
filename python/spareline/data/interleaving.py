"""One rank's loader over several of a stream's fixed shards.

Each of those is read exactly as if it had a rank of its own. So a resize or a later run can deal
them out anew, and each goes on from its own place.
"""

import copy
from collections.abc import Iterator, Mapping
from dataclasses import replace
from functools import partial
from typing import Any

from torch.utils.data import DataLoader

from spareline.data.resume_points import ResumePoint
from spareline.data.shard_reader import ShardReader
from spareline.data.stream import Build, Stream, StreamShard
from spareline.errors import refusal


def interleaved(stream: Stream) -> Stream:
    """The stream that the ranks read. It is the same one, unless that has fixed shards."""
    if (shards := stream.shards) is None:
        return stream
    stream, source = copy.copy(stream), stream.source
    assert not isinstance(source, DataLoader)
    stream.source = partial(Interleaved, source, shards)
    phases = stream.later_phases.items()
    stream.later_phases = {first: partial(Interleaved, it, shards) for first, it in phases}
    return stream


def fixed_shards(shard: StreamShard, shards: int | None) -> list[StreamShard]:
    """Those that a rank reads."""
    count = shards or shard.count
    return [replace(shard, index=it, count=count) for it in range(shard.index, count, shard.count)]


def state_of(places: Mapping[int, ResumePoint], turn: int = 0) -> dict[str, Any]:
    """That of an `Interleaved` whose shards are at these places."""
    return {"turn": turn, "places": {index: it.encode() for index, it in places.items()}}


class Interleaved:
    """Takes one batch from each shard in turn, without end. It opens a shard at its first turn."""

    def __init__(self, build: Build, shards: int, shard: StreamShard) -> None:
        self._stream = Stream(build)
        self._shards = fixed_shards(shard, shards)
        self._turn = 0
        self._readers: dict[int, ShardReader] = {}
        self._loaded: dict[int, ResumePoint] = {}

    def __iter__(self) -> Iterator[Any]:
        while True:
            batch = self._reader(self._shards[self._turn]).read()
            self._turn = (self._turn + 1) % len(self._shards)
            yield batch

    def readers(self) -> list[ShardReader]:
        return list(map(self._reader, self._shards))

    def state_dict(self) -> dict[str, Any]:
        places = {index: it.position(with_state=True) for index, it in self._readers.items()}
        if not all(it.is_direct for it in places.values()):
            raise refusal("a shard's loader has no state", "give it a state_dict")
        return state_of(self._loaded | places, self._turn)

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self.close()
        places = ((index, ResumePoint.decode(it)) for index, it in state["places"].items())
        self._turn, self._loaded = state["turn"], {index: it for index, it in places if it}

    def close(self) -> None:
        while self._readers:
            self._readers.popitem()[1].close()

    def _reader(self, shard: StreamShard) -> ShardReader:
        if shard.index not in self._readers:
            start = self._loaded.get(shard.index)
            self._readers[shard.index] = ShardReader.going_on(self._stream, shard, start)
        return self._readers[shard.index]
