"""A Lightning hook that reads the training loader and sums nothing is refused, if there is validation.

Promise: TRAINERS.md, "A hook that goes through the trainer's training loader gets one rank's share".
Cause: `_Strategy.reduce` (integrations/lightning/strategy.py) refuses each sum between that read and the
first step. Lightning itself sums a validation loader's length, in `has_len_all_ranks`. It began with
that refusal.
The control has no validation loader. `--late` reads in `on_train_start`, after that sum.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import LIGHTNING, no_setup, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
class Checking(Net):
    def check(self):
        assert all(it[0].isfinite().all() for it in self.trainer.train_dataloader)
    def configure_optimizers(self):
        print("steps:", self.trainer.estimated_stepping_batches)
        if "--late" not in sys.argv:
            self.check()
        return super().configure_optimizers()
    def on_train_start(self):
        self.check()

make_trainer(max_epochs=1).fit(Checking(), loader(40), None if CONTROL else loader(16))
"""
)

job = spareline("ours", SCRIPT, args=sys.argv[1:])
status, refusals = job.wait(), [it for it in job.output.splitlines() if "covers one group" in it]
if status != 0 and not refusals:
    no_setup(f"the job ended with {status}", job)
verdict([f"the job exits {status}: {it}" for it in refusals[:1]])
