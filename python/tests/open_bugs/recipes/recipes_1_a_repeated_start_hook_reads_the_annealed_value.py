"""Lightning: after one kill of the main process, the run trains with another coefficient and exits 0.

Promise: B20, and docs/DATA.md: with a constant global batch, faults change no bit.
Trigger: a callback notes a module's initial value in `on_train_start`, and anneals from it in
    `on_train_epoch_start`. The main process is killed in the second epoch. --control: the callback
    has the initial value from its constructor.
Expected: the last epoch has the penalty 0.25.
Got: 0.125, and other weights. If the killed worker is back before the end, the two disagree.
Cause: `Loop._repeat_start_hooks` calls the hook again on the present model, and undoes only what it
    does to the model. Hugging Face's `Loop._repeat` does the same with `on_train_begin`.
"""

from recipes_lab import LIGHTNING, SHAPE, Lab, verdict

SCRIPT = """
class Anneal(L.Callback):
    initial = 1.0
    def on_train_start(self, trainer, net):
        if not CONTROL:
            self.initial = net.penalty
    def on_train_epoch_start(self, trainer, net):
        net.penalty = self.initial * 0.5 ** trainer.current_epoch

fit(net := Net(), Anneal())
final(penalty=net.penalty)
"""

with Lab(LIGHTNING + SCRIPT) as lab:
    status = lab.run(*SHAPE, KILL=14)
    if not (lab.dir / "killed").exists():
        lab.no_setup("no process was killed")
    if status != 0:
        verdict(f"the run has the status {status}: {lab.tail(3)}")
    penalty = lab.final()["penalty"]
    verdict(penalty != 0.25 and f"the last epoch has trained with the penalty {penalty}, not 0.25")
