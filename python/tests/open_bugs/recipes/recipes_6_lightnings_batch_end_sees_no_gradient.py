"""Lightning: `on_train_batch_end` finds every `grad` at None, so the model and the log are wrong. No fault.

Promise: docs/TRAINERS.md and docs/LIGHTNING.md: hooks keep their meaning, and `@at_commit` differs only
    in `batch` and `outputs`. Plain Lightning zeroes the gradients only before the next backward pass.
Trigger: an `@at_commit` hook adds up the squared gradients, as EWC and movement pruning do, under the usual
    `if p.grad is not None`. An ordinary one logs their norm. --control: both are in `on_before_optimizer_step`.
Expected: both are above 0.
Got: status 0. The buffer stays 0, and the logged norm is 0.
Cause: `Adapter.manage_follow_up` sets `clears_gradients`, which suits only Hugging Face. Nothing shows
    the gradient to a hook after the commit.
"""

from recipes_lab import LIGHTNING, SHAPE, Lab, verdict

SCRIPT = """
def add_up(self, trainer, net, *_):
    if net.body.weight.grad is not None:
        net.importance += net.body.weight.grad.square()
def log_norm(self, trainer, net, *_):
    net.log("norm", float(sum(it.grad.norm() for it in net.parameters() if it.grad is not None)))

hook = "on_before_optimizer_step" if CONTROL else "on_train_batch_end"
Importance = type("Importance", (L.Callback,), {hook: add_up if CONTROL else at_commit(add_up)})
Norm = type("Norm", (L.Callback,), {hook: log_norm})
net = Net()
net.register_buffer("importance", torch.zeros(4, 4))
trainer = fit(net, Importance(), Norm())
final(importance=float(net.importance.sum()), norm=float(trainer.callback_metrics["norm"]))
"""

with Lab(LIGHTNING + SCRIPT) as lab:
    if lab.run(*SHAPE) != 0:
        lab.no_setup("the run failed")
    verdict([f"the {name} is 0" for name, value in lab.final().items() if not value])
