"""A `for` loop that guards against a huge gradient dies of the warm-up's enlarged one.

Promise: docs/PYTORCH.md, by which `run.scaling_gradients()` allows linear changes, in either loop.
Expected: it trains, as under 79c0de51. Got: the script's assertion fails on every host.
Variant: `error_if_nonfinite=True` on the buffers of `MasterWeights` over a float16 model.
Control: no assertion.
"""

from counts_lab import train, verdict

SOURCE = """
import os, torch, spareline
torch.manual_seed(0)
model=torch.nn.Linear(8,8)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1e-2))
for x in run.batches(lambda _: torch.randn(8, 8), steps=3):
    (loss:=model(x).square().mean()).backward()
    with run.scaling_gradients():
        for p in model.parameters(): p.grad.div_(2)
        assert CONTROL or model.weight.grad.norm() < 1e4, "exploded"
    commit = run.step(loss)
    if commit and run.is_main: print("RESULT",commit.step,commit.loss)
"""

verdict(train(SOURCE), bad="AssertionError: exploded", good="RESULT 3")
