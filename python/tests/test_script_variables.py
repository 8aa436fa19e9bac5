"""A script's own variables and its LOCAL_RANK cannot make a new host train something else."""

import copy
import importlib
import math
import sys
import textwrap
import time
import weakref
from collections import deque
from contextlib import nullcontext
from functools import cache
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from tqdm import tqdm

import spareline
from cluster import PATIENCE_S, Cluster
from spareline import BadInputError
from spareline.checks.variables import Search
from test_plain_pytorch import stub_run  # noqa: F401

HOST_DATA = Path(__file__).with_name("host_data_script.py")
WEIGHT = 1.0


@pytest.fixture(autouse=True)
def fresh_weight(monkeypatch):
    monkeypatch.setattr(sys.modules[__name__], "WEIGHT", 1.0)


def with_a_function(run: spareline.Run, weigh, after, steps: int, model, passes: list) -> None:
    def train_step(batch: torch.Tensor) -> None:
        passes.append(run.is_warmup_pass)
        (model(batch).square().mean() * weigh(run.current_step)).backward()
        if commit := run.step():
            after(commit.step)

    run.train(train_step, ones, steps=steps)


def with_a_for_loop(run: spareline.Run, weigh, after, steps: int, model, passes: list) -> None:
    for batch in tqdm(run.batches(ones, steps=steps), disable=True):
        passes.append(run.is_warmup_pass)
        (model(batch).square().mean() * weigh(run.current_step)).backward()
        if commit := run.step():
            after(commit.step)


def ones(_: spareline.BatchId) -> torch.Tensor:
    return torch.ones(3, 4)


def build(**options) -> tuple[torch.nn.Linear, spareline.Run]:
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 2)
    return model, spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), **options)


@pytest.fixture(params=[with_a_function, with_a_for_loop])
def train(request):
    def train(weigh, after=lambda _: None, *, steps: int = 40, **options):
        """Returns the weights, and the number of passes after the warm-up that were thrown away."""
        (model, run), passes = build(**options), []
        request.param(run, weigh, after, steps, model, passes)
        return model.weight, sum(passes[passes.index(False) :])

    return train


def test_a_global_that_is_set_once_is_refused(train):
    def weigh(step: int) -> float:
        global WEIGHT
        if step == 10:
            WEIGHT = 2.0
        return WEIGHT

    with pytest.raises(BadInputError, match="changed the variable `WEIGHT` on this host only"):
        train(weigh)
    spareline.skip_checks("hidden-state")
    train(weigh, steps=50)


def test_a_count_of_commits_that_anneals_the_loss_is_refused(train):
    done = 0

    def count(_: int) -> None:
        nonlocal done
        done += 1

    with pytest.raises(BadInputError, match="the variable `done`"):
        train(lambda _: 1 + done / 10, count)


@pytest.mark.parametrize("steps", [40, 300])
def test_a_count_that_matters_only_later_is_refused(train, steps: int):
    counts = {"done": 0}
    with pytest.raises(BadInputError, match="the variable `done`"):
        train(lambda _: 1 + (counts["done"] > 35), lambda n: counts.update(done=n), steps=steps)


def test_an_option_that_is_switched_after_a_step_is_refused(train):
    args = SimpleNamespace(is_doubled=False)
    with pytest.raises(BadInputError, match="the variable `is_doubled`"):
        train(lambda _: 1 + args.is_doubled, lambda n: setattr(args, "is_doubled", n >= 20))


class Schedule:
    def __init__(self) -> None:
        self.weight = 1.0

    def __call__(self, _: int) -> float:
        return self.weight

    def advance(self, commit: spareline.Commit) -> None:
        self.weight = 1 + commit.step // 10

    def state_dict(self) -> dict:
        return {"weight": self.weight}

    def load_state_dict(self, saved: dict) -> None:
        self.weight = saved["weight"]


def test_an_unsaved_object_that_on_step_advances_is_refused(train):
    with pytest.raises(BadInputError, match="the variable `weight`"):
        train(schedule := Schedule(), on_step=schedule.advance)


