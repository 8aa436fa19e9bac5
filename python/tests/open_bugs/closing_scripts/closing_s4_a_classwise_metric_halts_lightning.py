"""A Lightning module with torchmetrics' `ClasswiseWrapper` fails without any fault.

Promise: LIGHTNING.md, "Change two lines of your script".
Cause: `Tallies.begin_pass` (integrations/tallies.py) notes the names in each metric's
`metric_state`. The wrapper answers with the states of its inner metric, by `__getattr__`. `_value`
looks only in `vars`, and finds `_MISSING`. After the warm-up `take_back` assigns that object, and
the wrapper's `__setattr__` passes it on to the inner metric. Its next update raises a TypeError.
It began with the counts that are taken back.

Variants: `--in-training` updates the metric in `training_step`, and not only in the validation.
`--control` uses the inner metric without the wrapper.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import LIGHTNING, no_setup, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
from torchmetrics.classification import MulticlassAccuracy
from torchmetrics.wrappers import ClasswiseWrapper

class Classifier(Net):
    def __init__(self):
        super().__init__()
        accuracy = MulticlassAccuracy(3, average=None)
        self.accuracy = accuracy if CONTROL else ClasswiseWrapper(accuracy)
    def score(self):
        self.accuracy.update(torch.tensor([0, 1, 2, 2]), torch.tensor([0, 1, 2, 1]))
    def training_step(self, batch, index):
        if "--in-training" in sys.argv:
            self.score()
        return self.loss(batch)
    def validation_step(self, batch, index):
        self.score()
    def on_validation_epoch_end(self):
        self.accuracy.compute()
        self.accuracy.reset()

make_trainer(max_epochs=2, logger=False).fit(Classifier(), loader(24), loader(8))
say("final")
"""
)


def errors():
    return [it for it in job.output.splitlines() if "TypeError:" in it]


job = spareline("ours", SCRIPT, args=[it for it in sys.argv if it == "--in-training"])
job.until(lambda: errors() or job.said("final"))
if errors() and "'object'" not in errors()[0]:
    no_setup("the script has raised another error", job)
verdict([f"a sound script raises {it}" for it in errors()[:1]])
