"""A callback's saved count of batches lacks one step for each new main process and each rewind.

Promise: TRAINERS.md, a callback's state passes on, and only a thrown-away pass is taken back.
Trigger: the main process is killed. --control: it is not.
Cause: `Records.catch_up` loads the previous step's records after the pass has counted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import CONTROL, LIGHTNING, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
class Count(L.Callback):
    batches = 0
    def on_train_batch_start(self, *_):
        self.batches += 1
    def state_dict(self):
        return {"batches": self.batches}
    def load_state_dict(self, saved):
        self.batches = saved["batches"]

count = Count()
make_trainer(max_steps=40, logger=False, callbacks=[count, Pace(0.1)]).fit(Net(), loader(400))
say("final", batches=count.batches)
"""
)

job = spareline("ours", SCRIPT)
if not CONTROL:
    job.kill_main(25)
batches = job.succeeds().final()["batches"]
verdict([] if batches == 40 else [f"it has counted {batches} of 40 batches"])
