"""Compares batches of any structure, to check that a source of data can repeat a batch."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import fields, is_dataclass
from hashlib import blake2b
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from spareline.encoding.tensors import memory
from spareline.heuristics import unless_unreadable
from spareline.layout import local

# Ends the search in a batch whose objects refer to one another.
_DEPTH_MAX = 6
# `rows_of` runs in every step, and must not walk through a list of tokens.
_ITEMS_MAX = 16

#: The facts that show a batch function's batch size. One of them has to agree, because a batch may
#: be damaged or repaired during a run. The leader has the same rule, in `Model::difference`.
BATCH_SIZES = ("the size of the first batch", "the size of the second batch")
#: The facts that show a stream's data.
STREAM_CHECKSUMS = (
    "the checksum of the stream's first batch",
    "the checksum of the stream's next batches",
)


class Leaf(NamedTuple):
    #: `None` for a Python scalar or a string.
    shape: tuple[int, ...] | None
    content: str


def fingerprint(batch: object) -> dict[str, Leaf]:
    """Each tensor, array, number and string in the batch, by its path."""
    return dict(_leaves(batch, "batch", _DEPTH_MAX))


def checksum(batch: object, earlier: str = "") -> str:
    """A hash of the batch and of the `earlier` checksum, which is the same in every process."""
    text = repr((earlier, sorted(fingerprint(batch).items())))
    return blake2b(text.encode(), digest_size=8).hexdigest()


def rough_digest(batch: object) -> int | None:
    """Two machines agree on it even if they round differently, or have the files in other folders.

    `None` if the batch has nothing to compare.
    """
    found = dict(_leaves(batch, "batch", _DEPTH_MAX, _roughly))
    arrays = [it for it in found.values() if it.shape]
    text = repr(sorted(map(repr, arrays or map(_without_folder, found.values()))))
    return int.from_bytes(blake2b(text.encode(), digest_size=8).digest()) if found else None


def tensors_of(
    value: object, path: str = "batch", depth: int = _DEPTH_MAX
) -> Iterator[tuple[str, Tensor]]:
    """Each tensor in the batch, with its path."""
    if isinstance(value, Tensor):
        yield path, value
    elif depth > 0 and not isinstance(value, np.ndarray):
        for key, item in items_of(value):
            with unless_unreadable:
                yield from tensors_of(item, f"{path}[{key!r}]", depth - 1)


def rows_of(value: object, depth: int = 3) -> int:
    """The length of the batch's first tensor or array, or 0 if it has none."""
    with unless_unreadable:
        if isinstance(value, Tensor | np.ndarray):
            return len(value) if value.ndim else 0
        if not isinstance(value, Mapping | list | tuple):
            value = dict(items_of(value))
        items = islice(value.values() if isinstance(value, Mapping) else value, _ITEMS_MAX)
        return next(filter(None, (rows_of(it, depth - 1) for it in items if depth)), 0)
    return 0


def describe_size(leaves: Mapping[str, Leaf]) -> str:
    shapes = [list(leaf.shape) for leaf in leaves.values() if leaf.shape is not None]
    return f"{len(leaves)} values, beginning with tensors of the shapes {shapes[:4]}"


def _without_folder(leaf: Leaf) -> Leaf:
    return leaf if " " in leaf.content else leaf._replace(content=leaf.content.rpartition("/")[2])


def _exactly(array: Any) -> str:
    data = memory(local(array).cpu()).data if isinstance(array, Tensor) else array.tobytes()
    return blake2b(data).hexdigest()


def _roughly(array: Any) -> str:
    if isinstance(array, Tensor) and array.is_floating_point():
        array = local(array).detach().cpu().double().numpy()
    if isinstance(array, np.ndarray) and array.dtype.kind == "f":
        return f"{np.abs(array).sum(dtype=np.float64):.2e}"
    return _exactly(array)


def _leaves(
    value: object, path: str, depth: int, describe: Callable[[Any], str] = _exactly
) -> Iterator[tuple[str, Leaf]]:
    if isinstance(value, Tensor):
        if value.layout == torch.strided and not value.is_nested and not value.is_meta:
            yield path, Leaf(tuple(value.shape), describe(value))
    elif isinstance(value, np.ndarray) and not value.dtype.hasobject:
        yield path, Leaf(value.shape, describe(value))
    elif isinstance(value, int | float | str | bytes | np.generic):
        yield path, Leaf(None, repr(value))
    elif depth > 0:
        for key, item in items_of(value):
            with unless_unreadable:
                yield from _leaves(item, f"{path}[{key!r}]", depth - 1, describe)


def items_of(value: object) -> list[tuple[object, object]]:
    if isinstance(value, Mapping):
        return list(value.items())
    if isinstance(value, list | tuple | np.ndarray):
        return list(enumerate(value))
    if is_dataclass(value):
        return [(field.name, getattr(value, field.name, None)) for field in fields(value)]
    return list(getattr(value, "__dict__", {}).items())
