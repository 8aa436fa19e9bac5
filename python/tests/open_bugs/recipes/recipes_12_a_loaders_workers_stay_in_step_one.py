"""`run.current_step` is 1 for good in a loader's workers, and nothing says so. No fault.

Promise: docs/PYTORCH.md: "`run.current_step` is the step's number", and docs/PORTING.md says to compute
    mixup and the like from it.
Trigger: a `collate_fn` ends an augmentation after step 4, with num_workers=1. --control: num_workers=0.
Expected: later batches are without it, as they are with num_workers=0, or the script is refused.
Got: status 0, and all batches have it.
Cause: a forked worker has a copy of the run, and checks/data_values.py reads no properties.
"""

from recipes_lab import SHAPE, Lab, verdict

SCRIPT = """
import os, torch, spareline
from scripts_lab import note

def collate(samples):
    return torch.tensor(samples)[:, None] / 32, run.current_step <= 4

def train_step(batch):
    (loss := model(batch[0] + batch[1]).square().mean()).backward()
    if commit := run.step(loss):
        note(commit, is_augmented=batch[1])

torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))
loader = torch.utils.data.DataLoader(range(32), 4, collate_fn=collate, num_workers=int(not os.environ["CONTROL"]))
run.train(train_step, loader, steps=24)
"""

with Lab(SCRIPT) as lab:
    if lab.run(*SHAPE) != 0:
        if any("current_step" in it for it in lab.errors()):
            verdict(None)
        lab.no_setup("the run failed")
    last = max(it["step"] for it in lab.notes() if it["is_augmented"])
    verdict(last > 4 and f"the augmentation has gone on until step {last}")
