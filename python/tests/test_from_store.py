"""A run from the store goes on as a restart does, or takes only the weights, or is refused."""

import json
import random
from contextlib import closing, suppress
from copy import copy, deepcopy
from dataclasses import replace
from functools import partial
from itertools import product

import pytest
import torch
import torch.distributed.checkpoint as dcp
from safetensors.torch import load_file
from torch import nn
from torch.utils.data import DataLoader

import spareline
import stub_host
from cluster import Cluster, lines
from spareline import BatchId, convert
from spareline._native import Task
from spareline.data.continuation import EarlierData, begin_after
from spareline.data.loader import BatchFunction, open_source
from spareline.data.missed import missed_batches
from spareline.data.resume_points import ResumePoints
from spareline.training.position import Position
from trainer_faults import start_from_store, stopping_after, use_stub


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


def build(*names: str) -> nn.Module:
    torch.manual_seed(0)
    return nn.ModuleDict({name: nn.Linear(2, 2) for name in names})


def train(model, optimizer=None, steps: int = 2, **options) -> None:
    optimizer = optimizer or torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    run = spareline.Run(model, optimizer, **options)
    for batch in run.batches(lambda _: torch.randn(3, 2), steps=steps):
        sum(layer(batch).square().sum() for layer in model.values()).backward()
        run.step()


@pytest.mark.parametrize(
    ("names", "entry", "cause"),
    [
        ("a c", "mean", "it lacks `c.weight`, `c.bias`, and this script lacks `b.bias`"),
        ("a b c", "mean", "it lacks `c.weight`"),
        ("a", "mean", "this script lacks `b.bias`"),
        ("a b", "average", "it lacks `average.x`, and this script lacks `mean.x`"),
    ],
)
def test_other_tensors_are_refused(stub, monkeypatch, names: str, entry: str, cause: str):
    train(build("a", "b"), state={"mean": {"x": torch.ones(2)}})
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=f'(?s){cause}.*skip_checks."from-store"'):
        train(build(*names.split()), steps=4, state={entry: {"x": torch.ones(2)}})


def test_without_the_check_new_tensors_keep_their_initial_values(stub, monkeypatch):
    train(old := build("a", "b"))
    start_from_store(monkeypatch, stub, takes="weights")
    spareline.skip_checks("from-store")
    train(new := build("a", "c"), torch.optim.SGD(new.parameters(), 0))
    assert new.a.weight.equal(old.a.weight) and new.c.weight.equal(build("a", "c").c.weight)


@pytest.mark.parametrize(
    ("first", "flags", "cause", "steps_if_stored"),
    [
        ("SGD", {}, "the optimizer differs", 4),
        ("AdamW", {"amsgrad": True}, r"param_groups.0.` differs", 4),
        ("AdamW", {"lr": 0.5}, r"param_groups.0.` differs", 6),
    ],
)
@pytest.mark.parametrize("takes", ["everything", "weights", "state"])
def test_another_optimizer_is_refused_or_starts_anew(
    stub, monkeypatch, first, flags, cause, steps_if_stored, takes
):
    model = build("a")
    train(model, None if first == "SGD" else torch.optim.AdamW(model.parameters()))
    start_from_store(monkeypatch, stub, takes=takes)
    optimizer = torch.optim.AdamW((model := build("a")).parameters(), **flags)
    if takes == "everything":
        with pytest.raises(spareline.BadInputError, match=f"(?s){cause}.*--weights-only"):
            train(model, optimizer, 4)
    else:
        train(model, optimizer, 4)
        expected = 4 if takes == "weights" else steps_if_stored
        assert optimizer.state[model.a.weight]["step"] == expected


def test_a_script_that_has_dropped_its_scheduler_is_refused(stub, monkeypatch):
    optimizer = torch.optim.SGD((model := build("a")).parameters(), 0.1, momentum=0.9)
    train(model, optimizer, state={"scheduler": torch.optim.lr_scheduler.StepLR(optimizer, 1)})
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=r"(?s)had a scheduler.*--weights-only"):
        train(build("a"), steps=4)


SAMPLES = torch.rand(99, 3, 2, generator=torch.Generator().manual_seed(0))
#: What a body makes of its batch and its step. Each would repeat something if the step began anew.
BODIES = {
    "the batch": lambda batch, _: SAMPLES[batch],
    "a schedule": lambda batch, step: SAMPLES[batch] / step,
    "samples by the step": lambda _, step: SAMPLES[step],
    "samples by the step, later": lambda batch, step: SAMPLES[batch if step < 3 else 50 + step],
    "both": lambda batch, step: torch.cat([SAMPLES[batch][0], SAMPLES[step]]),
}
#: Each gives the batch [n] in the step n + 1, unless steps have been abandoned.
SOURCES = {
    "loader": lambda _: DataLoader(range(99), 1, collate_fn=list),
    "function": lambda _: lambda it: it.indices(1, 99, shuffle=False),
    "function of the step": lambda run: lambda _: [run.current_step - 1],
    "stream": lambda _: spareline.Stream(lambda it: ([n] for n in range(it.index, 99, it.count))),
}


