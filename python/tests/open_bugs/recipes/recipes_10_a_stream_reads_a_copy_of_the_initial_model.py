"""An IterableDataset that holds the model makes all its samples with the initial weights. No fault.

Promise: docs/DATA.md: a stream that cannot be read again is refused, and "if `on_step` changes a value that the
    dataset holds or names, ... the next batch has it".
Trigger: a loader without workers over a dataset that labels its samples by `self.model`, as in self-training
    or reinforcement learning. --control: a map-style dataset.
Expected: the samples follow the training, as in plain PyTorch, or the script is refused.
Got: status 0, no warning, and the first value in all samples of all epochs.
Cause: data/stream.py: `_deep_copy` copies the model with the dataset, and nothing watches the original.
"""

from recipes_lab import SHAPE, Lab, verdict

SCRIPT = """
import os, torch, spareline
from torch.utils.data import DataLoader, Dataset, IterableDataset
from scripts_lab import note

class Labelled(Dataset if os.environ["CONTROL"] else IterableDataset):
    def __init__(self, model): self.model = model
    def __len__(self): return 32
    def __iter__(self): return map(self.__getitem__, range(32))
    def __getitem__(self, index):
        return torch.tensor([index / 32]), self.model.bias.item()

def train_step(batch):
    (loss := (model(batch[0]) - batch[1] - 1).square().mean()).backward()
    if commit := run.step(loss):
        note(commit, label=float(batch[1][0]))

torch.manual_seed(0)
data = Labelled(model := torch.nn.Linear(1, 1))
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))
run.train(train_step, DataLoader(data, 4), steps=24)
"""

with Lab(SCRIPT) as lab:
    if lab.run(*SHAPE) != 0:
        if any("BadInputError" in it for it in lab.errors()):
            verdict(None)
        lab.no_setup("the run failed")
    labels = {it["label"] for it in lab.notes()}
    verdict(len(labels) == 1 and f"all 24 steps, in six epochs, have had the label {labels}")
