"""A write to the batch after `run.step()` reaches a sample that a variable happens to name.

Promise: a write into a batch never reaches the dataset (docs/DATA.md).
Cause: such an object is not copied, and its attributes are put back only at `run.step`.
The control deletes the variable.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

SCRIPT = """
import sys, torch, spareline

class Sample:
    def __init__(self):
        self.value = 1.0

samples = [Sample(), Sample()]
for sample in samples:
    pass
if "--control" in sys.argv:
    del sample
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1.0))

def step(batch):
    model(torch.tensor([batch.value])).sum().backward()
    run.step()
    batch.value *= 2

run.train(step, lambda it: samples[it.batch % 2], steps=6)
open("weight", "w").write(str(model.weight.item()))
"""

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "train.py").write_text(SCRIPT)
    command = ["spareline", "run", "--dir=run", "--coordinators=1", "train.py", *sys.argv[1:]]
    if subprocess.run(command, cwd=folder).returncode:
        sys.exit(2)
    if (weight := float(Path(folder, "weight").read_text())) != -6:
        print(f"BUG: the weight is {weight}, not -6")
        sys.exit(1)
