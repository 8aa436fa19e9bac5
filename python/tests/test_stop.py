"""Ending training early: `run.stop()` gives plain PyTorch's result, and `break` is refused."""

import signal
from contextlib import nullcontext

import pytest
import torch
from torch import nn
from tqdm import tqdm

import reference
import spareline
from cluster import Cluster
from stub_host import StubRun


@pytest.fixture
def stub(monkeypatch, tmp_path) -> StubRun:
    stub = StubRun()
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    monkeypatch.setattr("spareline.run.Connection", stub.connect)
    return stub


class Loop:
    def __init__(self, **options) -> None:
        torch.manual_seed(0)
        self.model = nn.Linear(2, 1)
        self.run = spareline.Run(self.model, torch.optim.SGD(self.model.parameters()), **options)
        self.batches = self.run.batches(lambda _: torch.ones(2), steps=9)

    def step(self, batch: torch.Tensor) -> int | None:
        self.model(batch).sum().backward()
        commit = self.run.step()
        return commit and commit.step


@pytest.mark.parametrize("where", ["before step", "after step", "on_step"])
def test_the_last_step_is_the_one_in_which_stop_was_called(stub: StubRun, where: str):
    def ask(place: str, step: int | None) -> None:
        if place == where and step == 3:
            loop.run.stop()

    loop = Loop(on_step=lambda commit: ask("on_step", commit.step))
    for batch in loop.batches:
        if loop.run.is_warmup_pass:
            loop.run.stop()
        ask("before step", loop.run.current_step)
        ask("after step", loop.step(batch))
    assert stub.step == 3
    assert loop.run.is_main


@pytest.mark.parametrize("wrap", [lambda it: it, tqdm, lambda it: (x for x in it)])
def test_break_raises_before_the_code_after_the_loop(stub: StubRun, wrap):
    loop, went_on = Loop(), False
    with pytest.raises(spareline.BadInputError, match=r"run\.stop\(\)"):
        for _, batch in enumerate(wrap(loop.batches)):
            if loop.step(batch) == 2:
                break
        went_on = True
    assert not went_on
    assert not loop.run.is_main


def test_a_return_from_the_loop_is_refused_too(stub: StubRun):
    def train(loop: Loop) -> None:
        for batch in loop.batches:
            if loop.step(batch) == 2:
                return

    with pytest.raises(spareline.BadInputError, match=r"run\.stop\(\)"):
        train(Loop())


def test_an_exception_in_the_body_is_not_taken_for_a_break(stub: StubRun):
    def train(loop: Loop) -> None:
        for batch in loop.batches:
            1 / (loop.step(batch) != 2)

    with pytest.raises(ZeroDivisionError):
        train(Loop())
    with pytest.raises(ZeroDivisionError), nullcontext():
        for _ in tqdm(Loop().batches):
            raise ZeroDivisionError
    try:
        for _ in Loop().batches:
            raise KeyboardInterrupt
    except KeyboardInterrupt:
        pass


@pytest.mark.parametrize("ranks", [1, 2])
def test_one_host_stops_the_run_while_the_leader_dies(cluster: Cluster, ranks: int):
    options = f"--groups 2 --hosts-per-group {ranks} --coordinators 3"
    script_options = " --fsdp" * (ranks > 1)
    cluster.start(options, "--steps 100000" + script_options)
    cluster.train(groups=2)
    leader, order = cluster.leader(), cluster.out / f"{cluster.holder(1, ranks - 1)}.stop"
    order.touch()
    cluster.until("the host had asked to stop", lambda: not order.exists())
    cluster.send(signal.SIGKILL, leader)
    cluster.finish()
    log = cluster.log()
    assert len(log) == int((cluster.out / "stopped").read_text())
    expected, _ = reference.follow(log, 2, ranks)
    finals = [torch.load(file)["weights"] for file in cluster.out.glob("*.final.pt")]
    assert len(finals) == 2
    for weights in [*finals, cluster.export()]:
        torch.testing.assert_close(weights["wide"], expected["wide"], rtol=0, atol=0)

    cluster.start("", f"--steps {len(log) + 3}" + script_options)
    cluster.finish()
    assert len(cluster.log()) == len(log) + 3


_DIES_AFTER_ITS_CALL = """
import os, signal, sys, torch, spareline
torch.manual_seed(0)
model, in_on_step = torch.nn.Linear(2, 1), sys.argv[1] == "on_step"

def stop_and_die(commit):
    if commit and commit.step == 5 and run.is_main:
        run.stop()
        os.kill(os.getpid(), signal.SIGKILL)

optimizer = torch.optim.SGD(model.parameters())
run = spareline.Run(model, optimizer, on_step=stop_and_die if in_on_step else None)
for batch in run.batches(lambda _: torch.randn(2), steps=50):
    model(batch).sum().backward()
    stop_and_die(run.step())
"""


@pytest.mark.parametrize("where", ["the body", "on_step"])
def test_a_stop_outlives_its_caller(cluster: Cluster, where: str):
    (script := cluster.out / "script.py").write_text(_DIES_AFTER_ITS_CALL)
    cluster.launch("--groups 3 --min-groups 2", script, where)
    cluster.finish(1)  # Every main group dies in the work after that step.
    assert "work after step 5," in cluster.output().partition("error: the run has stopped")[2]
    assert len(cluster.log()) == 5


@pytest.mark.parametrize(("groups", "ranks"), [(3, 1), (2, 2)], ids=["outvoted", "a tie"])
def test_a_wrong_last_update_of_the_main_process_reaches_no_save_and_no_script(
    cluster: Cluster, groups: int, ranks: int
):
    (cluster.out / "h0.bad_last_update").touch()
    options = f"--groups {groups} --hosts-per-group {ranks} --min-groups {groups}"
    cluster.start(options, "--steps 8" + " --fsdp" * (ranks > 1))
    cluster.finish()
    assert "lost the vote" in cluster.output()
    expected, _ = reference.follow(cluster.log(), groups, ranks)
    finals = [torch.load(file) for file in cluster.out.glob("*.final.pt")]
    assert sum(final["is_main"] for final in finals) == 1
    for weights in [*(final["weights"] for final in finals), cluster.export()]:
        torch.testing.assert_close(weights["wide"], expected["wide"], rtol=0, atol=0)
