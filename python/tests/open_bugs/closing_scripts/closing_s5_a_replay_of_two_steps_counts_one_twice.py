"""A callback's saved count of passes is one too large after a restore that recomputes two steps.

Promise: TRAINERS.md, "What a hook in the pass counts with `+=`, in an attribute of its callback, is
taken back if that pass is thrown away", and the callback's state passes on through the records.
Cause: `Tallies.adding_to_loaded` (integrations/tallies.py) tells by `now is before` whether
`catch_up` has loaded a count. The first replayed step loads 12. The second counts 13, and loads 12
again, which for an integer up to 256 is the very same object. So the 13 is put back.

It takes a replay with passes, as with `--stored-sums off`. `--control` replays three steps.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import HF, spareline, verdict

SCRIPT = (
    HF
    + """
from transformers.trainer_callback import ExportableState

class Count(TrainerCallback, ExportableState):
    def __init__(self):
        self.passes = 0
    def on_step_begin(self, args, state, control, **_):
        if state.global_step == 12 + CONTROL and not os.path.exists("resumed"):
            say("waiting")
            time.sleep(100)
        self.passes += 1
    def state(self):
        return {"args": {}, "attributes": {"passes": self.passes}}

count = Count()
Trainer(llama(), arguments(max_steps=20), train_dataset=Text(200), callbacks=[count]).train()
say("final", passes=count.passes)
"""
)

FLAGS = "--checkpoint-every", "10", "--stored-sums", "off"

job = spareline("ours", SCRIPT, *FLAGS)
job.until(lambda: len(job.said("waiting")) == 2)
time.sleep(2)
job.end()
(job.dir / "resumed").touch()
passes = spareline("ours", SCRIPT, *FLAGS).final()["passes"]
verdict([f"the callback has counted {passes} passes in 20 steps"] * (passes != 20))
