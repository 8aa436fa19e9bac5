"""A step reads only the modules whose attributes have changed, and misses none of those."""

from collections.abc import Callable
from unittest.mock import Mock

import pytest
import torch
from torch import nn

import spareline
from spareline.pytorch import torch_compat
from spareline.state.attributes import Attributes, differences
from spareline.state.model import Inventory


def update(attributes: Attributes, change: Callable[[], object] = bool) -> None:
    with attributes.saving_changes(lambda _: False):
        change()


def after_quiet_steps() -> tuple[nn.Sequential, Attributes]:
    model = nn.Sequential(nn.Linear(2, 2), nn.Dropout(0.1))
    model[0].scales, model[0].ranks = {"default": 1.5}, [4, 8]
    attributes = Attributes(Inventory(model, [torch.optim.SGD(model.parameters())]))
    for _ in range(3):
        update(attributes)
    return model, attributes


def test_a_model_that_stays_as_it_is_is_not_read_again(monkeypatch):
    _, attributes = after_quiet_steps()
    monkeypatch.setattr(torch_compat, "structure", structure := Mock())
    update(attributes)
    assert not structure.called and attributes.read() is attributes.read()


def test_a_late_change_is_saved_only_if_the_update_makes_it():
    model, attributes = after_quiet_steps()
    model[0].in_features = 3
    update(attributes, lambda: (setattr(model[1], "p", 0.2), model[0].bias.requires_grad_(False)))
    assert attributes.state_dict() == {"1.p": 0.2, "0.bias.requires_grad": False}


def test_a_value_is_not_taken_for_the_one_whose_memory_it_could_get():
    def replace() -> None:
        del model[1].p
        model[1].p = step / 100

    model, attributes = after_quiet_steps()
    for step in range(20, 30):
        update(attributes, replace)
        assert attributes.state_dict()["1.p"] == attributes.read()["1.p"] == step / 100


CHANGES = {
    "what is in `0.scales`": lambda it: it.scales.update(default=2.5),
    "what is in `0.ranks`": lambda it: it.ranks.reverse(),
    "the hooks of `0`": lambda it: it.register_forward_hook(print),
    "the submodules of `0`": lambda it: it.add_module("new", nn.ReLU()),
    "the parameters of `0`": lambda it: setattr(it, "bias", nn.Parameter(torch.ones(2))),
    "the hooks of a parameter": lambda it: (it.handle.remove(), it.weight.register_hook(print)),
}


@pytest.mark.parametrize("what", CHANGES)
def test_a_late_change_that_cannot_be_saved_is_refused(what: str):
    model, attributes = after_quiet_steps()
    model[0].handle = model[0].weight.register_hook(torch.clone)
    update(attributes)
    update(attributes)
    with pytest.raises(spareline.BadInputError, match=what):
        update(attributes, lambda: CHANGES[what](model[0]))


def test_an_earlier_reading_stays_as_it_was():
    model, attributes = after_quiet_steps()
    before = attributes.read()
    model[1].p, model[0].weight.requires_grad = 0.2, False
    del model[1].inplace
    assert differences(before, attributes.read()) == {"1.p": 0.2, "0.weight.requires_grad": False}
    assert before.keys() - attributes.read().keys() == {"1.inplace"}
