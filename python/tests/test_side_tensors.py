"""A new process gets what lies beside the model: on a parameter, or in a derived module."""

import pytest
import torch

import spareline
from test_repeated_work import climb, climber, run_of, stub  # noqa: F401
from trainer_faults import stopping_after

# ruff: noqa: F811


@pytest.mark.parametrize("how", ["assigned", "in place", "through data"])
def test_a_parameters_tensor_outlasts_a_stop_and_a_repeat(stub, monkeypatch, how: str):
    def train() -> list[float]:
        def on_step(_) -> None:
            if how == "assigned":
                weight.mask = weight.mask + 1
            else:
                (weight.mask if how == "in place" else weight.mask.data).add_(1)
            print(run.is_main)

        weight = (model := climber()).weight
        weight.mask = torch.zeros(2)
        climb(model, run := run_of(model, on_step=on_step))
        return weight.mask.tolist()

    with stopping_after(monkeypatch, stub, 3):
        train()
    stub.not_main_in = {5}
    assert train() == [6, 6]


def train_derived(on_step=lambda _: None, in_pass=lambda *_: None) -> torch.nn.Module:
    def train_step(batch) -> None:
        in_pass(model, run.current_step)
        gradient.copy_(*torch.autograd.grad(model(batch).sum(), model.weight))
        run.step()

    model, gradient = climber(), torch.zeros(2, 1)
    model.frequencies = torch.ones(2)
    (masters := spareline.MasterWeights(model)).add("weight", model.weight, gradient)
    run = run_of(masters, on_step=lambda _: on_step(model))
    run.train(train_step, lambda _: torch.ones(1), steps=6)
    return model


@pytest.mark.parametrize("is_through_data", [False, True])
def test_a_derived_modules_tensor_outlasts_a_stop(stub, monkeypatch, is_through_data: bool):
    def on_step(model) -> None:
        if is_through_data:
            model.frequencies.data = model.frequencies * 2
        else:
            model.frequencies = model.frequencies * 2

    with stopping_after(monkeypatch, stub, 3):
        train_derived(on_step)
    assert train_derived(on_step).frequencies.tolist() == [64, 64]


_NO_PASS = pytest.mark.xfail(raises=AssertionError, strict=True, reason="no sum has these modes")


@pytest.mark.parametrize("is_replayed", [False, pytest.param(True, marks=_NO_PASS)])
def test_a_derived_module_stays_in_the_mode_of_an_earlier_pass(stub, monkeypatch, is_replayed):
    def in_pass(model, step: int) -> None:
        if step == 2:
            model.eval()

    stub.sums = [] if is_replayed else None
    with stopping_after(monkeypatch, stub, 3):
        train_derived(in_pass=in_pass)
    assert not train_derived(in_pass=in_pass).training