def plain(weigh) -> torch.Tensor:
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 2)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for step in range(1, 41):
        optimizer.zero_grad()
        (model(torch.ones(3, 4)).square().mean() * weigh(step)).backward()
        optimizer.step()
    return model.weight


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_variable_that_the_state_saves_trains_as_in_plain_pytorch(train, is_nested: bool):
    schedule = Schedule()
    state = {"schedule": {"inner": vars(schedule)} if is_nested else schedule}
    weight, _ = train(schedule, state=state, on_step=schedule.advance)
    assert weight.equal(plain(lambda step: 1 + (step - 1) // 10))


def test_a_variable_that_every_pass_sets_trains_as_in_plain_pytorch(train):
    def weigh(step: int) -> float:
        global WEIGHT
        WEIGHT = 1 + step // 10
        return WEIGHT

    assert train(weigh)[0].equal(plain(weigh))


def test_a_cache_and_its_length_train_as_in_plain_pytorch(train):
    cache = SimpleNamespace(length=0, table=None)

    def weigh(step: int) -> torch.Tensor:
        if cache.length != (length := 5000 + 1000 * (step // 10)):
            cache.length, cache.table = length, torch.full((length,), 1e-4)
        return cache.table.sum()

    with pytest.raises(BadInputError, match=r'host_local\("length", "table"\)'):
        train(weigh)
    spareline.host_local("length", "table")
    assert train(weigh)[0].equal(plain(weigh))


@pytest.mark.parametrize("size", [8, 10_000])
def test_a_cache_whose_key_comes_back_trains_as_in_plain_pytorch(train, size: int):
    cache = SimpleNamespace(key=None, table=None)

    def weigh(step: int) -> torch.Tensor:
        if cache.key != step % 2:
            cache.key, cache.table = step % 2, torch.full((size,), 1.0 + step % 2)
        return cache.table.mean()

    spareline.host_local("cache")
    assert train(weigh)[0].equal(plain(weigh))


def test_a_hook_that_a_redone_step_would_double_is_refused():
    (model, run), is_hooked = build(), False
    with pytest.raises(BadInputError, match="changes the variable `is_hooked`"):
        for batch in run.batches(ones, steps=40):
            if run.current_step >= 10 and not is_hooked:
                model.register_forward_hook(lambda _module, _inputs, output: output * 1.001)
            model(batch).square().mean().backward()
            if run.step():
                is_hooked = run.current_step >= 10


def test_a_meter_after_the_step_costs_no_pass(train):
    meter = SimpleNamespace(total=0)
    _, extra_passes = train(lambda _: 1, lambda n: setattr(meter, "total", meter.total + n))
    assert extra_passes == 0


def set_item(values):
    values[0] = 2.0


def set_through_data(values):
    values.data[0] = 2.0


@pytest.mark.parametrize(
    ("first", "change"),
    [
        ([1.0], set_item),
        (deque([1.0]), lambda it: it.appendleft(2.0)),
        ({0: 1.0}, set_item),
        (np.ones(1), set_item),
        (torch.ones(1000), set_item),
        (torch.ones(1), set_through_data),
        ([torch.ones(())], lambda it: it[0].add_(1)),
    ],
)
def test_a_change_in_place_is_refused_before_the_next_step(train, first, change):
    values, commits = copy.deepcopy(first), []

    def after(step: int) -> None:
        commits.append(step)
        if step == 20:
            change(values)

    with pytest.raises(BadInputError, match="the variable `values`"):
        train(lambda _: values[0], after)
    assert commits[-1] == 20


@pytest.mark.parametrize("first", [[1.0], np.ones(1), torch.ones(1)])
def test_a_change_in_place_that_the_state_saves_trains_as_in_plain_pytorch(train, first, caplog):
    values = copy.deepcopy(first)
    options = {"on_step": lambda commit: commit.step == 20 and set_item(values)}
    weight, extra_passes = train(lambda _: values[0], state={"own": {"a": values}}, **options)
    assert weight.equal(plain(lambda step: 1 + (step > 20)))
    assert extra_passes == 0 and not caplog.text


def test_the_loss_of_the_last_accumulated_piece_may_be_reported():
    model, run = build()
    for batch in run.batches(ones, steps=5):
        for piece in batch.chunk(3):
            loss = model(piece).square().mean() / 3
            loss.backward()
        run.step(loss.detach())
    reference, _ = build()
    for _ in range(5):
        for piece in torch.ones(3, 4).chunk(3):
            (reference(piece).square().mean() / 3).backward()
        torch.optim.SGD(reference.parameters(), lr=0.01).step()
        reference.zero_grad()
    assert torch.equal(model.weight, reference.weight)


def in_nested_loops(model: torch.nn.Module, run: spareline.Run) -> None:
    for batch in run.batches(ones, steps=5):
        for half in batch.chunk(2):
            for piece in half:
                loss = model(piece).square().mean()
                loss.backward()
        run.step(loss)


def in_a_while_loop(model: torch.nn.Module, run: spareline.Run) -> None:
    for batch in run.batches(ones, steps=5):
        pieces = list(batch)
        while pieces:
            loss = model(pieces.pop()).square().mean()
            loss.backward()
        run.step(loss)


def only_if_it_is_large(model: torch.nn.Module, run: spareline.Run) -> None:
    for batch in run.batches(ones, steps=5):
        if len(batch) > 1:
            for piece in batch:
                loss = model(piece).square().mean()
                loss.backward()
        else:
            loss = model(batch).square().mean()
            loss.backward()
        run.step(loss)


def with_a_conversion(model: torch.nn.Module, run: spareline.Run) -> None:
    for batch in run.batches(ones, steps=5):
        for piece in batch:
            loss = model(piece).square().mean()
            loss.backward()
        run.step(loss.detach().cpu() * len(batch))


def under_another_name(model: torch.nn.Module, run: spareline.Run) -> None:
    for batch in run.batches(ones, steps=5):
        for piece in batch:
            loss = model(piece).square().mean()
            loss.backward()
        last = loss.item()
        run.step(last)


def after_rescaling(model: torch.nn.Module, run: spareline.Run) -> None:
    for batch in run.batches(ones, steps=5):
        for piece in batch:
            loss = model(piece).square().mean() / 6
            loss.backward()
        loss = loss.detach() * len(batch)
        loss *= 2
        run.step(loss)


def after_printing(model: torch.nn.Module, run: spareline.Run) -> None:
    def show(value: float) -> None:
        print(value)

    for batch in run.batches(ones, steps=5):
        for piece in batch:
            loss = model(piece).square().mean()
            loss.backward()
        print(f"{loss.item():.3f}")
        if run.is_main:
            print(loss)
        show(loss.item())
        run.step(loss)


def among_the_stats(model: torch.nn.Module, run: spareline.Run) -> None:
    for batch in run.batches(ones, steps=5):
        for piece in batch:
            loss = model(piece).square().mean()
            loss.backward()
        if commit := run.step(stats={"last": loss.detach()}):
            print(commit.stats["last"])


def after_testing_it(model: torch.nn.Module, run: spareline.Run) -> None:
    for batch in run.batches(ones, steps=5):
        for piece in batch:
            loss = model(piece).square().mean()
            loss.backward()
        assert loss >= 0
        if not torch.isfinite(loss):
            raise FloatingPointError(f"the loss is {loss}")
        elif loss > 10:
            print("a spike")
        run.step(loss)


SPLIT = in_nested_loops, in_a_while_loop, only_if_it_is_large, with_a_conversion
REPORTED = under_another_name, after_rescaling, after_printing, among_the_stats


@pytest.mark.parametrize("accumulate", [*SPLIT, *REPORTED, after_testing_it])
def test_that_loss_may_be_reported_however_the_batch_is_split(accumulate):
    model, run = build()
    accumulate(model, run)
    assert run.current_step == 5


def test_a_loss_that_only_some_passes_assign_is_refused():
    (model, run), loss = build(), 0.0
    with pytest.raises(BadInputError, match="the variable `loss`"):
        for batch in run.batches(ones, steps=20):
            model(batch).square().sum().backward()
            if run.current_step % 4 == 0:
                for piece in batch:
                    loss = model(piece).sum().item()
            run.step(loss)


def test_a_divisor_that_an_empty_inner_loop_leaves_as_it_was_is_refused():
    (model, run), tokens = build(), 1
    with pytest.raises(BadInputError, match="the variable `tokens`"):
        for batch in run.batches(ones, steps=20):
            model(batch).square().sum().backward()
            for piece in batch[: run.current_step == 10]:
                tokens = piece.numel()
            run.step(divide_by=tokens)


@pytest.mark.parametrize("empty_in", [None, 10])
def test_the_loss_of_an_inner_loop_may_decide_about_the_gradient(empty_in: int | None):
    model, run = build()
    with pytest.raises(BadInputError, match="the variable `loss`") if empty_in else nullcontext():
        for batch in run.batches(ones, steps=20):
            model(batch).sum().backward()
            for piece in batch[: run.current_step != empty_in]:
                loss = model(piece).square().sum()
                loss.backward()
            if loss > 1e9:
                model.zero_grad()
            run.step(loss)
    assert run.current_step == (empty_in or 20)


@pytest.mark.parametrize("weights", [[1.0, 0.5], list(torch.ones(2)), []])
def test_an_inner_loop_may_leave_the_same_constant_in_each_pass(weights: list):
    (model, run), weight = build(), 1.0
    for batch in run.batches(ones, steps=20):
        for weight in weights[: len(batch)]:
            model(batch * weight).sum().backward()
        (weight * model(batch).sum()).backward()
        run.step()


def test_an_inner_loop_that_never_runs_again_may_not_leave_its_first_loss():
    (model, run), pieces = build(), [0]
    spareline.host_local("pieces")
    with pytest.raises(BadInputError, match="the variable `loss`"):
        for batch in run.batches(ones, steps=20):
            for _ in batch[: len(pieces)]:
                loss = model(batch).sum().item()
            (loss * model(batch).sum()).backward()
            pieces.clear()
            run.step()


def renamed_into_the_gradient(model: torch.nn.Module, run: spareline.Run, size: float) -> None:
    for batch in run.batches(ones, steps=20):
        for piece in batch[: run.current_step == 10]:
            size = piece.numel()
        weight = float(size)
        (model(batch).square().mean() * weight).backward()
        run.step(weight)


def rescaled_into_the_divisor(model: torch.nn.Module, run: spareline.Run, size: float) -> None:
    for batch in run.batches(ones, steps=20):
        model(batch).square().sum().backward()
        for piece in batch[: run.current_step == 10]:
            size = piece.numel()
        size = size * 1
        run.step(divide_by=size)


def passed_to_a_log_that_trains(model: torch.nn.Module, run: spareline.Run, size: float) -> None:
    def log(value: float) -> None:
        (model(torch.ones(3, 4)).square().mean() * value).backward()

    for batch in run.batches(ones, steps=20):
        model(batch).square().mean().backward()
        for piece in batch[: run.current_step == 10]:
            size = piece.numel()
        log(size)
        run.step()


def asked_for_a_weight(model: torch.nn.Module, run: spareline.Run, size: float) -> None:
    for batch in run.batches(ones, steps=20):
        for piece in batch[: run.current_step == 10]:
            size = piece.numel()
        weight = 1
        if size > 1:
            weight = 2
        (model(batch).square().mean() * weight).backward()
        run.step()


def asked_for_a_pass(model: torch.nn.Module, run: spareline.Run, size: float) -> None:
    for batch in run.batches(ones, steps=20):
        model(batch).square().mean().backward()
        for piece in batch[: run.current_step == 10]:
            size = piece.numel()
        if size < 2:
            print(size)
        else:
            model(batch).square().mean().backward()
        run.step()


DETOURS = renamed_into_the_gradient, rescaled_into_the_divisor, passed_to_a_log_that_trains


@pytest.mark.parametrize("train", [*DETOURS, asked_for_a_weight, asked_for_a_pass])
def test_what_an_empty_inner_loop_leaves_must_not_reach_training_by_a_detour(train):
    with pytest.raises(BadInputError, match="the variable `size`"):
        train(*build(), 1.0)


def test_stats_that_an_empty_inner_loop_leaves_are_refused_if_the_update_reads_them():
    model, load = torch.nn.Linear(4, 1), 1.0

    def balance(commit: spareline.Commit) -> None:
        model.bias.data.add_(commit.stats["load"] / 100)

    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), on_step=balance)
    with pytest.raises(BadInputError, match="the variable `load`"):
        for batch in run.batches(ones, steps=20):
            model(batch).square().mean().backward()
            for piece in batch[: run.current_step == 10]:
                load = piece.numel()
            run.step(stats={"load": load})


def test_a_local_variable_of_a_for_loop_that_is_set_once_is_refused():
    (model, run), weight = build(), 1.0
    with pytest.raises(BadInputError, match="the variable `weight`"):
        for batch in run.batches(ones, steps=40):
            if run.current_step == 10:
                weight = 2.0
            (model(batch).square().mean() * weight).backward()
            run.step()
    assert run.current_step == 1


def test_an_option_of_a_librarys_object_that_is_set_once_is_refused():
    (model, run), options = build(), textwrap.TextWrapper(width=1)
    batches = run.batches(ones, steps=40)
    with pytest.raises(BadInputError, match="the variable `width`"):
        while (batch := next(batches, None)) is not None:
            (model(batch).square().mean() * len(options.wrap("ab"))).backward()
            if (commit := run.step()) and commit.step == 10:
                options.width = 2


def test_an_ordinary_for_loop_trains_as_in_plain_pytorch_without_a_test_or_a_warning(caplog):
    (model, run), total, losses, passes, outputs = build(), 0.0, [], [], None
    for number, batch in enumerate(run.batches(ones, steps=40)):
        began = time.monotonic()
        weight = 1.0
        if run.current_step >= 10:
            weight = 2.0
        with torch.autocast("cpu", enabled=False):
            outputs = model(batch)
        loss = outputs.square().mean() * weight
        loss.backward()
        total += loss.item()
        losses.append(loss.item())
        passes.append(run.is_warmup_pass)
        earlier, outputs = weakref.ref(outputs), None
        if run.step(loss):
            assert time.monotonic() > began and total >= losses[-1] and number > 0
        del loss
        assert earlier() is None
    assert model.weight.equal(plain(lambda step: 1 + (step >= 10)))
    assert not any(passes[passes.index(False) :]) and not caplog.text


class Meter:
    mean = count = total = 0

    def update(self, value: float) -> None:
        self.total += value
        self.count += 1
        self.mean = self.total / self.count


def test_timers_meters_and_logs_before_the_step_cost_no_pass_and_are_not_refused(caplog):
    (model, run), ended, waits, passes = build(), time.time(), Meter(), []
    smoothed, best = 0.0, math.inf
    for number, batch in enumerate(run.batches(ones, steps=12)):
        waits.update(time.time() - ended)
        passes.append(run.is_warmup_pass)
        if run.is_main and run.current_step > 1:
            with run.evaluating():
                best = min(best, model(batch).sum().item())
        (loss := model(batch).square().mean()).backward()
        smoothed = 0.9 * smoothed + 0.1 * loss.item()
        if number % 10 == 0:
            print(number, smoothed, waits.mean)
        run.step()
        ended = time.time()
    assert not caplog.text
    assert not any(passes[passes.index(False) :])


def test_the_code_after_the_step_is_known_whatever_the_run_is_called(caplog):
    model, seen = torch.nn.Linear(4, 2), SimpleNamespace(commits=0)
    job = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
    for batch in job.batches(ones, steps=12):
        model(batch).square().mean().backward()
        if job.step():
            seen.commits += 1
            assert seen.commits
    assert not caplog.text


class CountingTrainer:
    """Its count has the name of the methods that it calls."""

    def __init__(self, *, has_schedule: bool) -> None:
        self.model, self.step = torch.nn.Linear(4, 2), 0
        optimizer = torch.optim.SGD(self.model.parameters(), lr=0.01)
        self.scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 2)
        options = {"state": {"scheduler": self.scheduler}, "schedulers": []}
        on_step = self.after_update if has_schedule else None
        self.run = spareline.Run(self.model, optimizer, on_step=on_step, **options)

    def after_update(self, _: spareline.Commit) -> None:
        self.scheduler.step()

    def fit(self) -> None:
        for batch in self.run.batches(ones, steps=6):
            self.model(batch).square().mean().backward()
            self.run.step()
            print(self.step)
            self.step += 1

    def fit_annealed(self) -> None:
        for batch in self.run.batches(ones, steps=6):
            (self.model(batch).square().mean() * (1 + (self.step > 3))).backward()
            self.run.step()
            self.step += 1


@pytest.mark.parametrize("has_schedule", [False, True])
def test_a_count_named_step_that_goes_only_into_logs_is_not_refused(has_schedule: bool):
    CountingTrainer(has_schedule=has_schedule).fit()


def test_a_count_named_step_that_training_reads_is_refused():
    with pytest.raises(BadInputError, match="the variable `step`"):
        CountingTrainer(has_schedule=True).fit_annealed()


class Baseline:
    def __init__(self) -> None:
        self.total = 0.0

    def mean(self) -> float:
        return self.total / 10

    def add_one(self) -> None:
        self.total += 1

    def doubled(self) -> float:
        return 2 * self.mean()


class Annealer:
    def __init__(self, baseline: Baseline) -> None:
        self.baseline = baseline

    @torch.no_grad()
    def step(self) -> float:
        return self.baseline.total


class Proxy:
    def __init__(self, inner: object) -> None:
        self.inner = inner

    def __getattr__(self, name: str):
        return getattr(self.inner, name)


def test_a_value_behind_a_proxy_is_refused():
    (model, run), baseline = build(), Proxy(Baseline())
    with pytest.raises(BadInputError, match="the variable `total`"):
        for batch in run.batches(ones, steps=6):
            (model(batch).square().mean() * (1 + baseline.mean())).backward()
            if run.step():
                baseline.add_one()


@pytest.mark.parametrize("way", ["itself", "inside", "in a list", "as an argument", "step", "new"])
def test_a_value_that_a_method_with_a_tensors_name_returns_is_refused(train, way: str):
    baseline = Baseline()
    baselines, annealer = [baseline], Annealer(baseline)

    def mean_of(source: Baseline) -> float:
        return source.mean()

    def add(step: int) -> None:
        baseline.total += step > 20

    ways = {
        "itself": lambda _: 1 + baseline.mean(),
        "inside": lambda _: 1 + baseline.doubled(),
        "in a list": lambda _: 1 + baselines[0].mean(),
        "as an argument": lambda _: 1 + mean_of(baseline),
        "step": lambda _: 1 + annealer.step(),
        "new": lambda _: 1 + Annealer(baseline).step(),
    }
    with pytest.raises(BadInputError, match="the variable `total`"):
        train(ways[way], add)


class Patience:
    def __init__(self) -> None:
        (self.model, self.run), self.calls = build(), 0

    def step(self) -> bool:
        self.calls += 1
        return self.calls > 20

    def train_step(self, batch: torch.Tensor) -> None:
        self.model(batch).square().mean().backward()
        if self.run.step() and self.step():
            self.run.stop()


@pytest.mark.parametrize("is_named", [False, True])
def test_a_count_by_which_such_a_method_stops_the_run_is_refused(is_named: bool):
    patience = Patience()

    def train_step(batch: torch.Tensor) -> None:
        patience.model(batch).square().mean().backward()
        if patience.run.step() and patience.step():
            patience.run.stop()

    with pytest.raises(BadInputError, match="the variable `calls`"):
        patience.run.train(train_step if is_named else patience.train_step, ones, steps=3)


def test_a_meter_with_such_a_method_may_go_into_logs():
    (model, run), meter = build(), Baseline()
    for batch in run.batches(ones, steps=6):
        loss = model(batch).square().mean()
        meter.total += loss.item()
        print(meter.mean())
        loss.backward()
        run.step()


def test_a_dataset_in_nested_lists_is_not_read_in_every_step():
    rows = [[[1.0] * 200 for _ in range(200)] for _ in range(20)]
    search = Search([lambda: rows], [], torch.nn.Identity())
    assert sum(len(each.read()) for each in search.variables[1:]) < 2500


@pytest.mark.parametrize("file", ["gone.py", "<string>"])
@pytest.mark.parametrize(
    "loop",
    [
        "run.train(lambda batch: run.step(model(batch).sum().backward()), ones, steps=2)",
        "for batch in run.batches(ones, steps=2): run.step(model(batch).sum().backward())",
    ],
)
def test_a_loop_whose_source_is_missing_is_named(caplog, loop: str, file: str):
    model, run = build()
    exec(compile(loop, file, "exec"), globals() | {"model": model, "run": run})
    assert caplog.text.count("the source of the loop is not available") == 1


def test_a_value_that_matters_only_in_some_steps_is_refused(train):
    args = SimpleNamespace(penalty=0)
    with pytest.raises(BadInputError, match="changed the variable `penalty` on this host only"):
        train(lambda n: 1 + args.penalty * (n % 16 == 0), lambda n: setattr(args, "penalty", n > 9))


def test_a_large_tensor_is_refused(train):
    bank = torch.ones(10_000)
    with pytest.raises(BadInputError, match="changed the variable `bank` on this host only"):
        train(lambda _: bank[0].item(), lambda n: n == 20 and bank.add_(1))


def test_a_count_by_enumerate_is_refused_before_the_first_step():
    model, run = build()
    with pytest.raises(BadInputError, match="changed the variable `number`"):
        for number, batch in enumerate(run.batches(ones, steps=1)):
            (model(batch).square().mean() * (1 + (number > 1000))).backward()
            assert run.is_warmup_pass
            run.step()


@pytest.mark.parametrize("counts_itself", [True, False])
def test_a_counter_that_an_optimizers_hook_reads_is_refused(counts_itself: bool):
    model, iteration = torch.nn.Linear(4, 2), 0
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)

    def by_the_counter(*_: object) -> None:
        optimizer.param_groups[0]["lr"] = 0.01 / (1 + iteration)

    def by_the_step(*_: object) -> None:
        optimizer.param_groups[0]["lr"] = 0.01 / run.current_step

    optimizer.register_step_pre_hook(by_the_counter if counts_itself else by_the_step)
    run = spareline.Run(model, optimizer)
    refused = pytest.raises(BadInputError, match="changes the variable `iteration`")
    with refused if counts_itself else nullcontext():
        for batch in run.batches(ones, steps=5):
            model(batch).square().mean().backward()
            run.step()
            iteration += 1


