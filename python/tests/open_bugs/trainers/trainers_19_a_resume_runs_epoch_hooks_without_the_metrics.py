"""Lightning: after a resume, on_train_epoch_start runs again without the metrics, so the weights are wrong.

Promise: D96 (starting again resumes the run), D99 (a late worker runs the epoch-start hooks that it missed),
    D110 (callback_metrics has the validation's results everywhere).
Trigger: on_train_epoch_start switches a penalty on once callback_metrics has a low val_loss. Ctrl-C in the third
    epoch, and the same command. --control: no Ctrl-C.
Expected: the weights of DDP. All training samples are equal, so their order cannot matter.
Got: the rest of that epoch trains without the penalty. The job exits 0.
"""

import math

import trainers_lab as lab

SCRIPT = (
    lab.LIGHTNING
    + """
class Model(Net):
    def __init__(self):
        super().__init__()
        self.penalty = 0.0
    def on_train_epoch_start(self):
        if self.trainer.callback_metrics.get("val_loss", 99.0) < 50:
            self.penalty = 0.1
    def training_step(self, batch, index):
        return self.loss(batch) + self.penalty * self.body.weight.square().sum()
    def on_train_batch_end(self, *_):
        say("penalty", step=self.global_step, value=self.penalty)

model = Model()
make_trainer(max_epochs=4, callbacks=[Pace(0.2 * SPARELINE)], logger=False).fit(model, loader(80, same=True), loader(40))
say("final", size=size(model.parameters()))
"""
)

ours = lab.spareline("ours", SCRIPT)
if not lab.CONTROL:
    ours.at_step(22)
    ours.ctrl_c()
    if ours.wait() != 130:
        lab.no_setup("Ctrl-C did not stop the run", ours)
    ours = lab.spareline("ours", SCRIPT)
expected = lab.plain("plain", SCRIPT).final()
if why := ours.halt_or_success():
    lab.verdict([f"the run cannot be resumed: {why}"])
got, off = (
    ours.final(),
    sorted({it["step"] for it in ours.said("penalty") if it["step"] > 10 and not it["value"]}),
)
lab.verdict(
    []
    if math.isclose(expected["size"], got["size"], rel_tol=1e-4)
    else [f"steps {off} had no penalty; the weights are {got}, and under DDP {expected}"]
)
