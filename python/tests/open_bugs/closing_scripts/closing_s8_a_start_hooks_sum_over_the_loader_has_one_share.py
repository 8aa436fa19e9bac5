"""A Lightning start hook that sums over the training loader and the ranks trains on a wrong total.

Promise: PORTING.md, a collective "that feeds the gradient or a buffer raises an error".
Cause: `TrainingData._share` (integrations/batches.py) gives the hook one share of all groups' data,
but `strategy.reduce` covers one group, so the other shares are never added. The manual has both
rules, but nothing reports a script that combines them, as for class weights or a count of samples.

`--control` takes the number from the dataset's length.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import LIGHTNING, plain, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
class Bayesian(Net):
    def on_train_start(self):
        data = self.trainer.train_dataloader
        own = torch.tensor(float(sum(len(batch[0]) for batch in data)))
        total = len(data.dataset) if CONTROL else self.trainer.strategy.reduce(own, reduce_op="sum")
        self.samples = float(total)
    def training_step(self, batch, index):
        return self.loss(batch) + 10 * self.head.weight.square().sum() / self.samples

module, trainer = Bayesian(), make_trainer(max_epochs=2, logger=False, enable_checkpointing=False)
trainer.fit(module, loader(40, same=True))
if trainer.is_global_zero:
    say("final", samples=module.samples, weights=round(size(module.parameters()), 3))
"""
)

expected, found = plain("plain", SCRIPT).final(), spareline("ours", SCRIPT).final()
verdict([f"the run ends with {found}, and DDP with {expected}"] * (found != expected))
