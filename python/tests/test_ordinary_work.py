"""What scripts do every day is no fault: a logger is slow to open, and a loader loses a worker."""

import json
import multiprocessing
import os
import signal

import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

import spareline
from cluster import Cluster
from trainer_faults import use_stub


class Numbers(IterableDataset):
    def __iter__(self):
        info = get_worker_info()
        return iter(torch.arange(99.0)[info.id :: info.num_workers, None])


@pytest.mark.parametrize("place", ["pass", "update"])
@pytest.mark.parametrize("is_stream", [False, True])
def test_a_dead_worker_fails_no_step(monkeypatch, tmp_path, is_stream: bool, place: str):
    """The stub's host takes nothing but a gradient for an answer."""

    def kill_a_worker(now_in: str) -> None:
        if now_in == place and run.current_step == 2 and not run.is_warmup_pass:
            os.kill(pid := (set(multiprocessing.active_children()) - others).pop().pid, 9)
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
            signal.raise_signal(signal.SIGCHLD)  # Another thread may be slow with the real one.

    def body(batch: torch.Tensor) -> None:
        (-model(batch).sum()).backward()
        kill_a_worker("pass")
        run.step()

    use_stub(monkeypatch, tmp_path)
    others = set(multiprocessing.active_children())
    torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    run = spareline.Run(model, optimizer, on_step=lambda _: kill_a_worker("update"))
    dataset = Numbers() if is_stream else torch.arange(99.0)[:, None]
    run.train(body, DataLoader(dataset, num_workers=2), steps=12)
    assert model.weight.item() == sum(range(12))
    for worker in set(multiprocessing.active_children()) - others:
        worker.terminate()
        worker.join()


LOGGING = """
import functools, sys, time, torch, spareline
torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1e-3))

@functools.cache
def logger():
    time.sleep(4)
    return open(sys.argv[1], "a", buffering=1)

def body(batch):
    (loss := model(batch).square().mean()).backward()
    time.sleep(0.1)
    if (commit := run.step(loss)) and run.is_main and commit.groups > 1 and commit.step > 9:
        print(commit.step, file=logger())

run.train(body, lambda _: torch.randn(64, 4))
"""


def test_opening_a_logger_evicts_nobody(cluster: Cluster):
    (script := cluster.out / "logs.py").write_text(LOGGING)
    (logged := cluster.out / "logged").touch()
    options = "--groups 2 --min-groups 1 --coordinators 1 --set timeouts.late_min_s=2"
    cluster.launch(options, script, logged)
    step = int(cluster.until("a step was logged", lambda: logged.read_text().split())[0])
    assert cluster.until("the next step", lambda: cluster.commits().get(step + 1)) == [0, 1]


STEADY_LOGGING = """
import time, torch, spareline
torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1e-3))

def body(batch):
    (loss := model(batch).square().mean()).backward()
    if (commit := run.step(loss)) and run.is_main and commit.step > 120:
        time.sleep(0.25)

run.train(body, lambda _: torch.randn(64, 4))
"""


def test_slow_logging_is_no_time_of_the_main_groups_machine(cluster: Cluster):
    (script := cluster.out / "logs.py").write_text(STEADY_LOGGING)
    cluster.launch("--groups 2 --min-groups 2 --coordinators 1", script)
    cluster.until("ten steps were logged", lambda: cluster.commits().get(132))
    profile = json.loads(cluster.command("profile", "--json", "--steps=8"))
    assert {it["phase"]: it["longest_s"] for it in profile["phases"]}["script"] >= 0.25
