"""An `on_step` that is cut short, or whose main group is lost, loses no work."""

import copy
import signal
import sys
import threading
from collections import deque
from contextlib import closing
from io import StringIO

import pytest
import torch
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn

import spareline
from cluster import Cluster
from spareline.data.batch import derive_seed, seed_everything
from spareline.host import signals
from spareline.process import launcher
from spareline.source.flags import Flags
from spareline.training import loop, step_hook
from trainer_faults import use_stub

IS_TOLD = False


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


def climber() -> torch.nn.Linear:
    torch.nn.init.zeros_((model := torch.nn.Linear(1, 2, bias=False)).weight)
    return model


def run_of(model: torch.nn.Module, **options) -> spareline.Run:
    return spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0), **options)


def climb(model: torch.nn.Module, run: spareline.Run, **stats) -> None:
    """Each weight is the number of updates."""
    for batch in run.batches(lambda _: torch.ones(1), steps=6):
        (-model(batch)).sum().backward()
        run.step(stats=stats)


@pytest.mark.parametrize("place", ["number", "tensor", "buffer", "attribute"])
def test_a_deputy_makes_an_export_whose_moment_the_state_decides(stub, place):
    def train() -> list:
        def on_step(commit: spareline.Commit) -> None:
            state["sum"] += model.weight.detach()
            if commit.step >= table["due"]:
                table["due"] += 2
                if run.is_main:
                    saved.append((commit.step, int(table["due"]), state["sum"][0].item()))

        model, saved, state = climber(), [], {"sum": torch.zeros(2, 1)}
        table = {"buffer": model._buffers, "attribute": vars(model)}.get(place, state)
        table["due"] = torch.tensor(2) if place in ("tensor", "buffer") else 2
        climb(model, run := run_of(model, state={"it": state}, on_step=on_step))
        return saved

    stub.not_main_in = {4}
    assert train() == [(2, 4, 3), (4, 6, 10), (6, 8, 21)]


@pytest.mark.parametrize("way", ["in place", "data", "library"])
def test_an_average_advances_once_although_the_question_comes_first(stub, way: str):
    def on_step(commit: spareline.Commit) -> None:
        is_due = run.is_main and commit.step == 3
        if way == "library":
            ema.update_parameters(model)
        else:
            target = ema.module.weight.data if way == "data" else ema.module.weight.detach()
            target += (model.weight.detach() - target) / min(commit.step, 2)
        if is_due:
            saved.append(copy.deepcopy(ema).module.weight[0].item())

    stub.not_main_in, saved, model = {3}, [], climber()
    ema = AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.5))
    climb(model, run := run_of(model, state={"ema": ema}, on_step=on_step))
    assert saved == [2.25]


def test_so_does_one_that_is_assigned_anew(stub):
    def on_step(commit: spareline.Commit) -> None:
        is_main = run.is_main
        state["sum"] = state["sum"] + model.weight.detach()
        if is_main:
            saved.append(state["sum"][0].item())

    stub.not_main_in, saved, model, state = {3}, [], climber(), {"sum": torch.zeros(2, 1)}
    climb(model, run := run_of(model, state={"it": state}, on_step=on_step))
    assert saved == [1, 3, 6, 10, 15, 21]


def test_so_does_a_table_outside_the_state_dict(stub):
    def on_step(commit: spareline.Commit) -> None:
        model.table.add_(1)
        if run.is_main:
            saved.append(model.table[0].item())

    stub.not_main_in, saved, model = {3}, [], climber()
    model.register_buffer("table", torch.zeros(2), persistent=False)
    climb(model, run := run_of(model, on_step=on_step))
    assert saved == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize("place", ["variable", "key", "attribute"])
def test_a_deputy_makes_an_export_whose_moment_a_clock_decides(stub, monkeypatch, place: str):
    class Timer:
        def is_due(self, now: float) -> bool:
            if is_due := now >= getattr(self, "latest", 0.0) + 3:
                self.latest = now
            return is_due

    def on_step(commit: spareline.Commit) -> None:
        nonlocal latest, calls
        now, calls = float(commit.step), calls + 1
        if place == "variable" and now >= latest + 3:
            latest = now
        elif place == "key" and now >= times["latest"] + 3:
            times["latest"] = now
        elif not (place == "attribute" and timer.is_due(now)):
            return
        saved.extend([commit.step] * run.is_main)

    latest, times, timer, calls = 0.0, {"latest": 0.0}, Timer(), 0
    stub.not_main_in, saved, reports, model = {3}, [], [], climber()
    monkeypatch.setattr(launcher, "report", reports.append)
    climb(model, run := run_of(model, on_step=on_step))
    assert (saved, calls) == ([3, 6], 6) and {"lost_work": 3} not in reports


