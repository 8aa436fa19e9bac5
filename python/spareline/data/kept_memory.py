"""Keeps a body that writes into its batch from changing a dataset of which that is a slice."""

import copy
from collections import UserDict
from collections.abc import Callable, Iterable
from dataclasses import is_dataclass
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from spareline.data.fingerprint import checksum
from spareline.heuristics import unless_unreadable
from spareline.tensors import local
from spareline.torch_compat import count_all_writes

_DEPTH_MAX = 6
# A kernel may round differently at another alignment.
_ALIGNMENT = 64


class _Span(NamedTuple):
    device: str
    start: int
    end: int


class KeptMemory:
    """The first pass gets a copy of such a batch. Later ones do if that pass has written."""

    def __init__(self) -> None:
        #: The run's state. A write into a slice of that is meant to last.
        self.state: Callable[[], Iterable[Tensor]] = tuple
        self._is_copying = False
        #: What all batches refer to, such as a table or a model's buffer. It is never copied.
        self._common: dict[int, Any] = {}
        self._watched: list[tuple[list[Any], object]] | None = []

    def probe(
        self, first: Any, again: Any, load: Callable[[], Any], load_other: Callable[[], Any]
    ) -> Any:
        """Takes two loads of one batch, and returns the batch for the first pass."""
        leaves = _leaves(again)
        shared = set(map(_span, _leaves(first).values())) & set(map(_span, leaves.values()))
        if shared:
            with unless_unreadable:
                self._common = {k: it for k, it in _leaves(load_other()).items() if k in leaves}
            self._is_copying = any(_span(it) in shared for it in self._own(again))
            again = load()  # The other batch may have refilled a buffer that this one is in.
        return self.watched(self.protected(again))

    def watched(self, batch: Any) -> Any:
        if self._is_copying and self._watched is not None:
            copies = self._own(batch)
            self._watched.append((copies, _state(copies)))
        return batch

    def end_first_pass(self) -> None:
        watched, self._watched = self._watched or [], None
        self._is_copying = any(_state(copies) != before for copies, before in watched)

    def protected(self, batch: Any) -> Any:
        if not self._is_copying:
            return batch
        copies: dict[int, Any] = {}
        for group in _overlapping(self._own(batch)):
            copies.update(zip(map(id, group), _copied(group), strict=True))
        return _mapped(batch, lambda it: copies.get(id(it), it))

    def _own(self, batch: Any) -> list[Any]:
        state = []
        for tensor in self.state():
            with unless_unreadable:
                state.append(_span(local(tensor)))

        def is_state(span: _Span) -> bool:
            return any(it.device == span.device and it.start <= span.start < it.end for it in state)

        leaves = _leaves(batch).items()
        return [it for key, it in leaves if key not in self._common and not is_state(_span(it))]


def _state(leaves: list[Any]) -> object:
    """A mask may select nothing in the first batch, and the version counts that write too."""
    tensors = (it for it in leaves if isinstance(it, Tensor) and not it.is_inference())
    return checksum(leaves), count_all_writes(tensors)


def _is_plain(value: Any) -> bool:
    if type(value) in (np.ndarray, np.memmap):
        is_writable = value.flags.writeable and value.dtype.kind in "biufc"
        return bool(is_writable and value.size and min(value.strides, default=0) >= 0)
    if type(value) is not Tensor or value.layout != torch.strided or value.is_nested:
        return False
    is_special = value.requires_grad or value.is_quantized or value.is_conj() or value.is_neg()
    return not (is_special or value.is_meta or vars(value)) and value.numel() > 0


def _mapped(value: Any, change: Callable[[Any], Any], depth: int = _DEPTH_MAX) -> Any:
    """`value` with each plain tensor and array changed. The containers around those are new."""
    if _is_plain(value):
        return change(value)
    is_record = isinstance(value, SimpleNamespace) or is_dataclass(type(value))
    is_tuple = type(value) is tuple or (isinstance(value, tuple) and hasattr(value, "_fields"))
    if depth and isinstance(value, dict | UserDict):
        items = dict(value.items())
    elif depth and (is_tuple or isinstance(value, list)):
        items = dict(enumerate(value))
    elif depth and is_record:
        items = getattr(value, "__dict__", {})
    else:
        return value
    new = {key: _mapped(it, change, depth - 1) for key, it in items.items()}
    if changed := {key: it for key, it in new.items() if it is not items[key]}:
        with unless_unreadable:
            if is_tuple:
                return tuple.__new__(type(value), new.values())
            result = copy.copy(value)
            target = result if isinstance(value, dict | UserDict | list) else vars(result)
            for key, item in changed.items():
                target[key] = item
            return result
    return value


def _leaves(batch: Any) -> dict[int, Any]:
    found: dict[int, Any] = {}
    with unless_unreadable:
        _mapped(batch, lambda it: found.setdefault(id(it), it))
    return found


def _span(leaf: Any) -> _Span:
    if isinstance(leaf, Tensor):
        device, start = str(leaf.device), leaf.data_ptr()
        strides = [it * leaf.itemsize for it in leaf.stride()]
    else:
        device, start, strides = "cpu", leaf.ctypes.data, leaf.strides
    last = sum((size - 1) * stride for size, stride in zip(leaf.shape, strides, strict=True))
    return _Span(device, start, start + last + leaf.itemsize)


def _overlapping(leaves: list[Any]) -> list[list[Any]]:
    groups: list[list[Any]] = []
    reached = "", 0
    for leaf in sorted(leaves, key=_span):
        device, start, end = _span(leaf)
        if (device, start) >= reached:
            groups.append([])
        groups[-1].append(leaf)
        reached = max(reached, (device, end))
    return groups


def _copied(group: list[Any]) -> list[Any]:
    """Copies that have the same strides, and overlap as these do."""
    spans = list(map(_span, group))
    base = spans[0].start // _ALIGNMENT * _ALIGNMENT
    is_pinned = any(isinstance(it, Tensor) and it.is_cpu and it.is_pinned() for it in group)
    size, device = max(it.end for it in spans) - base, spans[0].device
    memory = torch.empty(size, dtype=torch.uint8, device=device, pin_memory=is_pinned)
    copies: list[Any] = []
    for leaf, (_, start, end) in zip(group, spans, strict=True):
        count = (end - start) // leaf.itemsize
        if isinstance(leaf, Tensor):
            # Each has a version counter of its own, and a view would share that of `memory`.
            storage, offset = memory.untyped_storage(), (start - base) // leaf.itemsize
            flat = leaf.new_empty(0).set_(storage, offset, (count,), (1,))
            flat.copy_(leaf.as_strided((count,), (1,)))
            copies.append(flat.set_(storage, offset, leaf.shape, leaf.stride()))
        else:
            array = np.ndarray(leaf.shape, leaf.dtype, memory.numpy(), start - base, leaf.strides)
            array[...] = leaf
            copies.append(array)
    return copies
