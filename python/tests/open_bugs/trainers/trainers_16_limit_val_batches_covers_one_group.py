"""Lightning: limit_val_batches=N validates on N batches in all, where DDP takes N on each rank. No fault.

Promise: D109, D110. docs/LIGHTNING.md lists "the other limit_*" as usual, and each group is one DDP rank.
Trigger: limit_val_batches=3, with two groups. --control: limit_val_batches=0.5.
Expected: the 24 samples and the val_loss of DDP. All training samples are equal, so the weights are the same.
Got: 12 samples, and another val_loss. With 48 groups it would be a 48th of the samples.
"""

import math

import trainers_lab as lab

SCRIPT = (
    lab.LIGHTNING
    + """
class Model(Net):
    def validation_step(self, batch, index):
        self.log("val_loss", self.loss(batch), sync_dist=True)
        self.log("samples", float(len(batch[0])), reduce_fx="sum", sync_dist=True)

trainer = make_trainer(max_epochs=1, limit_val_batches=0.5 if CONTROL else 3, logger=False)
trainer.fit(Model(), loader(80, same=True), loader(80))
say("final", val_loss=trainer.callback_metrics["val_loss"], samples=trainer.callback_metrics["samples"])
"""
)

plain, ours = lab.plain("plain", SCRIPT), lab.spareline("ours", SCRIPT)
expected, got = plain.final(), ours.succeeds().final()
lab.verdict(
    [
        f"{key} is {got[key]}, and under DDP {value}"
        for key, value in expected.items()
        if not math.isclose(value, got[key], rel_tol=1e-4)
    ]
)