class Recipe:
    """Has moments, a scheduler, a rate from a table, a buffer and an entry of `state`."""

    def __init__(self, body) -> None:
        torch.manual_seed(0)
        self.model = nn.Sequential(nn.Linear(2, 2), nn.Flatten(0, -2), nn.BatchNorm1d(2))
        groups = [{"params": it.parameters()} for it in self.model[::2]]
        self.optimizer = torch.optim.Adam(groups, 0.1)
        self.scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(self.optimizer, 12)
        self.body, self.kept, self.trained_on = body, {"updates": 0}, []

    def backward(self, batch: list[int], step: int) -> None:
        self.model(self.body(torch.tensor(batch), step).flatten(0, -2)).pow(3).sum().backward()

    def before_update(self, step: int) -> None:
        self.optimizer.param_groups[1]["lr"] = [1 / n for n in range(1, 13)][step - 1]
        self.kept["updates"] += 1

    def state_dict(self) -> dict:
        parts = self.model, self.optimizer, self.scheduler
        return deepcopy({"parts": [it.state_dict() for it in parts], "kept": self.kept})

    def train_plainly(self, batches: dict[int, int], checkpoint: dict | None = None) -> "Recipe":
        """`batches` has the sample of each step."""
        if checkpoint is not None:
            parts = self.model, self.optimizer, self.scheduler
            for part, saved in zip(parts, checkpoint["parts"], strict=True):
                part.load_state_dict(saved)
            self.kept = checkpoint["kept"]
        for step, batch in batches.items():
            self.backward([batch], step)
            self.before_update(step)
            self.optimizer.step()
            self.optimizer.zero_grad()
            self.scheduler.step()
            self.trained_on.append((step, batch))
        return self

    def train(self, source, steps: int) -> "Recipe":
        def step(batch: list[int]) -> None:
            self.backward(batch, run.current_step)
            if commit := run.step():
                self.trained_on.append((commit.step, *batch))

        self.optimizer.register_step_pre_hook(lambda *_: self.before_update(run.current_step))
        state = {"scheduler": self.scheduler, "kept": self.kept}
        run = spareline.Run(self.model, self.optimizer, state=state)
        run.train(step, source(run), steps=steps)
        assert run.current_step == steps
        return self

    def assert_equals(self, plain: "Recipe") -> None:
        assert (self.trained_on, self.kept) == (plain.trained_on, plain.kept)
        torch.testing.assert_close(self.model.state_dict(), plain.model.state_dict())


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("body", BODIES)
def test_a_chain_of_runs_trains_what_plain_restarts_do(stub, monkeypatch, body: str, source: str):
    checkpoint = None
    for first, last in (1, 3), (4, 7), (8, 12):
        batches = {step: step - 1 for step in range(first, last + 1)}
        plain = Recipe(BODIES[body]).train_plainly(batches, checkpoint)
        Recipe(BODIES[body]).train(SOURCES[source], last).assert_equals(plain)
        checkpoint = plain.state_dict()
        start_from_store(monkeypatch, stub)


@pytest.mark.parametrize("source", ["loader", "function", "stream"])
def test_a_run_continues_a_checkpoint_that_followed_a_rewind(stub, monkeypatch, source: str):
    body, data = BODIES["both"], SOURCES[source]
    Recipe(body).train(data, 2)
    early = copy(stub)
    Recipe(body).train(data, 5)
    stub.rewind(early)
    [(step, batch)] = Recipe(body).train(data, 3).trained_on
    assert step == 3 and batch >= 5
    checkpoint = Recipe(body).train_plainly({1: 0, 2: 1, 3: batch}).state_dict()
    start_from_store(monkeypatch, stub)
    plain = Recipe(body).train_plainly({4: batch + 1, 5: batch + 2}, checkpoint)
    Recipe(body).train(data, 5).assert_equals(plain)


@pytest.mark.parametrize("source", SOURCES)
def test_a_run_from_the_weights_is_a_new_script_that_loads_them(stub, monkeypatch, source: str):
    body = BODIES["both"]
    weights = Recipe(body).train(SOURCES[source], 5).model.state_dict()
    start_from_store(monkeypatch, stub, takes="weights")
    (plain := Recipe(body)).model.load_state_dict(weights)
    plain.train_plainly({1: 0, 2: 1, 3: 2})
    Recipe(body).train(SOURCES[source], 3).assert_equals(plain)


def test_the_weights_have_the_models_extra_state_and_no_other(stub, monkeypatch):
    class Versioned(nn.Linear):
        version = 1

        def get_extra_state(self) -> int:
            return self.version

        def set_extra_state(self, version: int) -> None:
            self.version = version

    def train_versioned(**options) -> Versioned:
        train(model := nn.ModuleDict({"a": Versioned(2, 2)}), **options)
        return model.a

    (model := nn.ModuleDict({"a": Versioned(2, 2)})).a.version = 1
    bump = lambda _: model.a.set_extra_state(7)  # noqa: E731
    train(model, state={"mean": {"x": torch.ones(2)}}, on_step=bump)
    start_from_store(monkeypatch, stub, takes="weights")
    assert train_versioned().version == 7


def test_a_schedule_goes_on_when_the_optimizer_is_divided(stub, monkeypatch):
    def train_with(steps: int, *parts: str) -> list[float]:
        model = build("a", "b")
        groups = ([p for name in part for p in model[name].parameters()] for part in parts)
        optimizers = [torch.optim.SGD(group, 1 / 16) for group in groups]

        def halve(_) -> None:
            for each in optimizers:
                each.param_groups[0]["lr"] /= 2

        train(model, optimizers, steps, on_step=halve)
        return [each.param_groups[0]["lr"] for each in optimizers]

    train_with(2, "ab")
    start_from_store(monkeypatch, stub)
    assert train_with(4, "a", "b") == [1 / 256] * 2


def numbers(shard: spareline.StreamShard) -> range:
    return range(shard.index, 10_000, shard.count)


def read(source, steps: int | None, **options) -> list:
    """The batches of the committed steps."""
    model, seen = build("a"), []
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    for batch in run.batches(source, steps=steps, **options):
        model.a(torch.tensor(batch).float().mean().expand(2)).sum().backward()
        seen += [batch] if run.step() else []
    return seen


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.parametrize("steps", [3, 25])
def test_a_stream_goes_on_after_the_earlier_runs_samples(stub, monkeypatch, steps: int, seed: int):
    stream = spareline.Stream(numbers)
    seen = read(stream, steps)
    for done in steps, 2 * steps:
        start_from_store(monkeypatch, stub, seed)
        seen += read(stream, done + 2) + read(stream, done + steps)
    assert seen == list(range(3 * steps))


def prepare_with(monkeypatch, **fields) -> None:
    """Gives the stub's run another seed, or the seeds of a run that an earlier version began."""
    work, task = stub_host._Host._work, Task.Prepare(0, 1, 1, **fields, origin=None, run=0)

    def changed(*arguments):
        next(tasks := work(*arguments))
        done = yield task
        with suppress(StopIteration):
            while True:
                done = yield tasks.send(done)

    monkeypatch.setattr(stub_host._Host, "_work", changed)


@pytest.mark.parametrize(("seed", "has_distinct_seeds"), [(1, True), (0, False)])
def test_a_stream_goes_on_with_the_random_numbers_that_it_had(
    stub, monkeypatch, seed: int, has_distinct_seeds: bool
):
    stream = spareline.Stream(lambda shard: (n + random.random() * n for n in numbers(shard)))
    with monkeypatch.context() as patch:
        prepare_with(patch, seed=seed, has_distinct_seeds=has_distinct_seeds)
        expected = read(stream, 31)
        stub.step, stub.shards, stub.digest = 0, [], None
        seen = read(stream, 25)
    for earlier_seed, done in (seed, 25), (0, 28):
        start_from_store(monkeypatch, stub, earlier_seed)
        seen += read(stream, done + 2) + read(stream, done + 3)
    assert seen == expected


