"""A `run.evaluating()` block between the forward and the backward pass makes `backward` raise.

Promise: N31 and docs/PYTORCH.md ("put slow work inside run.evaluating()"). D52: no sample is lost.
Trigger: plain use. In step 10 the main worker plots the outputs inside `run.evaluating()`, before
    `backward`. The model has a batch norm. The block changes nothing.
Expected: all steps have both groups, and nobody is blamed.
Got: autograd says that a buffer "has been modified by an inplace operation". A sound worker is
    evicted for that.
Control: the block comes after `backward`.
"""

from step_lab import Lab, verdict

SOURCE = """
import os, torch, spareline
from torch import nn

torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Linear(16, 8))
run = spareline.Run(model, torch.optim.AdamW(model.parameters()))

def plot(outputs):
    if run.current_step == 10 and run.is_main:
        with run.evaluating():
            torch.save(outputs.detach(), "plot")

def train_step(x):
    loss = ((outputs := model(x)) - x.sin()).square().mean()
    if not os.environ["CONTROL"]:
        plot(outputs)
    loss.backward()
    if os.environ["CONTROL"]:
        plot(outputs)
    run.step(loss)

run.train(train_step, lambda _: torch.randn(6, 8), steps=30)
"""

with Lab(SOURCE) as lab:
    status = lab.run()
    print(*(it[:200] + "\n" for it in lab.lines if "is out" in it or "skip" in it))
    logs = "".join(it.read_text() for it in lab.dir.glob("run/logs/h*.log"))
    if "modified by an inplace operation" in logs:
        short = sum(len(it["groups"]) < 2 for it in lab.log())
        verdict(f"backward raised after the block. Status {status}, and {short} steps lack a group")
    lab.must_finish(status)
    verdict(None)
