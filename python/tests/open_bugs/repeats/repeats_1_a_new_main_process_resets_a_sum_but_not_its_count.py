"""A callback's mean is wrong in a new main process: its sum starts anew, and its count goes on.

Promise: TRAINERS.md, "A callback keeps the numbers that it had, and its tensors".
Trigger: the main process is killed. --control: it is not.
Cause: `repeats._keeping_numbers` keeps a count that has moved, but no tensor that the hook replaces
by a number, and none at all if the hook asks for the rank.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import CONTROL, LIGHTNING, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
class Mean(L.Callback):
    def on_train_start(self, trainer, module):
        self.total, self.count = 0, 0
    def on_train_batch_end(self, trainer, module, outputs, *_):
        self.total += torch.ones(())
        self.count += 1

class LoggedMean(Mean):
    def on_train_start(self, trainer, module):
        self.total, self.count = torch.zeros(()), 0
        if trainer.is_global_zero:
            self.file = open("log.txt", "a")

means = [Mean(), LoggedMean()]
trainer = make_trainer(max_steps=40, logger=False, callbacks=[*means, Pace(0.1)])
trainer.fit(Net(), loader(400))
say("final", means=[it.total / it.count for it in means])
"""
)

job = spareline("ours", SCRIPT)
if not CONTROL:
    job.kill_main(25)
means = job.succeeds().final()["means"]
verdict([] if means == [1, 1] else [f"the means of ones are {means}"])
