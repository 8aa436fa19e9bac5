"""Ported scripts get plain PyTorch's result, also if their process is replaced on the way."""

import ast
import copy
import json
import os
import signal
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path

import pytest
import torch
from torch import nn
from torch.nn.utils import clip_grad_norm_

import spareline
from cluster import PATIENCE_S, Cluster
from spareline.checks.rows import Rows
from trainer_faults import stopping_after, use_stub

STEPS = 6
DATA = torch.linspace(-1, 2, STEPS * 12).view(STEPS, 3, 4) ** 2
DATA[3] *= 100


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


class Recipe:
    clip_norm: float | None = None

    def __init__(self) -> None:
        torch.manual_seed(0)
        self.model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 2))
        self.optimizers = [torch.optim.Adam(self.model.parameters(), 0.1)]
        self.state = {"scores": torch.zeros(4, 4)}
        self.set_up()

    def set_up(self) -> None:
        pass

    def backward(self, batch: torch.Tensor, step: int) -> dict | None:
        self.model(batch).square().mean().backward()

    def after_update(self, step: int, stats: dict) -> None:
        pass

    def plain(self) -> list:
        for step, batch in enumerate(DATA, 1):
            self.model.zero_grad()
            stats = self.backward(batch, step)
            if self.clip_norm:
                clip_grad_norm_(self.model.parameters(), self.clip_norm)
            for optimizer in self.optimizers:
                optimizer.step()
            self.after_update(step, stats)
        return [self.model.state_dict(), self.state]

    def ported(self) -> list:
        run = self.run = spareline.Run(
            self.model,
            self.optimizers,
            state={"it": self.state},
            clip_norm=self.clip_norm,
            on_step=lambda commit: self.after_update(commit.step, commit.stats),
        )
        for batch in run.batches(lambda it: DATA[it.batch % STEPS].clone(), steps=STEPS):
            stats = self.backward(batch, run.current_step)
            run.step(stats=stats)
        return [self.model.state_dict(), self.state]


class ScoresFromTheGradient(Recipe):
    clip_norm = 0.1

    def after_update(self, step, stats):
        if (weight := self.model[0].weight).grad is not None:
            self.state["scores"] += (weight.detach() * weight.grad).abs()
        self.state["scores"] += clip_grad_norm_(self.model.parameters(), torch.inf)


class SkipOfALargeGradient(ScoresFromTheGradient):
    clip_norm = None

    def set_up(self):
        self.optimizers[0].register_step_pre_hook(self.before_update)

    def before_update(self, optimizer, *_):
        if clip_grad_norm_(self.model.parameters(), 1.0) >= 100:
            optimizer.zero_grad()


class TurnsThatKeepZeros(Recipe):
    def set_up(self):
        self.optimizers = self.first, self.second = [
            torch.optim.Adam(it.parameters(), 0.1) for it in self.model
        ]

    def backward(self, batch, step):
        loss = self.model(batch).square().mean()
        if step % 2:
            self.first.zero_grad(set_to_none=False)
            loss.backward(inputs=list(self.model[0].parameters()))
        else:
            self.second.zero_grad(set_to_none=False)
            loss.backward(inputs=list(self.model[1].parameters()))


class ResetOfTheOptimizer(Recipe):
    def set_up(self):
        self.fresh = copy.deepcopy(self.optimizers[0].state_dict())
        self.optimizers[0].register_step_pre_hook(self.before_update)

    def before_update(self, optimizer, *_):
        optimizer.param_groups[0]["lr"] = 0.05

    def after_update(self, step, stats):
        if step == 2:
            self.optimizers[0].load_state_dict(self.fresh)


class PenaltyThatBeginsLater(Recipe):
    def backward(self, batch, step):
        penalty = self.model[0].weight.abs().mean() - 1 if step > 2 else 0
        (self.model(batch).square().mean() + penalty).backward()
        return {"penalty": penalty}

    def after_update(self, step, stats):
        self.state["scores"] += torch.as_tensor(stats["penalty"]).detach()


class PlotBeforeTheBackwardPass(Recipe):
    def set_up(self):
        self.model.insert(1, nn.BatchNorm1d(4, affine=False))

    def backward(self, batch, step):
        loss = self.model(batch).square().mean()
        if step == 2 and hasattr(self, "run"):
            with self.run.evaluating():
                pass
        loss.backward()


