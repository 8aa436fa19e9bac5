"""What a hook uses only for a while, or shares with a thread, is not taken for the state."""

from concurrent.futures import Future

import pytest
import torch

import spareline
from spareline.process import launcher
from spareline.state.state import State
from test_repeated_work import climb, climber, run_of
from trainer_faults import stopping_after, use_stub


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


def by_copies(first: torch.Tensor, second: torch.Tensor) -> None:
    kept = first.data.clone()
    first.data.copy_(second.data)
    second.data.copy_(kept)


def by_assignment(first: torch.Tensor, second: torch.Tensor) -> None:
    first.data, second.data = second.data, first.data


@pytest.mark.parametrize("asks_first", [False, True])
@pytest.mark.parametrize("swap", [by_copies, lambda a, b: by_copies(b, a), by_assignment])
def test_a_repeat_can_swap_the_weights_with_their_average(stub, swap, asks_first: bool):
    def on_step(_) -> None:
        state["sum"] += model.weight.detach()
        is_main = asks_first and run.is_main
        for _ in range(2):
            swap(model.weight, state["sum"])
            if is_main or run.is_main:
                with run.evaluating():
                    saved.append(model.weight[0].item())

    stub.not_main_in, saved, model, state = {3}, [], climber(), {"sum": torch.zeros(2, 1)}
    climb(model, run := run_of(model, state={"it": state}, on_step=on_step))
    assert saved == [1, 1, 3, 2, 6, 3, 10, 4, 15, 5, 21, 6]


@pytest.mark.parametrize("swap", [by_copies, by_assignment])
def test_a_repeat_can_swap_the_weights_with_an_optimizers_average(stub, swap):
    def add_up(*_) -> None:
        optimizer.state[weight].setdefault("sum", torch.zeros(2, 1)).add_(weight.detach())

    def on_step(_) -> None:
        swap(weight, optimizer.state[weight]["sum"])
        if run.is_main:
            saved.append(weight[0].item())
        swap(weight, optimizer.state[weight]["sum"])

    stub.not_main_in, saved, weight = {3}, [], (model := climber()).weight
    (optimizer := torch.optim.SGD([weight], 1.0)).register_step_post_hook(add_up)
    climb(model, run := spareline.Run(model, optimizer, on_step=on_step))
    assert saved == [1, 3, 6, 10, 15, 21]


def test_a_repeat_can_merge_into_frozen_weights(stub):
    def on_step(_) -> None:
        if run.is_main:
            kept = model.base.clone()
            model.base.add_(model.weight.detach())
            saved.append(model.base[0].item())
            model.base.copy_(kept)

    stub.not_main_in, saved, model = {3}, [], climber()
    model.base = torch.nn.Parameter(torch.zeros(2, 1), requires_grad=False)
    climb(model, run := run_of(model, on_step=on_step))
    assert saved == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize("asks_first", [False, True])
def test_a_repeat_has_the_tensors_that_the_first_call_used_up(stub, asks_first: bool):
    def on_step(commit) -> None:
        if commit.step % 3:
            return state["recent"].append(model.weight.detach().clone())
        if asks_first and run.is_main:
            print(run.is_main)
        mean = torch.stack(state["recent"]).mean()
        state["recent"].clear()
        return saved.extend([mean.item()] * run.is_main)

    stub.not_main_in, saved, model, state = {3}, [], climber(), {"recent": []}
    climb(model, run := run_of(model, state={"it": state}, on_step=on_step))
    assert saved == [1.5, 4.5]


def test_a_repeat_assigns_an_average_once_after_its_last_question(stub):
    def on_step(commit) -> None:
        is_due = run.is_main and commit.step > 2
        state["sum"] = state["sum"] + model.weight.detach()
        if is_due:
            saved.append(state["sum"][0].item())

    stub.not_main_in, saved, model, state = {3}, [], climber(), {"sum": torch.zeros(2, 1)}
    climb(model, run := run_of(model, state={"it": state}, on_step=on_step))
    assert saved == [6, 10, 15, 21]


def test_a_repeat_that_lacks_what_the_first_call_used_up_ends_no_process(stub, monkeypatch):
    def on_step(commit) -> None:
        if commit.step % 3:
            state["recent"].append(model.weight.detach().clone())
        else:
            mean, state["recent"] = torch.stack(state["recent"]).mean(), []
            saved.extend([mean.item()] * run.is_main)

    saved, model, state = [], climber(), {"recent": []}
    with stopping_after(monkeypatch, stub, 3):
        climb(model, run := run_of(model, state={"it": state}, on_step=on_step))
    stub.is_owed, saved, reports, model, state = True, [], [], climber(), {"recent": []}
    stub.hooked.clear()  # The main group was lost in that call.
    monkeypatch.setattr(launcher, "report", reports.append)
    climb(model, run := run_of(model, state={"it": state}, on_step=on_step))
    assert saved == [4.5]
    assert {"lost_work": 3} in reports


@pytest.mark.parametrize("set_to_none", [False, True])
def test_on_step_can_clear_the_gradient(stub, set_to_none: bool):
    def on_step(_) -> None:
        model.zero_grad(set_to_none)
        seen.append(None if model.weight.grad is None else model.weight.grad.sum().item())

    seen, model = [], climber()
    climb(model, run_of(model, on_step=on_step))
    assert seen == [None if set_to_none else 0] * 6


def test_an_auxiliary_loss_that_an_evaluation_leaves_is_no_state():
    (model := climber()).auxiliary = torch.tensor(0.0)
    before = (state := State(model, [], {})).digest().wait()
    model.auxiliary = model.weight.sum()
    for value in 1.0, 2.0:
        with state.updated.saving_changes():
            model.auxiliary = torch.tensor(value)
        state.refresh()
        assert state.digest().wait() == before


def test_a_number_with_attributes_is_not_rebuilt_without_them(stub):
    class Rate(float):
        def __init__(self, _: float) -> None:
            self.unit = 1

        def __mul__(self, other: float) -> float:
            return float(self) * other * self.unit

    model, state = climber(), {"rate": Rate(2)}
    climb(model, run_of(model, state={"it": state}))
    assert state["rate"] * 2 == 4


def test_a_future_that_finishes_in_the_warm_up_stays_finished(stub, tmp_path):
    def before_update(*_) -> None:
        if not (file := tmp_path / "downloaded").exists():
            file.touch()
            download.set_result(None)

    model, download = climber(), Future()
    (optimizer := torch.optim.SGD(model.parameters())).register_step_pre_hook(before_update)
    climb(model, spareline.Run(model, optimizer))
    assert download.done()
