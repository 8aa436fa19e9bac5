"""Every gradient is 1 and so is the rate. At step 8 the trouble that a test names strikes once."""

import ctypes
import os
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import spareline

out, trouble, steps = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
model = torch.nn.Linear(1, 2 if trouble == "sharded" else 1, bias=False)
torch.nn.init.zeros_(model.weight)
if trouble == "sharded":
    spareline.init_process_group("gloo")
    fully_shard(model, mesh=dist.init_device_mesh("cpu", (2,)))
is_replacement = (out / "struck").exists()


def once(name: str = "struck") -> bool:
    try:
        (out / name).touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def hang_until_released() -> None:
    while not (out / "released").exists():
        time.sleep(0.1)


def hang_with_the_gil() -> None:
    libc, mutex = ctypes.PyDLL(None), ctypes.create_string_buffer(64)
    libc.pthread_mutex_lock(mutex)
    libc.creat(bytes(out / f"deadlocked-{os.environ['SPARELINE_NAME']}"), 0o600)
    libc.pthread_mutex_lock(mutex)


def save_until_released() -> None:
    """It stands for a long save, which the script has not declared."""
    once()
    while not (out / "released").exists():
        (out / "saving").write_bytes(bytes(1 << 20))
        time.sleep(0.1)
    (out / "saved").touch()


def on_step(commit: spareline.Commit) -> None:
    if trouble == "saves-in-update" and commit.step == 8:
        save_until_released()
    if trouble == "update" and commit.step == steps and once(f"hung-{run.group}"):
        hang_until_released()


def load(batch: spareline.BatchId) -> torch.Tensor:
    if trouble == "check" and batch.batch >= 8 and batch.group != run.group and once():
        hang_until_released()
    return torch.ones(1)


def evaluate(step: int) -> None:
    if trouble == "raises" and step % 5 == 0:
        with run.evaluating():
            assert not is_replacement, "this process cannot evaluate"
    elif trouble == "saves" and step == 8:
        save_until_released()
    elif trouble == "silent" and step == 8:
        with run.evaluating():
            once()
            hang_until_released()
    elif trouble == "endless" and step == 8:
        with run.evaluating():
            save_until_released()
    elif trouble == "native" and (out / "due").exists() and once():
        with run.evaluating():
            hang_with_the_gil()
    elif trouble == "sharded" and step == 8:
        with run.evaluating():
            if run.is_main:
                hang_until_released()
            dist.barrier()
    elif trouble == "long" and step == 8:
        with run.evaluating():
            for _ in range(14):
                model(torch.ones(1))
                time.sleep(0.5)
    elif trouble == "long" and step == 9:
        with run.evaluating(seconds=60):
            time.sleep(7)
    (out / f"evaluated-{step}").touch()


def train_step(inputs: torch.Tensor) -> None:
    if run.current_step == 8 and trouble == "pass" and once(f"hung-{run.group}"):
        hang_until_released()
    if (run.current_step, run.group) == (8, 0) and trouble == "raises" and once():
        os.kill(os.getpid(), 9)
    model(inputs).sum().backward()
    time.sleep(0.02)
    if (commit := run.step()) and run.is_main_group:
        evaluate(commit.step)


run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1.0), on_step=on_step)
run.train(train_step, load, steps=steps or None)
if run.is_main:
    assert trouble != "after the loop", "no space for the model"
    (out / "weight").write_text(str(model.weight.item()))