CLIPPER = """
import torch

class Clipper:
    def __init__(self, parameters):
        self.parameters, self.norms, self.mean, self.count = list(parameters), [], torch.zeros(2), 0

    def clip(self, *_):
        self.norms.append(torch.nn.utils.get_total_norm([it.grad for it in self.parameters]))
        self.mean += self.norms[-1]
        self.count += 1
        limit = self.mean[0] / self.count**2 / len(self.norms)
        torch.nn.utils.clip_grad_norm_(self.parameters, limit)
"""


class ClipperOfALibrary(Recipe):
    def set_up(self):
        clipper = __import__("clipper").Clipper(self.model.parameters())
        self.optimizers[0].register_step_pre_hook(clipper.clip)


@pytest.mark.parametrize("recipe", [*Recipe.__subclasses__(), SkipOfALargeGradient])
def test_it_has_the_result_of_plain_pytorch(stub, monkeypatch, tmp_path: Path, recipe):
    (packages := tmp_path / "site-packages").mkdir()
    (packages / "clipper.py").write_text(CLIPPER)
    monkeypatch.syspath_prepend(packages)
    if recipe is not ClipperOfALibrary:  # Its history is not in the state.
        with stopping_after(monkeypatch, stub, 3):
            recipe().ported()
    torch.testing.assert_close(recipe().ported(), recipe().plain())


def test_zeros_for_an_optimizer_that_may_be_idle_are_refused(stub):
    class InEveryTurn(TurnsThatKeepZeros):
        def backward(self, batch, step):
            self.model.zero_grad(set_to_none=False)
            self.model(batch).sum().backward(inputs=list(self.model[step % 2].parameters()))

    with pytest.raises(spareline.BadInputError, match="may or may not update it"):
        InEveryTurn().ported()


QUEUE = """
import json, os, sys, time, torch, spareline

torch.manual_seed(0)
model = torch.nn.Linear(2, 2)

def after_update(commit):
    model.bias.data.add_(commit.stats["rows"].sum())
    with open(sys.argv[1], "a") as file:
        print(json.dumps([os.getpid(), commit.groups, commit.stats["rows"].tolist()]), file=file)

def train_step(batch):
    time.sleep(0.02)
    model(batch).sum().backward()
    (rows := torch.zeros(4))[run.batch_group] = 1
    run.step(stats={"rows": rows})

run = spareline.Run(model, torch.optim.SGD(model.parameters()), on_step=after_update)
run.train(train_step, lambda _: torch.randn(2), steps=1_000_000)
"""


def test_each_batch_of_a_step_has_a_row_through_a_resize_and_a_kill(cluster: Cluster):
    def steps() -> list:
        return [json.loads(it) for it in noted.read_text().split("\n")[:-1]]

    (script := cluster.out / "train.py").write_text(QUEUE)
    options = "--groups 2 --min-groups 1 --spares 1 --coordinators 1 --set global_batch=constant"
    cluster.launch(options, script, noted := cluster.out / "steps")
    cluster.train(groups=2)
    cluster.command("resize", "--groups", "3", "--wait")
    cluster.train(groups=3)
    os.kill(steps()[-1][0], signal.SIGKILL)
    cluster.train(groups=3)
    assert {groups for _, groups, _ in steps()} == {2, 3}
    assert all(rows == [1] * groups + [0] * (4 - groups) for _, groups, rows in steps())


@pytest.mark.parametrize(
    "source",
    [
        "(rows := zeros(4))[run.batch_id.group] = 1; run.step(stats={'keys': rows})",
        "row = run.batch_id.group; rows[row, :] += 1; run.step(stats=dict(keys=rows))",
    ],
)
def test_a_row_by_the_batchs_id_is_refused_where_it_is_not_its_own(source: str):
    def check(resized_groups: int | None, row: int = 2, **stats: list[int]) -> None:
        batch_id = spareline.BatchId(1, 7, 0, 2, 1, 0, resized_groups=resized_groups)
        tensors = {name: torch.tensor(it) for name, it in stats.items()}
        Rows(ast.walk(ast.parse(source)), lambda _: True).check(tensors, batch_id, row)

    check(None, 1, keys=[0, 5, 0])
    check(1, 0, keys=[0, 5])
    check(3, keys=[1, 1, 0], loads=[0, 5, 0])
    for place in (None, 2), (3, 3), (3, 2), (1, 0):
        with pytest.raises(spareline.BadInputError, match=r"use run\.batch_group"):
            check(*place, keys=[0, 5, 0])
    for unclear in {"keys": [0, 5]}, {"other": [0, 5, 0]}:
        with pytest.raises(spareline.BadInputError, match=r"use run\.batch_group"):
            check(3, **unclear)


