"""Lightning: a sum that a hook after the commit logs with sync_dist=True is not DDP's. No fault.

Promise: D111. docs/LIGHTNING.md, "with sync_dist=True its mean or sum covers all groups".
Trigger: on_train_batch_end counts the one marked sample of the epoch. --control: training_step does.
Expected: 1, as under DDP.
Got: 0 or 2, which is the main group's count times the number of groups.
"""

import trainers_lab as lab

SCRIPT = (
    lab.LIGHTNING
    + """
class Counts(Net):
    def count(self, batch):
        self.log("marked", float((batch[2] == 0).sum()), reduce_fx="sum", on_step=False, on_epoch=True, sync_dist=True)
    def training_step(self, batch, index):
        if CONTROL:
            self.count(batch)
        return self.loss(batch)
    def on_train_batch_end(self, outputs, batch, index):
        if not CONTROL:
            self.count(batch)

data = DataLoader(TensorDataset(*loader(80).dataset.tensors, torch.arange(80)), batch_size=4, shuffle=True)
trainer = make_trainer(max_epochs=1, logger=False)
trainer.fit(Counts(), data)
say("final", marked=trainer.callback_metrics["marked"])
"""
)

marked = lab.spareline("ours", SCRIPT).succeeds().final()["marked"]
lab.verdict([] if marked == 1 else [f"the sum is {marked}, and under DDP 1"])
