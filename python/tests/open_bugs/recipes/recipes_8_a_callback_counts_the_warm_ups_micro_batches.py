"""Lightning with accumulation: a callback's saved count includes passes that were thrown away. No fault.

Promise: docs/TRAINERS.md: a hook in the pass may change nothing, and "a hook that changes more than its
    place allows is refused when it first does so".
Trigger: a callback with a `state_dict` counts samples in `on_train_batch_end`, and stops at a budget,
    with accumulate_grad_batches=5. --control: it counts a whole step's at the last micro-batch.
Expected: it stops after step 4, as under DDP, or is refused.
Got: status 0 after step 2. The warm-up passes have counted, as would any that is redone or verified.
Cause: integrations/lightning/loop.py: `_NothingToObserve` leaves the callbacks as the pass has left them.
"""

from recipes_lab import LIGHTNING, SHAPE, Lab, verdict

SCRIPT = """
class Budget(L.Callback):
    samples = 0
    def on_train_batch_end(self, trainer, net, outputs, batch, index):
        if not CONTROL:
            self.samples += len(batch[0])
        if index % 5 == 4:
            self.samples += 5 * len(batch[0]) * CONTROL
            trainer.should_stop = self.samples >= 80
    def state_dict(self): return {"samples": self.samples}
    def load_state_dict(self, saved): self.samples = saved["samples"]

trainer = fit(Net(), budget := Budget(), accumulate_grad_batches=5)
final(steps=trainer.global_step, samples=budget.samples)
"""

with Lab(LIGHTNING + SCRIPT) as lab:
    if lab.run(*SHAPE) != 0:
        if any("BadInputError" in it and "samples" in it for it in lab.errors()):
            verdict(None)
        lab.no_setup("the run failed")
    found = lab.final()
    verdict(found != {"steps": 4, "samples": 80} and f"{found}, and not 4 steps of 20 samples")
