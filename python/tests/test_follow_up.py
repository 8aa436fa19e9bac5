"""What follows a step is owed until its main group has finished it."""

import json
from contextlib import suppress
from functools import partial
from io import StringIO
from unittest.mock import MagicMock

import pytest
import torch

import spareline
import stub_host
from cluster import Cluster
from spareline._native import Roster, Task
from spareline.gradients.averaging import Gradients
from spareline.parallel.replica_group import ReplicaGroup
from spareline.process import launcher
from spareline.state.state import State
from spareline.training.follow_up import FollowUp
from trainer_faults import stopping_after, use_stub


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


def climbing(**options) -> tuple[torch.nn.Linear, spareline.Run]:
    """The weight is the number of updates."""
    torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
    model.factor = 1
    return model, spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0), **options)


def train_with_a_body(steps: int = 4) -> list:
    (model, run), seen = climbing(clip_norm=9.0), []
    for batch in run.batches(lambda _: torch.ones(1), steps=steps):
        step, loss = run.current_step, -model(batch).sum()
        loss.backward()
        commit = run.step(loss, stats={"tokens": 7 * step, "load": torch.full((2,), step / 2)})
        if commit and run.is_main:
            stats = commit.stats["tokens"], commit.stats["load"].tolist()
            figures = commit.step, commit.groups, commit.loss, commit.grad_norm, *stats
            seen.append((step, model.weight.item(), *figures))
    return seen


def expected(*steps: int) -> list:
    return [(n, n, n, 1, 1 - n, 1, 7 * n, [n / 2] * 2) for n in steps]


@pytest.mark.parametrize("step", [1, 3, 4])
def test_a_body_gets_the_step_whose_main_group_was_lost(stub, step: int):
    stub.not_main_in = {step}
    assert train_with_a_body() == expected(1, 2, 3, 4)


@pytest.mark.parametrize("step", [2, 4])
def test_a_host_that_has_loaded_the_step_has_its_commit(stub, monkeypatch, step: int):
    with stopping_after(monkeypatch, stub, step):
        train_with_a_body()
    stub.is_owed = True
    assert train_with_a_body() == expected(*range(step, 5))


@pytest.mark.parametrize("is_owed", [False, True])
def test_the_pass_that_is_compared_with_the_log_gets_its_step_if_that_is_owed(
    stub, monkeypatch, is_owed: bool
):
    stub.sums = []
    with stopping_after(monkeypatch, stub, 2):
        train_with_a_body()
    stub.is_owed, stub.compares_last_step = is_owed, True
    monkeypatch.delattr("spareline.training.extra_batches.ExtraBatches.pass_for")
    assert train_with_a_body() == expected(*range(3 - is_owed, 5))


def test_a_body_gets_no_commit_for_a_batch_that_a_later_round_has_left_out(stub, monkeypatch):
    """As when a group is evicted after its pass, and returns on trial in the same step."""
    next_task, exchange = stub_host._Host.next_task, Gradients.exchange

    def on_trial_in_step_2(host, on_idle=None) -> Task:
        task = next_task(host)
        if isinstance(task, Task.Exchange) and task.roster.round[2] == 2:
            return Task.Exchange(Roster(task.roster.round, None, None, [0], []))
        if isinstance(task, Task.Apply) and task.step == 2:
            return Task.Apply(2, task.total, 0.0, True, True, False)
        return task

    monkeypatch.setattr(stub_host._Host, "next_task", on_trial_in_step_2)
    monkeypatch.setattr(
        Gradients, "exchange", lambda it, roster: exchange(it, stub_host.alone(roster.round[2]))
    )
    (model, run), seen = climbing(), []
    for batch in run.batches(lambda _: torch.ones(1), steps=3):
        model(batch).sum().backward()
        if commit := run.step():
            seen.append(commit.step)
    assert seen == [1, 3]


def test_a_process_that_has_finished_a_step_does_not_get_it_again(stub):
    stub.owed = {2, 4}
    assert train_with_a_body() == expected(1, 2, 3, 4)


@pytest.mark.parametrize("asks_in", [2, 3])
def test_on_step_is_called_once_whether_or_not_it_has_asked_for_the_main_one(stub, asks_in: int):
    def on_step(commit: spareline.Commit) -> None:
        calls.write(f"{commit.step}")
        state["total"] += model.weight.item()
        if state["total"] > 10:
            run.stop()
        if commit.step == asks_in and run.is_main:
            saved.append((commit.step, state["total"]))

    stub.not_main_in, state, calls, saved = {3}, {"total": 1.5}, StringIO(), []
    model, run = climbing(state={"counts": state}, on_step=on_step)
    for batch in run.batches(lambda _: torch.ones(1), steps=9):
        (-model(batch)).sum().backward()
        run.step()
    assert saved == [(2, 4.5) if asks_in == 2 else (3, 7.5)]
    assert (calls.getvalue().count("3"), state["total"], stub.step) == (1, 11.5, 4)


