"""A script that handles one device, as Lightning documents it, reports a wrong accuracy.

Promise: a program that follows the manual keeps working. Lightning documents that `all_gather` adds
no dimension if `world_size` is 1.
Trigger: it removes that dimension only `if world_size > 1`. --control: it always reshapes.
Cause: `SparelineStrategy.all_gather` always adds one, but `trainer.world_size` is 1.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import LIGHTNING, plain, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
class Scored(Net):
    def validation_step(self, batch, index):
        scores, labels = self.all_gather((batch[0], batch[0].argmax(1)))
        if CONTROL:
            scores, labels = scores.reshape(-1, 4), labels.reshape(-1)
        elif self.trainer.world_size > 1:
            scores, labels = scores.flatten(0, 1), labels.flatten(0, 1)
        self.log("accuracy", (scores.argmax(1) == labels).float().mean(), sync_dist=True)

trainer = make_trainer(max_epochs=1, logger=False)
trainer.fit(Scored(), loader(32), loader(32))
say("final", accuracy=trainer.callback_metrics["accuracy"])
"""
)

theirs = plain("plain", SCRIPT, ranks=1).final()
ours = spareline("ours", SCRIPT).succeeds().final()
verdict([] if ours == theirs else [f"it reports {ours}, and the plain trainer {theirs}"])
