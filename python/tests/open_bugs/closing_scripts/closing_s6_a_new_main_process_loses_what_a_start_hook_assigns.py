"""After a kill, a Hugging Face callback's argument loses what its `on_train_begin` makes of it.

Promise: TRAINERS.md, the hooks for the start of training "are called a second time there, so that
they can open their logs".
Cause: `_Exported.state_dict` (integrations/huggingface/loop.py) counts each plain value under
`args` as state if any method assigns that name. In a process that is not the main one, `path` is
still a string. `Loop._elect` saves that, repeats the hook, and loads the string over the `Path`.
It began with the saving of those arguments.

`--control` kills no process.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import CONTROL, HF, spareline, verdict

SCRIPT = (
    HF
    + """
from pathlib import Path
from transformers.trainer_callback import ExportableState

class Events(TrainerCallback, ExportableState):
    def __init__(self, path="events.txt"):
        self.path = path
    def on_train_begin(self, args, state, control, **_):
        if state.is_world_process_zero:
            self.path = Path(self.path).absolute()
    def on_log(self, args, state, control, logs, **_):
        if state.is_world_process_zero:
            with self.path.open("a") as file:
                print(logs, file=file)
    def state(self):
        return {"args": {"path": str(self.path)}, "attributes": {}}

callbacks = [Events(), Pace(0.2)]
Trainer(llama(), arguments(max_steps=20), train_dataset=Text(200), callbacks=callbacks).train()
say("final")
"""
)


def errors():
    return [it for it in job.output.splitlines() if "AttributeError: 'str'" in it]


job = spareline("ours", SCRIPT)
if not CONTROL:
    job.kill_main(3)
job.until(lambda: errors() or job.said("final"))
verdict([f"the new main process raises {it}" for it in errors()[:1]])
