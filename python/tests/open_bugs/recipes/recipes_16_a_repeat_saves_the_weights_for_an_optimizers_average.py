"""After a kill in `on_step`, the file that should have the EMA has the raw weights.

Promise: B20, and python/README.md on repeated work: "Swapping the weights with an average works."
Trigger: the average is in `optimizer.state`, as in torchcontrib's SWA. `on_step` swaps it in, saves
    `if run.is_main`, and swaps back. The main process is killed before the save. --control: it is in `state`.
Expected: the file has the average.
Got: status 0, and the file has the raw weights.
Cause: training/repeated_hook.py: `_held` lacks the optimizers' tensors, so `on_question` undoes the swap.
"""

import torch
from recipes_lab import SHAPE, Lab, differences, verdict

SCRIPT = """
import os, torch, spareline
from scripts_lab import note
torch.manual_seed(0)
model = torch.nn.Linear(4, 4, bias=False)
weight, ema = model.weight, {"ema": torch.zeros(4, 4)}
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)

def average():
    return (ema if os.environ["CONTROL"] else optimizer.state[weight]).setdefault("ema", torch.zeros(4, 4))

def update_average(*_):
    average().lerp_(weight.detach(), 0.1)

def on_step(commit):
    if commit.step == 5:
        backup = weight.detach().clone()
        weight.data.copy_(average())
        if run.is_main:
            if not os.path.exists("killed"):
                note(meant=weight)
                open("killed", "w").close()
                os.kill(os.getpid(), 9)
            torch.save(model.state_dict(), "ema-5.pt")
        weight.data.copy_(backup)

def train_step(x):
    (loss := (model(x) - x).square().mean()).backward()
    run.step(loss)

optimizer.register_step_post_hook(update_average)
run = spareline.Run(model, optimizer, state={"ema": ema}, on_step=on_step)
run.train(train_step, lambda _: torch.randn(8, 4), steps=10)
"""

with Lab(SCRIPT) as lab:
    if lab.run(*SHAPE) != 0 or not lab.notes():
        lab.no_setup("the run failed")
    saved = torch.load(lab.dir / "ema-5.pt")["weight"]
    verdict(differences(saved, torch.tensor(lab.notes()[0]["meant"]), path="ema-5.pt"))
