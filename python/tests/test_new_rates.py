"""From its first update with new settings on, a run has the rates of one that began with them."""

from collections import Counter
from types import SimpleNamespace

import pytest
import torch
from torch.optim import lr_scheduler as lr
from torch.optim.swa_utils import SWALR

import spareline
from spareline.state.settings import SettingsHistory
from trainer_faults import change_settings, use_stub

pytestmark = pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")


@pytest.fixture(autouse=True)
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


class Warmup:
    """It saves only its count, and leaves the rate alone once it has had `length` steps."""

    def __init__(self, optimizer, length: int) -> None:
        self.group, self.length, self.steps = optimizer.param_groups[0], length, -1
        self.peak = self.group["lr"]
        self.step()

    def step(self) -> None:
        self.steps += 1
        if self.steps <= self.length:
            self.group["lr"] = self.peak * self.steps / self.length

    def state_dict(self) -> dict:
        return {"steps": self.steps}

    def load_state_dict(self, saved: dict) -> None:
        vars(self).update(saved)


class SavedWarmup(Warmup):
    def state_dict(self) -> dict:
        return {"steps": self.steps, "peak": self.peak}


class Factor:
    def __init__(self, length: int) -> None:
        self.length = length

    def __call__(self, step: int) -> float:
        return step / self.length


def sequence(optimizer, length: int):
    parts = lr.LinearLR(optimizer, total_iters=2), lr.CosineAnnealingLR(optimizer, length, 0.01)
    return lr.SequentialLR(optimizer, list(parts), [2])


def chain(optimizer, gamma: float):
    return lr.ChainedScheduler([lr.ConstantLR(optimizer), lr.ExponentialLR(optimizer, gamma)])


# Each is given the optimizer, whose rate is 0.5 / k, and k: 1 at first, and then 2.
SCHEDULES = {
    "head start": lambda it, k: (
        it.param_groups[0].update(initial_lr=0.5 / k)
        or lr.PolynomialLR(it, total_iters=100, last_epoch=40)
    ),
    "function object": lambda it, k: lr.LambdaLR(it, Factor(20 * k)),
    "other code": lambda it, k: lr.LambdaLR(it, [lambda n: 0.9**n, lambda n: 1 / (n + 1)][k - 1]),
    "one cycle": lambda it, k: lr.OneCycleLR(it, 0.5, 12 * k, final_div_factor=k),
    "milestones": lambda it, k: lr.MultiStepLR(it, [4 * k, 7 * k]),
    "averaging": lambda it, k: SWALR(it, 0.01 * k),
    "sequence": lambda it, k: sequence(it, 10 * k),
    "chain": lambda it, k: chain(it, 0.9 / k),
}


def train(make, k: int, steps: int, *, is_plain: bool = False) -> SimpleNamespace:
    """`make` gives the schedulers for Spareline, and those for `on_step` with their intervals."""
    torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
    optimizer, seen = torch.optim.SGD(model.parameters(), 0.5 / k, momentum=0.5), {}
    (group,), (stepped, by_hand) = optimizer.param_groups, make(optimizer, k)

    def on_step(commit) -> None:
        for each in (it for it, every in by_hand.items() if commit.step % every == 0):
            each.step(*[1.0] * isinstance(each, lr.ReduceLROnPlateau))

    if is_plain:
        for step in range(1, steps + 1):
            seen[step] = group["lr"], group["momentum"]
            for each in stepped:
                each.step()
            on_step(SimpleNamespace(step=step))
        return SimpleNamespace(seen=seen)
    state = {f"scheduler {index}": it for index, it in enumerate([*stepped, *by_hand])}
    run = spareline.Run(model, optimizer, state=state, schedulers=stepped, on_step=on_step)
    for _ in run.batches(lambda _: torch.randn(1), steps=steps):
        before, read = model.weight.item(), (group["lr"], group["momentum"])
        model.weight.sum().backward()
        if commit := run.step():
            moment = optimizer.state[model.weight]["momentum_buffer"].item()
            assert before - model.weight.item() == pytest.approx(read[0] * moment, abs=1e-6)
            seen[commit.step] = read
    return SimpleNamespace(run=run, seen=seen)


def check(monkeypatch, make) -> None:
    change_settings(monkeypatch, train(make, 1, 6).run, after=6)
    ours, plain = train(make, 2, 10).seen, train(make, 2, 10, is_plain=True).seen
    assert ours == {step: pytest.approx(plain[step]) for step in range(7, 11)}


@pytest.mark.parametrize("every", [None, 1, 2], ids=["stepped", "by hand", "each epoch"])
@pytest.mark.parametrize("name", SCHEDULES)
def test_one_of_pytorchs_schedulers_whoever_steps_it(monkeypatch, name: str, every: int | None):
    def make(optimizer, k: int):
        scheduler = SCHEDULES[name](optimizer, k)
        return ([], {scheduler: every}) if every else ([scheduler], {})

    check(monkeypatch, make)


