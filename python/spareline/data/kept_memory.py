"""Refuses a body that changes what the source of its batch keeps, such as a slice of a dataset.

Plain PyTorch would train on the changed data in the next epoch, which a new host could not. And a
batch that is computed twice, as the first is after the warm-up, would be changed twice.
"""

import math
import operator
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from spareline.data.fingerprint import items_of
from spareline.heuristics import Check, unless_unreadable
from spareline.tensors import have_same_bytes, local
from spareline.torch_compat import count_writes

_DEPTH_MAX = 6
# These bound the cost of a step whose batch refers to a whole table or dataset.
_PARTS_MAX = 256
_ELEMENTS_MAX = 1 << 20

_Path = tuple[Any, ...]


class _Part(NamedTuple):
    holder: object
    values: Tensor | np.ndarray


class _AlsoKept(NamedTuple):
    """What a source keeps beside the memory. A slice is a new object at each load."""

    holder: bool
    object: bool


class KeptMemory:
    def __init__(self) -> None:
        #: The run's state, which other checks guard.
        self.state: Callable[[], Iterable[Tensor]] = tuple
        #: Where a batch has memory that its source keeps.
        self._paths: dict[_Path, _AlsoKept] = {}
        self._marks: list[_Mark] = []
        #: What the warm-up has reshaped. Only the next pass tells `unsqueeze` from `view`.
        self._reshaped: dict[int, object] = {}
        #: The parts of this pass that had been reshaped before it, and those without a gradient.
        self._settled: set[_Path] = set()
        self._without_gradient: set[_Path] = set()

    def probe(self, first: object, again: object, load_others: Callable[[], object]) -> bool:
        """Takes two loads of one batch. Returns whether it has called `load_others`."""
        earlier = dict(_parts(first, (), object()))
        for path, part in _parts(again, (), object()):
            with unless_unreadable:
                if _memory(part.values).start == _memory(earlier[path].values).start:
                    self._paths[path] = _AlsoKept(*map(operator.is_, part, earlier[path]))
        if not self._paths:
            return False
        state = []
        for tensor in self.state():
            with unless_unreadable:
                state.append(_memory(tensor))
        self.watch(again, is_thorough=True)
        load_others()
        # A buffer that the source fills for each batch keeps nothing.
        kept = [it for it in self._marks if not it.is_changed(by_count=False)]
        starts = {it.path: _memory(it.values).start for it in kept}
        self._paths = {k: self._paths[k] for k in starts if all(starts[k] not in s for s in state)}
        self._marks = []
        return True

    def watch(self, batch: object, *, is_thorough: bool = False) -> None:
        """Unless it `is_thorough`, only a write that PyTorch counts makes it wait for a GPU."""
        self._drop_gradients()
        self._marks, self._settled, self._without_gradient = [], set(), set()
        paths = self._paths.items() if Check.BATCH_WRITES.is_on else ()
        for path, also_kept in islice(paths, _PARTS_MAX):
            with unless_unreadable:
                self._marks.append(_Mark(batch, path, also_kept, is_thorough))
                if id(part := _at(batch, path)) in self._reshaped:
                    self._settled.add(path)
                if isinstance(part, Tensor) and part.is_leaf and part.grad is None:
                    self._without_gradient.add(path)

    def _drop_gradients(self) -> None:
        """After `x.requires_grad_()`, a second pass over the batch would add to `x.grad`."""
        for mark in self._marks:
            if any(mark.also_kept) and mark.path in self._without_gradient:
                with unless_unreadable:
                    mark.now().grad = None

    def check(self) -> None:
        for mark in (it for it in self._marks if it.is_changed() or self._is_reshaped_again(it)):
            Check.BATCH_WRITES.refuse(
                f"the loop changed `batch{''.join(f'[{it!r}]' for it in mark.path)}`, which is no "
                "copy but a part of the dataset: a batch that is computed again would be changed "
                "twice, and a new host would lack the change",
                "leave the batch as it is, as with `inputs = x / 255` for `x /= 255`, or have the "
                "source return a new container with a clone() of each tensor",
            )

    def _is_reshaped_again(self, mark: "_Mark") -> bool:
        with unless_unreadable:
            if (now := mark.now()).shape != mark.shape:
                if mark.is_thorough:
                    self._reshaped[id(now)] = now
                return mark.path in self._settled
        return False

    def renew(self) -> None:
        """What a commit has done, such as `on_step` to a table, is not the body's doing."""
        marks, self._marks = self._marks, []
        for mark in marks:
            with unless_unreadable:
                self._marks.append(mark.renewed())


