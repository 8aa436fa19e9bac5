"""A loader's workers never see some changes that `on_step` makes to the dataset. No fault.

Promise: docs/DATA.md: "If `on_step` changes a value that the dataset holds or names, the loader's
    workers start anew, so the next batch has it." In plain PyTorch the next epoch would have it.
Trigger: num_workers=1, and after step 4 `on_step` assigns a tensor of soft labels to an attribute that
    was None. --deep: it changes a transform in a Compose, in Subset(ConcatDataset(...)), as
    `random_split` gives. --tail: it writes to the labels beyond the first 32. --control: num_workers=0.
Expected: the new labels from step 5 on.
Got: status 0, no warning, and the old labels until the end. A restarted loader would get the new ones.
Cause: checks/data_values.py: `changed_name` ignores None -> tensor, `_DEPTH` is 6, `_ITEMS_MAX` is 32.
"""

import sys

from recipes_lab import SHAPE, Lab, verdict

SCRIPT = """
import os, torch, spareline
from torch.utils.data import ConcatDataset, DataLoader, Dataset, Subset
from scripts_lab import note
VARIANT = os.environ["VARIANT"]

class Scale:
    def __init__(self): self.factor = 1.0
    def __call__(self, x): return x * self.factor
class Compose:
    def __init__(self, transforms): self.transforms = transforms
    def __call__(self, x):
        for transform in self.transforms:
            x = transform(x)
        return x
class Data(Dataset):
    def __init__(self):
        self.labels, self.soft, self.transform = torch.ones(100, 1), None, Compose([Scale()])
    def __len__(self): return 100
    def __getitem__(self, index):
        return self.transform((self.labels if self.soft is None else self.soft)[index])
    def state_dict(self):
        return {"all": [self.labels, self.soft, self.transform.transforms[0].factor]}
    def load_state_dict(self, saved):
        self.labels, self.soft, self.transform.transforms[0].factor = saved["all"]

def on_step(commit):
    if commit.step == 4 and "--deep" in VARIANT:
        data.transform.transforms[0].factor = 2.0
    elif commit.step == 4 and "--tail" in VARIANT:
        data.labels[32:] = 2.0
    elif commit.step == 4:
        data.soft = torch.full((100, 1), 2.0)

def train_step(labels):
    (loss := model(labels).square().mean()).backward()
    if commit := run.step(loss):
        note(commit, label=float(labels.max()))

torch.manual_seed(0)
data, model = Data(), torch.nn.Linear(1, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01), state={"data": data}, on_step=on_step)
part = Subset(ConcatDataset([data, data]), range(180)) if "--deep" in VARIANT else data
run.train(train_step, DataLoader(part, 20, shuffle=True, num_workers=int(not os.environ["CONTROL"])), steps=16)
"""

with Lab(SCRIPT, VARIANT=sys.argv[1:]) as lab:
    if lab.run(*SHAPE) != 0:
        lab.no_setup("the run failed")
    stale = sorted({it["step"] for it in lab.notes() if it["step"] > 4 and it["label"] != 2})
    verdict(stale and f"the steps {stale} have trained on the old labels")
