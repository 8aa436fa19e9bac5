"""A mean that a Hugging Face trainer logs from its own sum and count is too large, without a fault.

Promise: HUGGINGFACE.md, "change one line", and TRAINERS.md on what a pass counts.
Cause: `Tallies` (integrations/tallies.py) takes back only attributes that are advanced by
`self.name += ...`. A sum in a dict (`self.sums[key] += ...`) keeps the warm-up and every other pass
that is thrown away, and its count loses them. Before counts were taken back, both had those passes,
and the mean was right.

By the code, the same holds for `self.total = self.total + x`, a NumPy array and a list of values.
`--control` keeps the sum in an attribute of its own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import HF, plain, spareline, verdict

SCRIPT = (
    HF
    + """
class Logging(Trainer):
    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.sums, self.total, self.count = {"aux": 0.0}, 0.0, 0
    def compute_loss(self, model, inputs, **options):
        loss = super().compute_loss(model, inputs, **options)
        if CONTROL:
            self.total += 1.0
        else:
            self.sums["aux"] += 1.0
        self.count += 1
        return loss
    def log(self, logs, *args, **kwargs):
        if "loss" in logs:
            logs["aux"] = (self.total if CONTROL else self.sums["aux"]) / self.count
            self.sums, self.total, self.count = {"aux": 0.0}, 0.0, 0
        super().log(logs, *args, **kwargs)

trainer = Logging(llama(), arguments(max_steps=10), train_dataset=Text(200))
trainer.train()
say("final", means=[it["aux"] for it in trainer.state.log_history if "aux" in it])
"""
)

expected = plain("plain", SCRIPT, ranks=1).final()["means"]
found = spareline("ours", SCRIPT).final()["means"]
verdict([f"the means of ones are {found}, and {expected} in plain"] * (found != expected))
