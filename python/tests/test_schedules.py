"""The function of a `LambdaLR` is compared, replayed and inherited like any other setting."""

from copy import deepcopy
from functools import partial
from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.optim.lr_scheduler import CosineAnnealingLR, LambdaLR

import spareline
from trainer_faults import change_settings, start_from_store, use_stub

ARGS = SimpleNamespace(length=0)


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


def linear(step: int, length: int) -> float:
    return max(0, 1 - step / length)


def closure(length: int):
    return lambda step: linear(step, length)


def keyword(length: int):
    return partial(linear, length=length)


def attribute_of_a_global(length: int):
    ARGS.length = length
    return lambda step: linear(step, ARGS.length)


def method(length: int):
    class Module:
        def factor(self, step: int) -> float:
            return linear(step, self.options["length"])

    module = Module()
    module.options = {"length": length}
    return module.factor


def numpy_integer(length: int):
    return closure(np.int64(length))


def keyword_only_default(length: int):
    return lambda step, *, length=length: linear(step, length)


def that_prints(length: int):
    return lambda step: print(step) or linear(step, length)


def train(function, steps: int, *, by_hand: bool = False, kind=LambdaLR) -> SimpleNamespace:
    """Gives the run, and the rates of the updates that this host has made."""
    model, rates = torch.nn.Linear(1, 1, bias=False), []
    torch.nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    scheduler = kind(optimizer, function)
    options = {"schedulers": [], "on_step": lambda _: scheduler.step()} if by_hand else {}
    run = spareline.Run(model, optimizer, state={"scheduler": scheduler}, **options)
    for _ in run.batches(lambda _: torch.randn(1), steps=steps):
        before = model.weight.item()
        model.weight.sum().backward()
        if run.step():
            rates.append(before - model.weight.item())
    return SimpleNamespace(run=run, rates=rates)


@pytest.mark.parametrize("make", [closure, that_prints])
def test_a_resume_with_another_function_is_refused(stub, make):
    train(make(8), 2)
    with pytest.raises(spareline.BadInputError, match="the schedule of scheduler"):
        train(make(16), 4)


@pytest.mark.parametrize("by_hand", [False, True])
@pytest.mark.parametrize(
    "make",
    [
        closure,
        keyword,
        attribute_of_a_global,
        method,
        numpy_integer,
        keyword_only_default,
        that_prints,
    ],
)
def test_a_replay_has_the_function_that_its_steps_had(stub, monkeypatch, make, by_hand: bool):
    change_settings(monkeypatch, train(make(8), 2, by_hand=by_hand).run, after=4)
    assert train(make(16), 6, by_hand=by_hand).rates == [6 / 8, 5 / 8, 12 / 16, 11 / 16]


class Recipe:
    def __init__(self, scale: float) -> None:
        self.scale, self.total = scale, torch.zeros(2)

    def state_dict(self) -> dict:
        return {"scale": self.scale, "total": self.total}

    def load_state_dict(self, saved: dict) -> None:
        self.scale, self.total = saved["scale"], saved["total"]


def test_the_first_pass_with_new_settings_has_them(stub, monkeypatch):
    def train(scale: float, steps: int) -> SimpleNamespace:
        torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
        optimizer = torch.optim.SGD([{"params": model.parameters(), "scale": scale}], 1.0)
        recipe, table = Recipe(scale), {"scale": scale} | ({"added": 1} if scale > 1 else {})
        state = {"recipe": recipe, "table": table}
        run = spareline.Run(model, optimizer, state=state, on_step=lambda _: recipe.total.add_(1))
        for _ in run.batches(lambda _: torch.randn(1), steps=steps):
            factor = recipe.scale * table["scale"] * optimizer.param_groups[0]["scale"]
            (model.weight.sum() * factor).backward()
            assert run.is_warmup_pass or not run.find_changes()
            run.step()
        return SimpleNamespace(run=run, weight=model.weight.item())

    change_settings(monkeypatch, train(1.0, 2).run, after=4)
    assert train(10.0, 6).weight == -4 - 2 * 10**3


def test_new_settings_keep_a_tensor_that_the_script_also_holds(stub, monkeypatch):
    def train(scale: float, steps: int) -> SimpleNamespace:
        torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
        table = {"scale": scale, "inner": {"total": (total := torch.zeros(()))}}
        optimizer = torch.optim.SGD(model.parameters(), 1.0)
        run = spareline.Run(model, optimizer, state={"it": table}, on_step=lambda _: total.add_(1))
        for _ in run.batches(lambda _: torch.randn(1), steps=steps):
            (model.weight.sum() * table["scale"] * table["inner"]["total"]).backward()
            run.step()
        return SimpleNamespace(run=run, weight=model.weight.item())

    change_settings(monkeypatch, train(1.0, 2).run, after=4)
    assert train(10.0, 6).weight == -(1 + 2 + 3) - 10 * (4 + 5)