@pytest.mark.parametrize("kind", [list, deque, set, iter])
def test_a_deputy_does_not_use_up_the_next_milestone(stub, monkeypatch, kind):
    def on_step(commit: spareline.Commit) -> None:
        nonlocal due
        if commit.step >= due:
            if kind is iter:
                due = next(later)
            else:
                later.remove(due := min(later))
            saved.extend([commit.step] * run.is_main)

    due, later = 3, kind([4, 6, 98, 99])
    stub.not_main_in, saved, reports, model = {3}, [], [], climber()
    monkeypatch.setattr(launcher, "report", reports.append)
    climb(model, run := run_of(model, on_step=on_step))
    assert saved == [3, 4, 6] and {"lost_work": 3} not in reports


@pytest.mark.parametrize("kind", [list, tuple])
def test_a_deputy_has_a_list_that_is_assigned_anew(stub, kind):
    def on_step(commit: spareline.Commit) -> None:
        nonlocal due, later, window
        window.append(commit.step)
        if commit.step >= due:
            due, later = later[0], later[1:]
            if run.is_main:
                saved.write(f"{window}")
            window = []

    due, later, window = 3, kind([4, 6, 98, 99]), []
    stub.not_main_in, saved, model = {3}, StringIO(), climber()
    climb(model, run := run_of(model, on_step=on_step))
    assert saved.getvalue() == "[1, 2, 3][4][5, 6]"


def test_a_deputy_has_a_list_in_a_meter_or_a_dict(stub):
    class Meter:
        def __init__(self) -> None:
            self.values: list[int] = []

        def add(self, value: int) -> list[int]:
            self.values.append(value)
            return self.values

        def reset(self) -> None:
            self.values = []

    def on_step(commit: spareline.Commit) -> None:
        history["steps"].append(commit.step)
        windows = meter.add(commit.step), history["steps"]
        if commit.step % 3 == 0:
            if run.is_main:
                saved.write(f"{windows}")
            meter.reset()
            history["steps"].clear()

    meter, history = Meter(), {"steps": []}
    stub.not_main_in, saved, model = {3}, StringIO(), climber()
    climb(model, run := run_of(model, on_step=on_step))
    assert saved.getvalue() == "([1, 2, 3], [1, 2, 3])([4, 5, 6], [4, 5, 6])"


def test_a_deputy_has_a_timer_beside_the_lists_of_a_data_set(stub):
    class Timer:
        def __init__(self) -> None:
            self.last = 0

    prompts, timer = {f"prompt {it}": [it] for it in range(300)}, Timer()

    def on_step(commit: spareline.Commit) -> None:
        if commit.step - timer.last >= 3:
            timer.last = commit.step
            if run.is_main:
                saved.write(f"{commit.step}:{len(prompts)} ")

    stub.not_main_in, saved, model = {3}, StringIO(), climber()
    climb(model, run := run_of(model, on_step=on_step))
    assert saved.getvalue() == "3:300 6:300 "


def test_a_deputy_reaches_work_that_a_set_decides(stub, monkeypatch):
    def on_step(commit: spareline.Commit) -> None:
        if commit.step not in seen and (seen.add(commit.step) or run.is_main):
            saved.append(commit.step)

    stub.not_main_in, seen, saved, reports, model = {3}, set(), [], [], climber()
    monkeypatch.setattr(launcher, "report", reports.append)
    climb(model, run := run_of(model, on_step=on_step))
    assert saved == [1, 2, 3, 4, 5, 6]
    assert {"lost_work": 3} not in reports


def test_a_deputy_has_the_gradient_and_the_values_from_before_its_question(stub):
    def on_step(commit: spareline.Commit) -> None:
        total.add_(1)
        if commit.step == 3 and run.is_main:
            saved.append([it[0].item() for it in (model.weight.grad, total, state["average"])])
        state["average"].lerp_(model.weight.detach(), 0.5)

    stub.not_main_in, saved, model = {3}, [], climber()
    total, state = torch.zeros(2), {"average": torch.zeros(2, 1)}
    climb(model, run := run_of(model, state={"it": state}, on_step=on_step))
    assert saved == [[-1, 3, 1.25]]


