"""Lightning: self.log(sync_dist=True) gives wrong numbers where DDP gives the right ones. No fault.

Promise: D111. docs/LIGHTNING.md, "with sync_dist=True its mean or sum covers all groups". D109.
Trigger: values over an epoch (on_step=False, on_epoch=True, sync_dist=True).
    "rare" is always 100, and is logged only for batches that have a rare sample. "per_token" has a batch_size
    that differs between batches. "samples" is a sum that on_train_batch_end logs, and "epoch_samples" one that
    on_train_epoch_end logs. --control: every batch logs the same names, with one batch_size, in training_step.
Expected: the values of DDP, which do not depend on the order of the samples.
Got: "rare" is 50, "per_token" is five times too large, and the sums are half of what they should be.
"""

import csv
import math

import trainers_lab as lab

SCRIPT = (
    lab.LIGHTNING
    + """
EPOCH = dict(on_step=False, on_epoch=True, sync_dist=True)

class Rare(Net):
    def training_step(self, batch, index):
        loss, ids = self.loss(batch), batch[2]
        self.log("train_loss", loss, **EPOCH)
        if CONTROL or (ids % 8 == 0).any():
            self.log("rare", 100.0, **EPOCH)
        return loss

class Counts(Net):
    def training_step(self, batch, index):
        ids = batch[2]
        tokens = torch.ones(len(ids)) if CONTROL else 1.0 + 49 * (ids % 8 == 0)
        self.log("per_token", (tokens * (ids % 8)).sum() / tokens.sum(), batch_size=int(tokens.sum()), **EPOCH)
        if CONTROL:
            self.log("samples", 4.0, reduce_fx="sum", **EPOCH)
        return self.loss(batch)
    def on_train_batch_end(self, *_):
        if not CONTROL:
            self.log("samples", 4.0, reduce_fx="sum", **EPOCH)
    def on_train_epoch_end(self):
        if not CONTROL:
            self.log("epoch_samples", 40.0, reduce_fx="sum", sync_dist=True)

data = DataLoader(TensorDataset(*loader(80).dataset.tensors, torch.arange(80)), batch_size=4, shuffle=True)
trainer = make_trainer(max_epochs=3, logger=CSVLogger("out"))
trainer.fit(globals()[sys.argv[1]](), data)
if trainer.is_global_zero:
    say("final", steps=trainer.global_step)
"""
)


def results(job):
    final = job.final()
    row = next(csv.DictReader(next((job.dir / "out").rglob("metrics.csv")).open()))
    return final | {
        key: float(row[key])
        for key in ("rare", "per_token", "samples", "epoch_samples")
        if key in row
    }


bugs = []
for name in "Rare", "Counts":
    plain, ours = (
        lab.plain(f"plain{name}", SCRIPT, args=[name]),
        lab.spareline(name, SCRIPT, args=[name]),
    )
    expected, got = results(plain), results(ours.succeeds())
    print(f"DDP:       {expected}\nSpareline: {got}")
    bugs += [
        f"{key} is {got[key]}, and under DDP {value}"
        for key, value in expected.items()
        if not math.isclose(value, got[key], rel_tol=1e-4)
    ]
lab.verdict(bugs)
