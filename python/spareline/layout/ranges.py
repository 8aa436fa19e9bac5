"""A part of a tensor, as the indices that it has in each dimension."""

from collections.abc import Iterator
from itertools import product
from math import prod
from typing import Any, NamedTuple, TypeAlias

from torch import Tensor

#: For each dimension, the half-open ranges of indices that a rank holds, in its own order. One
#: range in each dimension makes a box. A strided shard has several.
Ranges: TypeAlias = tuple[tuple[tuple[int, int], ...], ...]


class Region(NamedTuple):
    """The elements of a tensor that one rank holds."""

    ranges: Ranges
    #: Unless it has all of those, the range of them in row-major order that it has, as a vector.
    flat: tuple[int, int] | None = None

    @classmethod
    def from_json(cls, ranges: Any, flat: Any = None) -> "Region":
        pairs = tuple(tuple((a, b) for a, b in dimension) for dimension in ranges)
        return cls(pairs, flat and (flat[0], flat[1]))

    @property
    def shape(self) -> tuple[int, ...]:
        return shape_of(self.ranges) if self.flat is None else (self.flat[1] - self.flat[0],)

    def __str__(self) -> str:
        return str(self.ranges) + ("" if self.flat is None else "[{}:{}]".format(*self.flat))

    def shares_elements(self, other: "Region") -> bool:
        pairs = product(self._blocks(), other._blocks())
        return any(next(overlaps(ours, theirs), None) for ours, theirs in pairs)

    def copy(self, target: Tensor, other: "Region", source: Tensor) -> None:
        """Copies what the two regions share. `target` has this one's elements."""
        for (ours, into), (theirs, values) in product(self._views(target), other._views(source)):
            for in_ours, in_theirs in overlaps(ours, theirs):
                into[in_ours].copy_(values[in_theirs])

    def _blocks(self) -> list[Ranges]:
        """A flat range is a few blocks in a row: the end of a row, whole rows, and a beginning."""
        if self.flat is None:
            return [self.ranges]
        boxes = _boxes(shape_of(self.ranges), *self.flat)
        return [tuple(map(_at_positions, self.ranges, box)) for box in boxes]

    def _views(self, values: Tensor) -> list[tuple[Ranges, Tensor]]:
        if self.flat is None:
            return [(self.ranges, values)]
        blocks = self._blocks()
        pieces = values.split([prod(shape_of(block)) for block in blocks])
        return [(it, piece.view(shape_of(it))) for it, piece in zip(blocks, pieces, strict=True)]


def whole(shape: tuple[int, ...]) -> Ranges:
    return tuple(((0, side),) for side in shape)


def shape_of(ranges: Ranges) -> tuple[int, ...]:
    return tuple(sum(stop - start for start, stop in dimension) for dimension in ranges)


def overlaps(a: Ranges, b: Ranges) -> Iterator[tuple[tuple[slice, ...], tuple[slice, ...]]]:
    """Each box that two parts of one tensor share, as an index into either part."""
    for box in product(*map(_overlaps, a, b)):
        yield tuple(in_a for in_a, _ in box), tuple(in_b for _, in_b in box)


def _boxes(shape: tuple[int, ...], start: int, stop: int) -> Iterator[tuple[tuple[int, int], ...]]:
    if not shape:
        yield from [()] * (stop - start)
        return
    inner = prod(shape[1:])
    while start < stop:
        row, at = divmod(start, inner)
        if at == 0 and (rows := (stop - start) // inner):
            yield (row, row + rows), *((0, side) for side in shape[1:])
            start += rows * inner
        else:
            end = min(inner, at + stop - start)
            yield from (((row, row + 1), *box) for box in _boxes(shape[1:], at, end))
            start += end - at


def _at_positions(
    ranges: tuple[tuple[int, int], ...], span: tuple[int, int]
) -> tuple[tuple[int, int], ...]:
    placed = _with_positions(ranges)
    cut = ((max(a, a + span[0] - at), min(b, a + span[1] - at)) for a, b, at in placed)
    return tuple((start, stop) for start, stop in cut if start < stop)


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