@pytest.mark.parametrize("is_hook_finished", [False, True])
def test_the_body_gets_a_step_once_whoever_has_finished_its_hook(stub, is_hook_finished: bool):
    stub.not_main_in, stub.hooked_elsewhere = {3}, {3} if is_hook_finished else set()
    hooks, bodies, extra_passes, model = [], [], [], climber()
    run = run_of(model, on_step=lambda it: hooks.append((it.step, run.is_main)))
    for batch in run.batches(lambda _: torch.ones(1), steps=4):
        extra_passes.extend([run.current_step] * (run.is_warmup_pass and bool(hooks)))
        model(batch).sum().backward()
        if (commit := run.step()) and run.is_main:
            bodies.append(commit.step)
    assert hooks == [(1, True), (2, True), (3, not is_hook_finished), (4, True)]
    assert (bodies, extra_passes) == ([1, 2, 3, 4], [3] * is_hook_finished)


def test_only_a_question_of_the_hook_itself_waits(stub):
    def on_step(commit: spareline.Commit) -> None:
        (logger := threading.Thread(target=lambda: seen.append(run.is_main))).start()
        logger.join()
        with run.evaluating():
            seen.append(run.adapter.is_main_so_far)

    stub.not_main_in, seen, model = {6}, [], climber()
    climb(model, run := run_of(model, on_step=on_step))
    assert seen == [True] * 10 + [False] * 2


def test_a_deputy_has_the_statistics_of_its_step(stub):
    def on_step(commit: spareline.Commit) -> None:
        load = commit.stats["load"].div_(2).tolist()
        seen.extend([(commit.stats["tokens"], load)] * run.is_main)

    stub.not_main_in, seen = {3}, []
    torch.set_default_dtype(torch.bfloat16)
    try:
        run = run_of(model := climber(), on_step=on_step)
        climb(model, run, tokens=11111, load=torch.ones(2))
    finally:
        torch.set_default_dtype(torch.float32)
    assert seen == [(11111, [0.5, 0.5])] * 6


@pytest.mark.parametrize(
    ("way", "is_applied"),
    [("exit first", True), ("raise last", True), ("raise later", True), ("raise first", False)],
)
def test_a_signal_ends_on_step_only_with_a_whole_state(stub, monkeypatch, way, is_applied: bool):
    def end_if(here: str) -> None:
        if here == way and run.current_step == 3:
            return sys.exit(0) if "exit" in way else 1 / 0

    def on_step(commit: spareline.Commit) -> None:
        state["early"] += way == "raise last" and commit.step == 1
        end_if("exit first"), end_if("raise first")
        state["sum"] += model.weight.detach()
        end_if("raise later")
        end_if("raise last")

    def stay(it: loop.Loop) -> None:
        known = it.trainer.known
        offered.extend([] if it._is_in_step or known.find_changes() else [state["sum"][0].item()])

    model, state, offered = climber(), {"sum": torch.zeros(2, 1), "early": 0}, []
    monkeypatch.setattr(step_hook, "has_caught_sigterm", lambda: True)
    monkeypatch.setattr(loop.Loop, "_stay_for_last_save", stay)
    with pytest.raises(SystemExit if "exit" in way else ZeroDivisionError):
        climb(model, run := run_of(model, state={"it": state}, on_step=on_step))
    assert offered == [6] * is_applied


@pytest.mark.parametrize("flag", ["global", "cell", "event", "class", "list"])
@pytest.mark.parametrize("has_written", [False, True])
def test_on_step_that_raises_on_a_flag_is_completed(stub, monkeypatch, flag, has_written: bool):
    class Killer:
        now = False

    def handler(*_: object) -> None:
        global IS_TOLD
        nonlocal is_told
        is_told |= flag == "cell"
        IS_TOLD = flag == "global"
        Killer.now = flag == "class"
        told.extend([True] * (flag == "list"))
        if flag == "event":
            event.set()

    def is_to_stop() -> bool:
        return bool(is_told or IS_TOLD or Killer.now or told or event.is_set())

    def on_step(commit: spareline.Commit) -> None:
        state["count"] += 1
        state["noise"] += torch.rand(()).item()
        state["early"].data.add_(has_written)
        if is_to_stop():
            raise InterruptedError
        state["sum"] += model.weight.detach()

    def stay(it: loop.Loop) -> None:
        is_whole = not (it._is_in_step or it.trainer.known.find_changes())
        offered.extend([(state["sum"][0].item(), state["count"], state["noise"])] * is_whole)

    is_told, told, event, offered = False, [], threading.Event(), []
    state = {"sum": torch.zeros(2, 1), "early": torch.zeros(2), "count": 0, "noise": 0.0}
    run = run_of(model := climber(), state={"it": state}, on_step=on_step)
    monkeypatch.setitem(globals(), "IS_TOLD", False)
    monkeypatch.setattr(step_hook, "has_caught_sigterm", is_to_stop)
    monkeypatch.setattr(signals, "_listener", object())
    monkeypatch.setattr("spareline._native.has_caught_sigterm", lambda: True)
    monkeypatch.setattr(signals, "flags", Flags())
    monkeypatch.setattr(loop.Loop, "_stay_for_last_save", stay)
    with (
        pytest.raises(InterruptedError),
        closing(run.batches(lambda _: torch.ones(1), steps=5)) as batches,
    ):
        for batch in batches:
            (-model(batch)).sum().backward()
            if run.current_step == 3:
                signals._Watched(handler)(signal.SIGTERM, None)
            run.step()
    noise = 0.0
    for step in 1, 2, 3:
        seed_everything(derive_seed(step, "update"))
        noise += torch.rand(()).item()
    assert offered == [(6, 3, noise)] * (not has_written) and is_to_stop()


