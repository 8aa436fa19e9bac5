"""`--weights-only` gives what a script would have that had loaded the weights itself."""

from contextlib import nullcontext
from copy import deepcopy

import pytest
import torch
from torch import nn
from torch.nn.utils import prune
from torch.optim.swa_utils import AveragedModel

import spareline
from trainer_faults import start_from_store, use_stub


class MasterSGD(torch.optim.Optimizer):
    def __init__(self, parameters) -> None:
        super().__init__(parameters, {"lr": 0.125})
        for p in self.param_groups[0]["params"]:
            self.state[p] = {"master": p.detach().float(), "sum": torch.zeros(p.shape)}

    @torch.no_grad()
    def step(self) -> None:
        for p, held in self.state.items():
            p.copy_(held["master"].sub_(held["sum"].add_(p.grad), alpha=0.125))


def build() -> nn.Module:
    """Its two blocks begin alike, and have constants too."""
    torch.manual_seed(0)
    block = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    head = nn.Sequential(nn.Linear(4, 4), nn.LayerNorm(4))
    return nn.Sequential(block, deepcopy(block), head).bfloat16()


def train(model: nn.Module, copies) -> tuple:
    optimizer, entry = MasterSGD(model.parameters()), copies(model)
    run = spareline.Run(model, optimizer, state={"copies": entry})
    for batch in run.batches(lambda _: torch.randn(3, 4).bfloat16(), steps=2):
        (model(batch) * batch).sum().backward()
        run.step()
    saved = entry if isinstance(entry, dict) else entry.state_dict()
    return model.state_dict(), optimizer.state_dict()["state"], saved


@pytest.fixture
def weights(monkeypatch, tmp_path) -> dict:
    stub = use_stub(monkeypatch, tmp_path)
    trained, *_ = train(build(), lambda _: {})
    start_from_store(monkeypatch, stub, takes="weights")
    return trained


COPIES = {
    "only masters": lambda _: {},
    "a teacher": deepcopy,
    "an average": lambda it: AveragedModel(it).float(),
    "a part": lambda it: deepcopy(it[2]),
    "a list": lambda it: {"shadows": [p.detach().float() for p in it.parameters()]},
    "one vector": lambda it: {"flat": nn.utils.parameters_to_vector(it.parameters()).detach()},
    "one weight": lambda it: {"anchor": it[2][0].weight.detach().clone()},
    "zeros by name": lambda it: {k: torch.zeros_like(p) for k, p in it.named_parameters()},
}


@pytest.mark.parametrize("name", COPIES)
def test_copies_get_the_loaded_weights(weights: dict, monkeypatch, tmp_path, name: str):
    ours = train(build(), COPIES[name])
    monkeypatch.undo()
    use_stub(monkeypatch, tmp_path)
    (model := build()).load_state_dict(weights)
    torch.testing.assert_close(ours, train(model, COPIES[name]), rtol=0, atol=0)


def test_a_copy_of_one_of_two_equal_blocks_is_refused(weights: dict):
    with pytest.raises(spareline.BadInputError, match="not of just one tensor"):
        train(build(), lambda it: deepcopy(it[0].state_dict()))


def test_a_copy_that_is_not_saved_is_refused_until_it_is_excluded(weights: dict):
    reference = build()
    with pytest.raises(spareline.BadInputError, match="it is not saved"):
        train(build(), lambda _: {})
    spareline.exclude_from_state(reference)
    train(build(), lambda _: {})


@pytest.mark.parametrize("user", ["nothing", "the pass", "the code after it", "an evaluation"])
def test_a_layer_that_was_cloned_is_refused_only_if_it_is_used(weights: dict, user: str):
    layer, model = build()[2], build()
    run = spareline.Run(model, MasterSGD(model.parameters()))

    def plain(batch):
        model(batch).sum().backward()
        return run.step()

    def before(batch):
        plain(layer(batch).detach())

    def after(batch):
        model(batch).sum().backward()
        if run.step():
            layer(batch)

    if user == "an evaluation":
        run.evaluate(lambda index, count: {"sum": layer[0].weight.sum()}, every=5)
    step = {"the pass": before, "the code after it": after}.get(user, plain)
    refused = pytest.raises(spareline.BadInputError, match=r"`Sequential\.0\.weight` is a copy")
    with nullcontext() if user == "nothing" else refused:
        run.train(step, lambda _: torch.randn(3, 4).bfloat16(), steps=2)


@pytest.mark.parametrize("name", ["a list", "one vector", "one weight"])
def test_a_copy_in_a_variable_that_the_loop_uses_is_refused(weights: dict, name: str):
    anchors = COPIES[name](model := build())
    run = spareline.Run(model, MasterSGD(model.parameters()))

    def step(batch):
        (model(batch).sum() * sum(it[0].sum() for it in anchors.values())).backward()
        run.step()

    with pytest.raises(spareline.BadInputError, match="it is not saved"):
        run.train(step, lambda _: torch.randn(3, 4).bfloat16(), steps=2)


def test_a_weight_that_each_pass_derives_is_no_copy(monkeypatch, tmp_path):
    def pruned() -> nn.Module:
        prune.identity((model := build())[2][0], "weight")
        return model

    stub = use_stub(monkeypatch, tmp_path)
    first = train(pruned(), lambda _: {})[0]["2.0.weight_orig"].clone()
    start_from_store(monkeypatch, stub, takes="weights")
    assert not train(pruned(), lambda _: {})[0]["2.0.weight_orig"].equal(first)
