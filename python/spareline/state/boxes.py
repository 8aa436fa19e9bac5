"""Which part of a tensor a rank holds, for any DTensor placement."""

from collections.abc import Iterator
from functools import cache
from itertools import product
from typing import Any, TypeAlias

import torch
from torch import Tensor

from spareline import torch_compat
from spareline.errors import refusal
from spareline.tensors import is_sharded, local

#: For each dimension, the half-open ranges of indices that a rank holds, in its own order. One
#: range in each dimension makes a box. A strided shard has several.
Ranges: TypeAlias = tuple[tuple[tuple[int, int], ...], ...]


def whole(shape: tuple[int, ...]) -> Ranges:
    return tuple(((0, side),) for side in shape)


def ranges_of(tensor: Any, name: str) -> Ranges:
    """The part of `tensor` that this rank holds. A plain tensor is whole."""
    if not is_sharded(tensor):
        return whole(tuple(tensor.shape))
    mesh, placements = tensor.device_mesh, tuple(tensor.placements)
    coordinate = mesh.get_coordinate()
    if coordinate is None:
        raise refusal(
            f"`{name}` is on a device mesh that this rank is not part of",
            "give each rank only the modules that it runs, as for a pipeline stage",
        )
    if not all(each.is_replicate() or torch_compat.is_shard(each) for each in placements):
        raise refusal(
            f"`{name}` has the placements {placements}, so no rank holds its values",
            "redistribute it to Shard or Replicate",
        )
    ranges = _ranges(tuple(tensor.shape), placements, tuple(mesh.shape), tuple(coordinate))
    if local(tensor).numel() == 0:  # PyTorch gives empty shards various shapes.
        return whole((0,) * tensor.dim())
    if (expected := shape_of(ranges)) != (found := tuple(local(tensor).shape)):
        raise refusal(
            f"this rank holds {list(found)} of `{name}`, but {placements} give {list(expected)}",
            "create it with distribute_tensor, or pass DTensor.from_local its global shape",
        )
    return ranges


def shape_of(ranges: Ranges) -> tuple[int, ...]:
    return tuple(sum(stop - start for start, stop in dimension) for dimension in ranges)


def overlaps(a: Ranges, b: Ranges) -> Iterator[tuple[tuple[slice, ...], tuple[slice, ...]]]:
    """Each box that two parts of one tensor share, as an index into either part."""
    for box in product(*map(_overlaps, a, b)):
        yield tuple(in_a for in_a, _ in box), tuple(in_b for _, in_b in box)


@cache
def _ranges(
    shape: tuple[int, ...],
    placements: tuple[Any, ...],
    mesh_shape: tuple[int, ...],
    coordinate: tuple[int, ...],
) -> Ranges:
    """Has PyTorch shard the indices themselves, so that uneven and strided cuts are its own."""
    indices = [torch.arange(side, device="cpu") for side in shape]
    for placement, size, position in zip(placements, mesh_shape, coordinate, strict=True):
        if not placement.is_replicate():
            along = indices[placement.dim].view([1] * placement.dim + [-1])
            shards = torch_compat.split(placement, along, size)
            indices[placement.dim] = shards[position].flatten()
    return tuple(map(_consecutive, indices))


def _consecutive(indices: Tensor) -> tuple[tuple[int, int], ...]:
    breaks = (indices.diff() != 1).nonzero().flatten() + 1
    runs = indices.tensor_split(breaks.tolist())
    return tuple((int(run[0]), int(run[-1]) + 1) for run in runs if len(run))


def _with_positions(ranges: tuple[tuple[int, int], ...]) -> list[tuple[int, int, int]]:
    placed, position = [], 0
    for start, stop in ranges:
        placed.append((start, stop, position))
        position += stop - start
    return placed


def _overlaps(
    a: tuple[tuple[int, int], ...], b: tuple[tuple[int, int], ...]
) -> list[tuple[slice, slice]]:
    shared = []
    for (a_start, a_stop, a_at), (b_start, b_stop, b_at) in product(*map(_with_positions, (a, b))):
        start, stop = max(a_start, b_start), min(a_stop, b_stop)
        if start < stop:
            in_a = slice(a_at + start - a_start, a_at + stop - a_start)
            shared.append((in_a, slice(b_at + start - b_start, b_at + stop - b_start)))
    return shared
