"""Saved loader states, from which any host can seek in any group's stream.

The step log alone decides which batch a group reads next. A resume point only saves reading the
stream from its beginning. So the points are a cache: they travel with the state and are in every
checkpoint, but the state's digest does not cover them. It could not, because a loader that was
resumed need not describe a position by the same bytes as one that was not.

The points reach the other groups inside the gradient's sum. Each gradient has a fixed number of
spare floats, which one group fills in each step while the others leave them at zero. Each float
holds 16 bits, so their sum is exactly what that group wrote. A large point takes several turns.
"""

import json
import struct
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass
from typing import Any, NamedTuple

import numpy as np
import safetensors.torch
import torch
from torch import Tensor

from spareline.data.batch import Redealing, Sizes
from spareline.data.deals import Deal
from spareline.data.sizes import SizeHistory
from spareline.encoding import tree
from spareline.encoding.tensors import Memory

_FLOATS_MIN = 4096
_GRADIENT_FLOATS_PER_FLOAT = 1000
_PREFIX = "spareline.resume_points."
#: A point's key is its group, and this much more for each resize before it.
_KEYS_OF_DEAL = 1 << 16


@dataclass(frozen=True)
class ResumePoint:
    """A position in one shard of a stream."""

    #: The number of the first batch after the position.
    batch: int
    epoch: int
    #: How many batches the loader had yielded in that epoch.
    offset: int
    shard_count: int
    #: A hash of the batches from `batch` up to `checked_until`, to check a seek against.
    checksum: str
    checked_until: int
    #: What `save_state` gave. Empty if the loader has no usable state.
    state: bytes
    #: The epoch in which the dataset was new, if that was an earlier one.
    since: int | None = None
    #: `Draws.counts`.
    draws: Sequence[int] | None = None
    #: See `Stream.open`.
    keeps_places: bool = False
    #: Set if a resize has given the group its shards.
    deal: Deal | None = None

    @property
    def is_direct(self) -> bool:
        """Whether a reader gets there without reading the batches before it."""
        return bool(self.state) or self.offset == 0

    def encode(self) -> bytes:
        head = json.dumps(asdict(self) | {"state": None}).encode()
        body = head + b"\n" + self.state
        return zlib.crc32(body).to_bytes(4, "little") + body

    @classmethod
    def decode(cls, data: bytes) -> "ResumePoint | None":
        """`None` if the bytes are incomplete or damaged."""
        if len(data) <= 4 or zlib.crc32(data[4:]).to_bytes(4, "little") != data[:4]:
            return None
        head, _, state = data[4:].partition(b"\n")
        fields = json.loads(head)
        deal = fields.get("deal") and Deal.of(*fields["deal"])
        return cls(**fields | {"state": state, "deal": deal})


def save_state(state: object) -> bytes:
    """A loader's `state_dict`, without pickling. Raises `BadInputError` if that is impossible."""
    tensors: dict[str, Tensor] = {}
    values = json.dumps(tree.encode(state, "loader.state_dict()", tensors)).encode()
    copies = {name: t.detach().cpu().clone().contiguous() for name, t in tensors.items()}
    return zlib.compress(values + b"\n" + safetensors.torch.save(copies), level=1)


def load_state(data: bytes) -> Any:
    values, _, file = zlib.decompress(data).partition(b"\n")
    tensors = safetensors.torch.load(file)
    return tree.decode(json.loads(values), lambda name, _: tensors[name].clone())


class _Header(NamedTuple):
    """Begins the bytes that a group sends in one step. It is all zeros if no group sent any."""

    key: int
    point_bytes: int
    offset: int
    length: int


_HEADER = struct.Struct("<4I")


