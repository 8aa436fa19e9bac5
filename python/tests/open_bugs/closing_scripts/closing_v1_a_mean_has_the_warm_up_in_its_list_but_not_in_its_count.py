"""A mean from a list of values and a dict of counts is too large, without a fault.

Promise: HUGGINGFACE.md, "change one line".
Cause: `Tallies` (integrations/tallies.py) takes back a count in a dict, but not what a hook appends
to a list. While neither went back, the two agreed and the mean was right.

By the code, the same holds for a sum in a nested dict, in a meter object, or in a container that the
hook reaches through a local variable. `--control` divides by the list's length.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import HF, spareline, verdict

SCRIPT = (
    HF
    + """
from collections import Counter, defaultdict

class Logging(Trainer):
    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.values, self.counts = defaultdict(list), Counter()
    def compute_loss(self, model, inputs, **options):
        self.values["aux"].append(1.0)
        self.counts["aux"] += 1
        return super().compute_loss(model, inputs, **options)
    def log(self, logs, *args, **kwargs):
        if "loss" in logs:
            values = self.values.pop("aux")
            logs["aux"] = sum(values) / (len(values) if CONTROL else self.counts["aux"])
            self.counts.clear()
        super().log(logs, *args, **kwargs)

trainer = Logging(llama(), arguments(max_steps=10), train_dataset=Text(200))
trainer.train()
say("final", means=[it["aux"] for it in trainer.state.log_history if "aux" in it])
"""
)

found = spareline("ours", SCRIPT, groups=1).final()["means"]
verdict([f"the means of ones are {found}"] * (found != [1, 1]))
