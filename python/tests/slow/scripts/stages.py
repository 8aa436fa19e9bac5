"""A pipeline of two stages, each of which its own rank builds after the same `manual_seed`.

With `local`, both stages call their layers `layers.0`. With `global`, they have different names.
"""

import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe

import spareline

out, naming = Path(sys.argv[1]), sys.argv[2]
spareline.init_process_group("gloo")
rank = dist.get_rank()


class Stage(nn.Module):
    def __init__(self, first):
        super().__init__()
        self.layers = nn.ModuleDict({str(first): nn.Linear(8, 8)})

    def forward(self, x):
        for layer in self.layers.values():
            x = x + layer(x).tanh()
        return x


torch.manual_seed(0)
model = Stage(rank if naming == "global" else 0)
stage = PipelineStage(model, rank, 2, torch.device("cpu"))


def loss_fn(output, target):
    return nn.functional.mse_loss(output, target) / 2


schedule = ScheduleGPipe(stage, 2, loss_fn=loss_fn, scale_grads=False)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.1), clip_norm=0.1)


def load(batch_id):
    inputs = torch.randn(16, 8)
    return inputs, inputs.flip(1)


def train_step(batch):
    losses = []
    if rank == 0:
        schedule.step(batch[0])
    else:
        schedule.step(target=batch[1], losses=losses)
    commit = run.step(sum(losses) if losses else None)
    if commit and commit.step == 1 and run.is_main:
        (out / "norm").write_text(str(commit.grad_norm))


run.train(train_step, load, steps=20)
if run.is_main_group:
    torch.save(model.state_dict(), out / f"stage-{rank}.pt")
