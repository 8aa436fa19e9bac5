"""Lightning: one kill of the main process halts a run whose start hook scales a loss's weight in a dict.

Promise: B7, and docs/TRAINERS.md: what the second call of a start hook "changes in the model is undone".
Trigger: a callback's `on_train_start` has `net.weights["main"] *= 0.5`, and the main process is killed.
    --control: the weight is a plain attribute.
Expected: the run finishes with the weight 0.5.
Got: status 3, since "the loop has changed the variable `weights` on this host only".
Cause: integrations/repeats.py: `undoing_changes` puts attributes back, but not what is in their lists and dicts.
"""

from recipes_lab import LIGHTNING, SHAPE, Lab, verdict

SCRIPT = """
class Weighted(Net):
    def training_step(self, batch, index):
        return super().training_step(batch, index) * self.weights["main"]

class Halve(L.Callback):
    def on_train_start(self, trainer, net):
        if CONTROL:
            net.penalty *= 0.5
        else:
            net.weights["main"] *= 0.5

net = Weighted()
net.weights = {"main": 1.0}
fit(net, Halve())
final(weight=net.weights["main"] * net.penalty)
"""

with Lab(LIGHTNING + SCRIPT) as lab:
    status = lab.run(*SHAPE, KILL=14)
    if not (lab.dir / "killed").exists():
        lab.no_setup("no process was killed")
    is_sound = status == 0 and lab.final() == {"weight": 0.5}
    verdict(not is_sound and f"the status is {status}, with {lab.final()}: {lab.errors()[:1]}")
