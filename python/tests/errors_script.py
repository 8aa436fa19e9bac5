"""A script with a bug in the place that a test names, or with trouble while a file exists."""

import errno
import os
import sys
import time
from pathlib import Path

import torch

import spareline

out, where, steps = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])


def bug(place: str, when: bool = True) -> None:
    if place == where and when:
        raise KeyError(f"my bug in {place}")


def on_step(commit: spareline.Commit) -> None:
    """The update of step 3 fails on both hosts, and at least once more after the restore."""
    if commit.step == 3 and (len(list(out.glob("*.failed"))) < 3 or (out / "full").exists()):
        (out / f"{os.getpid()}.failed").touch()
        bug("update")
        if where == "update-with-a-bad-kernel":
            raise RuntimeError("CUDA error: an illegal memory access was encountered")
        raise OSError(errno.ENOSPC, "No space left on device")


bug("start")
torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
run = spareline.Run(model, optimizer, on_step=on_step if where.startswith("update") else None)
print("environment", *(os.environ[key] for key in ("WORLD_SIZE", "RANK", "SPARELINE_GROUPS")))
print("place", os.environ["SPARELINE_MACHINE"], os.environ["LOCAL_RANK"])


def step(x: torch.Tensor) -> None:
    bug("loss", run.current_step >= 20)
    if not run.is_warmup_pass and (out / "outage").exists():
        raise ConnectionError("the data store is down")
    loss = model(x).square().mean()
    loss.backward()
    time.sleep(0.05)
    commit = run.step(loss)
    if commit and commit.step in (13, 31) and run.is_main:
        time.sleep(3 * (where == "clock"))
        with run.evaluating():
            bug("clock")
    if commit and commit.step % 10 == 0 and run.is_main_group:
        with run.evaluating():
            bug("evaluation")
            if where == "shapes":
                model(torch.zeros(5))
            if (out / "ecc").exists():
                raise RuntimeError("CUDA error: uncorrectable ECC error encountered")
            if (out / "segfault").exists():
                os.abort()


def load(_: spareline.BatchId) -> torch.Tensor:
    return torch.randn(8, 4)


if where == "for":
    for batch in run.batches(load, steps=steps):
        step(batch)
else:
    run.train(step, load, steps=steps)
