"""Both trainers: unfreezing a backbone at the start of an epoch halts the run at that epoch. No fault.

Promise: D99. docs/TRAINERS.md: a hook at the start of an epoch may change "numbers and flags on the model's
    modules, and requires_grad". The refusal of BaseFinetuning advises just that.
Trigger: (a) Hugging Face: on_epoch_begin calls backbone.requires_grad_(state.epoch >= 2), and nothing else
    freezes. (b) Lightning: the backbone is frozen in __init__, the optimizer has all parameters, and
    on_train_epoch_start unfreezes it in epoch 2. --control: the hooks freeze in epoch 2 instead.
Expected: the runs finish, as on the plain trainers. Or a refusal before step 1.
Got: 20 steps commit. Then the run halts, with a hint about a `Run` that such a script never builds.
"""

import trainers_lab as lab

HF = (
    lab.HF
    + """
class Unfreeze(TrainerCallback):
    def on_epoch_begin(self, args, state, control, model, **_):
        model.model.requires_grad_((state.epoch >= 2) != CONTROL)

Trainer(llama(), arguments(num_train_epochs=3), train_dataset=Text(80), callbacks=[Unfreeze(), Pace()]).train()
say("final")
"""
)
LIGHTNING = (
    lab.LIGHTNING
    + """
class Model(Net):
    def __init__(self):
        super().__init__()
        self.body.requires_grad_(CONTROL)
    def on_train_epoch_start(self):
        if self.current_epoch == 2:
            self.body.requires_grad_(not CONTROL)

make_trainer(max_epochs=3, callbacks=[Pace()], logger=False).fit(Model(), loader(80))
say("final")
"""
)

bugs = []
for name, script in {"Hugging Face": HF, "Lightning": LIGHTNING}.items():
    plain, job = lab.plain(f"plain-{name[0]}", script, ranks=1), lab.spareline(name[0], script)
    plain.final()
    if why := job.halt_or_success():
        bugs.append(f"{name}, after step {job.said('step')[-1]['step']}: {why}")
lab.verdict(bugs)