def floats_for(gradient_bytes: int) -> int:
    """How many floats to add to a gradient of this size."""
    return max(_FLOATS_MIN, gradient_bytes // 4 // _GRADIENT_FLOATS_PER_FLOAT)


class Reading(NamedTuple):
    """How a host reads its data."""

    #: Its data-parallel rank in its group, and their number.
    rank: int
    ranks: int
    #: Those of a stream: one number, or the `Sizes.changes` of a schedule.
    microbatches: int | Sequence[tuple[int, int]] | None
    #: That of its run, once it has joined.
    has_distinct_seeds: bool = True
    #: Of a batch function: the number of the batch that its warm-up has had, and its checksum.
    first_batch: tuple[int, str] | None = None
    #: Of a loader: its `Source.samples`.
    samples: Sequence[int] = ()
    #: Of a loader: its `fields`.
    fields: Sequence[Sequence[int | None] | None] = ()
    #: Of a stream: its fixed number of shards, if it has one.
    shards: int | None = None
    #: Whether its run shares out micro-batches, and so keeps a stream's global batch in a resize.
    is_balanced: bool = False
    #: Of a stream: its `together`.
    together: int = 1
    #: Of a stream: the items of its `Mixtures.values`.
    mixtures: Sequence[tuple[int, str]] = ()

    def microbatches_until(self, batch: int) -> Sizes | None:
        if (noted := self.microbatches) is None:
            return None
        return Sizes.of(noted if isinstance(noted, int) else dict(noted)).until(batch)


class Continuation(NamedTuple):
    """How a run from the store goes on in the data of an earlier run."""

    #: Where each group's batch 0 is in its shard.
    first_batches: list[int]
    #: A stream is read with these, as it was, whatever the new run's own are.
    run_seed: int
    has_distinct_seeds: bool
    redealings: tuple[Redealing, ...] = ()

    def encode(self) -> list[Any]:
        each = ([*it[:2], *map(list, [it.used, it.begun, *it.sizes])] for it in self.redealings)
        return [*self[:3], *each]

    @classmethod
    def decode(cls, values: list[Any]) -> "Continuation":
        redealings = (
            Redealing(first, size, tuple(used), tuple(begun), tuple(map(tuple, sizes)))
            for first, size, used, begun, *sizes in values[3:]
        )
        return cls(values[0], values[1], values[2], tuple(redealings))


def _key(group: int, deal: Deal | None) -> int:
    return group + (0 if deal is None else len(deal.used) * _KEYS_OF_DEAL)


class ResumePoints:
    """Every group's latest resume point for this host's rank, as encoded bytes.

    Those from before a resize stay until every group has a new one.
    """

    def __init__(self) -> None:
        #: The rank of this host. It keeps the names in a checkpoint apart.
        self.rank = 0
        #: Checkpoints note it, for a new run that goes on in the data.
        self.reading: Reading | None = None
        #: Only such a run has one. The digest covers it.
        self.continuation: Continuation | None = None
        #: Whether that run counts on from the earlier one's steps, and so from its batches.
        self.counts_on = False
        #: How many of the earlier runs' updates came before the data that it goes on in.
        self.updates_before_data = 0
        self.sizes = SizeHistory()
        self._complete: dict[int, bytes] = {}
        self._arriving: dict[int, bytes] = {}
        #: From `Stream.start`. Unlike the others they are no cache: no shard is read before them.
        self._origins: dict[int, bytes] = {}

    def first_batch(self, group: int) -> int:
        return self.continuation.first_batches[group] if self.continuation else 0

    @property
    def redealings(self) -> tuple[Redealing, ...]:
        return self.continuation.redealings if self.continuation else ()

    @property
    def are_draws_counted(self) -> bool:
        """Not in a stream that an earlier version has begun. All of a run's points agree on it."""
        point = self._at(min(self._complete, default=0))
        return point is None or point.draws is not None

    @property
    def are_places_kept(self) -> bool:
        """Not in a stream that an earlier version has begun. All of a run's points agree on it."""
        point = self._at(min(self._complete, default=0))
        return point is None or point.keeps_places

    def of(self, group: int, deal: Deal | None = None) -> ResumePoint | None:
        point = self._at(_key(group, deal))
        return point if point is not None and point.deal == deal else None

    def origin(self, group: int) -> ResumePoint | None:
        return ResumePoint.decode(self._origins.get(group, b""))

    def put_origin(self, group: int, point: ResumePoint) -> None:
        self._origins[group] = point.encode()

    def encoded(self, group: int) -> bytes:
        """The group's point since the latest resize that any point knows of."""
        resizes = max(self._complete, default=0) // _KEYS_OF_DEAL
        return self._complete.get(resizes * _KEYS_OF_DEAL + group, b"")

    def put(self, group: int, point: bytes) -> None:
        if decoded := ResumePoint.decode(point):
            self._complete[_key(group, decoded.deal)] = point

    def has(self, group: int, deal: Deal | None, point: bytes) -> bool:
        return self._complete.get(_key(group, deal)) == point

    def next_piece(self, group: int, deal: Deal | None, point: bytes, floats: int) -> Tensor:
        """The floats that take the next piece of this point to all hosts."""
        arrived = self._arriving.get(key := _key(group, deal), b"")
        offset = len(arrived) if point.startswith(arrived) else 0
        piece = point[offset : offset + 2 * floats - _HEADER.size]
        data = _HEADER.pack(*_Header(key, len(point), offset, len(piece))) + piece
        return torch.from_numpy(np.frombuffer(data.ljust(2 * floats, b"\0"), "<u2").astype("f4"))

    def receive(self, summed: Tensor) -> None:
        """Takes the sum of all groups' floats in a committed step."""
        if not summed[: _HEADER.size // 2].any():
            return
        data = summed.numpy().astype("<u2").tobytes()
        header = _Header(*_HEADER.unpack_from(data))
        arrived = self._arriving.pop(header.key, b"")[: header.offset]
        if len(arrived) == header.offset:
            arrived += data[_HEADER.size :][: header.length]
            is_complete = len(arrived) == header.point_bytes
            (self._complete if is_complete else self._arriving)[header.key] = arrived
            if is_complete:
                self._drop_outdated(header.key)

    def saved(self) -> dict[str, Memory]:
        """By their names in a checkpoint."""
        return {
            f"{_PREFIX}r{self.rank}.{kind}.{group}": np.frombuffer(data, np.uint8)
            for kind, points in self._by_kind().items()
            for group, data in points.items()
        }

    def install(self, saved: Mapping[str, Memory]) -> None:
        self._complete, self._arriving, self._origins = {}, {}, {}
        for name, data in saved.items():
            if name.startswith(_PREFIX):
                kind, group = name.split(".")[-2:]
                self._by_kind()[kind][int(group)] = data.tobytes()

    def _at(self, key: int) -> ResumePoint | None:
        return ResumePoint.decode(self._complete.get(key, b""))

    def _drop_outdated(self, key: int) -> None:
        first = key - key % _KEYS_OF_DEAL
        if min(self._complete) >= first or not (point := self._at(key)) or not point.deal:
            return
        if all(first + group in self._complete for group in range(point.deal.groups)):
            self._complete = {each: it for each, it in self._complete.items() if each >= first}
            self._arriving = {each: it for each, it in self._arriving.items() if each >= first}

    def _by_kind(self) -> dict[str, dict[int, bytes]]:
        return {"complete": self._complete, "arriving": self._arriving, "origin": self._origins}
