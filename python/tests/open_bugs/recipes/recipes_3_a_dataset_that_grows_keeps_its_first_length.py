"""Samples that `on_step` adds to the dataset are never trained on, and nothing says so. No fault.

Promise: docs/DATA.md: "If `on_step` changes a value that the dataset holds or names, ... the next batch
    has it." In plain PyTorch the next epoch would have the new samples.
Trigger: a curriculum raises the dataset's length from 16 to 64 after step 4. --control: it begins at 64.
Expected: later steps have samples beyond the first 16, or the script is refused.
Got: status 0, and only the first 16 samples, with any num_workers.
Cause: data/loader.py: `_Batches.samples` is read once.
"""

from recipes_lab import SHAPE, Lab, verdict

SCRIPT = """
import os, torch, spareline
from scripts_lab import note
curriculum = {"samples": 64 if os.environ["CONTROL"] else 16}

class EasyFirst(torch.utils.data.Dataset):
    def __len__(self): return curriculum["samples"]
    def __getitem__(self, index): return torch.tensor([float(index)])

def on_step(commit):
    if commit.step == 4:
        curriculum["samples"] = 64

def train_step(batch):
    (loss := model(batch / 64).square().mean()).backward()
    if commit := run.step(loss):
        note(commit, last=int(batch.max()))

torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01), state={"curriculum": curriculum}, on_step=on_step)
run.train(train_step, torch.utils.data.DataLoader(EasyFirst(), 4, shuffle=True), steps=30)
"""

with Lab(SCRIPT) as lab:
    if lab.run(*SHAPE) != 0:
        if lab.notes() and any("BadInputError" in it for it in lab.errors()):
            verdict(None)
        lab.no_setup("the run failed")
    last = max(it["last"] for it in lab.notes())
    verdict(last < 16 and f"30 steps have had no sample beyond number {last} of 64")
