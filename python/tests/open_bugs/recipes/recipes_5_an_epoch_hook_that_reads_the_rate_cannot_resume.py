"""Lightning: a run whose epoch's start reads the learning rate halts at a resume, or after one kill.

Promise: B7, B12, and docs/TRAINERS.md: such a hook "finds the same inputs on every worker, also when it
    runs late", and "a late worker takes over a value that was computed from the weights".
Trigger: `on_train_epoch_start` ties a penalty to the rate. Then a stop inside the second epoch, and the
    same command. --list: it computes a list of numbers from the weights. --control: it computes one number from them.
Expected: the run finishes.
Got: it halts, for good. With --list, one kill makes two groups disagree about a step without end.
Cause: integrations/epochs.py: a late worker adopts the first one's values only if `_WeightReads` has seen
    a parameter, and `HookChecks.values` has no lists, tuples or tensors.
"""

import sys

from recipes_lab import CONTROL, LIGHTNING, verdict_on_a_resume

SCRIPT = """
class Scaled(Net):
    def on_train_epoch_start(self):
        self.scales = [1.0]
        {}
    def training_step(self, batch, index):
        return super().training_step(batch, index) * self.scales[0]

fit(Scaled())
"""
line = 'self.penalty = 30 * self.trainer.optimizers[0].param_groups[0]["lr"]'
if CONTROL:
    line = "self.penalty = float(self.body.weight.detach().norm())"
elif "--list" in sys.argv:
    line = "self.scales = [float(it.weight.detach().norm()) ** 4 for it in (self.body, self.head)]"

verdict_on_a_resume(LIGHTNING + SCRIPT.format(line))