@pytest.mark.parametrize("lost", [2, 4])
def test_a_deputy_changes_the_models_attributes_once(stub, lost: int):
    def on_step(commit: spareline.Commit) -> None:
        model.factor *= 2
        if model.factor > 2**commit.step:
            run.stop()
        if run.is_main:
            saved.append(model.factor)

    stub.not_main_in, saved, (model, run) = {lost}, [], climbing(on_step=on_step)
    for batch in run.batches(lambda _: torch.ones(1), steps=4):
        (-model(batch) * model.factor).sum().backward()
        run.step()
    assert (saved, model.factor, model.weight.item()) == ([2, 4, 8, 16], 16, 15)


def test_a_deputy_does_not_step_its_scheduler_past_the_end(stub):
    def on_step(commit: spareline.Commit) -> None:
        saved.extend([commit.step] * run.is_main)
        scheduler.step()

    optimizer = torch.optim.SGD((model := torch.nn.Linear(1, 1)).parameters())
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 1.0, total_steps=4)
    run = spareline.Run(model, optimizer, state={"it": scheduler}, schedulers=[], on_step=on_step)
    stub.not_main_in, saved = {4}, []
    for batch in run.batches(lambda _: torch.ones(1), steps=4):
        model(batch).sum().backward()
        run.step()
    assert (saved, scheduler.last_epoch, stub.followed_up) == ([1, 2, 3, 4], 4, 4)


def test_a_state_that_is_sent_in_one_piece_has_the_figures_of_its_step():
    sender, receiver = (State(torch.nn.Linear(1, 1), [], {}) for _ in range(2))
    for state in sender, receiver:
        state.record_setup([], [])
        state.refresh()
    sender.figures = lambda: {"loss": 3.5}
    receiver.install(sender.outline())
    assert receiver.figures() == {"loss": 3.5}


@pytest.mark.parametrize(("asks", "is_finished"), [(False, False), (True, False), (True, True)])
def test_a_host_that_has_loaded_the_step_names_an_unfinished_on_step(
    stub, monkeypatch, asks: bool, is_finished: bool
):
    def train() -> list[int]:
        calls: list[int] = []
        model, run = climbing(on_step=lambda it: (asks and run.is_main, calls.append(it.step)))
        for batch in run.batches(lambda _: torch.ones(1), steps=3):
            (-model(batch)).sum().backward()
            run.step()
        return calls

    with stopping_after(monkeypatch, stub, 2):
        train()
    stub.is_owed, stub.hooked, reports = True, {2} if is_finished else set(), []
    monkeypatch.setattr(launcher, "report", reports.append)
    assert train() == [3]
    assert ({"lost_work": 2} in reports) == (asks and not is_finished)


@pytest.mark.parametrize("has_for_loop", [False, True])
def test_the_scripts_own_error_ends_its_work(stub, has_for_loop: bool):
    def body(batch) -> None:
        (-model(batch)).sum().backward()
        if (commit := run.step()) and commit.step == 2:
            raise ZeroDivisionError

    model, run = climbing()
    with suppress(ZeroDivisionError):
        if has_for_loop:
            for batch in run.batches(lambda _: torch.ones(1), steps=4):
                body(batch)
        run.train(body, lambda _: torch.ones(1), steps=4)
    assert stub.followed_up == 2


@pytest.mark.parametrize("failure", [None, "a rank is gone"])
def test_work_that_trips_over_a_lost_ranks_garbage_stays_owed(failure: str | None):
    follow_up = FollowUp(trainer := MagicMock())
    group = trainer.sharding.group
    group.router.failure = failure
    group.is_broken_after = partial(ReplicaGroup.is_broken_after, group)
    follow_up.connect(MagicMock())
    follow_up.begin(4)
    follow_up.fail(IndexError())
    assert follow_up.finished == (0 if failure else 4)