def count_updates(kept: dict, group: dict) -> None:
    kept["value"] = (kept["value"] or 0) + 1
    group["lr"] = 0.01 / kept["value"]


def lower_the_rate_once(kept: dict, group: dict) -> None:
    if not kept["value"]:
        kept["value"] = True
        group["lr"] /= 10


def divide_by_the_first_norm(kept: dict, group: dict) -> None:
    gradient = group["params"][0].grad
    if not kept["value"]:
        kept["value"] = gradient.norm().item()
    gradient.div_(kept["value"])


@pytest.mark.parametrize("edit", [count_updates, lower_the_rate_once, divide_by_the_first_norm])
@pytest.mark.parametrize("is_saved", [False, True])
def test_what_a_hook_keeps_from_the_warmups_update_is_undone_or_refused(edit, is_saved: bool):
    def set_up() -> tuple[torch.nn.Linear, torch.optim.SGD, dict]:
        torch.manual_seed(0)
        model, kept = torch.nn.Linear(4, 2), {"value": 0}
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
        optimizer.register_step_pre_hook(lambda it, *_: edit(kept, it.param_groups[0]))
        return model, optimizer, kept

    (model, optimizer, kept), commits = set_up(), []
    run = spareline.Run(model, optimizer, state={"kept": kept} if is_saved else {})
    refused = pytest.raises(BadInputError, match=r"its hook changes .*`value`")
    with nullcontext() if is_saved else refused:
        for batch in run.batches(ones, steps=3):
            model(batch).square().mean().backward()
            commits += filter(None, [run.step()])
    assert len(commits) == 3 * is_saved
    expected, optimizer, _ = set_up()
    for _ in commits:
        optimizer.zero_grad()
        expected(torch.ones(3, 4)).square().mean().backward()
        optimizer.step()
    assert torch.equal(model.weight, expected.weight)


