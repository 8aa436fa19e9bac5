"""Hugging Face: a value that on_evaluate decides reaches only the main group's model, unnoticed. No fault.

Promise: D104, one changed import is enough. D100, or else the hook is refused. Each hook stays within
    docs/TRAINERS.md: after the commit it changes "the callback's own state", and at an epoch's start "numbers and
    flags on the model's modules".
Trigger: a callback with state_dict doubles a temperature in on_evaluate while the loss is high, and sets it on the
    model in on_epoch_begin. --control: it doubles it in on_epoch_end, which all groups call.
Expected: the weights of DDP, where every rank gets on_evaluate. All training samples are equal.
Got: the groups train with different temperatures, and their gradients are averaged. The job exits 0.
"""

import math

import trainers_lab as lab

SCRIPT = (
    lab.HF
    + """
class Head(torch.nn.Linear):
    def forward(self, x):
        return super().forward(x) / self.temperature

class Adapt(TrainerCallback):
    def __init__(self):
        self.value = 1.0
    def on_evaluate(self, args, state, control, metrics, **_):
        if metrics["eval_loss"] > 1 and not CONTROL:
            self.value *= 2
    def on_epoch_end(self, *_, **__):
        if CONTROL:
            self.value *= 2
    def on_epoch_begin(self, args, state, control, model, **_):
        model.lm_head.temperature = self.value
        say("epoch", epoch=state.epoch, temperature=self.value)
    def state_dict(self):
        return {"value": self.value}
    def load_state_dict(self, saved):
        self.value = saved["value"]

model = llama()
model.lm_head = Head(16, 32, bias=False)
args = arguments(num_train_epochs=4, eval_strategy="epoch")
Trainer(model, args, train_dataset=Text(80, same=True), eval_dataset=Text(32), callbacks=[Adapt()]).train()
say("final", size=size(model.parameters()))
"""
)

plain, ours = lab.plain("plain", SCRIPT), lab.spareline("ours", SCRIPT)
expected = plain.final()
if why := ours.halt_or_success():
    print(why)
    lab.verdict([])
got, last = ours.final(), sorted(it["temperature"] for it in ours.said("epoch") if it["epoch"] == 3)
lab.verdict(
    []
    if math.isclose(expected["size"], got["size"], rel_tol=1e-4)
    else [
        f"the groups trained the last epoch with the temperatures {last}; the weights are {got}, and under DDP {expected}"
    ]
)
