"""Cuts tensors into the tiles that the kernels' programs take."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int64]

_TILE_FLOATS = 1 << 15


def cut(
    starts: Sequence[int], lengths: Sequence[int], edges: Sequence[int] = ()
) -> tuple[Integers, Integers, Integers]:
    """For each tile: its tensor, its first element in that, and its length.

    The tensors lie in a row, from these `starts` on. No tile reaches across one of the `edges`.
    """
    first = np.array(starts, np.int64)
    stops = first + np.array(lengths, np.int64)
    regular = (
        np.arange(start, stop, _TILE_FLOATS) for start, stop in zip(first, stops, strict=True)
    )
    cuts = np.unique(np.concatenate([*regular, stops, np.array(edges, np.int64)]))
    # An empty tensor has the start of the next, which is found in its place.
    tensors = first.searchsorted(cuts[:-1], side="right") - 1
    is_tile = (tensors >= 0) & (cuts[:-1] < stops[tensors])
    return tensors[is_tile], (cuts[:-1] - first[tensors])[is_tile], np.diff(cuts)[is_tile]
