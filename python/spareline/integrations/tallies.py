"""Takes back what a pass that is thrown away has counted in the script's hooks.

A count is an attribute that such a hook adds to, an item of a dict or a list whose items it adds
to, or the state of a torchmetrics metric.
The model's own attributes are left alone, so that the run still refuses a count there.
Whatever else a pass assigns may be set-up, or may be read by the next pass.
"""

import dis
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from numbers import Number
from types import CodeType
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor, nn

from spareline.integrations.hooks import names_in, scripts_hooks
from spareline.pytorch.torch_compat import count_all_writes

# Each pass copies the counts.
_ELEMENTS_MAX = 1 << 20
_ITEMS_MAX = 1024
_OF_EVERY_METRIC = ("_update_count", "_computed")
_LOOKUPS, _CONSTANTS = ("LOAD_ATTR", "LOAD_METHOD"), ("LOAD_CONST", "LOAD_SMALL_INT")
_MISSING = object()
# What a hook does with an attribute. An item's key comes last, if it is a constant.
_WHOLE, _BY_ITEM, _ASSIGNED, _TESTED, _DEFAULTED = "+=", "[]+", "[]=", " in", " or"


class Tallies:
    def __init__(
        self, owners: Sequence[Any], hooks: Iterable[str], metrics: Iterable[Any] = ()
    ) -> None:
        found = (names_in(it, more=_advanced_in) for it in scripts_hooks(owners, *hooks))
        names = {it for each in found for it in each}
        plain = [it for it in owners if not isinstance(it, nn.Module)]
        self._attributes, self._containers = (
            [_Place(it, k.removesuffix(kind)) for it in plain for k in names if k.endswith(kind)]
            for kind in (_WHOLE, _BY_ITEM)
        )
        self._names = names
        self._metrics = list(metrics)
        #: Each count, and its value before the pass.
        self._before: list[tuple[_Place, _Kept]] = []
        #: The keys that each dict among the containers had then.
        self._keys: list[tuple[_Place, set[Any]]] = []
        self._after: list[Any] = []
        self._is_warmup = False
        #: By the latest step of the log that was computed here, its counts before and after.
        self._committed: dict[int, list[tuple[_Place, Any, Any]]] = {}

    def begin_pass(self, *, is_warmup: bool) -> None:
        """The warm-up's counts stay until it is over, so that it sees if training reads them."""
        was_warmup, self._is_warmup = self._is_warmup, is_warmup
        if was_warmup and is_warmup:
            return
        if was_warmup:
            self.take_back()
        tables = [it for it in self._containers if _is_table(it.get())]
        items = (it for table in tables for it in self._counts_in(table))
        arrays = (it for it in self._containers if isinstance(it.get(), Tensor | np.ndarray))
        each = {(id(it.owner), *it[1:]): it for it in (*self._attributes, *arrays, *items)}
        places = [it for it in each.values() if _is_count(it.get())]
        for metric in self._metrics:
            if all(_is_count(it) or type(it) is list for it in metric.metric_state.values()):
                # A wrapper lists the states of its inner metric too.
                names = vars(metric).keys() & {*metric.metric_state, *_OF_EVERY_METRIC}
                places += (_Place(metric, it) for it in names)
        self._before = [(it, _Kept(it.get())) for it in places]
        self._keys = [(it, set(it.get())) for it in tables if isinstance(it.get(), dict)]
        self._after = []

    def end_pass(self) -> None:
        """A new key goes only if the next pass would make it again. Otherwise it is set-up."""
        items = ((it, keys) for table, keys in self._keys for it in self._counts_in(table))
        new = [(it, keys) for it, keys in items if it.key not in keys]
        tested = {(id(it.owner), it.key) for it, _ in new if it.name + _TESTED in self._names}
        for it, keys in new:
            has_default = hasattr(it._replace(key=_MISSING).get(), "__missing__")
            has_default |= it.name + _DEFAULTED in self._names
            if has_default or (id(it.owner), it.key) in tested:
                self._before.append((it, _Kept(_MISSING)))
                keys.add(it.key)
        self._after = [it.get() for it, _ in self._before]

    def _counts_in(self, table: "_Place") -> list["_Place"]:
        """A maximum or a time may be kept beside the sums."""

        def has(kind: str, item: _Place) -> bool:
            return type(item.key) in (str, int) and f"{item.name}{kind}{item.key!r}" in self._names

        return [it for it in table.counts() if not has(_ASSIGNED, it) or has(_BY_ITEM, it)]

    def take_back(self) -> None:
        """For a pass that is thrown away. What has been replaced since its end stays."""
        if not self._is_warmup:
            for (place, earlier), left in zip(self._before, self._after, strict=False):
                if place.get() is left:
                    place.put(earlier.restored())

    def adding_to_loaded(self, catch_up: Callable[[int], bool], log_step: int) -> bool:
        """Calls it after a commit. It may load states, which lack this pass if it returns true."""
        counts = [
            (place, earlier.copy, left)
            for (place, earlier), left in zip(self._before, self._after, strict=False)
            if not isinstance(place.owner, nn.Module) and place.get() is left and _is_count(left)
        ]
        counts = [it for it in counts if it[1] is not it[2]]
        self._committed = {log_step: [(*it[:2], _Kept(it[2]).copy) for it in counts]}
        # A count that still has this very object afterwards has not been loaded.
        marks = [
            _unloaded(_or_zero(it[1])) if isinstance(it[2], Number) else it[2] for it in counts
        ]
        for (place, _, _), mark in zip(counts, marks, strict=True):
            place.put(mark)
        is_new = catch_up(log_step)
        for (place, before, left), mark in zip(counts, marks, strict=True):
            if (now := place.get()) is mark:
                place.put(left)
            elif is_new and (now is _MISSING or _is_count(now)):
                with suppress(RuntimeError, ValueError):  # The pass has given it another shape.
                    place.put(_or_zero(now) + (left - _or_zero(before)))
        return is_new

    def count_again(self, log_step: int) -> None:
        """For a group that is given that step, and has loaded the records of the one before."""
        for place, before, left in self._committed.pop(log_step, ()):
            now = place.get()
            if (now is _MISSING or _is_count(now)) and _plain(now) == _plain(before):
                place.put(left)


