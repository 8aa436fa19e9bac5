"""A hook's sums and counts have each committed pass once, and no other."""

from collections import defaultdict

import numpy as np
import pytest
import torch
from torchmetrics.classification import MulticlassAccuracy
from torchmetrics.wrappers import ClasswiseWrapper

from spareline.integrations.tallies import Tallies


class Meter:
    def __init__(self) -> None:
        self.count, self.total, self.cache, self.losses = 0, 0.0, {}, [0.0]
        self.sums, self.means, self.lengths = defaultdict(float), {}, np.zeros(2)
        self.classes, self.named = torch.zeros(2), {"tokens": torch.zeros(())}

    def hook(self) -> None:
        self.count += 1
        self.total = self.total + 1
        self.sums["aux"] += 1
        self.means["aux"] = self.means.get("aux", 0) + 1
        self.losses[0] += 1
        self.lengths += 1
        self.classes[1] += 1
        self.named["tokens"] += 1
        self.cache["table"] = len(self.losses) + 6

    def counts(self) -> set[float]:
        items = self.sums["aux"], self.means["aux"], self.losses[0], self.named["tokens"]
        return set(map(float, (self.count, self.total, self.lengths[0], self.classes[1], *items)))


def make_pass(tallies: Tallies, hook, *, is_warmup: bool = False) -> None:
    tallies.begin_pass(is_warmup=is_warmup)
    hook()
    tallies.end_pass()


def test_a_sum_goes_back_with_its_count_wherever_it_is_kept():
    tallies = Tallies([meter := Meter()], ["hook"])
    for _ in range(2):
        make_pass(tallies, meter.hook, is_warmup=True)
    for step in (1, 2):
        make_pass(tallies, meter.hook)
        tallies.take_back()
        assert meter.cache == {"table": 7}
        make_pass(tallies, meter.hook)
        assert tallies.adding_to_loaded(lambda _: True, step)
        assert meter.counts() == {step}


@pytest.mark.parametrize("own", [0, 2, 3])
@pytest.mark.parametrize("is_new", [False, True])
def test_loaded_counts_get_the_pass_only_if_they_lack_it(own: int, is_new: bool):
    def load(_: int) -> bool:
        saved = Meter()
        for _ in range(3):
            saved.hook()
        vars(meter).update(vars(saved))
        return is_new

    tallies = Tallies([meter := Meter()], ["hook"])
    for _ in range(own):
        meter.hook()
    make_pass(tallies, meter.hook)
    tallies.adding_to_loaded(load, 4)
    assert meter.counts() == {3 + is_new} and type(meter.count) is int


def test_counts_that_nothing_loads_keep_a_replayed_pass():
    tallies = Tallies([meter := Meter()], ["hook"])
    make_pass(tallies, meter.hook)
    tallies.adding_to_loaded(lambda _: False, 1)
    assert meter.counts() == {1} and type(meter.count) is int


def test_a_new_key_goes_only_if_the_next_pass_makes_it_again():
    class Means:
        def __init__(self) -> None:
            self.values, self.lengths, self.sums, self.counts = {}, {}, {}, {}

        def hook(self) -> None:
            if "a" not in self.values:
                self.values["a"], self.lengths["a"] = [], 0
            self.values["a"].append(1)
            self.lengths["a"] += 1
            if "b" not in self.sums:
                self.sums["b"], self.counts["b"] = 0, 0
            self.sums["b"] += 1
            self.counts["b"] += 1

    tallies = Tallies([means := Means()], ["hook"])
    make_pass(tallies, means.hook, is_warmup=True)
    tallies.begin_pass(is_warmup=False)
    assert means.sums == means.counts == {}
    means.hook()
    assert len(means.values["a"]) == means.lengths["a"]


def test_a_maximum_or_a_mean_is_not_added_to_the_loaded_one():
    class Lengths:
        def __init__(self) -> None:
            self.stats, self.mean, self.count = {"tokens": 0, "longest": 0}, 0.0, 0

        def hook(self) -> None:
            self.stats["tokens"] += 8
            self.stats["longest"] = max(self.stats["longest"], 8)
            self.mean = (self.mean * self.count + 8) / (self.count + 1)
            self.count += 1

    def load(_: int) -> bool:
        lengths.stats, lengths.mean, lengths.count = {"tokens": 24, "longest": 8}, 8.0, 3
        return True

    tallies = Tallies([lengths := Lengths()], ["hook"])
    make_pass(tallies, lengths.hook)
    tallies.adding_to_loaded(load, 4)
    assert lengths.stats == {"tokens": 32, "longest": 8} and (lengths.mean, lengths.count) == (8, 4)


def test_a_metric_inside_a_wrapper_goes_back():
    wrapper = ClasswiseWrapper(MulticlassAccuracy(2, average=None))
    tallies, labels = Tallies([], [], wrapper.modules()), torch.tensor([0, 1])
    make_pass(tallies, lambda: wrapper.update(1 - labels, labels), is_warmup=True)
    make_pass(tallies, lambda: wrapper.update(labels, labels))
    assert [*wrapper.compute().values()] == [1, 1]