class CountingSchedule:
    def __init__(self, group: dict, key: str) -> None:
        self.group, self.key, self.updates = group, key, 0

    def step(self) -> None:
        self.updates += 1
        self.group[self.key] = 0.01 / self.updates


@pytest.mark.parametrize(
    "way", ["both", "in a loop", "one", "too late", "another", "at times", "hidden", "by name"]
)
def test_a_hook_may_set_each_schedules_count_before_it_advances_that(way: str):
    model = torch.nn.Linear(4, 2)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    rate, decay = (CountingSchedule(optimizer.param_groups[0], it) for it in ("lr", "weight_decay"))

    def both(*_: object) -> None:
        rate.updates = decay.updates = run.current_step - 1
        rate.step()
        decay.step()

    def in_a_loop(*_: object) -> None:
        for each in rate, decay:
            each.updates = run.current_step - 1
            each.step()

    def one(*_: object) -> None:
        rate.updates = run.current_step - 1
        rate.step()
        decay.step()

    def too_late(*_: object) -> None:
        rate.updates = run.current_step - 1
        rate.step()
        decay.step()
        decay.updates = run.current_step

    def another(*_: object) -> None:
        each = rate
        each.updates = run.current_step - 1
        each = decay
        each.step()

    def at_times(*_: object) -> None:
        if run.current_step % 2:
            rate.updates = run.current_step - 1
        rate.step()

    def hidden(*_: object) -> None:
        rate.updates = run.current_step - 1
        rate.step()
        (lambda rate: rate.step())(decay)

    def by_name(*_: object) -> None:
        rate.updates = run.current_step - 1
        rate.step()
        getattr(decay, "step")()  # noqa: B009

    hooks = both, in_a_loop, one, too_late, another, at_times, hidden, by_name
    optimizer.register_step_pre_hook({it.__name__: it for it in hooks}[way.replace(" ", "_")])
    run, is_right = spareline.Run(model, optimizer), way in ("both", "in a loop")
    with nullcontext() if is_right else pytest.raises(BadInputError, match="`updates`"):
        for batch in run.batches(ones, steps=3):
            model(batch).square().mean().backward()
            if run.step():
                assert is_right
                assert optimizer.param_groups[0]["lr"] == 0.01 / run.current_step