def test_a_run_that_an_earlier_version_began_reads_from_the_beginning(stub, monkeypatch):
    first = read(spareline.Stream(numbers), 2)
    start_from_store(monkeypatch, stub, takes="state")
    prepare_with(monkeypatch, seed=0, has_distinct_seeds=False)
    assert read(spareline.Stream(numbers), 2) == first


@pytest.mark.parametrize("epochs", [1, None])
def test_other_data_need_not_fill_a_step_of_the_earlier_run(stub, monkeypatch, epochs: int | None):
    def few(shard: spareline.StreamShard) -> range:
        assert shard.epoch < 2
        return range(100 + shard.index, 106, shard.count)

    read(spareline.Stream(numbers, microbatches=8), 1)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=r"(?s)another batch.*--weights-only"):
        read(spareline.Stream(few, epochs=epochs), 3)
    spareline.skip_checks("new-samples")
    assert read(spareline.Stream(few, epochs=epochs), 3) == [100, 101]


def test_a_stream_that_only_begins_as_the_earlier_one_is_refused_by_name(stub, monkeypatch):
    read(spareline.Stream(numbers), 25)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=r"(?s)begins as that of.*new-samples"):
        read(spareline.Stream(lambda shard: (n + n // 9 for n in numbers(shard))), 26)


def test_a_stream_that_cannot_go_on_is_refused_unless_it_may_repeat(stub, monkeypatch):
    read(spareline.Stream(numbers), 2)
    start_from_store(monkeypatch, stub, seed=1)
    with pytest.raises(spareline.BadInputError, match=r"(?s)microbatches.*--weights-only"):
        read(spareline.Stream(numbers, microbatches=2), 3)
    spareline.skip_checks("new-samples")
    assert read(spareline.Stream(numbers, microbatches=2), 3) == [[0, 1]]


@pytest.mark.parametrize(
    "source",
    [
        spareline.Stream(lambda shard: range(shard.seed, 1 << 33)),
        spareline.Stream(lambda it: (n + random.random() for n in numbers(it))),
        lambda batch_id: batch_id.indices(2, 50),
        DataLoader(range(50), 2, shuffle=True, collate_fn=list),
    ],
)
def test_data_that_another_seed_shuffles_is_refused(stub, monkeypatch, source):
    first = read(source, 2)
    start_from_store(monkeypatch, stub, seed=1)  # The stub's own seed is always 0.
    with pytest.raises(spareline.BadInputError, match=r"(?s)had --seed 1.*--weights-only"):
        read(source, 4)
    spareline.skip_checks("new-samples")
    assert read(source, 4) == first


@pytest.mark.parametrize("stops_after", [3, 5, 7])
def test_a_stream_goes_on_to_the_end_of_its_epochs(stub, monkeypatch, stops_after: int):
    def stream(epochs: int) -> spareline.Stream:
        return spareline.Stream(lambda it: range(10 * it.epoch, 50)[:5][it.index :], epochs=epochs)

    seen = read(stream(2), stops_after)
    start_from_store(monkeypatch, stub)
    assert seen + read(stream(2), 99) == [*range(5), *range(10, 15)]
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=r"(?s)all of its epochs.*--weights-only"):
        read(stream(2), 99)
    assert read(stream(3), 99) == [*range(20, 25)]


@pytest.mark.parametrize("length", [5, 20])
def test_a_stream_that_is_past_its_epochs_is_refused(stub, monkeypatch, length: int):
    stream = spareline.Stream(lambda it: range(it.index, length))
    read(stream, 99, epochs=3)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match="all of its epochs"):
        read(stream, 99, epochs=1)


def loader(size: int = 2, *, samples: int = 50, shuffle: bool = True) -> DataLoader:
    return DataLoader(range(samples), size, shuffle=shuffle, collate_fn=list)


@pytest.mark.parametrize(
    ("source", "seed"),
    [
        (loader(), 0),
        (loader(shuffle=False), 1),
        (lambda batch_id: batch_id.indices(2, 50), 0),
        (lambda batch_id: [batch_id.batch], 1),
        (lambda _: [random.random()], 0),
    ],
)
def test_data_with_random_access_goes_on_too(stub, monkeypatch, caplog, source, seed: int):
    expected = read(source, 11)
    stub.step, stub.shards, stub.digest = 0, [], None
    seen = read(source, 3)
    for done in 3, 7:
        start_from_store(monkeypatch, stub, seed)
        seen += read(source, done + 2) + read(source, done + 4)
    assert seen == expected and not caplog.text


@pytest.mark.parametrize("source", [lambda it: it.batch, spareline.Stream(numbers)])
def test_the_body_goes_on_with_its_batch_id_and_its_random_numbers(stub, monkeypatch, source):
    def draw(steps: int) -> list:
        model = build("a")
        run, seen = spareline.Run(model, torch.optim.SGD(model.parameters())), []
        for batch in run.batches(source, steps=steps):
            noted = batch, run.batch_id.batch, torch.rand(()).item()
            model.a(torch.ones(2)).sum().backward()
            seen += [noted] if run.step() else []
        return seen

    expected = draw(4)
    stub.step, stub.shards, stub.digest = 0, [], None
    first = draw(2)
    start_from_store(monkeypatch, stub)
    assert first + draw(4) == expected and [it[1] for it in expected] == [0, 1, 2, 3]


def test_a_dataset_goes_on_with_another_batch_size(stub, monkeypatch):
    read(loader(shuffle=False), 5)
    start_from_store(monkeypatch, stub)
    assert read(loader(3, shuffle=False), 7) == [[10, 11, 12], [13, 14, 15]]


def test_epochs_count_on_unless_the_global_batch_has_changed(stub, monkeypatch):
    expected = read(loader(4), None, epochs=2)
    stub.step, stub.shards, stub.digest = 0, [], None
    with stopping_after(monkeypatch, stub, 3):
        read(loader(4), None, epochs=2)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=r"(?s)had 4 samples.*--weights-only"):
        read(loader(5), None, epochs=2)
    assert read(loader(4), None, epochs=2) == expected[3:]