class _Unloaded(int):
    """Equal small integers are one object, but none of these is another."""


class _Place(NamedTuple):
    """An attribute, or an item of whichever dict or list that attribute has."""

    owner: Any
    name: str
    key: Any = _MISSING

    def get(self) -> Any:
        """It calls no property, and adds no default."""
        value = vars(self.owner).get(self.name, getattr(type(self.owner), self.name, _MISSING))
        if self.key is _MISSING:
            return value
        return value[self.key] if self.key in _keys(value) else _MISSING

    def counts(self) -> list["_Place"]:
        """The small counts among its items."""
        items = (self._replace(key=it) for it in _keys(self.get()))
        return [it for it in items if _is_count(it.get(), _ITEMS_MAX)]

    def put(self, value: Any) -> None:
        table = self._replace(key=_MISSING).get()
        if self.key is _MISSING:
            if value is not _MISSING:
                setattr(self.owner, self.name, value)
        elif isinstance(table, dict) and value is _MISSING:
            table.pop(self.key, None)
        elif isinstance(table, dict) or self.key in _keys(table):
            table[self.key] = value


class _Kept:
    def __init__(self, value: Any) -> None:
        self._value, self._mark, self.copy = value, _mark(value), value
        if isinstance(value, Tensor | np.ndarray):
            self.copy = value.clone() if isinstance(value, Tensor) else value.copy()

    def restored(self) -> Any:
        """A tensor or an array stays the same object, since others may refer to it."""
        if type(self._value) is list:
            return self._value[: self._mark]
        if isinstance(self._value, np.ndarray):
            self._value[...] = self.copy
        elif _mark(self._value) != self._mark:
            self._value.detach().copy_(self.copy)
        return self._value


def _mark(value: object) -> int:
    if isinstance(value, Tensor):
        return count_all_writes([value])[0]
    return len(value) if type(value) is list else 0


def _plain(count: Any) -> object:
    return count.tolist() if isinstance(count, Tensor | np.ndarray) else count


def _unloaded(count: Any) -> Any:
    return _Unloaded(count) if type(count) is int else count


def _or_zero(count: Any) -> Any:
    return 0 if count is _MISSING else count


def _is_table(value: object) -> bool:
    return isinstance(value, dict | list) and len(value) <= _ITEMS_MAX


def _keys(table: object) -> Any:
    if isinstance(table, dict):
        return table.keys()
    return range(len(table) if isinstance(table, list) else 0)


def _is_count(value: object, elements_max: int = _ELEMENTS_MAX) -> bool:
    if type(value) is Tensor:
        return value.numel() <= elements_max and not value.requires_grad
    if type(value) is np.ndarray:
        return value.size <= elements_max and value.dtype.kind in "iuf" and value.flags.writeable
    return isinstance(value, Number)


def _advanced_in(code: CodeType) -> Iterator[str]:
    """The attributes that get the sum of their own value and another, or whose items do."""
    steps = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    read, summed = list[str](), set[str]()
    for n, it in enumerate(steps[2:-1], 2):
        first, following = steps[n - 2], steps[n + 1]
        # The interpreter adds, and then loads the sum's owner or swaps the two.
        is_after_sum = first.opname == "BINARY_OP" and first.argrepr in ("+", "+=")
        if it.opname == "LOAD_ATTR":
            if is_after_sum and it.argval in read:
                summed.add(it.argval)
            read.append(it.argval)
            if following.opname == "CONTAINS_OP":
                yield it.argval + _TESTED
            elif following.opname in _LOOKUPS and following.argval in ("get", "setdefault"):
                yield it.argval + _DEFAULTED
            elif following.opname in _CONSTANTS and steps[n + 2].opname in ("COPY", "STORE_SUBSCR"):
                is_sum = it.argval in summed or steps[n + 2].opname == "COPY"
                if is_sum or first.opname not in _CONSTANTS:
                    yield f"{it.argval}{_BY_ITEM if is_sum else _ASSIGNED}{following.argval!r}"
        elif it.opname == "BINARY_OP" and it.argrepr == "+=":
            summed.update(read)
        elif it.opname.startswith("STORE_") or it.opname == "POP_TOP":
            if it.opname == "STORE_ATTR" and is_after_sum and it.argval in read:
                yield it.argval + _WHOLE
            elif it.opname == "STORE_SUBSCR":
                yield from (k + _BY_ITEM for k in summed)
            read, summed = [], set()
