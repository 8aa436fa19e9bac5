"""Under FSDP2, uneven shares still end the run if the evaluation calls an EMA model.

Promise: D83. "Shares may have different numbers of batches, also under FSDP2", and "To evaluate an
    EMA, give it a model of its own" (docs/PYTORCH.md).
Trigger: two ranks evaluate three batches with the model, and then with its sharded EMA.
Expected: the totals, and a run that finishes.
Got: "the ranks of a group call different modules or collectives in an evaluation", and a halt.
Control: two batches.
"""

from modes_lab import CONTROL, Lab, verdict

SOURCE = """
import copy, os, torch, spareline
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from modes_lab import note

spareline.init_process_group()
torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 8))
ema, mesh = copy.deepcopy(model).requires_grad_(False), init_device_mesh("cpu", (2,))
for part in model[0], model[2], model, ema[0], ema[2], ema:
    fully_shard(part, mesh=mesh)
batches = list(torch.randn(int(os.environ["BATCHES"]), 4, 8))
evaluated = {"model": model, "ema": ema}

@torch.no_grad()
def on_step(commit):
    for average, weight in zip(ema.parameters(), model.parameters()):
        average.lerp_(weight, 0.1)

def loss_of(net, x):
    return (net(x) - x.sin()).square().mean()

def validate(index, count):
    return {name: sum((loss_of(net, x).item() for x in batches[index::count]), 0.0)
            for name, net in evaluated.items()}

def train_step(batch):
    (loss := loss_of(model, batch)).backward()
    if commit := run.step(loss):
        note(commit)

run = spareline.Run(model, torch.optim.AdamW(model.parameters()), state={"ema": ema}, on_step=on_step)
run.evaluate(validate, every=3)
run.train(train_step, lambda _: torch.randn(8, 8), steps=7)
"""

with Lab(SOURCE, groups=1, BATCHES=2 if CONTROL else 3) as lab:
    lab.start("--hosts-per-group", 2)
    if not lab.until(lambda it: it["step"] == 2):
        lab.no_setup("step 2 did not commit")
    has_totals = lab.until(lambda it: it["step"] == 6 and it["evaluation"], 40)
    verdict(not has_totals and f"no totals (status {lab.process.poll()}): {lab.errors()[:1]}")
