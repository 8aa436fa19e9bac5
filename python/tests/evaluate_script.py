"""Shares an evaluation in every fourth step, and meets a fault in the middle of one.

Each weight climbs by the learning rate in each step, and each evaluation halves that rate.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

import torch
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Replicate
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

import spareline

SAMPLES = 12

out, plan = Path(sys.argv[1]), json.loads(sys.argv[2])
device, is_first_life = plan.get("device", "cpu"), not (out / "struck").exists()
if device == "cuda":
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
torch.nn.init.zeros_((model := torch.nn.Linear(1, 2, bias=False).to(device)).weight)
if layout := plan.get("layout"):
    spareline.init_process_group()
    mesh = init_device_mesh(device, (2,))
    if layout == "fsdp":
        fully_shard(model, mesh=mesh)
    else:
        parallelize_module(model, mesh, ColwiseParallel(output_layouts=Replicate()))
optimizer = torch.optim.SGD(model.parameters(), 1.0)
plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
plateau.step(0.0)


def wait_until(condition) -> None:
    while not condition():
        time.sleep(0.02)


def strike(index: int, count: int) -> None:
    fault, struck = plan["fault"], out / "struck"
    if fault == "meet":
        (out / f"begun-{index}").touch()
        return wait_until(lambda: len(list(out.glob("begun-*"))) == count)
    if fault == "bug":
        raise KeyError("a mistake in the evaluation")
    if fault == "fatal":
        return signal.raise_signal(signal.SIGKILL) if index == count - 1 else None
    if struck.exists() or (layout and torch.distributed.get_rank() == 0):
        return None
    if "in_main" in plan and run.is_main_group != plan["in_main"]:
        return wait_until((out / plan.get("others_await", "struck")).exists)
    if "in_main" not in plan and index < count - 1:
        return None
    struck.write_text(str(os.getpid()))
    if fault == "hang":
        return time.sleep(3600)
    if fault == "wait":
        return wait_until((out / "go").exists)
    return signal.raise_signal(signal.Signals[fault])


def validate(index: int, count: int) -> dict:
    seen, height = torch.zeros(SAMPLES, dtype=torch.long), 0.0
    for sample in range(index, SAMPLES, count):
        seen[sample] += 1
        height += model(torch.ones(1, device=device))[0]
        if sample == index and run.current_step == plan.get("step"):
            strike(index, count)
    return {"seen": seen, "height": height, "odd": torch.tensor([torch.nan, torch.inf, 1e30])}


def on_step(commit: spareline.Commit) -> None:
    if totals := commit.previous_evaluation:
        plateau.step(totals["height"])


def body(batch: torch.Tensor) -> None:
    (loss := -model(batch.to(device)).sum()).backward()
    if (commit := run.step(loss)) and (totals := commit.evaluation) and run.is_main:
        with (out / "evaluated").open("a") as file:
            line = [commit.step, totals["height"] / SAMPLES, totals["seen"].tolist()]
            print(json.dumps(line), file=file)
    if commit and commit.step == plan.get("blackout") and is_first_life:
        (out / "struck").touch()
        signal.raise_signal(signal.SIGKILL)


run = spareline.Run(model, optimizer, state={"plateau": plateau}, on_step=on_step)
run.evaluate(validate, every=4)
run.train(body, lambda _: torch.ones(1), steps=plan.get("steps", 12))