def test_a_stored_run_that_counts_from_1_keeps_its_whole_epochs(stub, monkeypatch):
    first = read(loader(4), 3)
    start_from_store(monkeypatch, stub, takes="state")
    seen = read(loader(4), None, epochs=1)
    assert seen[0] == BatchId(0, 25, 0, 1, 1, 0).indices(4, 50) and seen[:3] != first
    assert {it for batch in seen for it in batch} == set(range(50))


def test_a_stored_run_that_counts_from_1_reads_a_stream_with_epochs_anew(stub, monkeypatch):
    first = read(spareline.Stream(numbers), 2, epochs=1)
    start_from_store(monkeypatch, stub, takes="state")
    assert read(spareline.Stream(numbers), 2, epochs=1) == first


@pytest.mark.parametrize(
    ("first", "other"),
    [
        (loader(shuffle=False), loader(samples=60, shuffle=False)),
        (DataLoader(range(7, 57), 2, collate_fn=list), loader(shuffle=False)),
        (lambda it: [it.batch + 7], lambda it: [2 * it.batch, 2 * it.batch + 1]),
    ],
)
@pytest.mark.parametrize("takes", ["everything", "weights", "state"])
def test_other_data_is_refused_or_begins_at_its_beginning(stub, monkeypatch, first, other, takes):
    read(first, 3)
    start_from_store(monkeypatch, stub, takes=takes)
    if takes == "everything":
        with pytest.raises(spareline.BadInputError, match=r"(?s)continues the data.*--weights-o"):
            read(other, 4)
        spareline.skip_checks("new-samples")
    assert read(other, stub.step + 1) == [[0, 1]]


BATCHES = [[0, 1], [2, 3], [4, 5]]


@pytest.mark.parametrize(
    "source",
    [
        lambda it: BATCHES[it.batch],
        lambda it: [*range(6)][2 * it.batch :][:2],
        lambda it: torch.arange(6)[2 * it.batch :][:2],
    ],
)
@pytest.mark.filterwarnings("ignore:To copy construct")
def test_a_list_that_is_used_up_is_refused(stub, monkeypatch, source):
    read(source, 3)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=r"(?s)has used up.*--weights-only"):
        read(source, 6)


@pytest.mark.parametrize(
    "source", [loader(), lambda it: it.indices(2, 50), spareline.Stream(numbers)], ids=type
)
def test_data_goes_on_from_a_checkpoint_that_does_not_note_how_it_was_read(
    stub, monkeypatch, caplog, source
):
    expected = read(source, 28)
    stub.step, stub.shards, stub.digest = 0, [], None
    with monkeypatch.context() as patch:
        patch.setattr("spareline.state.state._READING", "something else")
        seen = read(source, 25)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match="continues the data"):
        read(lambda it: it.indices(3, 50), 28)
    assert seen + read(source, 28) == expected and "no skips and no resize" in caplog.text


@pytest.mark.parametrize("shapes", [((2, 1), (4, 1)), ((1, 2), (2, 1)), ((2, 2), (3, 1))], ids=str)
@pytest.mark.parametrize(
    ("function", "is_without_gap"),
    [
        (lambda it: (it.group * it.ranks + it.rank, it.batch), False),
        (lambda it: (it.group, it.batch * it.ranks + it.rank), False),
        (lambda it: ((it.batch * it.groups + it.group) * it.ranks + it.rank, 0), True),
        (lambda it: (*it.indices(1, 999, shuffle=False), random.random()), True),
    ],
    ids=["a file for each shard", "a file for each group", "dealt by hand", "augmented"],
)
def test_a_function_repeats_nothing_in_another_shape(shapes, function, is_without_gap: bool):
    seen, earlier = [], None
    for groups, ranks in shapes:
        points = [ResumePoints() for _ in range(ranks)]
        for rank, own in enumerate(points):
            (source := BatchFunction(function, own)).probe(BatchId(0, 0, rank, 1, ranks, 0))
            if earlier is not None and not is_without_gap:
                with pytest.raises(spareline.BadInputError, match="would pass over"):
                    begin_after(earlier, source, own, BatchId(0, 0, rank, groups, ranks, 0))
                return
            if earlier is not None:
                assert not begin_after(earlier, source, own, BatchId(0, 0, rank, groups, ranks, 0))
            for group, batch in product(range(groups), range(6)):
                seen.append(source(source.place(BatchId(group, batch, rank, groups, ranks, 0))))
        earlier = EarlierData(0, [6] * groups, {}, points)
    assert sorted(it for it, _ in seen) == list(range(len(seen)))


def read_in_shapes(runs) -> list[int]:
    """Each run has its data, its ranks in a group, and the batches that each group gets through."""
    seen, earlier = [], None
    for data, ranks, counts in runs:
        points, groups = [ResumePoints() for _ in range(ranks)], len(counts)
        for rank, own in enumerate(points):
            _, facts = (source := open_source(data, own)).probe(BatchId(0, 0, rank, 1, ranks, 0))
            if earlier is not None:
                assert not begin_after(earlier, source, own, BatchId(0, 0, rank, groups, ranks, 0))
            for group, count in enumerate(counts):
                for batch in range(count):
                    seen += source(source.place(BatchId(group, batch, rank, groups, ranks, 0)))
        earlier = EarlierData(0, counts, dict(facts), points)
    return seen


#: Groups have been absent in all runs but the last. The third has the shape of the second.
UNEVEN_RUNS = [(2, [6, 1, 4]), (1, [1, 3]), (1, [0, 2]), (2, [3, 5]), (1, [40])]


@pytest.mark.parametrize("sizes", [None, [2] * 5, [2, 3, 3, 1, 4]], ids=str)
def test_the_batches_that_absent_groups_had_left_come_first_in_another_shape(sizes):
    data = [loader(size, samples=999, shuffle=False) for size in sizes or []]
    data = data or [lambda it: it.indices(3, 999, shuffle=False)] * 5
    seen = read_in_shapes((it, *run) for it, run in zip(data, UNEVEN_RUNS, strict=True))
    assert sorted(seen) == list(range(len(seen)))


def test_a_function_that_deals_by_hand_loses_no_sample_in_another_shape(stub, monkeypatch):
    def by_hand(it: BatchId) -> list[int]:
        return [(it.batch * it.groups + it.group) * it.ranks + it.rank]

    def by_indices(it: BatchId) -> list[int]:
        return it.indices(1, 99, shuffle=False)

    assert sorted(read_in_shapes([(by_hand, 1, [3, 3]), (by_hand, 1, [9])])) == [*range(15)]
    with pytest.raises(spareline.BadInputError, match=r"(?s)pass over.*indices.*new-samples"):
        read_in_shapes([(by_hand, 1, [3, 1]), (by_hand, 1, [9])])
    assert sorted(read_in_shapes([(by_hand, 1, [3, 1]), (by_indices, 1, [9])])) == [*range(13)]
    spareline.skip_checks("new-samples")
    assert read_in_shapes([(by_hand, 1, [3, 1]), (by_hand, 1, [2])])[4:] == [0, 1]