@pytest.mark.parametrize("use", ["logged", "queued", "looked up"])
def test_only_a_row_that_training_reads_is_refused(stub, monkeypatch, use: str):
    def logged(commit) -> None:
        print(commit.stats["rows"])
        model.table.add_(commit.stats["other"])

    def queued(commit) -> None:
        model.table.add_(commit.stats["rows"])

    def fill(batch) -> None:
        model(batch).sum().backward()
        (rows := torch.zeros(4))[run.batch_id.group] = 1
        run.step(stats={"rows": rows, "other": torch.eye(4)[0]})

    def look_up(batch) -> None:
        fill(batch * model.table[run.batch_id.group])

    def after_growing(self, stats, batch_id, _):
        check(self, stats, replace(batch_id, resized_groups=3), 2)

    check = Rows.check
    monkeypatch.setattr(Rows, "check", after_growing)
    (model := nn.Linear(1, 1)).register_buffer("table", torch.ones(4))
    on_step = logged if use == "logged" else queued
    run = spareline.Run(model, torch.optim.SGD(model.parameters()), on_step=on_step)
    refused = pytest.raises(spareline.BadInputError, match="the statistic 'rows'")
    with nullcontext() if use == "logged" else refused:
        run.train(look_up if use == "looked up" else fill, lambda _: torch.randn(1), steps=2)


QUEUE_WITH_EPOCHS = """
import json, os, signal, sys, time, torch, spareline
from pathlib import Path

torch.manual_seed(0)
out, model = Path(sys.argv[1]), torch.nn.Embedding(60, 1)

def after_update(commit):
    with open(out / "steps", "a") as file:
        print(json.dumps([commit.groups, commit.stats["rows"].tolist()]), file=file)

def train_step(batch):
    time.sleep(0.05)
    if (run.current_step, run.batch_group) == (5, 1) and not (out / "killed").exists():
        (out / "killed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    model(batch).sum().backward()
    rows, row = torch.zeros(3 * 2), run.batch_group
    rows[row : row + 1] = 1
    run.step(stats={"rows": rows})

run = spareline.Run(model, torch.optim.SGD(model.parameters()), on_step=after_update)
run.train(train_step, torch.utils.data.DataLoader(range(60), 1), epochs=1)
"""


def test_a_row_that_batches_which_are_made_up_would_share_halts_the_run(cluster: Cluster):
    source = QUEUE_WITH_EPOCHS.replace("rows[row : row + 1]", "rows[run.batch_id.group]")
    source = source.replace("run.batch_group", "run.batch_id.group").replace(
        "(commit):", "(commit):\n    model.weight.data.add_(commit.stats['rows'].sum())"
    )
    (script := cluster.out / "train.py").write_text(source)
    cluster.launch("--groups 2 --min-groups 1 --coordinators 1", script, cluster.out)
    assert cluster.launcher.wait(PATIENCE_S) != 0 and "use run.batch_group" in cluster.output()
    steps = [json.loads(it) for it in (cluster.out / "steps").read_text().splitlines()]
    assert max(max(rows) for _, rows in steps) == 1


def test_batches_that_are_made_up_have_rows_of_their_own(cluster: Cluster):
    (script := cluster.out / "train.py").write_text(QUEUE_WITH_EPOCHS)
    cluster.launch("--groups 2 --min-groups 1 --coordinators 1", script, cluster.out)
    cluster.finish()
    steps = [json.loads(it) for it in (cluster.out / "steps").read_text().splitlines()]
    assert any(batches > 2 for batches, _ in steps)
    assert all(sorted(rows) == [0] * (6 - batches) + [1] * batches for batches, rows in steps)
