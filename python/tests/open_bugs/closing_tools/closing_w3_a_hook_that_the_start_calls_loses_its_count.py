"""A Hugging Face callback's count is not saved if `on_train_begin` also calls the hook that counts.

Promise: HUGGINGFACE.md, of an `ExportableState`'s `args`, "numbers and strings that it assigns later
are saved".
Cause: `_assigned_in_training` (integrations/huggingface/exported.py) leaves out each method that a
start hook names, even a hook that the trainer calls too. `_own_stores` also misses a store in a nested
function. Both were saved before those functions came.
In the control, all three callbacks count in a plain hook.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import HF, spareline, verdict

SCRIPT = (
    HF
    + """
from transformers.trainer_callback import ExportableState

class Counting(TrainerCallback, ExportableState):
    def __init__(self, seen=0):
        self.seen = seen
    def state(self):
        return {"args": {"seen": self.seen}, "attributes": {}}

class Plain(Counting):
    def on_step_end(self, args, state, control, is_first=False, **_):
        self.seen += not is_first

class Calling(Plain):
    def on_train_begin(self, args, state, control, **_):
        self.on_step_end(args, state, control, is_first=True)

class Nested(Counting):
    def on_step_end(self, args, state, control, **_):
        def count():
            self.seen += 1
        count()

counts = [Plain(), Plain() if CONTROL else Calling(), Plain() if CONTROL else Nested()]
callbacks = [*counts, Pace(0.2)]
Trainer(llama(), arguments(max_steps=20), train_dataset=Text(400), callbacks=callbacks).train()
say("final", seen=[it.seen for it in counts])
"""
)

job = spareline("ours", SCRIPT)
job.at_step(6)
job.ctrl_c()
job.wait()
seen = spareline("ours", SCRIPT).final()["seen"]
verdict([f"three callbacks have counted {seen} of 20 steps"] * (seen != [20] * 3))
