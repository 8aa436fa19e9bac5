"""In the GAN recipe, `zero_grad(set_to_none=False)` makes the idle optimizer step in the other's turn.

Promise: D69 (the recipe for two optimizers keeps its meaning), D73 (a parameter that no pass
    reached keeps `grad = None`).
Trigger: plain use. Each turn has a step of its own, and leaves the other network's gradients at
    None. Each turn still begins with its own optimizer's `zero_grad(set_to_none=False)`.
Expected: each Adam takes 10 of the 20 steps, as in the plain script.
Got: each also steps in the other's turns, on zeros and its momentum. The status is 0.
Control: `zero_grad()`.
"""

from step_lab import CONTROL, Lab, differences, verdict

SOURCE = """
import torch, spareline, torch.nn.functional as F
from torch import nn
from step_lab import final

torch.manual_seed(0)
model = nn.ModuleList([generator := nn.Linear(4, 8), critic := nn.Linear(8, 1)])
for_generator, for_critic = (torch.optim.Adam(it.parameters(), 1e-2) for it in model)
run = spareline.Run(model, [for_generator, for_critic])

def train_step(real):
    fake = generator(torch.randn(6, 4))
    if run.current_step % 2:
        for_critic.zero_grad(ARGUMENT)
        loss = (F.softplus(critic(fake.detach())) + F.softplus(-critic(real))).mean()
        loss.backward()
    else:
        for_generator.zero_grad(ARGUMENT)
        loss = F.softplus(-critic(fake)).mean()
        loss.backward(inputs=list(generator.parameters()))
    run.step(loss)

run.train(train_step, lambda _: torch.randn(6, 8) + 1, steps=20)
if run.is_main:
    final(steps=int(for_critic.state[critic.weight]["step"]), weights=model.state_dict())
""".replace("ARGUMENT", "" if CONTROL else "set_to_none=False")

with Lab(SOURCE) as lab:
    lab.must_finish(lab.run())
    found = differences(lab.final(), lab.oracle())
    verdict(found and f"the run differs from plain PyTorch: {found[:2]}")
