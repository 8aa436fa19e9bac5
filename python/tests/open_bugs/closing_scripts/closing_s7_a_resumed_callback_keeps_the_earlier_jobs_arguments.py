"""A resumed Hugging Face run gives a callback the earlier job's arguments, without an error.

Promise: HUGGINGFACE.md, "change one line". The plain trainer calls `on_train_begin` after it has
loaded a checkpoint, and by default keeps the callbacks that the script has built.
Cause: `_Exported.state_dict` (integrations/huggingface/loop.py) counts an argument as state if any
method assigns an attribute of that name. That includes `on_train_begin`, whose new value the
records then overwrite, and an assignment to another object, such as `state.logging_steps`.
It began with the saving of those arguments.

`--control` starts the first job with the second one's values.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import HF, spareline, verdict

SCRIPT = (
    HF
    + """
from transformers.trainer_callback import ExportableState

class Plan(TrainerCallback, ExportableState):
    def __init__(self, logging_steps, total=None):
        self.logging_steps, self.total = logging_steps, total
    def on_train_begin(self, args, state, control, **_):
        self.total = state.max_steps
        state.logging_steps = self.logging_steps
    def state(self):
        return {"args": vars(self).copy(), "attributes": {}}

steps, interval = (30, 2) if CONTROL or os.path.exists("resumed") else (25, 5)
plan, given = Plan(interval), arguments(max_steps=steps, lr_scheduler_type="constant")
Trainer(llama(), given, train_dataset=Text(400), callbacks=[plan, Pace(0.2)]).train()
say("final", **vars(plan))
"""
)

job = spareline("ours", SCRIPT)
job.at_step(6)
job.ctrl_c()
job.wait()
(job.dir / "resumed").touch()
found, expected = spareline("ours", SCRIPT).final(), {"logging_steps": 2, "total": 30}
verdict([f"the callback has {found} in place of {expected}"] * (found != expected))
