"""A setting that decides a warm-up check is among its inputs, wherever the script keeps it."""

from collections import UserDict
from functools import partial
from textwrap import TextWrapper

import pytest
import torch

from spareline.checks import inputs
from spareline.checks.variables import Search


class Forwarding:
    def __init__(self, **table: object) -> None:
        self._table = table

    def __getattr__(self, key: str) -> object:
        return self._table[key]


def step(batch, settings=None):
    return settings and settings["loss"]["syncs"]


def with_default(is_on: bool):
    def step(batch, syncs=is_on):
        return syncs

    return step


def with_keyword(is_on: bool):
    def step(batch, *, syncs=is_on):
        return syncs

    return step


PLACES = {
    "partial": lambda it: partial(step, settings=it),
    "default": with_default,
    "keyword": with_keyword,
    "mapping": lambda it: partial(step, settings=UserDict(loss=UserDict(syncs=it))),
    "library's object": lambda it: partial(step, settings=TextWrapper(expand_tabs=it)),
    "forwarded attribute": lambda it: partial(step, settings=Forwarding(syncs=it)),
}


def describe(function: object) -> list[object]:
    return inputs.of_values([], [], Search([function], [], torch.nn.Identity()))


@pytest.mark.parametrize("place", PLACES)
def test_a_setting_is_an_input(place: str):
    first, again, edited = (describe(PLACES[place](it)) for it in (False, False, True))
    assert first == again != edited


def test_a_data_set_in_nested_lists_is_not_read_whole():
    assert len(str(describe(partial(step, settings=[[0] * 2048] * 2048)))) < 1 << 20


def test_a_value_that_many_closures_bring_is_read_once(monkeypatch):
    read, patterns = [], [torch.zeros(1), torch.ones(1)]
    monkeypatch.setattr(inputs, "checksum", read.append)
    values = [("pattern", it) for it in patterns * 3]
    inputs.of_values(values, [], Search([lambda: None], [], torch.nn.Identity()))
    assert list(map(id, read)) == list(map(id, patterns))
