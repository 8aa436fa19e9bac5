"""Ways to clip a group's own gradient that no count of writes at `run.step` shows."""

from collections.abc import Callable
from contextlib import nullcontext

import pytest
import torch
from torch import Tensor, func, nn

import spareline
from trainer_faults import use_stub

INPUTS = torch.tensor([3.0, -4.0, -1.0, -2.0])
EDITS: dict[str, Callable[[Tensor], Tensor]] = {
    "none": lambda it: it,
    "halved": lambda it: it / 2,
    "shifted": lambda it: it + 50,
    "clipped by norm": lambda it: it * min(1, 1 / it.norm().item()),
    "clipped at a limit that is not reached": lambda it: it.clamp(-100, 100),
}


@pytest.fixture(autouse=True)
def stub(monkeypatch, tmp_path) -> None:
    use_stub(monkeypatch, tmp_path)


def zeros() -> nn.Linear:
    nn.init.zeros_((model := nn.Linear(4, 1, bias=False)).weight)
    return model


def check(model: nn.Module, backward: Callable[[spareline.Run], object], due: Tensor | None):
    """Two steps must apply the gradient `due`. Without one, the script must be refused at once."""

    def body(_) -> None:
        backward(run)
        run.step()

    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.5))
    refused = pytest.raises(spareline.BadInputError, match="changes the gradient of `weight`")
    with refused if due is None else nullcontext():
        run.train(body, lambda _: INPUTS, steps=2)
    torch.testing.assert_close(model.weight.flatten(), 0 * INPUTS if due is None else -due)


@pytest.mark.parametrize("name", EDITS)
@pytest.mark.parametrize("way", ["block", "masters", "torch.func"])
def test_only_a_linear_change_passes_the_warmup(way: str, name: str):
    def backward(run: spareline.Run) -> None:
        if way == "torch.func":
            model.weight.grad = edit(func.grad(lambda it: (it @ INPUTS).sum())(model.weight.data))
        elif way == "masters":
            buffer.copy_(edit(*torch.autograd.grad(model(INPUTS), model.weight)))
        else:
            model(INPUTS).backward()
            with run.scaling_gradients():
                model.weight.grad.copy_(edit(model.weight.grad))

    spareline.host_local("buffer")
    trained = model = zeros()
    edit, buffer = EDITS[name], torch.zeros(1, 4)
    if way == "masters":
        (trained := spareline.MasterWeights(model)).add("weight", torch.zeros(1, 4), buffer)
    check(trained, backward, None if "clipped" in name else edit(INPUTS))


def test_each_samples_gradient_may_be_clipped():
    def backward(_) -> None:
        each = func.vmap(func.grad(lambda it, inputs: (it @ inputs).sum()), in_dims=(None, 0))
        model.weight.grad = each(model.weight.data, INPUTS.repeat(2, 1)).clamp(-1, 1).mean(0)

    check(model := zeros(), backward, INPUTS.sign())


def test_a_block_may_assert_that_its_gradient_is_small():
    def backward(run: spareline.Run) -> None:
        model(INPUTS).backward()
        with run.scaling_gradients():
            assert model.weight.grad.div_(2).norm() < 10

    check(model := zeros(), backward, INPUTS / 2)


@pytest.mark.parametrize(
    ("edit", "passes"),
    [
        (lambda it: nn.utils.clip_grad_norm_(it, 1), None),
        (lambda it: it.grad.data.clamp_(-1, 1), None),
        (lambda it: setattr(it, "grad", it.grad.clamp(-1, 1)), None),
        (lambda it: it.grad.norm(), 2),
        (lambda it: it.grad.zero_(), 1),
        (lambda it: it.grad.data.mul_(0), 1),
        (lambda it: setattr(it, "grad", None), 1),
    ],
)
def test_between_two_backward_passes_a_gradient_may_only_be_dropped(edit, passes: int | None):
    def backward(_) -> None:
        model(INPUTS).backward()
        edit(model.weight)
        model(INPUTS).backward()

    check(model := zeros(), backward, passes and passes * INPUTS)


@pytest.mark.parametrize(
    ("edit", "is_clipped"),
    [
        (lambda it: it.mul_(0.1), True),
        (lambda it: (it._values().data.clamp_(-1, 1), it)[1], True),
        (Tensor.coalesce, False),
        (Tensor.to_dense, False),
    ],
)
def test_a_sparse_gradient_may_change_only_its_form(edit, is_clipped: bool):
    def backward(_) -> None:
        for _ in range(2):
            (model(torch.tensor([0, 0])) @ INPUTS).sum().backward()
        model.weight.grad = edit(model.weight.grad)

    nn.init.zeros_((model := nn.Embedding(1, 4, sparse=True)).weight)
    check(model, backward, None if is_clipped else 4 * INPUTS)


def test_an_edit_that_keeps_the_norm_is_refused():
    model = zeros()
    check(model, lambda _: (model(INPUTS).backward(), model.weight.grad.data.abs_()), None)


@pytest.mark.parametrize("clipped_in", [None, 1])
def test_each_of_two_blocks_may_put_back_a_copy(clipped_in: int | None):
    def backward(run: spareline.Run) -> None:
        for turn in range(2):
            model(INPUTS).backward()
            saved = model.weight.grad.clone()
            model(INPUTS).backward()
            with run.scaling_gradients():
                model.weight.grad = model.weight.grad.clamp(-9, 9) if turn == clipped_in else saved

    check(model := zeros(), backward, 2 * INPUTS if clipped_in is None else None)


def test_a_for_loop_may_assert_that_its_gradient_is_small():
    run = spareline.Run(model := zeros(), torch.optim.SGD(model.parameters(), 1))
    for inputs in run.batches(lambda _: INPUTS, steps=2):
        model(inputs).backward()
        with run.scaling_gradients():
            assert model.weight.grad.div_(2).norm() < 10
        run.step()
    assert model.weight.flatten().equal(-INPUTS)


@pytest.mark.parametrize("limit", [torch.inf, 100])
def test_the_warmup_does_not_make_float16_overflow(limit: float):
    masters = spareline.MasterWeights(model := zeros().half())
    masters.add("weight", torch.zeros(1, 4), buffer := torch.zeros(1, 4))
    spareline.host_local("buffer")
    run = spareline.Run(masters, torch.optim.SGD(masters.parameters(), 0.5))
    with pytest.raises(spareline.BadInputError, match="linear") if limit == 100 else nullcontext():
        for inputs in run.batches(lambda _: INPUTS.half(), steps=2):
            assert buffer.copy_(*torch.autograd.grad(model(inputs), model.weight)).isfinite().all()
            buffer.clamp_(-limit, limit)
            run.step()
