"""Lightning: after a resume, a coefficient that commits have decayed is back at its epoch's first value.

Promise: B20, and docs/TRAINERS.md: what an `@at_commit` hook changes is part of the run's state.
Trigger: `on_train_epoch_start` resets a penalty, which an `@at_commit` hook decays in each step, as in cyclical
    annealing. Then a stop inside the second epoch, and the same command. --control: both hooks are `@at_commit`.
Expected: step n has the penalty 0.99 ** ((n - 1) % 10).
Got: status 0, but the rest of that epoch begins at 1 again, and the weights differ.
Cause: integrations/epochs.py: the late call overwrites attributes that the state has just loaded.
"""

import math

from recipes_lab import LIGHTNING, SHAPE, Lab, verdict

SCRIPT = """
class Cyclic(Net):
    def on_train_epoch_start(self):
        self.penalty = 1.0
    if CONTROL:
        on_train_epoch_start = at_commit(on_train_epoch_start)
    @at_commit
    def on_train_batch_end(self, *_):
        self.penalty *= 0.99
    def on_before_optimizer_step(self, _):
        note(update=self.global_step, penalty=self.penalty)

fit(Cyclic())
"""

with Lab(LIGHTNING + SCRIPT) as lab:
    if not 13 <= lab.stop_after(13, *SHAPE) < 20:
        lab.no_setup("the stop came too late")
    if (status := lab.run(*SHAPE)) != 0:
        verdict(f"the resumed run has the status {status}: {lab.tail(3)}")
    seen = {it["update"]: it["penalty"] for it in lab.notes() if "update" in it}
    wrong = [k + 1 for k, it in seen.items() if not math.isclose(it, 0.99 ** (k % 10))]
    verdict(wrong and f"the steps {wrong} have trained with another penalty")
