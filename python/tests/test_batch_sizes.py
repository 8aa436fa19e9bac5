"""A batch size that changes follows a schedule, or is refused before it commits."""

import copy
from dataclasses import replace
from itertools import product

import pytest
import torch

import spareline
from cluster import Cluster, lines
from spareline import BatchId
from spareline.data.sizes import SizeHistory
from test_from_store import UNEVEN_RUNS, build, read_in_shapes
from trainer_faults import start_from_store, use_stub

RAMP = {0: 2, 3: 4, 7: 8}
REFUSAL = r"(?s)asks indices\(\) for the size.*schedule.*batch-size"


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


@pytest.fixture(params=["function", "body"])
def train(request, stub):
    """Takes a function of the `BatchId` and the step. `seen` gets the committed samples."""

    def train(choose, steps: int) -> None:
        model = build("a")
        run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))

        def load(batch_id: BatchId) -> list[int]:
            return choose(batch_id, run.current_step) if request.param == "function" else [0]

        def body(batch: list[int]) -> None:
            batch = batch if request.param == "function" else choose(run.batch_id, run.current_step)
            model.a(torch.tensor(batch).float().mean().expand(2)).sum().backward()
            seen.extend(batch if run.step() else [])

        run.train(body, load, steps=steps)

    seen = train.seen = []
    return train


def of_size(size):
    return lambda it, _: it.indices(size, 999, shuffle=False)


@pytest.mark.parametrize("shuffle", [False, True])
def test_a_schedule_has_each_sample_once_in_each_epoch(shuffle: bool):
    parts = (BatchId(g, batch, r, 3, 2, 0) for batch, g, r in product(range(9), range(3), range(2)))
    batches = [it.indices(RAMP, 114, shuffle=shuffle) for it in parts]
    assert [len(it) for it in batches[::6]] == [2, 2, 2, 4, 4, 4, 4, 8, 8]
    samples = [index for batch in batches for index in batch]
    assert sorted(samples[:114]) == sorted(samples[114:]) == list(range(114))


@pytest.mark.parametrize(
    "schedule", [{}, {1: 2}, {0: 2, 4: -1}, {0: 0}, {-1: 2, 0: 2}, {0: 2, 1.5: 4}]
)
def test_a_malformed_schedule_is_refused(schedule):
    with pytest.raises(spareline.BadInputError, match="from 0 on"):
        BatchId(0, 0, 0, 1, 1, 0).indices(schedule, 99)


def train_on(source, steps: int) -> list[list[int]]:
    model, seen = build("a"), []
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))

    def body(batch: list[int]) -> None:
        model.a(torch.tensor(batch).float().mean().expand(2)).sum().backward()
        seen.extend([batch] if run.step() else [])

    run.train(body, source, steps=steps)
    return seen


def stream_of(microbatches) -> spareline.Stream:
    return spareline.Stream(lambda it: range(it.index, 999, it.count), microbatches=microbatches)


def test_a_streams_ramp_goes_on_through_a_restart_and_from_the_store(stub, monkeypatch):
    seen = train_on(stream_of({0: 2, 3: 4}), 5) + train_on(stream_of(RAMP), 8)
    start_from_store(monkeypatch, stub)
    seen += train_on(stream_of(RAMP | {9: 1}), 10)
    assert list(map(len, seen)) == [2, 2, 2, 4, 4, 4, 4, 8, 8, 1]
    assert [it for batch in seen for it in batch] == list(range(39))


def test_a_streams_ramp_that_is_edited_for_earlier_batches_is_refused(stub):
    train_on(stream_of(2), 12)
    with pytest.raises(spareline.BadInputError, match=r"microbatches=\{0: 2, 8: 4\}.*has had 2"):
        train_on(stream_of({0: 2, 8: 4}), 14)


def test_a_mixture_changes_its_shares_and_loses_no_sample_of_either_dataset(stub):
    def load(it: BatchId) -> list[int]:
        books = it.indices({0: 0, 2: 2, 3: 3}, 50, shuffle=False)
        return it.indices({0: 3, 2: 1, 3: 0}, 99, shuffle=False) + [100 + nth for nth in books]

    assert train_on(load, 4) == [[0, 1, 2], [3, 4, 5], [6, 100, 101], [102, 103, 104]]