# The first processes that evaluate one of the steps are killed in that.
SCRIPT = """
import json, os, signal, sys, torch, spareline
from pathlib import Path
from torch.distributed.fsdp import fully_shard
out, (place, ranks, fatal, deaths) = Path(sys.argv[1]), json.loads(sys.argv[2])
torch.nn.init.zeros_((model := torch.nn.Linear(1, 2, bias=False)).weight)
if ranks > 1:
    spareline.init_process_group()
    fully_shard(model)

def evaluate(commit):
    if commit.step % 4 == 0 and run.is_main_group:
        with run.evaluating(), torch.no_grad():
            is_last_rank = ranks == 1 or not run.is_main
            if commit.step == fatal and is_last_rank and len(list(out.glob("died-*"))) < deaths:
                (out / f"died-{os.getpid()}").touch()
                signal.raise_signal(signal.SIGKILL)
            height = model(torch.ones(1))[0].item()
            if run.is_main:
                with (out / "evaluated").open("a") as file:
                    print(commit.step, height, commit.loss, file=file)

def body(batch):
    (loss := -model(batch).sum()).backward()
    if (commit := run.step(loss)) and place == "body":
        evaluate(commit)

hook = {"on_step": evaluate, "collective_update": ranks > 1} if place == "on_step" else {}
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0), **hook)
run.train(body, lambda _: torch.ones(1), steps=12)
"""


@pytest.mark.parametrize(
    ("place", "groups", "ranks", "fatal", "deaths"),
    [
        pytest.param("body", 2, 1, 8, 1, id="in the body"),
        pytest.param("on_step", 2, 1, 8, 1, id="in on_step"),
        pytest.param("on_step", 2, 2, 8, 1, id="in a sharded on_step"),
        pytest.param("on_step", 3, 1, 8, 2, id="in a deputy's on_step too"),
        pytest.param("on_step", 2, 1, 12, 1, id="in the last on_step"),
        pytest.param("body", 2, 2, 8, 1, id="sharded"),
        pytest.param("body", 3, 1, 8, 2, id="in the repeat too"),
        pytest.param("body", 1, 1, 8, 1, id="before a restore"),
        pytest.param("body", 2, 1, 12, 1, id="in the last step"),
    ],
)
def test_an_evaluation_whose_process_is_killed_is_run_by_the_next(
    cluster: Cluster, place: str, groups: int, ranks: int, fatal: int, deaths: int
):
    (script := cluster.out / "evaluating.py").write_text(SCRIPT)
    options = f"--groups {groups} --hosts-per-group {ranks} --spares {int(groups == 1)}"
    arguments = json.dumps([place, ranks, fatal, deaths])
    options += " --min-groups 1 --coordinators 1 --checkpoint-every 5"
    cluster.launch(options, script, cluster.out, arguments)
    cluster.finish()
    assert len(list(cluster.out.glob("died-*"))) == deaths
    found = (cluster.out / "evaluated").read_text().splitlines()
    steps = [4, 8, 12]
    if any(it["step"] < 4 for it in cluster.events("restore")) and len(found) == 4:
        steps.insert(0, 4)  # No checkpoint was complete, and the replay has computed that step too.
    assert found == [f"{n} {n}.0 {2 - 2 * n}.0" for n in steps]
    assert bool(cluster.events("restore")) == (groups == 1) or fatal == 12


# Only rank 0 asks, so the deputy's other rank stands in the next pass meanwhile.
EXPORTING = """
import signal, sys, torch, spareline
from pathlib import Path
from torch.distributed.fsdp import fully_shard
out, total = Path(sys.argv[1]), torch.zeros(2)
spareline.init_process_group()
torch.nn.init.zeros_((model := torch.nn.Linear(1, 2, bias=False)).weight)
fully_shard(model)

def on_step(commit):
    total.add_(model.weight.detach().to_local().item())
    if commit.step == 4 and run.is_main:
        if not (out / "died").exists():
            (out / "died").touch()
            signal.raise_signal(signal.SIGKILL)
        with (out / "exported").open("a") as file:
            print("hook", total[0].item(), file=file)

def body(batch):
    (-model(batch).sum()).backward()
    if (commit := run.step()) and commit.step == 4 and run.is_main:
        with (out / "exported").open("a") as file:
            print("body", commit.step, file=file)

optimizer = torch.optim.SGD(model.parameters(), 1.0)
run = spareline.Run(model, optimizer, state={"it": {"total": total}}, on_step=on_step)
run.train(body, lambda _: torch.ones(1), steps=8)
"""


@pytest.mark.parametrize(("process_groups", "min_groups"), [("proxy", 2), ("native", 1)])
def test_one_rank_of_a_sharded_deputy_takes_the_hook_over(
    cluster: Cluster, monkeypatch, process_groups: str, min_groups: int
):
    monkeypatch.setenv("SPARELINE_PROCESS_GROUPS", process_groups)
    (script := cluster.out / "exporting.py").write_text(EXPORTING)
    options = f"--groups 2 --hosts-per-group 2 --min-groups {min_groups} --coordinators 1"
    cluster.launch(options, script, cluster.out)
    cluster.finish()
    assert (cluster.out / "exported").read_text().splitlines() == ["hook 10.0", "body 4"]
    assert not cluster.events("restore")