@pytest.mark.parametrize("is_named", [False, True])
def test_a_cached_function_that_a_hook_calls_is_refused_unless_named(is_named: bool):
    model = torch.nn.Linear(4, 2)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)

    @cache
    def first_norm() -> float:
        return model.weight.grad.norm().item()

    def divide(*_: object) -> None:
        model.weight.grad.div_(first_norm())

    optimizer.register_step_pre_hook(divide)
    spareline.host_local(*["first_norm"] * is_named)
    with nullcontext() if is_named else pytest.raises(BadInputError, match="`first_norm`"):
        with_a_function(spareline.Run(model, optimizer), lambda _: 1, print, 3, model, [])


def test_a_cache_that_a_hook_fills_may_be_named():
    model, masks = torch.nn.Linear(4, 2), {}
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)

    def mask(*_: object) -> None:
        if 4 not in masks:
            masks[4] = torch.eye(2, 4)
        model.weight.grad.mul_(masks[4])

    optimizer.register_step_pre_hook(mask)
    spareline.host_local("masks")
    with_a_function(spareline.Run(model, optimizer), lambda _: 1, print, 3, model, [])


def test_a_value_that_every_later_pass_sets_is_not_named(train, caplog):
    args = SimpleNamespace(weight=1)

    def weigh(step: int) -> int:
        if step >= 10:
            args.weight = 2
        return args.weight

    assert train(weigh)[0].equal(plain(lambda step: 1 + (step >= 10)))
    assert not caplog.text


