"""A part of a tensor, as the indices that it has in each dimension."""

from collections.abc import Iterator
from itertools import product
from typing import TypeAlias

#: For each dimension, the half-open ranges of indices that a rank holds, in its own order. One
#: range in each dimension makes a box. A strided shard has several.
Ranges: TypeAlias = tuple[tuple[tuple[int, int], ...], ...]


def whole(shape: tuple[int, ...]) -> Ranges:
    return tuple(((0, side),) for side in shape)


def shape_of(ranges: Ranges) -> tuple[int, ...]:
    return tuple(sum(stop - start for start, stop in dimension) for dimension in ranges)


def overlaps(a: Ranges, b: Ranges) -> Iterator[tuple[tuple[slice, ...], tuple[slice, ...]]]:
    """Each box that two parts of one tensor share, as an index into either part."""
    for box in product(*map(_overlaps, a, b)):
        yield tuple(in_a for in_a, _ in box), tuple(in_b for _, in_b in box)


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