@pytest.mark.parametrize(
    "make",
    [
        lambda it, _: ([], {lr.ReduceLROnPlateau(it, patience=2): 1}),
        lambda it, _: ([lr.LinearLR(it, total_iters=2)], {lr.ExponentialLR(it, 0.1): 4}),
        lambda it, k: ([lr.LinearLR(it, total_iters=k)], {lr.ReduceLROnPlateau(it, patience=2): 1}),
        lambda it, _: ([SavedWarmup(it, 2)], {lr.ReduceLROnPlateau(it, patience=2): 1}),
        lambda it, _: ([Warmup(it, 20)], {}),
        lambda it, _: ([Warmup(it, 2)], {}),
    ],
    ids=["plateau", "two", "warm-up and plateau", "own and plateau", "hidden", "hidden and over"],
)
def test_schedulers_that_share_the_rate_or_hide_their_settings(monkeypatch, make):
    check(monkeypatch, make)


class Rising(lr.LRScheduler):
    def get_lr(self) -> list[float]:
        return [it * (self.last_epoch + 1) / 5 for it in self.base_lrs]


class Restarts(lr.CosineAnnealingWarmRestarts):
    """It is none of PyTorch's, so it might hide settings."""


def check_two_changes(monkeypatch, make, advance) -> None:
    """`on_step` calls `advance` with the step and the schedulers that `make` gives."""

    def train(rate: float, steps: int, *, is_plain: bool = False) -> SimpleNamespace:
        model, seen = torch.nn.ParameterList([torch.zeros(1)]), {}
        schedulers = make(optimizer := torch.optim.SGD(model.parameters(), rate))

        def on_step(commit) -> None:
            seen[commit.step] = optimizer.param_groups[0]["lr"]
            advance(commit.step, *schedulers)

        if is_plain:
            for step in range(1, steps + 1):
                on_step(SimpleNamespace(step=step))
            return SimpleNamespace(seen=seen)
        state = {f"scheduler {index}": it for index, it in enumerate(schedulers)}
        run = spareline.Run(model, optimizer, state=state, schedulers=[], on_step=on_step)
        for _ in run.batches(lambda _: torch.randn(1), steps=steps):
            model[0].sum().backward()
            run.step()
        return SimpleNamespace(run=run, seen=seen)

    ours, earlier = train(0.5, 7), []
    history = "spareline.training.settings.SettingsHistory"
    monkeypatch.setattr(history, lambda own, _=(): SettingsHistory(own, earlier))
    for rate, after in (0.2, 7), (0.1, 10):
        earlier.append((after, ours.run._trainer.settings.own.encode()))
        ours, plain = train(rate, after + 3), train(rate, after + 3, is_plain=True)
        for step in range(after + 1, after + 4):
            assert ours.seen[step] == pytest.approx(plain.seen[step])


@pytest.mark.parametrize("first", [Rising, lambda it: lr.LambdaLR(it, lambda n: (n + 1) / 5)])
@pytest.mark.parametrize(
    ("second", "metric"),
    [
        (lambda it: lr.CosineAnnealingLR(it, 12), []),
        (lambda it: lr.LambdaLR(it, lambda n: 0.9**n), []),
        (lambda it: lr.ReduceLROnPlateau(it, patience=1), [1.0]),
    ],
    ids=["cosine", "function", "plateau"],
)
def test_schedulers_that_the_script_steps_in_turn(monkeypatch, first, second, metric: list):
    def advance(step: int, warmup, main) -> None:
        warmup.step() if step <= 4 else main.step(*metric)

    check_two_changes(monkeypatch, lambda it: [first(it), second(it)], advance)


@pytest.mark.parametrize("kind", [lr.CosineAnnealingWarmRestarts, Restarts])
def test_a_scheduler_that_is_given_fractions_of_epochs(monkeypatch, kind):
    check_two_changes(monkeypatch, lambda it: [kind(it, 1)], lambda step, it: it.step(step / 4))


def rising_faster(optimizer, k: int) -> SavedWarmup:
    warmup = SavedWarmup(optimizer, 16 // k**2)
    warmup.step()
    return warmup


@pytest.mark.parametrize("make", [lambda it, _: SavedWarmup(it, 20), rising_faster])
def test_a_rate_that_cannot_be_computed_is_refused(monkeypatch, make):
    with pytest.raises(spareline.BadInputError, match="is 0 or unknown"):
        check(monkeypatch, lambda it, k: ([], {make(it, k): 1}))


def test_a_new_number_leaves_the_others_in_its_container(monkeypatch):
    def train(weight: int, steps: int) -> tuple[spareline.Run, dict]:
        model = torch.nn.ParameterList([torch.zeros(1)])
        tables = {
            "numbered": {0: 0, 1: weight, 2: torch.zeros(())},
            "counter": Counter({0: 0, 1: weight}),
            "tuple": ([0], weight),
        }

        def on_step(_) -> None:
            for each in tables["numbered"], tables["counter"], tables["tuple"][0]:
                each[0] += 1

        optimizer = torch.optim.SGD(model.parameters())
        run = spareline.Run(model, optimizer, state={"tables": tables}, on_step=on_step)
        for _ in run.batches(lambda _: torch.randn(1), steps=steps):
            model[0].sum().backward()
            run.step()
        return run, tables

    change_settings(monkeypatch, train(1, 2)[0], after=2)
    assert [(it[0], it[1]) for it in train(7, 4)[1].values()] == [(4, 7), (4, 7), ([4], 7)]
