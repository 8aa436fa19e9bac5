"""Code that is moved from after `optimizer.step()` into `on_step` finds every `grad` None.

Promise: D69 and D90. A ported script trains the same weights, or it is refused.
Trigger: plain use. After the update, the script keeps an average of |weight * grad| under the
    usual `if p.grad is not None`, and prunes by it at step 20, as PLATON and AdaLoRA do.
Expected: the weights of plain PyTorch, or an error.
Got: the scores stay zero, other weights are pruned, and the status is 0.
Control: the same code runs in `optimizer.register_step_post_hook`.
"""

from step_lab import Lab, differences, verdict

SOURCE = """
import os, torch, spareline
from torch import nn
from step_lab import final

torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 8))
optimizer = torch.optim.AdamW(model.parameters(), 1e-2)
scores = {name: torch.zeros_like(p) for name, p in model.named_parameters()}

@torch.no_grad()
def after_update(*_):
    for name, p in model.named_parameters():
        if p.grad is not None:
            scores[name].lerp_((p * p.grad).abs(), 0.1)
        if run.current_step == 20:
            p.view(-1)[scores[name].flatten().argsort(stable=True)[: p.numel() // 2]] = 0

if is_control := os.environ["CONTROL"]:
    optimizer.register_step_post_hook(after_update)
run = spareline.Run(model, optimizer, state={"scores": scores},
                    on_step=None if is_control else after_update)

def train_step(x):
    (loss := (model(x) - x.sin()).square().mean()).backward()
    run.step(loss)

run.train(train_step, lambda _: torch.randn(6, 8), steps=25)
if run.is_main:
    final(weights=model.state_dict(), scores=scores)
"""

with Lab(SOURCE) as lab:
    status = lab.run()
    if status == 3 and len(lab.log()) <= 1:
        verdict(None)  # The first on_step was refused.
    lab.must_finish(status)
    found = differences(lab.final(), lab.oracle())
    verdict(found and f"the run differs from plain PyTorch: {found[0]}, {found[-1]}")