class _Mark:
    """One part of a batch, as it is now."""

    def __init__(self, batch: Any, path: _Path, also_kept: _AlsoKept, is_thorough: bool) -> None:
        self._batch, self.path = batch, path
        self.also_kept, self.is_thorough = also_kept, is_thorough
        self._original = _at(batch, path)
        self.shape, self._layout = self._original.shape, _layout(self._original)
        # `squeeze_` does not reshape this view.
        is_tensor = isinstance(self._original, Tensor)
        self.values = local(self._original) if is_tensor else self._original.view()
        self._writes, self._sample = self._count_writes(), _sample(self.values)

    def renewed(self) -> "_Mark":
        return _Mark(self._batch, self.path, self.also_kept, self.is_thorough)

    def now(self) -> Any:
        """The part that the next load would give, if the source keeps that object."""
        return _at(self._batch, self.path) if self.also_kept.holder else self._original

    def is_changed(self, *, by_count: bool = True) -> bool:
        """A write may miss the sample of a large part, so there PyTorch's count decides too."""
        with unless_unreadable:
            if any(self.also_kept) and self._is_replaced():
                return True
            is_written = self._count_writes() != self._writes
            is_large = math.prod(self.values.shape) > _ELEMENTS_MAX
            # PyTorch counts `t_` and `squeeze_` too.
            is_reshaped = _layout(self._original) != self._layout
            if by_count and is_written and is_large and not is_reshaped:
                return True
            if self.is_thorough or self._sample.is_cpu or is_written:
                return not have_same_bytes(self._sample, _sample(self.values))
        return False

    def _is_replaced(self) -> bool:
        """The same values may be put on another device, or in another type or shape."""
        with suppress(LookupError, AttributeError, TypeError):
            if (now := self.now()) is self._original and _layout(now) == self._layout:
                return False
            values = local(now) if isinstance(now, Tensor) else now
            if math.prod(values.shape) != math.prod(self.values.shape):
                return True
            sample = _sample(values.reshape(self.values.shape))
            return not have_same_bytes(sample, self._sample.to(sample.dtype))
        return True

    def _count_writes(self) -> int:
        if isinstance(self.values, Tensor) and not self.values.is_inference():
            return count_writes(self.values)
        return 0


def _parts(value: object, path: _Path, holder: object) -> Iterator[tuple[_Path, _Part]]:
    if isinstance(value, Tensor | np.ndarray):
        if not value.is_quantized if isinstance(value, Tensor) else value.flags.writeable:
            yield path, _Part(holder, value)
    elif len(path) < _DEPTH_MAX and not isinstance(value, nn.Module):
        with unless_unreadable:
            for key, item in items_of(value):
                yield from _parts(item, (*path, key), value)


def _at(value: Any, path: _Path) -> Any:
    for key in path:
        value = value[key] if isinstance(value, Mapping | list | tuple) else getattr(value, key)
    return value


def _layout(values: Tensor | np.ndarray) -> object:
    strides = values.stride() if isinstance(values, Tensor) else values.strides
    return _memory(values).start, values.shape, strides


def _memory(values: Tensor | np.ndarray) -> range:
    """Its first element's address, up to the end of the memory if that is dense."""
    if isinstance(values, Tensor):
        values = local(values)
    start = values.data_ptr() if isinstance(values, Tensor) else values.ctypes.data
    if not (start and values.nbytes):
        raise LookupError("it has no memory")
    return range(start, start + values.nbytes)


def _sample(values: Any) -> Tensor:
    """A copy of the elements, or of some from all over."""
    while math.prod(shape := values.shape) > _ELEMENTS_MAX:
        values = values[(slice(None),) * shape.index(max(shape)) + (slice(None, None, 3),)]
    if isinstance(values, Tensor):
        return local(values).clone(memory_format=torch.contiguous_format)
    return torch.from_numpy(np.array(values, order="C"))
