"""One share of the state as a safetensors file."""

import json
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch
from torch import Tensor

from spareline import _native
from spareline.state import digest
from spareline.tensors import (
    DTYPE_NAMES,
    DTYPES,
    Memory,
    Staging,
    as_memory,
    is_sharded,
    local,
    local_offset,
    memory,
    overwrite,
)

# Where each piece of a sharded tensor belongs. `spareline checkpoint export` reads this too.
_PIECES = "spareline.pieces"
# Whatever is not a tensor, as `tree.encode` writes it.
_VALUES = "spareline.values"


@dataclass
class Content:
    """Some of the state, by name. It refers to the live tensors and copies none."""

    tensors: dict[str, Tensor] = field(default_factory=dict)
    values: dict[str, Any] = field(default_factory=dict)

    def update(self, other: "Content") -> None:
        self.tensors.update(other.tensors)
        self.values.update(other.values)

    def digest(self) -> int:
        return (digest.of_tensors(self.tensors) + digest.of_values(self.values)) % digest.MODULUS


def view(content: Content, staging: Staging, start: int, stop: int) -> _native.View:
    """What the host needs to write the file, which has the parameters `start` to `stop`."""
    copies = staging.to_host([local(tensor) for tensor in content.tensors.values()])
    pieces = {
        name: {"shape": list(tensor.shape), "offset": local_offset(tensor)}
        for name, tensor in content.tensors.items()
        if is_sharded(tensor)
    }
    tensors = [
        (
            (name, DTYPE_NAMES[copy.dtype], list(copy.shape), memory(copy)),
            digest.key_and_word_bytes(name, copy.dtype),
        )
        for name, copy in zip(content.tensors, copies, strict=True)
    ]
    metadata = {_PIECES: json.dumps(pieces), _VALUES: json.dumps(content.values)}
    return _native.View(tensors, metadata, digest.of_values(content.values), start, stop)


class Piece(NamedTuple):
    """A run of the elements of a tensor of this `shape`, from `offset` on."""

    dtype: torch.dtype
    shape: tuple[int, ...]
    offset: int
    data: Memory

    def copy_to(self, target: Tensor) -> Tensor:
        """Overwrites those local elements of `target` that the piece has."""
        size = self.dtype.itemsize
        mine, theirs = local_offset(target) * size, self.offset * size
        start = max(mine, theirs)
        stop = min(mine + local(target).nbytes, theirs + len(self.data))
        if start < stop:
            overwrite(local(target), start - mine, self.data[start - theirs : stop - theirs])
        return target

    def to_tensor(self, device: torch.device | str) -> Tensor:
        return self.copy_to(torch.empty(self.shape, dtype=self.dtype, device=device))


class Shard:
    """A file that was written from a `view`, read in place."""

    def __init__(self, file: _native.Bytes) -> None:
        tensors, metadata = _native.read_shard(file)
        places = json.loads(metadata.get(_PIECES, "{}"))
        self.values: dict[str, Any] = json.loads(metadata.get(_VALUES, "{}"))
        self.pieces: dict[str, Piece] = {}
        for name, dtype, shape, data in tensors:
            place = places.get(name, {"shape": shape, "offset": 0})
            self.pieces[name] = Piece(
                DTYPES[dtype], tuple(place["shape"]), place["offset"], as_memory(data)
            )