@pytest.mark.parametrize("is_named", [False, True])
def test_a_host_starts_over_if_the_run_goes_back_past_a_change(is_named: bool):
    (model, run), weight, is_hooked = build(), 1.0, False
    spareline.host_local("is_hooked")
    for batch in run.batches(ones, steps=12):
        if is_named and run.current_step >= 10 and not is_hooked:
            is_hooked = bool(model.register_forward_hook(lambda *_: None))
        if not is_named and run.current_step >= 10:
            weight = 2.0
        (model(batch).square().mean() * weight).backward()
        run.step()
    run._loop.checks._body.before_step(10, 12)
    with pytest.raises(spareline.RestartRequired, match="went back to step 9"):
        run._loop.checks._body.before_step(9, 12)


def build_run_beside(line: str, folder, monkeypatch) -> None:
    source = f"import os\ndef main():\n  number = int(os.environ['LOCAL_RANK'])\n  {line}\n"
    (folder / "options.py").write_text("def read(args): args.own = os.environ['LOCAL_RANK']")
    (folder / "helper.py").write_text(source)
    monkeypatch.syspath_prepend(folder)
    importlib.import_module("helper")
    importlib.import_module("options")
    try:
        model = torch.nn.Linear(4, 2)
        spareline.Run(model, torch.optim.SGD(model.parameters()))
    finally:
        del sys.modules["helper"], sys.modules["options"]


