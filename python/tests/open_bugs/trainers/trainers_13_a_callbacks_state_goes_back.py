"""Hugging Face: after Ctrl-C or one kill, a callback's saved state goes back to the latest log, and the run does not.

Promise: D107. docs/HUGGINGFACE.md, "a callback's state is saved if it has state_dict and load_state_dict", and
    "a resume always restores" it.
Trigger: a callback with both methods counts its budget of 40 steps in on_step_end, and then sets
    should_training_stop. logging_steps has its default of 500. At step 25 there is (a) Ctrl-C and the same command,
    or (b) a kill of the main worker. --control: neither.
Expected: the run stops at step 40.
Got: the count goes back to 1, so the run trains on to about step 65, and exits 0. In (b) the surviving group had
    the right count, and replaces it with the old one.
"""

import trainers_lab as lab

SCRIPT = (
    lab.HF
    + """
class Budget(TrainerCallback):
    used = 0
    def on_step_end(self, args, state, control, **_):
        self.used += 1
        control.should_training_stop |= self.used >= 40
    def state_dict(self):
        return {"used": self.used}
    def load_state_dict(self, saved):
        self.used = saved["used"]

args = arguments(max_steps=120, logging_steps=500)
say("final", step=Trainer(llama(), args, train_dataset=Text(8000), callbacks=[Budget(), Pace(0.05)]).train().global_step)
"""
)

stopped = lab.spareline("stopped", SCRIPT)
if not lab.CONTROL:
    stopped.at_step(25)
    stopped.ctrl_c()
    if stopped.wait() != 130:
        lab.no_setup("Ctrl-C did not stop the run", stopped)
    stopped = lab.spareline("stopped", SCRIPT)
killed = lab.spareline("killed", SCRIPT)
if not lab.CONTROL:
    killed.kill_main(25)
ends = {
    "Ctrl-C and a resume": stopped.succeeds().final()["step"],
    "one kill": killed.succeeds().final()["step"],
}
lab.verdict(
    [
        f"after {name} the run stopped at step {step}, not 40"
        for name, step in ends.items()
        if step != 40
    ]
)