def rates_in_passes(make, steps: int, *, rate=1.0, by_hand: bool = False, **options):
    """Gives the run, and for each step the rates that its pass has read and its update has had."""
    torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
    optimizer, rates = torch.optim.SGD(model.parameters(), rate), []
    scheduler = make(optimizer)
    options |= {"schedulers": [], "on_step": lambda _: scheduler.step()} if by_hand else {}
    run = spareline.Run(model, optimizer, state={"scheduler": scheduler}, **options)
    for _ in run.batches(lambda _: torch.randn(1), steps=steps):
        read = [float(optimizer.param_groups[0]["lr"]), float(scheduler.get_last_lr()[0])]
        before = model.weight.item()
        model.weight.sum().backward()
        if run.step():
            rates.append((*read, before - model.weight.item()))
    return SimpleNamespace(run=run, rates=rates)


def lambda_lr(length: int):
    return partial(LambdaLR, lr_lambda=closure(length))


def cosine_lr(length: int):
    return partial(CosineAnnealingLR, T_max=length)


@pytest.mark.parametrize(
    ("make", "options"),
    [
        (lambda_lr, {}),
        (lambda_lr, {"by_hand": True}),
        (cosine_lr, {}),
        (lambda_lr, {"by_hand": True, "rate": torch.tensor(1.0)}),
    ],
)
def test_the_first_pass_with_a_new_schedule_reads_its_rate(stub, monkeypatch, make, options):
    first = rates_in_passes(make(8), 2, **deepcopy(options))
    change_settings(monkeypatch, first.run, after=4)
    rates = rates_in_passes(make(16), 6, **deepcopy(options)).rates
    assert len(rates) == 4
    for *read, applied in rates:
        assert read == pytest.approx([applied] * 2, rel=1e-5)


def test_a_rate_that_is_a_tensor_goes_through_new_settings(stub, monkeypatch):
    first = rates_in_passes(lambda_lr(8), 2, rate=torch.tensor(1.0), clip_norm=5)
    change_settings(monkeypatch, first.run, after=4)
    rates = rates_in_passes(lambda_lr(8), 6, rate=torch.tensor(1.0), clip_norm=7).rates
    assert rates == [(it / 8,) * 3 for it in (6, 5, 4, 3)]


@pytest.mark.parametrize("is_recorded", [True, False])
def test_a_run_from_the_store_continues_the_function_or_is_refused(stub, monkeypatch, is_recorded):
    with monkeypatch.context() as patch:
        if not is_recorded:
            patch.setattr("spareline.state.schedules.Schedules.describe", lambda _: [])
        train(closure(8), 2)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=r"(?s)function differs.*--weights-only"):
        train(closure(16), 8)
    assert train(closure(8), 8).rates == [1 - n / 8 for n in range(2, 8)]


@pytest.mark.parametrize(("first_steps", "length"), [(2, 8), (2, 16), (8, 8)])
def test_a_run_from_the_weights_has_a_whole_schedule(stub, monkeypatch, first_steps, length):
    train(closure(8), first_steps)
    start_from_store(monkeypatch, stub, takes="weights")
    assert train(closure(length), 6).rates == [1 - n / length for n in range(6)]


@pytest.mark.parametrize(
    ("first_steps", "length", "steps", "first_rate"),
    [(2, 8, 6, 6 / 8), (2, 16, 6, 1), (2, 8, 8, 1), (8, 8, 8, 1)],
    ids=["it goes on", "another function", "it would end", "it has ended"],
)
def test_a_stored_run_that_counts_from_1_keeps_its_schedule(
    stub, monkeypatch, first_steps, length, steps, first_rate
):
    train(closure(8), first_steps)
    start_from_store(monkeypatch, stub, takes="state")
    assert train(closure(length), steps).rates == [first_rate - n / length for n in range(steps)]


@pytest.mark.parametrize(("length", "first_rate"), [(8, 6 / 8), (16, 1)])
def test_a_stored_run_that_counts_from_1_needs_no_record_of_the_function(
    stub, monkeypatch, length, first_rate
):
    with monkeypatch.context() as patch:
        patch.setattr("spareline.state.schedules.Schedules.describe", lambda _: [])
        train(closure(8), 2)
    start_from_store(monkeypatch, stub, takes="state")
    assert train(closure(length), 2).rates == [first_rate, first_rate - 1 / length]


@pytest.mark.parametrize("takes", ["weights", "state"])
def test_a_run_that_counts_from_1_does_not_climb_a_cosine_that_has_ended(stub, monkeypatch, takes):
    cosine = partial(CosineAnnealingLR, eta_min=0.25)
    first = train(4, 4, kind=cosine).rates
    start_from_store(monkeypatch, stub, takes=takes)
    assert train(4, 4, kind=cosine).rates == pytest.approx(first, rel=1e-5)


def test_a_function_that_counts_its_calls_is_refused(stub):
    calls = count(1)
    with pytest.raises(spareline.BadInputError, match="asked again"):
        train(lambda _: 1 / next(calls), 2)
