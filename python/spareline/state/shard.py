"""One chunk of the state as a safetensors file."""

import json
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from spareline import _native
from spareline.encoding.tensors import (
    DTYPE_NAMES,
    DTYPES,
    Memory,
    Staging,
    as_memory,
    memory,
    overwrite,
    with_strides,
)
from spareline.errors import refusal
from spareline.layout import Region, is_sharded, local, local_piece, region_of, whole, whole_shape
from spareline.state import digest, enums

# Where each piece of a sharded tensor belongs. `spareline checkpoint export` reads this too.
_PIECES = "spareline.pieces"
# Whatever is not a tensor, as `tree.encode` writes it.
_VALUES = "spareline.values"
# How the state lay in the writer's memory. No digest covers this, and a reader may lack it.
_NOTES = "spareline.notes"
# The note with each tensor's strides. A product of matrices rounds differently with others.
_STRIDES = "strides"
_ENUMS = "enums"
# Safetensors reads no header over 100 MB. So large values are a tensor of bytes, which this names.
_VALUES_TENSOR = "spareline.values_tensor"
_HEADER_VALUES_BYTES_MAX = 8 << 20
# In an outline, the value that describes the tensors whose bytes travel apart from the file.
_AWAITED = "awaited tensors"
# What `spareline checkpoint export` needs to know about the model.
_EXPORT = "spareline.export"


@dataclass
class Content:
    """Some of the state, by name. It refers to the live tensors and copies none."""

    tensors: dict[str, Tensor] = field(default_factory=dict)
    values: dict[str, Any] = field(default_factory=dict)
    notes: dict[str, Any] = field(default_factory=dict)
    #: Further tensors, in which hosts may differ.
    undigested: dict[str, Tensor] = field(default_factory=dict)
    #: What `ExportNames.note` says about the tensors.
    export: Mapping[str, Any] | None = None

    def update(self, other: "Content") -> None:
        self.tensors.update(other.tensors)
        self.values.update(other.values)
        self.notes.update(other.notes)
        self.undigested.update(other.undigested)

    @property
    def is_large(self) -> bool:
        """Whether it has more than single numbers."""
        return any(tensor.numel() > 1 for tensor in self.tensors.values())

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
    held = content.tensors | content.undigested
    copies = staging.to_host([local(tensor) for tensor in held.values()])
    pieces = {name: _place(it, name) for name, it in content.tensors.items() if is_sharded(it)}
    tensors = [
        (
            (name, DTYPE_NAMES[copy.dtype], _shape(held[name], name), memory(copy)),
            digest.key_and_word_bytes(name, copy.dtype) if name in content.tensors else None,
        )
        for name, copy in zip(held, copies, strict=True)
    ]
    values = json.dumps(content.values)
    notes = json.dumps(_with_strides_noted(content) | {_ENUMS: enums.find(content.values)})
    metadata = {_PIECES: json.dumps(pieces), _VALUES: values, _NOTES: notes}
    if content.export is not None:
        metadata[_EXPORT] = json.dumps(content.export)
    if len(values) > _HEADER_VALUES_BYTES_MAX:
        # An export has the tensors of all ranks, so one name must not stand for two contents.
        name = metadata[_VALUES_TENSOR] = f"{_VALUES}.{digest.of_text(values):016x}"
        caches = {**caches, name: np.frombuffer(metadata.pop(_VALUES).encode(), np.uint8)}
    cached = [((name, "U8", [len(data)], data), None) for name, data in caches.items()]
    return _native.View(
        [*tensors, *cached], metadata, digest.of_values(content.values), start, stop
    )


def outline(content: Content, awaited: Collection[str]) -> Content:
    """`content`, with only a description of the `awaited` tensors."""
    described = [
        (name, DTYPE_NAMES[tensor.dtype], list(whole_shape(tensor)), region_of(tensor, name))
        for name, tensor in ((name, content.tensors[name]) for name in awaited)
    ]
    rest = {name: tensor for name, tensor in content.tensors.items() if name not in awaited}
    values = content.values | {_AWAITED: described}
    return Content(rest, values, _with_strides_noted(content), content.undigested)


def _with_strides_noted(content: Content) -> dict[str, Any]:
    strides = {name: local_piece(tensor).stride() for name, tensor in content.tensors.items()}
    return content.notes | {_STRIDES: content.notes.get(_STRIDES, {}) | strides}


def _shape(tensor: Tensor, name: str) -> list[int]:
    return list(region_of(tensor, name).shape if is_sharded(tensor) else tensor.shape)


def _place(tensor: Tensor, name: str) -> dict[str, Any]:
    ranges, flat = region_of(tensor, name)
    return {"shape": list(whole_shape(tensor)), "ranges": ranges} | ({"flat": flat} if flat else {})


class Piece(NamedTuple):
    """The elements within a `region` of a tensor of this `shape`."""

    name: str
    dtype: torch.dtype
    shape: tuple[int, ...]
    region: Region
    data: Memory
    #: Those that the piece had in the writer's memory. Earlier versions did not note them.
    strides: Sequence[int] | None

    def copy_to(self, target: Tensor) -> Tensor:
        """Overwrites those local elements of `target` that the piece has."""
        ours = region_of(target, self.name)
        if ours == self.region:
            overwrite(local(target), 0, self.data)
        elif ours.shares_elements(self.region):
            ours.copy(local(target), self.region, self.elements())
        return target

    def elements(self) -> Tensor:
        """A copy of the piece alone, on the CPU."""
        elements = torch.empty(self.region.shape, dtype=self.dtype, device="cpu")
        overwrite(elements, 0, self.data)
        return elements

    def to_tensor(self, device: torch.device | str) -> Tensor:
        if self.region != Region(whole(self.shape)):
            raise refusal(
                f"`{self.name}` is sharded in the checkpoint, but not as its parameter is",
                "use an optimizer whose state is sharded like its parameters, such as AdamW",
            )
        like = torch.empty((), dtype=self.dtype, device=device).expand(self.shape)
        return self.copy_to(with_strides(like, self.strides))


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
        #: The names of those whose tensors were laid out over several ranks.
        self.sharded: Collection[str] = places.keys()
        strides = {name: tuple(each) for name, each in self.notes.get(_STRIDES, {}).items()}
        for name, dtype, shape, data in tensors:
            place = places.get(name, {"shape": shape, "ranges": whole(tuple(shape))})
            self.pieces[name] = Piece(
                name,
                DTYPES[dtype],
                tuple(place["shape"]),
                Region.from_json(place["ranges"], place.get("flat")),
                as_memory(data),
                strides.get(name),
            )
        if _VALUES_TENSOR in metadata:
            self.values = json.loads(self.pieces.pop(metadata[_VALUES_TENSOR]).data.tobytes())
        self.values = enums.restore(self.values, self.notes.get(_ENUMS, ()))
        #: False in a file of an earlier version, whose enums are plain values.
        self.has_classes = _ENUMS in self.notes
        nothing = np.empty(0, np.uint8)
        #: Empty unless the file is an `outline`.
        self.awaited = [
            AwaitedPiece(
                name, DTYPES[dtype], tuple(shape), Region.from_json(*at), nothing, strides.get(name)
            )
            for name, dtype, shape, at in self.values.pop(_AWAITED, [])
        ]
        self.pieces.update((piece.name, piece) for piece in self.awaited)
