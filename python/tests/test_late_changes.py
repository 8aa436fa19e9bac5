"""A loop that changes which tensors the state has is refused before its next vote."""

import copy
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache, partial

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DeviceMesh, DTensor, init_device_mesh
from torch.optim import Optimizer

import spareline
from spareline import BadInputError
from spareline.checks.structure import Structure
from spareline.state.model import Inventory
from test_plain_pytorch import stub_run  # noqa: F401

Change = Callable[[nn.Linear, Optimizer], object]


class Doubled(nn.Linear):
    def forward(self, batch: torch.Tensor) -> torch.Tensor:
        return 2 * super().forward(batch)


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
    "a new module": (
        lambda model, _: setattr(model, "head", nn.Linear(1, 1)),
        "head|modules",
    ),
    "another class": (lambda model, _: setattr(model, "__class__", Doubled), "the class of"),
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


@pytest.mark.parametrize("is_in_first_pass", [False, True])
@pytest.mark.parametrize("name", list(REFUSED)[:7])
def test_no_step_commits_after_a_change_before_the_first(name: str, is_in_first_pass: bool):
    (change, message), (model, optimizer) = REFUSED[name], build()
    run, once = spareline.Run(model, optimizer), cache(partial(change, model, optimizer))
    if not is_in_first_pass:
        once()
    with pytest.raises(BadInputError, match=message):
        for batch in run.batches(lambda _: torch.ones(2), steps=2):
            model(batch).sum().backward()
            once()
            assert run.step() is None


def test_a_buffer_that_is_replaced_before_the_loop_is_not_put_back():
    model, optimizer = build()
    model.register_buffer("scale", torch.ones(1))
    run = spareline.Run(model, optimizer)
    model.scale = torch.full([1], 2.0)
    with pytest.raises(BadInputError, match="`scale`"):
        for batch in run.batches(lambda _: torch.ones(2), steps=2):
            (model(batch) * model.scale).sum().backward()
            assert run.step() is None


def test_on_step_cannot_change_a_class():
    model, optimizer = build()
    run = spareline.Run(
        model,
        optimizer,
        on_step=lambda it: it.step == 2 and REFUSED["another class"][0](model, optimizer),
    )
    with pytest.raises(BadInputError, match="the class of"):
        for batch in run.batches(lambda _: torch.ones(2), steps=4):
            model(batch).sum().backward()
            assert (commit := run.step()) is None or commit.step <= 2


def test_a_lazy_module_that_has_been_loaded_may_take_its_class_in_the_first_pass():
    (model := nn.LazyLinear(1)).load_state_dict(nn.Linear(2, 1).state_dict())
    run = spareline.Run(model, torch.optim.SGD(model.parameters()))
    for batch in run.batches(lambda _: torch.ones(2), steps=2):
        model(batch).sum().backward()
        run.step()
    assert type(model) is nn.Linear


def test_transformers_may_turn_its_checkpointing_on_again_after_an_evaluation():
    """Each time adds a hook to the embedding."""
    import transformers

    sizes = {"vocab_size": 4, "hidden_size": 4, "intermediate_size": 4, "num_attention_heads": 1}
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(num_hidden_layers=1, **sizes))
    model.gradient_checkpointing_enable()
    run, commits = spareline.Run(model, torch.optim.SGD(model.parameters())), []
    for batch in run.batches(lambda _: torch.ones(1, 2, dtype=torch.long), steps=4):
        model(batch, labels=batch).loss.backward()
        if commit := run.step():
            commits.append(commit.step)
            model.gradient_checkpointing_disable()
            model.gradient_checkpointing_enable()
    assert commits == [1, 2, 3, 4]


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


@pytest.fixture
def mesh() -> Iterator[DeviceMesh]:
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    yield init_device_mesh("cpu", (1,))
    dist.destroy_process_group()


def test_a_sharded_parameter_may_be_gathered_but_not_replaced(mesh: DeviceMesh):
    model = fully_shard(nn.Linear(2, 1), mesh=mesh)
    structure = Structure(Inventory(model), [])
    model(torch.ones(2))
    assert not isinstance(model.bias, DTensor)
    structure.check()
    model.reshard()
    model.bias = nn.Parameter(torch.zeros_like(model.bias))
    with pytest.raises(BadInputError, match="the parameter `bias`"):
        structure.check()
