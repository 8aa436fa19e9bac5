"""Lightning: a run cannot resume, or outlive one kill, once a step has undone an epoch's freezing.

Promise: B7, B12. docs/TRAINERS.md lets a hook at an epoch's start set `requires_grad`, and
    docs/PYTORCH.md lets a pass do so: "A change before `run.step` reaches all workers at the commit."
Trigger: the second epoch begins with a frozen body, which its third step unfreezes. Then a stop and
    the same command. --control: the body stays frozen.
Expected: the run finishes.
Got: it halts, since "the new processes got different gradients". After one kill with min_groups = 2,
    the groups disagree about the step without end.
Cause: integrations/epochs.py: a late call of the hook overwrites the modes that the state has just
    loaded. `_agree` leaves them out of its comparison, but nothing puts them back.
"""

from recipes_lab import LIGHTNING, verdict_on_a_resume

SCRIPT = """
class HeadFirst(Net):
    def on_train_epoch_start(self):
        if self.current_epoch == 1:
            self.body.requires_grad_(False)
    def training_step(self, batch, index):
        if self.global_step == 12 and not CONTROL:
            self.body.requires_grad_(True)
        return super().training_step(batch, index)

fit(HeadFirst())
"""

verdict_on_a_resume(LIGHTNING + SCRIPT)
