"""Lightning: a metric that validation_step updates but does not log sees only one group's batches. No fault.

Promise: D103. docs/TRAINERS.md, "the groups share an evaluation where that leaves its result the same".
Trigger: validation_step logs the loss and updates a torchmetrics ConfusionMatrix, which cannot be logged.
    The script reads it after fit(). --control: an empty on_validation_end, with which nothing is shared.
Expected: the matrix counts all 80 samples, as under DDP.
Got: it counts 40, or only the first batch if the other group has taken both shares.
"""

import trainers_lab as lab

SCRIPT = (
    lab.LIGHTNING
    + """
from torchmetrics.classification import MulticlassConfusionMatrix

class Model(Net):
    def __init__(self):
        super().__init__()
        self.confusion = MulticlassConfusionMatrix(8)
    def on_train_epoch_start(self):
        self.confusion.reset()
    def validation_step(self, batch, index):
        self.log("val_loss", self.loss(batch), sync_dist=True)
        self.confusion.update(self.body(batch[0]), batch[0].argmax(1))
    if CONTROL:
        def on_validation_end(self):
            pass

model = Model()
make_trainer(max_epochs=2, logger=False).fit(model, loader(80), loader(80))
say("final", samples=int(model.confusion.compute().sum()))
"""
)

plain, ours = lab.plain("plain", SCRIPT), lab.spareline("ours", SCRIPT)
expected, got = plain.final(), ours.succeeds().final()
lab.verdict(
    [] if got == expected else [f"the confusion matrix has {got}, and under DDP {expected}"]
)