@pytest.mark.parametrize(
    "line",
    [
        "half = batch.chunk(2)[number].to(device)",
        "rank = number % 2; own = data[rank::2]",
        "own = data[number * size : (number + 1) * size]",
        "shard = shards[args.own]",
        "stage = PipelineStage(model, number, 2, device)",
        "shard = split(data, rank=int(os.getenv('LOCAL_RANK', 0)))",
    ],
)
def test_local_rank_taken_for_the_rank_is_refused(line: str, tmp_path, monkeypatch):
    with pytest.raises(BadInputError, match=r"in line 4 of .*helper\.py computes with LOCAL_RANK"):
        build_run_beside(line, tmp_path, monkeypatch)
    spareline.skip_checks("local-rank")
    build_run_beside(line, tmp_path, monkeypatch)


@pytest.mark.parametrize(
    "line",
    [
        "torch.cuda.set_device(number % torch.cuda.device_count()); x = x.to(number)",
        "where = torch.device(f'cuda:{number}')",
        "torch.cuda.set_device(visible[number]); device = first + number",
        "torch.manual_seed(1 + number); port = 9000 + number",
        "sampler = DistributedSampler(data, 2, rank=number)",
        "bar = tqdm(disable=number != 0)",
    ],
)
def test_local_rank_may_choose_what_belongs_to_the_machine(line: str, tmp_path, monkeypatch):
    build_run_beside(line, tmp_path, monkeypatch)


@pytest.mark.parametrize(
    ("part", "cause"),
    [("chunk", "gives other samples"), ("rolled", "computed different gradients in their warm-up")],
)
def test_local_rank_under_another_name_is_refused_before_the_first_step(
    cluster: Cluster, part: str, cause: str
):
    cluster.launch("--groups 3 --min-groups 3 --spares 0", HOST_DATA, "argument", part)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert cause in cluster.output()
    assert not cluster.commits()


def test_one_host_that_differs_may_be_a_faulty_machine_and_is_only_named(cluster: Cluster):
    cluster.launch("--groups 3 --min-groups 3 --spares 0", HOST_DATA, "comparison")
    cluster.finish()
    assert "[h0] warning: this host and others computed different" in cluster.output()
