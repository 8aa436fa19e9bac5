"""Lightning: a hook that changes self.hparams is not refused, and a resume silently undoes the change.

Promise: D100. docs/TRAINERS.md, "a hook that changes more than its place allows is refused when it first does so".
Trigger: on_train_epoch_end raises self.hparams.penalty, which training_step reads. Ctrl-C in the third epoch, and
    the same command. --control: the value is a plain attribute, which is refused.
Expected: a refusal at the end of the first epoch, or the weights of an unbroken run.
Got: no refusal. After the resume the penalty begins at 0 again, and the job exits 0.
"""

import math

import trainers_lab as lab

SCRIPT = (
    lab.LIGHTNING
    + """
class Model(Net):
    def __init__(self, penalty=0.0):
        super().__init__()
        self.save_hyperparameters()
        self.hparams.penalty = penalty
    def training_step(self, batch, index):
        return self.loss(batch) + self.hparams.penalty * self.body.weight.square().sum()
    def on_train_epoch_end(self):
        self.hparams.penalty += 0.002

model = Model()
make_trainer(max_epochs=6, callbacks=[Pace(0.2 * SPARELINE)], logger=False).fit(model, loader(80, same=True))
say("final", penalty=model.hparams.penalty, size=size(model.parameters()))
""".replace(".hparams.", "." if lab.CONTROL else ".hparams.")
)

ours = lab.spareline("ours", SCRIPT)
ours.until(lambda: "has halted" in ours.output or any(it["step"] >= 22 for it in ours.said("step")))
if "has halted" in ours.output:
    print(ours.halt_or_success())
    lab.verdict([])
ours.ctrl_c()
if ours.wait() != 130:
    lab.no_setup("Ctrl-C did not stop the run", ours)
ours, expected = lab.spareline("ours", SCRIPT), lab.plain("plain", SCRIPT).final()
if why := ours.halt_or_success():
    lab.verdict([f"the hook was not refused, and the run cannot be resumed: {why}"])
got = ours.final()
lab.verdict(
    []
    if math.isclose(expected["size"], got["size"], rel_tol=1e-5)
    else [
        f"the hook was not refused; the run ended with {got}, and an unbroken one under DDP with {expected}"
    ]
)