@pytest.mark.parametrize(
    "draw",
    [
        lambda _: [random.random()],
        lambda it: [random.Random(it.seed).random()],
        lambda it: [random.random() for _ in range(12 // (it.groups * it.ranks))],
    ],
)
def test_a_function_that_draws_at_random_goes_on_in_any_shape(draw):
    seen = read_in_shapes((draw, *run) for run in UNEVEN_RUNS)
    assert len(set(seen)) == len(seen)


def test_a_function_that_divides_its_groups_indices_is_not_dealt_by_the_shard(stub):
    def divided(it: BatchId) -> list[int]:
        of_group = replace(it, rank=0, ranks=1).indices(2 * it.ranks, 999, shuffle=False)
        return of_group[it.rank :: it.ranks]

    with suppress(spareline.BadInputError):
        seen = read_in_shapes([(divided, 2, [3, 1]), (divided, 2, [9])])
        assert sorted(seen) == list(range(len(seen)))


def test_a_function_that_looks_at_all_groups_batches_goes_on_in_another_shape():
    def with_count(it: BatchId) -> list[int]:
        each = [replace(it, group=k).indices(2, 999, shuffle=False) for k in range(it.groups)]
        return each[it.group]

    seen = read_in_shapes((with_count, *run) for run in UNEVEN_RUNS)
    assert sorted(seen) == list(range(len(seen)))


def test_a_function_with_a_fixed_global_batch_goes_on_in_another_shape():
    def share(it: BatchId) -> list[int]:
        return it.indices(12 // (it.groups * it.ranks), 9999, shuffle=False)

    seen = read_in_shapes((share, *run) for run in UNEVEN_RUNS)
    assert sorted(seen) == list(range(len(seen)))


@pytest.mark.parametrize("is_global", [(True, True), (True, False), (False, True)], ids=str)
def test_a_later_function_goes_on_in_another_shape(is_global: tuple[bool, bool]):
    def share(size: int, is_global: bool, it: BatchId) -> list[int]:
        return it.indices(size // it.groups if is_global else size, 9999, shuffle=False)

    functions = {1: partial(share, 24, is_global[0]), 9: partial(share, 6, is_global[1])}
    seen, earlier = [], None
    for counts in [7, 5, 7], [3, 4], [20] * 3:
        source = open_source(functions, points := ResumePoints())
        position = Position()
        source.in_step, source.current_step = position.in_step, lambda at=position: at.step
        _, facts = source.probe(first := BatchId(0, 0, 0, 1, 1, 0))
        own = replace(first, groups=len(counts))
        assert earlier is None or not begin_after(earlier, source, points, own)
        with position.in_step(9):
            for group, count in enumerate(counts):
                for batch in range(count):
                    seen += source(source.place(replace(own, group=group, batch=batch)))
        earlier = EarlierData(0, counts, dict(facts), [points])
    assert sorted(seen) == list(range(len(seen)))
    with pytest.raises(spareline.BadInputError, match="is not known"):
        source.place(own).indices(5, 100)


def test_steps_that_share_a_batch_go_on_in_another_shape(stub):
    def shared(it: BatchId) -> list[int]:
        return replace(it, batch=it.batch // 2).indices(1, 999, shuffle=False)

    seen = read_in_shapes([(shared, 1, [6, 6]), (shared, 1, [6]), (shared, 2, [4])])
    assert {seen.count(it) for it in seen} == {2}


@pytest.mark.parametrize("turns", [2, 3])
def test_steps_that_share_a_batch_lose_no_sample_in_another_shape(turns: int):
    def shared(it: BatchId) -> list[int]:
        return replace(it, batch=it.batch // turns).indices(2, 999, shuffle=False)

    runs = ((shared, ranks, [turns * it for it in counts]) for ranks, counts in UNEVEN_RUNS)
    seen = read_in_shapes(runs)
    assert sorted(seen) == [it // turns for it in range(len(seen))]

    def seed(it: BatchId) -> list[int]:
        return [it.seed_for("any") % (1 << 32) for _ in shared(it)[:1]]

    seeds = read_in_shapes([(seed, 2, [4 * turns, 0]), (seed, 1, [9])])
    assert len(set(seeds)) == len(seeds)


def test_a_larger_batch_gets_no_seed_of_the_earlier_run():
    source = open_source(loader(4, shuffle=False), points := ResumePoints())
    source.probe(first := BatchId(0, 0, 0, 1, 1, 0))
    earlier = EarlierData(0, [6], source.facts | {"batch_size": "2"}, [points])
    begin_after(earlier, source, points, first)
    assert source.place(first).batch == 6 and source(source.place(first)) == [12, 13, 14, 15]


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_resized_run_whose_shards_began_unevenly_leaves_its_unused_samples(ranks: int):
    def function(it: BatchId) -> list[int]:
        return it.indices(2, 999, shuffle=False)

    def read_positions(earlier, groups: int, positions) -> list[ResumePoints]:
        for rank, own in enumerate(points := [ResumePoints() for _ in range(ranks)]):
            (source := open_source(function, own)).probe(BatchId(0, 0, rank, 1, ranks, 0))
            if earlier is not None:
                assert not begin_after(earlier, source, own, BatchId(0, 0, rank, groups, ranks, 0))
            for batch, group in (divmod(it, groups) for it in positions):
                seen.extend(source(source.place(BatchId(group, batch, rank, groups, ranks, 0))))
        return points

    seen: list[int] = []
    first = EarlierData(0, [3, 1], {}, read_positions(None, 2, [0, 2, 4, 1]))
    # After [0, 2, 4], three groups are dealt [1, 6, ...], [3, 7, ...] and [5, 8, ...].
    points = read_positions(first, 2, [0, 2, 4, 1, 6, 5])
    read_positions(EarlierData(0, [4, 4], {}, points, [[3, 0], [2, 0, 1]]), 2, range(40))
    assert len(set(seen)) == len(seen) and set(seen) >= set(range(80 * ranks))


def read_by_step(choose, steps: int) -> list:
    model, seen = build("a"), []
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    for batch in run.batches(lambda it: torch.tensor(choose(it, run.current_step)), steps=steps):
        model.a(batch.float().mean().expand(2)).sum().backward()
        seen += [int(batch[0])] if run.step() else []
    return seen


def test_steps_that_take_turns_with_one_batch_go_on(stub, monkeypatch):
    def in_turns(it: BatchId, step: int) -> list[int]:
        return [*replace(it, batch=it.batch // 2).indices(1, 99, shuffle=False), step % 2]

    assert read_by_step(in_turns, 4) == [0, 0, 1, 1]
    start_from_store(monkeypatch, stub)
    assert read_by_step(in_turns, 8) == [2, 2, 3, 3]


@pytest.mark.parametrize(
    "choose",
    [
        lambda it, step: [it.batch] * step,
        lambda it, step: [it.batch, step],
        lambda _, step: [random.randrange(1 << 30) for _ in range(step)],
    ],
)
def test_a_curriculum_by_the_step_goes_on(stub, monkeypatch, choose):
    expected = read_by_step(choose, 6)
    stub.step, stub.shards, stub.digest = 0, [], None
    seen = read_by_step(choose, 3)
    start_from_store(monkeypatch, stub)
    assert seen + read_by_step(choose, 6) == expected


# Every gradient is 1 and the rate of step n is n. Its arguments are a folder and a step.
COUNTED = """
import json, sys, time, torch, spareline
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), 1.0)
optimizer.register_step_pre_hook(lambda it, *_: it.param_groups[0].update(lr=run.current_step))
run = spareline.Run(model, optimizer)
loader = torch.utils.data.DataLoader(range(10**6), collate_fn=sum)
for batch in run.batches(loader, steps=int(sys.argv[2])):
    model(torch.ones(1)).backward()
    time.sleep(0.02)
    batch = None if run.is_warmup_pass else batch  # Such a pass may repeat a lost owner's Commit.
    if commit := run.step():
        print(json.dumps([commit.step, batch]), file=open(f"{sys.argv[1]}/seen", "a"), flush=True)
assert run.current_step == int(sys.argv[2])
"""


def test_real_runs_count_on_after_a_rewind_a_kill_and_in_a_chain(
    cluster: Cluster, tmp_path_factory
):
    (script := cluster.out / "counted.py").write_text(COUNTED)
    options = "--groups 1 --spares 1 --coordinators 1"
    cluster.launch(options, script, cluster.out, "100000")
    cluster.train(groups=1)
    target = cluster.command("checkpoint", "save").strip()
    cluster.train(groups=1, steps=5)
    cluster.command("rewind", "--to", target, "--wait")
    cluster.train(groups=1, steps=3)
    cluster.stop()
    (step, batch), origin = [it for it in lines(cluster.out / "seen") if it[1]][-1], cluster
    assert step < len(cluster.log()) - 5

    for more in 60, 3:
        with closing(Cluster(tmp_path_factory.mktemp("new"))) as new:
            flags = f"{options} --from-store {origin.dir / 'store'}"
            new.launch(flags, script, new.out, str(step))
            new.finish(1)
            assert f"already had {step}" in new.output() and "--weights-only" in new.output()
            new.launch(flags, script, new.out, str(step + more))
            if more > 3:
                new.train(groups=1, steps=10)
                new.black_out()
                new.launch(flags, script, new.out, str(step + more))
            (origin := new).finish()
            assert min(at for at, _ in lines(new.out / "seen")) == step + 1
            seen = {at: it for at, it in lines(new.out / "seen") if it is not None}
            assert len(seen) >= more - 1 and all(at - step == it - batch for at, it in seen.items())
            step, batch = step + more, batch + more
            assert max(seen) == step and new.export()["weight"] == -step * (step + 1) // 2

    with closing(Cluster(tmp_path_factory.mktemp("anew"))) as new:
        flags = f"{options} --from-store {origin.dir / 'store'} --weights-only"
        new.launch(flags, script, new.out, "2")
        new.finish()
        assert lines(new.out / "seen") == [[1, 0], [2, 1]]
        assert new.export()["weight"] == -step * (step + 1) // 2 - 3


# Each rank notes the samples of its committed steps. Its arguments are a folder and a step.
READING = """
import sys, torch, spareline
from torch.distributed.fsdp import fully_shard
spareline.init_process_group()
torch.manual_seed(0)
model = fully_shard(torch.nn.Linear(2, 2))
run = spareline.Run(model, torch.optim.SGD(model.parameters()))
stream = spareline.Stream(lambda shard: range(shard.index, 10_000, shard.count))
for batch in run.batches(stream, steps=int(sys.argv[2])):
    model(torch.full((2,), batch / 100)).sum().backward()
    if run.step():
        print(batch, file=open(f"{sys.argv[1]}/samples", "a"), flush=True)
"""


def test_the_shards_of_a_stream_go_on_in_another_shape(cluster: Cluster, tmp_path_factory):
    script, options = cluster.out / "reading.py", "--spares 0 --coordinators 1"
    script.write_text(READING)
    cluster.launch(f"{options} --groups 1 --hosts-per-group 2", script, cluster.out, "25")
    cluster.finish()
    options += f" --from-store {cluster.dir / 'store'} --seed 1"
    with closing(Cluster(tmp_path_factory.mktemp("same"))) as new:
        new.launch(f"{options} --groups 2 --min-groups 2", script, cluster.out, "30")
        new.finish()
    assert sorted(map(int, (cluster.out / "samples").read_text().split())) == list(range(60))
    with closing(Cluster(tmp_path_factory.mktemp("other"))) as new:
        new.launch(f"{options} --groups 1", script, cluster.out, "30")
        new.finish(1)
        assert "it had 2 shards, and this run has 1" in new.output()


def test_a_dataset_goes_on_in_any_shape(cluster: Cluster, tmp_path_factory):
    script, options = cluster.out / "reading.py", "--coordinators 1"
    dataset = "torch.utils.data.DataLoader(range(10_000), 1, collate_fn=sum)"
    script.write_text(READING.replace("run.batches(stream", f"run.batches({dataset}"))
    cluster.launch(f"{options} --groups 1 --hosts-per-group 2 --spares 0", script, cluster.out, "5")
    cluster.finish()
    origin = cluster
    for shape, steps in ("--groups 2 --min-groups 2 --spares 0", 10), ("--groups 1 --spares 1", 15):
        with closing(Cluster(tmp_path_factory.mktemp("new"))) as new:
            shape += f" --from-store {origin.dir / 'store'}"
            new.launch(f"{options} {shape}", script, cluster.out, str(steps))
            (origin := new).finish()
    assert sorted(map(int, (cluster.out / "samples").read_text().split())) == list(range(25))


# It notes the samples of its committed steps. Its arguments are a folder and a step.
PACED = """
import sys, time, torch, spareline
torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters()))
for batch in run.batches(lambda it: it.indices(1, 10**6, shuffle=False), steps=int(sys.argv[2])):
    model(torch.tensor(batch) % 5.0).backward()
    time.sleep(0.02)
    if run.step():
        print(*batch, file=open(f"{sys.argv[1]}/samples", "a"), flush=True)
"""


def test_a_run_from_the_store_of_a_resized_run_loses_no_sample(cluster: Cluster, tmp_path_factory):
    (script := cluster.out / "reading.py").write_text(PACED)
    cluster.launch("--groups 2 --spares 0 --coordinators 1", script, cluster.out, "100000")
    cluster.train(groups=2)
    cluster.command("resize", "--groups", "1", "--wait")
    cluster.stop()
    # The run is to end in the middle of a turn of its first two groups.
    steps = len(log := cluster.log()) + 1 + sum(map(len, log)) % 2
    cluster.launch("", script, cluster.out, str(steps))
    cluster.finish()
    used = sum(map(len, cluster.log()))
    with closing(Cluster(tmp_path_factory.mktemp("new"))) as new:
        options = f"--groups 1 --spares 1 --coordinators 1 --from-store {cluster.dir / 'store'}"
        new.launch(options, script, new.out, str(steps + 1))
        new.finish()
    assert int((new.out / "samples").read_text()) == used


# Each rank is a stage with a layer of its own. Its arguments are what only the last one keeps,
# and a step.
STAGES = """
import sys, torch, spareline
spareline.init_process_group()
torch.manual_seed(0)
rank, kept = torch.distributed.get_rank(), sys.argv[1]
model = torch.nn.ModuleDict({f"stage{rank}": torch.nn.Linear(2, 2)})
if rank and "buffer" in kept:
    model.stage1.register_buffer("mean", torch.ones(2))
run = spareline.Run(model, torch.optim.SGD(model.parameters()))
for batch in run.batches(lambda it: torch.rand(2), steps=int(sys.argv[2])):
    model[f"stage{rank}"](batch / run.current_step).sum().backward()
    run.step()
"""


def test_a_pipeline_is_refused_for_a_lost_buffer(cluster: Cluster, tmp_path_factory):
    script = cluster.out / "stages.py"
    shape = "--groups 1 --hosts-per-group 2 --spares 0 --coordinators 1"
    script.write_text(STAGES)
    cluster.launch(shape, script, "buffer", "2")
    cluster.finish()
    for kept, steps, cause in (
        ("buffer", "4", ""),
        ("nothing", "4", "this script lacks `stage1.mean`"),
        ("buffer", "2", "add --weights-only"),
    ):
        with closing(Cluster(tmp_path_factory.mktemp("new"))) as new:
            new.launch(f"{shape} --from-store {cluster.dir}/store", script, kept, steps)
            new.finish(1 if cause else 0)
            assert cause in new.output()


# Each rank counts in its own way. Its arguments are a folder and a step.
COUNTING = """
import json, sys, torch, spareline
from torch.distributed.fsdp import fully_shard
spareline.init_process_group()
torch.manual_seed(0)
rank, model = torch.distributed.get_rank(), fully_shard(torch.nn.Linear(2, 2))
own = {"count": torch.zeros(())}
optimizer = torch.optim.SGD(model.parameters())
run = spareline.Run(model, optimizer, state={"own": own}, on_step=lambda _: own["count"].add_(rank))
for batch in run.batches(lambda _: torch.randn(2), steps=int(sys.argv[2])):
    model(batch).sum().backward()
    run.step()
open(f"{sys.argv[1]}/{rank}.json", "w").write(json.dumps(own["count"].item()))
"""


def test_each_rank_gets_its_own_state_or_is_refused(cluster: Cluster, tmp_path_factory):
    script = cluster.out / "counting.py"
    script.write_text(COUNTING)
    shape = "--groups 1 --spares 0 --coordinators 1 --hosts-per-group"
    cluster.launch(f"{shape} 2", script, cluster.out, "2")
    cluster.finish()
    origin = f"--from-store {cluster.dir / 'store'}"
    with closing(Cluster(tmp_path_factory.mktemp("same"))) as new:
        new.launch(f"{shape} 2 {origin}", script, new.out, "4")
        new.finish()
        assert [json.loads((new.out / f"{rank}.json").read_text()) for rank in (0, 1)] == [0, 4]
    with closing(Cluster(tmp_path_factory.mktemp("other"))) as new:
        new.launch(f"{shape} 1 {origin}", script, new.out, "4")
        new.finish(1)
        assert "state['own'] differed between the ranks" in new.output()


# The ranks' copies of the weight drift apart, because their rates differ. Its arguments are a
# folder and a step.
DRIFTING = """
import sys, torch, spareline
spareline.init_process_group()
rank, model = torch.distributed.get_rank(), torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1.0 + rank))
for batch in run.batches(lambda _: torch.ones(1), steps=int(sys.argv[2])):
    model(batch).backward()
    run.step()
open(f"{sys.argv[1]}/{rank}.json", "w").write(str(model.weight.item()))
"""


def test_each_rank_gets_its_own_copy_or_is_refused(cluster: Cluster, tmp_path_factory):
    script, file, store = cluster.out / "drifting.py", cluster.out / "model", cluster.dir / "store"
    script.write_text(DRIFTING)
    shape = "--groups 1 --spares 0 --coordinators 1 --hosts-per-group"
    cluster.launch(f"{shape} 2", script, cluster.out, "2")
    cluster.finish()
    cluster.command("checkpoint", "export", file, "--store", store, check=False)
    assert not file.exists()
    cluster.command("checkpoint", "export", file, "--store", store, "--first-copy")
    assert load_file(file)["weight"] == -2
    with closing(Cluster(tmp_path_factory.mktemp("same"))) as new:
        new.launch(f"{shape} 2 --from-store {store}", script, new.out, "4")
        new.finish()
        assert [json.loads((new.out / f"{rank}.json").read_text()) for rank in (0, 1)] == [-4, -8]
    with closing(Cluster(tmp_path_factory.mktemp("other"))) as new:
        new.launch(f"{shape} 1 --from-store {store}", script, new.out, "4")
        new.finish(1)
        assert "`weight` differed between the ranks" in new.output()


NAMED_OPTIMIZER = """
import torch, spareline
class Counting(torch.optim.SGD):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            state = self.state[parameter]
            state.update(count=state.get("count", 0) + 1, best=1e999, last=parameter.grad + 0)
class Layer(torch.nn.Linear):
    def get_extra_state(self): return {"version": 2}
    def set_extra_state(self, _): pass
torch.manual_seed(0)
model = torch.nn.ModuleDict({"optimizer": Layer(1, 1, bias=False)})
run = spareline.Run(model, Counting(model.parameters()))
for batch in run.batches(lambda _: torch.ones(1), steps=3):
    model.optimizer(batch).backward()
    run.step()
"""


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_an_export_has_a_submodule_named_optimizer_and_what_is_no_tensor(cluster: Cluster):
    script, file, store = cluster.out / "named.py", cluster.out / "all", cluster.dir / "store"
    script.write_text(NAMED_OPTIMIZER)
    cluster.launch("--groups 1 --spares 1 --coordinators 1", script)
    cluster.finish()
    assert list(cluster.export()) == ["optimizer.weight"]
    cluster.command("checkpoint", "export", file, "--store", store, "--optimizer")
    convert.to_dcp(file, cluster.out / "dcp")
    state = {"count": 0, "best": 0.0, "last": torch.zeros(1, 1)}
    model = {"optimizer.weight": torch.zeros(1, 1), "optimizer._extra_state": {"version": 0}}
    loaded = {"model": model, "optimizer": {"state": {"optimizer.weight": state}}}
    dcp.load(loaded, checkpoint_id=cluster.out / "dcp", no_dist=True)
    assert state == {"count": 3, "best": float("inf"), "last": 1}
    assert model["optimizer._extra_state"] == {"version": 2}


def test_a_name_that_a_checkpoint_uses_for_other_state_is_refused(stub):
    with pytest.raises(spareline.BadInputError, match="submodule `spareline` another name"):
        train(build("spareline"))


def test_the_experts_may_move_to_a_group_of_their_own(stub, monkeypatch):
    def optimizer(module: nn.Module, is_expert: bool) -> torch.optim.Optimizer:
        return torch.optim.Adam([{"params": module.parameters(), "is_expert_parallel": is_expert}])

    train(model := build("a", "b"), optimizer(model, False))
    start_from_store(monkeypatch, stub)
    model = build("a", "b")
    train(model, [optimizer(model.a, False), experts := optimizer(model.b, True)], 4)
    assert experts.state[model.b.weight]["step"] == 4
    assert experts.param_groups[0]["is_expert_parallel"]


@pytest.mark.parametrize("shapes", [*product([(2, 1), (4, 1), (1, 2), (2, 2)], repeat=3)])
def test_the_last_run_of_a_chain_knows_what_the_epoch_lacks(shapes):
    """Each run has ten steps, of which its first group misses two. The last makes those up."""
    earlier, seen = None, []
    for nth, (groups, ranks) in enumerate(shapes):
        size, points = 4 // (groups * ranks), [ResumePoints() for _ in range(ranks)]
        for rank, own in enumerate(points):
            source = open_source(DataLoader(range(120), size, collate_fn=list), own)
            facts = dict(source.probe(first := BatchId(0, 0, rank, groups, ranks, 0))[1])
            assert earlier is None or not begin_after(earlier, source, own, first)
            counts = [8] + [10] * (groups - 1)
            if nth == 2:
                counts = [10 + it for it in missed_batches(earlier, 20, source, own, first)]
            for group, count in enumerate(counts):
                for batch in range(count):
                    seen += source(source.place(replace(first, group=group, batch=batch)))
        earlier = EarlierData(0, counts, facts, points)
    assert set(seen) == set(range(120))
    # The ranks of a group take equally many batches.
    assert len(seen) == 120 or ranks > 1 or size > 1


def test_the_steps_before_a_chains_data_began_are_not_made_up(stub, monkeypatch):
    def noting(*arguments) -> list[int]:
        missed.extend(result := missed_batches(*arguments))
        return result

    missed: list[int] = []
    monkeypatch.setattr("spareline.training.from_store.missed_batches", noting)
    read(DataLoader(range(50), 2, collate_fn=list), 5)
    for steps in range(7, 14, 2):
        start_from_store(monkeypatch, stub)
        with monkeypatch.context() as patch:
            skipped = {"new-samples"} if steps == 7 else set()
            patch.setattr("spareline.heuristics._skipped", skipped)
            batches = read(DataLoader(range(100, 150), 2, collate_fn=list), steps)
    assert batches == [[112, 113], [114, 115]]
    assert missed == [0] * 4


def noisy(noise: float, first_label: int = 0, *, has_labels: bool = True) -> DataLoader:
    class Noisy(torch.utils.data.Dataset):
        def __len__(self) -> int:
            return 50

        def __getitem__(self, index: int):
            return {"x": index + noise * torch.randn(4), "y": first_label + index * has_labels}

    return DataLoader(Noisy(), 2, collate_fn=lambda samples: [it["y"] for it in samples])


@pytest.mark.parametrize(("before", "now"), [(1, 2), (0, 1), (1, 0)])
def test_another_random_augmentation_goes_on(stub, monkeypatch, caplog, before: int, now: int):
    monkeypatch.setattr("spareline.heuristics._warned", set())
    read(noisy(before), 3)
    start_from_store(monkeypatch, stub)
    assert read(noisy(now), 4) == [[6, 7]]
    assert "takes it for the same dataset" in caplog.text


@pytest.mark.parametrize(("first_label", "has_labels"), [(100, True), (0, False)])
def test_augmented_data_needs_labels_that_show_it_to_be_the_same(
    stub, monkeypatch, first_label: int, has_labels: bool
):
    read(noisy(1, has_labels=has_labels), 3)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match="same-samples"):
        read(noisy(2, first_label, has_labels=has_labels), 4)


def test_a_dataset_with_another_augmentation_can_go_on(stub, monkeypatch):
    read(DataLoader(range(100, 150), 2, collate_fn=list), 3)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match="same-samples"):
        read(loader(shuffle=False), 4)
    spareline.skip_checks("same-samples")
    assert read(loader(shuffle=False), 4) == [[6, 7]]
