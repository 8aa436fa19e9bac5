"""`trainer.test()` after `fit` gets training samples, if `setup` draws the split.

Promise: LIGHTNING.md, "Change two lines of your script".
Cause: DDP resets the seed of `seed_everything` before each call of `setup`, so every stage draws the
same split. Spareline's strategies do not.
Variants: `--plain` uses DDP. The control gives `random_split` a generator of its own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import LIGHTNING, plain, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
class Data(L.LightningDataModule):
    def setup(self, stage):
        generator = torch.Generator().manual_seed(0) if CONTROL else torch.default_generator
        self.train, self.test = torch.utils.data.random_split(loader(40).dataset, [32, 8], generator)
        say(stage.value, train=self.train.indices, test=self.test.indices)
    def train_dataloader(self):
        return DataLoader(self.train, batch_size=4)
    def test_dataloader(self):
        return DataLoader(self.test, batch_size=4)

class Tested(Net):
    test_step = Net.validation_step

L.seed_everything(1)
trainer, model, data = make_trainer(max_epochs=1), Tested(), Data()
trainer.fit(model, data)
trainer.test(model, data)
"""
)

job = (plain if "--plain" in sys.argv else spareline)("run", SCRIPT).succeeds()
leaked = set(job.said("fit")[0]["train"]) & set(job.said("test")[0]["test"])
verdict([f"{len(leaked)} of the 8 test samples were trained on"] if leaked else [])
