"""For a script's hook that is called in another process, or at another time, than under DDP."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from copy import copy
from numbers import Real
from typing import Any
from unittest.mock import patch

from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle
from torch.utils.weak import WeakIdRef

from spareline import Run
from spareline.integrations.hooks import names_in
from spareline.pytorch.torch_compat import count_all_writes
from spareline.state.attributes import OF_EVERY_MODULE

_START_HOOKS = ("setup", "on_fit_start", "on_train_start", "on_train_begin")
_RANKS = {"is_global_zero", "global_rank", "rank_zero_only"}
_RANKS |= {"is_world_process_zero", "is_local_process_zero"}

#: Shows whether the callbacks' numbers and tensors have moved since the first call of their start
#: hooks. The keys are identities and names.
Marks = dict[tuple[int, str], object]


def marks_of(callbacks: Iterable[object]) -> Marks:
    return {(id(vars(it)), k): _mark(v) for it in callbacks for k, v in vars(it).items()}


def _mark(value: object) -> object:
    if type(value) is Tensor:
        return WeakIdRef(value), *count_all_writes([value])
    return value if type(value) is int else float(value) if isinstance(value, Real) else None


@contextmanager
def undoing_changes(
    run: Run, model: nn.Module, callbacks: Iterable[object], first: Marks
) -> Iterator[None]:
    """Also of the modules and of PyTorch's hooks. A callback keeps its earlier handles."""
    tables = (vars(it).get(name) for it in model.modules() for name in OF_EVERY_MODULE)
    structure = [(it, dict(it)) for it in tables if isinstance(it, dict)]
    held = [(vars(it), k, v) for it in callbacks for k, v in vars(it).items() if _has_handles(v)]
    added: list[RemovableHandle] = []
    plain = RemovableHandle.__init__

    def note(handle: RemovableHandle, *args: Any, **kwargs: Any) -> None:
        plain(handle, *args, **kwargs)
        added.append(handle)

    def remove_if_added(handle: RemovableHandle) -> None:
        if handle in added:
            remove(handle)

    remove = RemovableHandle.remove
    with run.adapter.undoing_changes(), _keeping_numbers(model, callbacks, first):
        try:
            with patch.multiple(RemovableHandle, __init__=note, remove=remove_if_added):
                yield
        finally:
            for handle in added:
                handle.remove()
            for table, key, value in held:
                table[key] = value
            for table, before in structure:
                if list(map(id, table.values())) != list(map(id, before.values())):
                    table.clear()
                    table.update(before)


@contextmanager
def _keeping_numbers(model: nn.Module, callbacks: Iterable[object], first: Marks) -> Iterator[None]:
    """Those of the callbacks, and those in their and the modules' lists and dicts, stay.

    A hook that notes an initial value would now note a later one. A new 0 may be the rank, unless
    the number has moved since the first call. A tensor that has moved is a sum, and stays too.
    In a callback that asks for its rank, an old 0 or -1 stands for what only rank zero sets.
    """
    items = (it for owner in (*model.modules(), *callbacks) for it in vars(owner).items())
    inner = (it for key, it in items if key not in OF_EVERY_MODULE)
    holders = [it for it in inner if isinstance(it, dict) or (type(it) is list and _is_numeric(it))]
    before: list[Any] = [(it, copy(it)) for it in (*map(vars, callbacks), *holders)]
    ranked = {id(vars(it)) for it in callbacks if _starts_by_rank(it)}
    noting = {id(vars(it)) for it in callbacks} - ranked
    moved = {it for it, mark in marks_of(callbacks).items() if first.get(it, mark) != mark}
    try:
        yield
    finally:
        for holder, old in before:
            if isinstance(holder, list):
                holder[:] = old
                continue
            for key, value in old.items():
                has_moved = (id(holder), key) in moved
                is_rank = type(now := holder.get(key)) is int and now == 0 and not has_moved
                is_unset = id(holder) in ranked and type(value) in (int, float) and value in (0, -1)
                is_noted = type(value) is type(now) is Tensor and id(holder) in noting
                is_sum = has_moved and type(value) is Tensor and isinstance(now, Tensor | Real)
                is_kept = is_noted or is_sum or (_is_numeric(value) and not (is_rank or is_unset))
                if is_kept and now is not value:
                    holder[key] = value


def _starts_by_rank(callback: object) -> bool:
    found: list[Any] = [getattr(callback, name, None) for name in _START_HOOKS]
    hooks = [it for it in found if hasattr(it, "__code__")]
    # `names_in` leaves out a decorator's own code.
    return any(not _RANKS.isdisjoint([*names_in(it), *it.__code__.co_names]) for it in hooks)


def _is_numeric(value: Any) -> bool:
    items = value.values() if isinstance(value, dict) else value
    items = items if isinstance(value, list | tuple | dict) else [value]
    return bool(items) and all(type(it) is not bool and isinstance(it, Real) for it in items)


def _has_handles(value: object) -> bool:
    items: Any = value.values() if isinstance(value, dict) else value
    first = next(iter(items), None) if isinstance(value, list | tuple | dict) else value
    return isinstance(first, RemovableHandle)
