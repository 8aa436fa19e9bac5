"""A loop that changes which tensors the state has is refused before its next vote."""

import copy
from collections import defaultdict
from collections.abc import Callable

import pytest
import torch
from torch import nn
from torch.optim import Optimizer

import spareline
from spareline import BadInputError
from test_plain_pytorch import stub_run  # noqa: F401

Change = Callable[[nn.Linear, Optimizer], object]


def build() -> tuple[nn.Linear, Optimizer]:
    torch.manual_seed(0)
    model = nn.Linear(2, 1)
    return model, torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)


def train(change: Change, commits: list[int], *, is_after_step: bool) -> nn.Linear:
    """The change comes between the updates of steps 3 and 4."""
    model, optimizer = build()
    run = spareline.Run(model, optimizer)
    for batch in run.batches(lambda _: torch.ones(2), steps=6):
        if run.current_step == 4 and not is_after_step:
            change(model, optimizer)
        model(batch).square().sum().backward()
        if commit := run.step():
            commits.append(commit.step)
            if commit.step == 3 and is_after_step:
                change(model, optimizer)
    return model


REFUSED: dict[str, tuple[Change, str]] = {
    "a replaced parameter": (
        lambda model, _: setattr(model, "bias", nn.Parameter(torch.zeros(1))),
        "the parameter `bias`",
    ),
    "a removed parameter": (lambda model, _: setattr(model, "bias", None), "the parameter `bias`"),
    "a new parameter": (
        lambda model, _: setattr(model, "gate", nn.Parameter(torch.zeros(1))),
        "the parameter `gate`",
    ),
    "a new buffer": (
        lambda model, _: model.register_buffer("mask", torch.ones(1)),
        "the persistent buffer `mask`",
    ),
    "fewer params": (lambda _, it: it.param_groups[0]["params"].pop(), "`params` of an optimizer"),
    "a cleared state": (lambda _, it: it.state.clear(), "changed `optimizer.weight` outside"),
    "a new state": (lambda _, it: setattr(it, "state", defaultdict(dict)), "`optimizer"),
    "a replaced moment": (
        lambda model, it: it.state[model.bias].update(momentum_buffer=torch.zeros(1)),
        "changed `optimizer.bias` outside",
    ),
}


@pytest.mark.parametrize("is_after_step", [False, True])
@pytest.mark.parametrize("name", REFUSED)
def test_no_step_commits_after_a_change_that_other_hosts_would_lack(name: str, is_after_step: bool):
    change, message = REFUSED[name]
    with pytest.raises(BadInputError, match=message):
        train(change, commits := [], is_after_step=is_after_step)
    assert commits == [1, 2, 3]


def lend_other_weights(model: nn.Linear, _: Optimizer) -> None:
    own, model.bias = model.bias, nn.Parameter(torch.zeros(1))
    model.bias = own


def reload(_: nn.Linear, optimizer: Optimizer) -> None:
    """As after the state has made room for an evaluation."""
    optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))


@pytest.mark.parametrize("change", [lend_other_weights, reload])
def test_a_loop_may_put_back_what_it_has_replaced(change: Change):
    model, optimizer = build()
    for _ in range(6):
        optimizer.zero_grad()
        model(torch.ones(2)).square().sum().backward()
        optimizer.step()
    trained = train(change, [], is_after_step=True)
    torch.testing.assert_close(trained.state_dict(), model.state_dict(), rtol=0, atol=0)