def test_a_repeat_on_a_stream_gets_that_steps_samples(stub):
    stub.not_main_in, seen, run = {4}, [], run_of(model := climber())
    stream = spareline.Stream(lambda shard: iter(torch.arange(1.0, 99)[:, None] + shard.index))
    for batch in run.batches(stream, steps=6):
        model(batch).sum().backward()
        if (commit := run.step()) and run.is_main:
            seen.append((commit.step, batch.item()))
        batch.zero_()
    assert seen == [(it, it) for it in range(1, 7)]


def test_the_only_group_computes_a_share_again_that_is_not_finite(stub):
    results, seen, run = [2.0, torch.nan], [], run_of(model := climber())
    run.evaluate(lambda *_: {"loss": results.pop()}, every=2)
    for batch in run.batches(lambda _: torch.ones(1), steps=2):
        model(batch).sum().backward()
        if commit := run.step():
            seen.append(commit.evaluation)
    assert seen == [None, {"loss": 2.0}]


GATHERED = """
import signal, sys, time, torch, spareline
from pathlib import Path
from torch.distributed.fsdp import fully_shard

spareline.init_process_group()
torch.manual_seed(0)
model = fully_shard(torch.nn.Linear(2, 2))
ema, struck = {"weight": model.weight.detach().clone()}, Path(sys.argv[1])

def train_step(batch):
    model(batch).sum().backward()
    time.sleep(0.1)
    is_due = (commit := run.step()) and commit.step > 5 and commit.groups == 2
    if is_due and run.is_main_group and not struck.exists():
        with run.evaluating(), torch.no_grad():
            model(batch)
            torch.distributed.barrier()
            if not run.is_main:
                struck.touch()
                signal.raise_signal(signal.SIGKILL)
            while run.is_main and not struck.with_suffix(".released").exists():
                time.sleep(0.05)

on_step = lambda _: ema["weight"].lerp_(model.weight.detach(), 0.1)
optimizer = torch.optim.SGD(model.parameters())
run = spareline.Run(model, optimizer, state={"ema": ema}, on_step=on_step)
run.train(train_step, lambda _: torch.randn(2), steps=1_000_000)
"""


def test_on_step_has_the_shards_after_an_evaluation_in_which_a_rank_is_lost(cluster: Cluster):
    (script := cluster.out / "train.py").write_text(GATHERED)
    options = "--groups 2 --min-groups 1 --hosts-per-group 2 --spares 0 --coordinators 1"
    cluster.launch(options, script, struck := cluster.out / "struck")
    cluster.until("a rank was lost", struck.exists)
    step = cluster.status()["step"]
    cluster.until("the run went on", lambda: cluster.status()["step"] > step)
    struck.with_suffix(".released").touch()
    cluster.train(groups=2)
    assert "mixed torch.Tensor and DTensor" not in cluster.output()


LOST = """
import signal, torch, spareline

def train_step(batch):
    model(batch).sum().backward()
    if (commit := run.step()) and commit.step == 3 and run.is_main:
        signal.raise_signal(signal.SIGKILL)

torch.manual_seed(0)
model = torch.nn.Linear(2, 2)
run = spareline.Run(model, torch.optim.SGD(model.parameters()))
run.train(train_step, lambda _: torch.randn(2), steps=6)
"""


def test_work_that_no_group_can_finish_fails_the_job_with_its_step(cluster: Cluster):
    (script := cluster.out / "train.py").write_text(LOST)
    cluster.launch("--groups 2 --min-groups 1 --spares 2 --coordinators 1", script)
    cluster.finish(1)
    assert "work after step 3," in cluster.output().partition("error: the run has stopped")[2]
