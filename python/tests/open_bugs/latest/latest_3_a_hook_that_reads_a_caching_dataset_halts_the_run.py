"""A hook that reads the training loader halts the run, if the dataset keeps a cache or a count.

Promise: TRAINERS.md, "A hook that goes through the trainer's training loader gets one rank's share".
Cause: integrations/inputs.py accepts what loading changes only while Spareline itself loads.
Variants: `--plain` uses DDP. The control's dataset keeps nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import LIGHTNING, plain, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
class Cached(torch.utils.data.Dataset):
    def __init__(self):
        self.files, self.cache, self.reads = loader(64).dataset, {}, 0
    def __len__(self):
        return 64
    def __getitem__(self, index):
        self.reads += not CONTROL
        return self.files[index] if CONTROL else self.cache.setdefault(index, self.files[index])

class Reading(Net):
    def on_train_epoch_end(self):
        say("read", batches=sum(1 for _ in self.trainer.train_dataloader))

make_trainer(max_epochs=2).fit(Reading(), DataLoader(Cached(), 4))
"""
)

halt = (plain if "--plain" in sys.argv else spareline)("run", SCRIPT).halt_or_success()
verdict([halt] if halt else [])
