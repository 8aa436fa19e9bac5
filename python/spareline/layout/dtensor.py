"""A DTensor, with any placements. It carries its layout, and so does what is computed from it."""

import re
from functools import cache
from typing import Any

import torch
from torch import Tensor

from spareline.errors import refusal
from spareline.layout.form import Layout
from spareline.layout.ranges import Ranges, Region, shape_of, whole
from spareline.pytorch import torch_compat


class DTensorLayout(Layout):
    def shape(self, tensor: Tensor) -> tuple[int, ...]:
        return tensor.shape

    def region(self, tensor: Any, name: str) -> Region:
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
        piece = torch_compat.local_tensor(tensor)
        if piece.numel() == 0:  # PyTorch gives empty shards various shapes.
            return Region(whole((0,) * tensor.dim()))
        if (expected := list(shape_of(ranges))) != (found := list(piece.shape)):
            raise refusal(
                f"this rank holds {found} of `{name}`, but {placements} give {expected}",
                "create it with distribute_tensor, or pass DTensor.from_local its global shape",
            )
        return Region(ranges)

    def adopt(self, like: Any, other: Tensor) -> bool:
        if (placements := getattr(other, "placements", None)) is None:
            return other.dim() == 0
        return (other.shape, placements) == (like.shape, like.placements)

    def wrap(self, like: Tensor, piece: Tensor) -> Tensor:
        return torch_compat.sharded_like(like, piece)

    def as_plain(self, tensor: Any) -> Tensor:
        full: Tensor = tensor.full_tensor()
        return full

    def can_read_gradient(self, parameter: Tensor) -> bool:
        gradient = parameter.grad
        return gradient is None or (
            gradient.layout == torch.strided
            and not torch_compat.has_own_dispatch(torch_compat.local_tensor(gradient))
            and getattr(gradient, "placements", None) == torch_compat.placements_of(parameter)
        )

    def reduce_gradient(self, parameter: Any) -> None:
        wanted = torch_compat.placements_of(parameter)
        if getattr(parameter.grad, "placements", wanted) != wanted:
            with torch.no_grad():
                parameter.grad = parameter.grad.redistribute(placements=wanted)

    def groups_named(self, tensor: Any, pattern: re.Pattern[str]) -> set[str]:
        mesh = tensor.device_mesh
        names = filter(pattern.search, mesh.mesh_dim_names or ())
        return {mesh.get_group(name).group_name for name in names}

    def end_setup(self, parameter: Any) -> None:
        torch_compat.start_dtensor_rng(parameter.device_mesh)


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
