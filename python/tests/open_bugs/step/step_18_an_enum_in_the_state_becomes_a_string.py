"""The warm-up turns an enum in `state` or in `param_groups` into a plain string or number.

Promise: B3, D72 (warm-up passes are thrown away), D74, D90.
Trigger: plain use. `state` has a phase, which is a `StrEnum`. The script tests it with `is`.
Expected: the weights of plain PyTorch, or the refusal that any other enum gets.
Got: before step 1 the value is a `str`, so every `is` fails. The status is 0.
Control: the script tests it with `==`.
"""

from step_lab import CONTROL, Lab, differences, verdict

SOURCE = """
import enum, torch, spareline
from torch import nn
from step_lab import final

class Phase(enum.StrEnum):
    STABLE = "stable"
    DECAY = "decay"

torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 8))
optimizer = torch.optim.AdamW(model.parameters(), 1e-2)
progress = {"phase": Phase.STABLE}

def on_step(commit):
    if progress["phase"] IS Phase.STABLE and commit.loss < 0.3:
        progress["phase"] = Phase.DECAY
    if progress["phase"] IS Phase.DECAY:
        optimizer.param_groups[0]["lr"] *= 0.9

run = spareline.Run(model, optimizer, state={"progress": progress}, on_step=on_step)

def train_step(x):
    (loss := (model(x) - x.sin()).square().mean()).backward()
    run.step(loss)

run.train(train_step, lambda _: torch.randn(6, 8), steps=40)
if run.is_main:
    final(phase=repr(progress["phase"]), rate=optimizer.param_groups[0]["lr"], weights=model.state_dict())
""".replace(" IS ", " == " if CONTROL else " is ")

with Lab(SOURCE) as lab:
    lab.must_finish(lab.run())
    found = differences(lab.final(), lab.oracle())
    verdict(found and f"the run differs from plain PyTorch: {found[:3]}")
