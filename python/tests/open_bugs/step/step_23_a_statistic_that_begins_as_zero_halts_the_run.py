"""A statistic that is `0` in the first pass and a float later halts the run at that later step.

Promise: D81 and docs/PYTORCH.md: `stats` are numbers or tensors, with the same names and shapes in
    every step. The error's own hint says to pass "zeros if need be".
Trigger: plain use. A penalty begins at step 20, and is `0` before. It is passed in `stats`.
Expected: the run finishes.
Got: it halts at step 20.
Control: the penalty is `0.0` before.
"""

from step_lab import Lab, verdict

SOURCE = """
import os, torch, spareline

torch.manual_seed(0)
model = torch.nn.Linear(8, 8)
run = spareline.Run(model, torch.optim.AdamW(model.parameters()))

def train_step(x):
    penalty = 0.0 if os.environ["CONTROL"] else 0
    if run.current_step >= 20:
        penalty = model.weight.abs().mean()
    (loss := (model(x) - x.sin()).square().mean() + penalty).backward()
    run.step(loss, stats={"penalty": penalty})

run.train(train_step, lambda _: torch.randn(6, 8), steps=30)
"""

with Lab(SOURCE) as lab:
    if (status := lab.run()) == 3 and lab.log():
        why = next(it for it in lab.lines if it.startswith("error"))[:140]
        verdict(f"after {len(lab.log())} steps: {why}")
    lab.must_finish(status)
    verdict(None)
