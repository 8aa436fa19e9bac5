"""A plain tensor that the script declares to be a part of a larger one."""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from math import prod

from torch import Tensor

from spareline.errors import refusal
from spareline.layout.form import Layout
from spareline.layout.ranges import Region, shape_of, whole
from spareline.pytorch import torch_compat


class Part(Layout):
    """Says which elements of a larger tensor a plain tensor holds.

        spareline.Part((4096, 1024), {0: range(2048, 4096)}).declare(layer.weight)

    Declare each parameter and buffer that you shard by hand, before building the `Run`. The parts
    of one name must cover their tensor, and any two must be the same or share no element.

    Args:
        shape: That of the whole tensor.
        indices: For each dimension that is cut, the indices that this rank holds. Several ranges
            lie one after the other, as the two halves of a fused gate and up projection do.
        flat: If the rank holds only some of those elements, in one dimension, their positions in
            row-major order. ZeRO cuts its flat buffers so.
    """

    def __init__(
        self,
        shape: Sequence[int],
        indices: Mapping[int, range | Sequence[range]] | None = None,
        flat: range | None = None,
    ) -> None:
        self._shape = tuple(map(int, shape))
        ranges = list(whole(self._shape))
        for dimension, given in (indices or {}).items():
            if dimension not in range(-len(shape), len(shape)):
                raise refusal(
                    f"a Part of the shape {list(shape)} cuts dimension {dimension}",
                    "give it the shape of the whole tensor",
                )
            spans = given if isinstance(given, list | tuple) else [given]
            ranges[dimension] = _pairs(spans, self._shape[dimension])
        span = None if flat is None else _pairs([flat], prod(shape_of(tuple(ranges))))[0]
        self._region = Region(tuple(ranges), span)

    def declare(self, tensor: Tensor) -> None:
        """Marks this tensor object, and not its views or copies."""
        if torch_compat.has_own_dispatch(tensor) or tensor.shape != self._region.shape:
            raise refusal(
                f"the part {self._region} of {list(self._shape)} is a plain tensor of the shape "
                f"{list(self._region.shape)}, but was declared for a {type(tensor).__name__} of "
                f"the shape {list(tensor.shape)}",
                "describe the elements that this rank holds; a DTensor needs no declaration",
            )
        super().declare(tensor)

    def shape(self, tensor: Tensor) -> tuple[int, ...]:
        return self._shape

    def region(self, tensor: Tensor, name: str) -> Region:
        return self._region


def _pairs(spans: Sequence[object], size: int) -> tuple[tuple[int, int], ...]:
    pairs = tuple((it.start, it.stop) for it in spans if isinstance(it, range) and it.step == 1)
    edges = [0, *(edge for pair in sorted(pairs) for edge in pair), size]
    if len(pairs) < len(spans) or any(a > b for a, b in pairwise(edges)):
        raise refusal(
            f"a Part has {', '.join(map(repr, spans))} of {size} indices",
            "give it ranges with a step of 1, which lie inside the tensor and do not overlap",
        )
    return pairs
