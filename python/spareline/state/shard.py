"""One chunk of the state as a safetensors file."""

import json
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from spareline import _native
from spareline.errors import refusal
from spareline.state import digest
from spareline.state.boxes import Ranges, overlaps, ranges_of, shape_of, whole
from spareline.tensors import (
    DTYPE_NAMES,
    DTYPES,
    Memory,
    Staging,
    as_memory,
    is_sharded,
    local,
    memory,
    overwrite,
)

# Where each piece of a sharded tensor belongs. `spareline checkpoint export` reads this too.
_PIECES = "spareline.pieces"
# Whatever is not a tensor, as `tree.encode` writes it.
_VALUES = "spareline.values"
# How the state lay in the writer's memory. No digest covers this, and a reader may lack it.
_NOTES = "spareline.notes"
# In an outline, the value that describes the tensors whose bytes travel apart from the file.
_AWAITED = "spareline.awaited"


@dataclass
class Content:
    """Some of the state, by name. It refers to the live tensors and copies none."""

    tensors: dict[str, Tensor] = field(default_factory=dict)
    values: dict[str, Any] = field(default_factory=dict)
    notes: dict[str, Any] = field(default_factory=dict)

    def update(self, other: "Content") -> None:
        self.tensors.update(other.tensors)
        self.values.update(other.values)
        self.notes.update(other.notes)

    def copy(self) -> "Content":
        """With tensors of its own, on the CPU."""
        tensors = {k: t.detach().to("cpu", copy=True) for k, t in self.tensors.items()}
        return Content(tensors, dict(self.values), dict(self.notes))

    def digest(self) -> int:
        return (digest.of_tensors(self.tensors) + digest.of_values(self.values)) % digest.MODULUS


def view(
    content: Content, staging: Staging, start: int, stop: int, caches: Mapping[str, Memory]
) -> _native.View:
    """What the host needs to write the file, which has the parameters `start` to `stop`.

    The file also gets the `caches`, as tensors of bytes that its digest does not cover.
    """
    copies = staging.to_host([local(tensor) for tensor in content.tensors.values()])
    pieces = {
        name: {"shape": list(tensor.shape), "ranges": ranges_of(tensor, name)}
        for name, tensor in content.tensors.items()
        if is_sharded(tensor)
    }
    tensors = [
        (
            (name, DTYPE_NAMES[copy.dtype], _shape(content.tensors[name], name), memory(copy)),
            digest.key_and_word_bytes(name, copy.dtype),
        )
        for name, copy in zip(content.tensors, copies, strict=True)
    ]
    cached = [((name, "U8", [len(data)], data), None) for name, data in caches.items()]
    metadata = {_PIECES: json.dumps(pieces), _VALUES: json.dumps(content.values)}
    metadata[_NOTES] = json.dumps(content.notes)
    return _native.View(
        [*tensors, *cached], metadata, digest.of_values(content.values), start, stop
    )


def outline(content: Content, awaited: Collection[str]) -> Content:
    """`content`, with only a description of the `awaited` tensors."""
    described = [
        (name, DTYPE_NAMES[tensor.dtype], list(tensor.shape), ranges_of(tensor, name))
        for name, tensor in ((name, content.tensors[name]) for name in awaited)
    ]
    rest = {name: tensor for name, tensor in content.tensors.items() if name not in awaited}
    return Content(rest, content.values | {_AWAITED: described}, content.notes)


def _shape(tensor: Tensor, name: str) -> list[int]:
    return list(shape_of(ranges_of(tensor, name)))


class Piece(NamedTuple):
    """The elements within `ranges` of a tensor of this `shape`."""

    name: str
    dtype: torch.dtype
    shape: tuple[int, ...]
    ranges: Ranges
    data: Memory

    def copy_to(self, target: Tensor) -> Tensor:
        """Overwrites those local elements of `target` that the piece has."""
        ours = ranges_of(target, self.name)
        if ours == self.ranges:
            overwrite(local(target), 0, self.data)
        elif shared := list(overlaps(ours, self.ranges)):
            source = self.elements()
            for in_target, in_source in shared:
                local(target)[in_target].copy_(source[in_source])
        return target

    def elements(self) -> Tensor:
        """A copy of the piece alone, on the CPU."""
        elements = torch.empty(shape_of(self.ranges), dtype=self.dtype, device="cpu")
        overwrite(elements, 0, self.data)
        return elements

    def to_tensor(self, device: torch.device | str) -> Tensor:
        if self.ranges != whole(self.shape):
            raise refusal(
                f"`{self.name}` is sharded in the checkpoint, but not as its parameter is",
                "use an optimizer whose state is sharded like its parameters, such as AdamW",
            )
        return self.copy_to(torch.empty(self.shape, dtype=self.dtype, device=device))


class AwaitedPiece(Piece):
    """A piece of an outline. It only notes where its bytes are to go."""

    target: Tensor

    def copy_to(self, target: Tensor) -> Tensor:
        self.target = local(target)
        return target


class Shard:
    """A file that was written from a `view`, read in place."""

    def __init__(self, file: _native.Bytes) -> None:
        tensors, metadata = _native.read_shard(file)
        places = json.loads(metadata.get(_PIECES, "{}"))
        self.values: dict[str, Any] = json.loads(metadata.get(_VALUES, "{}"))
        self.notes: dict[str, Any] = json.loads(metadata.get(_NOTES, "{}"))
        self.pieces: dict[str, Piece] = {}
        for name, dtype, shape, data in tensors:
            place = places.get(name, {"shape": shape, "ranges": whole(tuple(shape))})
            self.pieces[name] = Piece(
                name,
                DTYPES[dtype],
                tuple(place["shape"]),
                _ranges(place["ranges"]),
                as_memory(data),
            )
        #: Empty unless the file is an `outline`.
        self.awaited = [
            AwaitedPiece(name, DTYPES[dtype], tuple(shape), _ranges(ranges), np.empty(0, np.uint8))
            for name, dtype, shape, ranges in self.values.pop(_AWAITED, [])
        ]
        self.pieces.update((piece.name, piece) for piece in self.awaited)


def _ranges(lists: Any) -> Ranges:
    return tuple(tuple((a, b) for a, b in dimension) for dimension in lists)