def test_the_batch_function_changes_at_a_step_whatever_the_batchs_number(stub):
    by_step = {1: lambda it: [it.batch], 3: lambda it: [-it.batch]}
    assert train_on(by_step, 1) == [[0]]
    earlier = copy.copy(stub)
    assert train_on(by_step, 3) == [[1], [-2]]
    stub.rewind(earlier)
    assert train_on(by_step, 3) == [[4], [-5]]
    with pytest.raises(spareline.BadInputError, match="from 1 on"):
        train_on({0: by_step[1]}, 4)


def test_a_schedule_goes_on_through_a_restart_and_from_the_store(train, stub, monkeypatch):
    train(of_size(RAMP), 2)
    train(of_size(RAMP), 5)
    start_from_store(monkeypatch, stub)
    train(of_size(RAMP), 9)
    assert train.seen == list(range(3 * 2 + 4 * 4 + 2 * 8))


def test_a_schedule_loses_no_sample_in_other_shapes():
    def ramp(it: BatchId) -> list[int]:
        return it.indices({0: 1, 2: 2, 5: 3, 9: 5}, 9999, shuffle=False)

    seen = read_in_shapes((ramp, *run) for run in UNEVEN_RUNS)
    assert sorted(seen) == list(range(len(seen)))


@pytest.mark.parametrize(
    "size",
    [
        lambda it, _: 2 if it.batch < 3 else 4,
        lambda it, _: 2 if it.batch < 3 else 1,
        lambda _, step: 2 if step <= 3 else 4,
        lambda it, _: 2 if it.batch < 3 else {0: 2, 2: 4},
    ],
)
@pytest.mark.parametrize("process", ["the same", "restarted", "from the store", "without history"])
def test_a_size_that_changes_is_refused_until_it_has_a_schedule(
    train, stub, monkeypatch, size, process: str
):
    def choose(it: BatchId, step: int) -> list[int]:
        return it.indices(size(it, step), 999, shuffle=False)

    if process != "the same":
        with monkeypatch.context() as patch:
            if process == "without history":
                patch.setattr("spareline.data.sizes.SizeHistory.saved", lambda _: [])
            train(choose, 3)
    if process == "from the store":
        start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(choose, 9)
    assert train.seen == list(range(6))
    if process != "the same":
        train(of_size({0: 2, 3: 4}), 5)
        assert train.seen == list(range(14))


@pytest.mark.parametrize("edited", [{0: 2, 2: 4}, {0: 2, 3: 4, 4: 8}, 2])
@pytest.mark.parametrize("is_from_store", [False, True])
def test_a_schedule_can_be_edited_only_for_later_batches(
    train, stub, monkeypatch, edited, is_from_store: bool
):
    train(of_size(RAMP), 5)
    if is_from_store:
        start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(of_size(edited), 9)
    train(of_size({0: 2, 3: 4, 6: 3}), 8)
    assert train.seen == list(range(3 * 2 + 3 * 4 + 2 * 3))


def test_a_dataset_that_comes_later_keeps_its_own_size(train, stub):
    def choose(it: BatchId, _) -> list[int]:
        return it.indices(2, 50) if it.batch < 2 else it.indices(3 + (it.batch > 3), 60)

    train(choose, 4)
    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(choose, 5)


def test_several_sizes_in_each_batch_are_no_change(train):
    def choose(it: BatchId, _) -> list[int]:
        return it.indices(2, 50) + it.indices(3, 60) + replace(it, run_seed=1).indices(4, 50)

    train(choose, 2)
    train(choose, 4)
    assert len(train.seen) == 4 * 9


def test_two_schedules_in_each_batch_may_begin_alike(train):
    train(lambda it, _: it.indices({0: 2, 3: 4}, 50) + replace(it, run_seed=1).indices(2, 50), 6)
    assert len(train.seen) == 3 * 4 + 3 * 6


