"""A pruning mask that `on_step` keeps on its parameter is all ones again after a resume.

Promise: B20. An update's change to a parameter's attribute is saved if it is a number, and otherwise refused.
Trigger: `weight.mask = ...` in step 3, and `weight *= weight.mask` in each. Then a stop, and the same command.
    --in-place: it writes into the mask. --control: the mask is the module's attribute.
Expected: the pruned weights are 0 at the end, or the script is refused.
Got: status 0, and they have grown back.
Cause: state/attributes.py: `_is_checked_elsewhere` leaves a tensor to `Constants`, which has only the modules'.
"""

import sys

from recipes_lab import SHAPE, Lab, verdict

SCRIPT = """
import os, torch, spareline
from scripts_lab import final, note, pace
torch.manual_seed(0)
model = torch.nn.Linear(16, 16)
weight = model.weight
owner = model if os.environ["CONTROL"] else weight
owner.mask = torch.ones(16, 16)

def on_step(commit):
    if commit.step == 3 and "--in-place" in os.environ["VARIANT"]:
        owner.mask.copy_(weight.abs() > 0.1)
    elif commit.step == 3:
        owner.mask = (weight.abs() > 0.1).float()
    weight.data.mul_(owner.mask)

def train_step(x):
    (loss := (model(x) - x).square().mean()).backward()
    if commit := run.step(loss):
        note(commit, zeros=int((weight == 0).sum()))
        pace()

run = spareline.Run(model, torch.optim.Adam(model.parameters(), 0.01), on_step=on_step)
run.train(train_step, lambda _: torch.randn(8, 16), steps=20)
final(zeros=int((weight == 0).sum()))
"""

with Lab(SCRIPT, VARIANT=sys.argv[1:]) as lab:
    if lab.stop_after(4, *SHAPE) == 20:
        lab.no_setup("the stop came too late")
    pruned = lab.notes()[-1]["zeros"]
    if (status := lab.run(*SHAPE)) != 0:
        verdict(f"the resumed run has the status {status}: {lab.tail(3)}")
    zeros = lab.final()["zeros"]
    verdict(zeros != pruned and f"{zeros} of the {pruned} pruned weights are still 0")
