"""A script's own variables and its LOCAL_RANK cannot make a new host train something else."""

import importlib
import sys
from types import SimpleNamespace

import pytest
import torch

import spareline
from spareline import BadInputError
from test_plain_pytorch import stub_run  # noqa: F401

WEIGHT = 1.0


@pytest.fixture(autouse=True)
def fresh_weight(monkeypatch):
    monkeypatch.setattr(sys.modules[__name__], "WEIGHT", 1.0)


def train(weigh, after=lambda _: None, *, steps: int = 40, **options) -> tuple[torch.Tensor, int]:
    """Returns the weights, and the number of passes after the warm-up that were thrown away."""
    torch.manual_seed(0)
    model, passes = torch.nn.Linear(4, 2), []
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), **options)

    def train_step(batch: torch.Tensor) -> None:
        passes.append(run.is_warmup_pass)
        (model(batch).square().mean() * weigh(run.current_step)).backward()
        if commit := run.step():
            after(commit.step)

    run.train(train_step, lambda _: torch.ones(3, 4), steps=steps)
    return model.weight, sum(passes[passes.index(False) :])


def test_a_global_that_is_set_once_is_refused():
    def weigh(step: int) -> float:
        global WEIGHT
        if step == 10:
            WEIGHT = 2.0
        return WEIGHT

    with pytest.raises(BadInputError, match="changed the variable `WEIGHT` on this host only"):
        train(weigh)
    spareline.skip_checks("hidden-state")
    train(weigh, steps=50)


def test_a_count_of_commits_that_anneals_the_loss_is_refused():
    done = 0

    def count(_: int) -> None:
        nonlocal done
        done += 1

    with pytest.raises(BadInputError, match="the variable `done`"):
        train(lambda _: 1 + done / 10, count)


@pytest.mark.parametrize("steps", [40, 300])
def test_a_count_that_matters_only_later_is_refused(steps: int):
    counts = {"done": 0}
    with pytest.raises(BadInputError, match="the variable `done`"):
        train(lambda _: 1 + (counts["done"] > 35), lambda n: counts.update(done=n), steps=steps)


def test_an_option_that_is_switched_after_a_step_is_refused():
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


def test_an_unsaved_object_that_on_step_advances_is_refused():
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
def test_a_variable_that_the_state_saves_trains_as_in_plain_pytorch(is_nested: bool):
    schedule = Schedule()
    state = {"schedule": {"inner": vars(schedule)} if is_nested else schedule}
    weight, _ = train(schedule, state=state, on_step=schedule.advance)
    assert weight.equal(plain(lambda step: 1 + (step - 1) // 10))


def test_a_variable_that_every_pass_sets_trains_as_in_plain_pytorch():
    def weigh(step: int) -> float:
        global WEIGHT
        WEIGHT = 1 + step // 10
        return WEIGHT

    assert train(weigh)[0].equal(plain(weigh))


def test_a_cache_and_its_length_train_as_in_plain_pytorch():
    cache = SimpleNamespace(length=0, table=None)

    def weigh(step: int) -> torch.Tensor:
        if cache.length != (length := 5000 + 1000 * (step // 10)):
            cache.length, cache.table = length, torch.full((length,), 1e-4)
        return cache.table.sum()

    assert train(weigh)[0].equal(plain(weigh))


def test_a_meter_after_the_step_costs_no_pass():
    meter = SimpleNamespace(total=0)
    _, extra_passes = train(lambda _: 1, lambda n: setattr(meter, "total", meter.total + n))
    assert extra_passes == 0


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