def test_the_history_is_bounded_if_each_batch_has_another_length(monkeypatch):
    monkeypatch.setattr("spareline.data.sizes._DATASETS_MAX", 3)
    history = SizeHistory()
    for batch in range(9):
        with history.loading(is_warmup=False):
            BatchId(0, batch, 0, 1, 1, 0).indices(2, 50)
            BatchId(0, batch, 0, 1, 1, 0).indices(2, 99 + batch)
    assert [samples for _, samples, *_ in history.saved()] == [106, 50, 107]


def test_the_check_can_be_skipped(train):
    spareline.skip_checks("batch-size")
    train(lambda it, step: it.indices(step, 999, shuffle=False), 3)
    assert train.seen == [0, 2, 3, 6, 7, 8]


# The body's own size follows the shape, as for a fixed global batch. Its argument is a folder.
SCRIPT = """
import sys, time, torch, spareline
torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.001))

def body(indices):
    other = run.batch_id.indices(12 // run.batch_id.groups, 10**5)
    model(torch.tensor(indices + other)[:, None] % 5.0).sum().backward()
    time.sleep(0.02)
    is_trained_on = not run.is_warmup_pass
    if run.step() and is_trained_on:
        print(indices, file=open(f"{sys.argv[1]}/seen", "a"), flush=True)

run.train(body, lambda it: it.indices(SIZE, 10**6, shuffle=False), steps=30)
"""


def test_a_ramp_halts_a_real_run_which_goes_on_with_a_schedule(cluster: Cluster):
    script, options = cluster.out / "ramp.py", "--groups 2 --min-groups 2 --coordinators 1"
    script.write_text(SCRIPT.replace("SIZE", "4 // it.groups << min(it.batch // 10, 2)"))
    cluster.launch(options, script, cluster.out)
    assert cluster.launcher.wait(90) != 0
    assert "the size 4 in batch 10, but has had 2" in cluster.output()
    assert len(cluster.commits()) == 10

    script.write_text(SCRIPT.replace("SIZE", "{0: 4 // it.groups, 10: 4, 20: 8}"))
    cluster.launch(options, script, cluster.out)
    cluster.finish()
    seen = {tuple(it) for it in lines(cluster.out / "seen")}
    assert sorted(index for it in seen for index in it) == list(range(2 * 10 * 14))


@pytest.mark.parametrize("is_sum_lost", [False, True])
@pytest.mark.parametrize("is_in_time", [False, True])
def test_an_edit_is_judged_by_the_end_of_the_log_and_not_by_the_checkpoint(
    cluster: Cluster, is_in_time: bool, is_sum_lost: bool
):
    """Both runs go back to a checkpoint that is older than the edit."""

    def launch(size: object) -> None:
        text = SCRIPT.replace("SIZE", str(size)).replace("steps=30", "steps=150")
        (script := cluster.out / "ramp.py").write_text(text.replace("0.02", "0.05"))
        options = "--groups 2 --min-groups 2 --spares 0 --coordinators 1 --checkpoint-every 0"
        cluster.launch(options, script, cluster.out)

    launch(2)
    cluster.train(groups=2, steps=3)
    saved = int(cluster.command("checkpoint", "save", "--durable"))
    if is_in_time:
        cluster.black_out()
        launch(ramp := {0: 2, max(cluster.commits()) + 5: 4})
    else:
        ramp = {0: 2, saved + 10: 4}
    cluster.until("it was past the change", lambda: max(cluster.commits()) > max(ramp) + 5)
    cluster.black_out()
    last = max(cluster.commits())
    # The log may have one commit more than has been reported.
    for step in (last, last + 1) if is_sum_lost else ():
        for path in cluster.dir.glob(f"nodes/*/sums/*/step-{step}.*"):
            path.unlink()
    launch(ramp)
    cluster.finish(0 if is_in_time else 3)
    assert ("but has had 2 before" in cluster.output()) != is_in_time
    assert max(cluster.commits()) == 150 or not is_in_time
