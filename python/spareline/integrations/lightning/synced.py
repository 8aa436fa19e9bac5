"""Adds up the groups' values by name, in a table of one size that travels with the gradient.

The groups may log different names in a step. So a number goes into the first free cell from its
name's hash on, and the names of the warm-up pass, which all groups have run, choose first. A cell
also adds up a tag of the name, which tells how many values it has, and whether another name has met
it there. The table's size is a setting of the run, which a stopped run expects to find again.
"""

import hashlib
from collections.abc import Iterable, Mapping
from statistics import fmean
from typing import NamedTuple

import torch
from torch import Tensor

from spareline.errors import refusal

# For each micro-batch.
_CELLS = 64
# A NaN would count as a fault, so this takes the place of its tag.
_NOT_FINITE = -(2.0**30)

#: A logged name, and which of its sums this is.
_Key = tuple[str, str]


class Entry(NamedTuple):
    value: Tensor
    #: Its weight in the epoch's mean, if there is one.
    weight: float | None
    #: The place of its micro-batch in the step.
    nth: int


class Totals(NamedTuple):
    #: The sum and the number of the values in the last micro-batch that has any.
    of_step: float
    values: int
    #: The weighted sum of all micro-batches' values, and the sum of the weights.
    weighted: float
    weight: float


class Table:
    def __init__(self, accumulation: int, device: torch.device) -> None:
        self._size, self._device = _CELLS * accumulation, device
        self._last = "all" if accumulation == 1 else "last"
        self._first: list[_Key] | None = None
        #: The cells of the latest pass, and what it has put into the table.
        self._cells: dict[_Key, int] = {}
        self._own = torch.zeros(2, self._size)
        #: This group's latest mean weights. They stand for those that the table has no room for.
        self._weights: dict[str, float] = {}

    def pack(self, entries: Mapping[str, list[Entry]]) -> Tensor:
        numbers: dict[_Key, list[Tensor]] = {}
        for name, own in sorted(entries.items()):
            numbers[name, self._last] = [it.value for it in own if it.nth == own[-1].nth]
            numbers[name, "all"] = [it.value for it in own]
            if weighted := [(it.value.float(), it.weight) for it in own if it.weight is not None]:
                numbers[name, "weighted"] = [value * weight for value, weight in weighted]
                numbers[name, "weight"] = [torch.full_like(*it) for it in weighted]
                self._weights[name] = fmean(weight for _, weight in weighted)
        if len(numbers) > self._size:
            for name, weight in self._weights.items() if self._last != "all" else ():
                if weight and (name, "weighted") in numbers:
                    numbers[name, "all"] = [it / weight for it in numbers[name, "weighted"]]
            numbers = {key: it for key, it in numbers.items() if key[1] in ("last", "all")}
        if len(numbers) > self._size:
            raise refusal(
                f"a batch logs more than {_CELLS} values with sync_dist=True",
                "log some of them without it",
            )
        self._first = list(numbers) if self._first is None else self._first
        keys = dict.fromkeys([*self._first, *numbers])
        self._cells = {}
        for key in keys if len(keys) <= self._size else numbers:
            self._cells[key] = self._cell(key)
        self._own = table = torch.zeros(2, self._size, device=self._device, dtype=torch.float32)
        if numbers:
            sums = torch.stack(
                [torch.stack([x.to(table) for x in it]).sum() for it in numbers.values()]
            )
            tags = table.new_tensor([_tag(key) * len(it) for key, it in numbers.items()])
            cells = [self._cells[key] for key in numbers]
            table[0, cells] = sums.nan_to_num(0, 0, 0)
            table[1, cells] = tags.where(sums.isfinite(), _NOT_FINITE)
        return table

    def unpack(self, table: Tensor, names: Iterable[str]) -> dict[str, Totals]:
        """`table` is the sum of all groups'. A name that has met another keeps its own values."""
        both, totals = (table.T.tolist(), self._own.T.tolist()), {}
        for name in names:
            if found := self._totals(both[0], name) or self._totals(both[1], name):
                totals[name] = found
        return totals

    def _totals(self, cells: list[list[float]], name: str) -> Totals | None:
        def read(kind: str) -> tuple[float, int] | None:
            total, tags = cells[self._cell(key := (name, kind))]
            count, rest = divmod(round(tags), _tag(key))
            if tags < 0 and key in self._cells:
                return torch.nan, 1
            return (total, count) if count > 0 and not rest else None

        if not ((last := read(self._last)) and (every := read("all"))):
            return None
        if (weighted := read("weighted")) and (weight := read("weight")):
            return Totals(*last, weighted[0], weight[0])
        own = self._weights.get(name, 1)
        return Totals(*last, every[0] * own, every[1] * own)

    def _cell(self, key: _Key) -> int:
        if key in self._cells:
            return self._cells[key]
        taken = set(self._cells.values())
        cells = ((_hash(key) + it) % self._size for it in range(self._size))
        return next((it for it in cells if it not in taken), 0)


def _hash(key: _Key) -> int:
    return int.from_bytes(hashlib.blake2b(repr(key).encode(), digest_size=4).digest())


def _tag(key: _Key) -> int:
    """Its sum is exact in float32 for 32,768 ranks."""
    return 256 + (_hash(key) >> 24)
