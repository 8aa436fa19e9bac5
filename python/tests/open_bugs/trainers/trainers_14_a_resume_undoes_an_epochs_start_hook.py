"""Both trainers: a resume undoes what a callback's epoch-start hook did to its state, so the weights are wrong.

Promise: D96 (starting again resumes the run), D99 (a late worker runs the epoch-start hooks that it missed),
    D107 (a resume restores a callback's state), D100 (or else the hook is refused).
Trigger: a callback with state_dict halves its temperature at each epoch's start, and sets it on the model.
    (a) Hugging Face: Ctrl-C in the second epoch, and the same command.
    (b) Lightning: a run of two epochs is extended to four, as its users do.
    --control: the runs are not interrupted.
Expected: the temperatures and the weights of the plain trainer. All samples are equal, so their order cannot matter.
Got: one halving is lost, so all later epochs train with twice the temperature. The jobs exit 0.
"""

import math

import trainers_lab as lab

STATE = """
class Annealing:
    value = 8.0
    def state_dict(self):
        return {"value": self.value}
    def load_state_dict(self, saved):
        self.value = saved["value"]
"""
HF = (
    lab.HF
    + STATE
    + """
class Anneal(Annealing, TrainerCallback):
    def on_epoch_begin(self, args, state, control, model, **_):
        self.value /= 2
        model.lm_head.temperature = self.value

class Head(torch.nn.Linear):
    def forward(self, x):
        return super().forward(x) / self.temperature

model = llama()
model.lm_head = Head(16, 32, bias=False)
args = arguments(num_train_epochs=4, logging_strategy="epoch")
Trainer(model, args, train_dataset=Text(80, same=True), callbacks=[Anneal(), Pace(0.3 * SPARELINE)]).train()
say("final", temperature=model.lm_head.temperature, size=size(model.parameters()))
"""
)
LIGHTNING = (
    lab.LIGHTNING
    + STATE
    + """
class Anneal(Annealing, L.Callback):
    def on_train_epoch_start(self, trainer, module):
        self.value /= 2
        module.temperature = self.value

class Model(Net):
    def loss(self, batch):
        return (self.head(self.body(batch[0]).tanh()) / self.temperature - batch[1]).square().mean()

model = Model()
model.temperature = 8.0
make_trainer(max_epochs=int(sys.argv[1]), callbacks=[Anneal()], logger=False).fit(model, loader(80, same=True))
say("final", temperature=model.temperature, size=size(model.parameters()))
"""
)

hf, lightning = (
    lab.spareline("hf", HF),
    lab.spareline("lightning", LIGHTNING, args=["4" if lab.CONTROL else "2"]),
)
if not lab.CONTROL:
    hf.at_step(13)
    hf.ctrl_c()
    if hf.wait() != 130:
        lab.no_setup("Ctrl-C did not stop the run", hf)
    lightning.succeeds()
    hf, lightning = lab.spareline("hf", HF), lab.spareline("lightning", LIGHTNING, args=["4"])
pairs = {
    "Hugging Face": (lab.plain("plain-hf", HF), hf),
    "Lightning": (lab.plain("plain", LIGHTNING, args=["4"]), lightning),
}
bugs = []
for name, (plain, ours) in pairs.items():
    expected, got = plain.final(), ours.succeeds().final()
    if not math.isclose(expected["size"], got["size"], rel_tol=1e-4):
        bugs.append(f"{name} ended with {got}, and under DDP with {expected}")
lab.verdict(bugs)
