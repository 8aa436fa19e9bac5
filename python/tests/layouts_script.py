"""Layouts of two ranks that look like others."""

import sys

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.nn import functional
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe

import spareline

layout = sys.argv[1]
spareline.init_process_group("gloo")
rank = dist.get_rank()
torch.manual_seed(0)


def exchanged(x: torch.Tensor) -> torch.Tensor:
    dist.all_to_all_single(received := torch.empty_like(x), x)
    return received


class Block(nn.Linear):
    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return x + super().forward(exchanged(x) if layout == "all-to-all" else x)


class Pooled(nn.Sequential):
    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return functional.all_reduce(super().forward(x))


model = Pooled(nn.Linear(8, 8)) if layout == "between the layers" else Block(8, 8)
if layout == "between the layers":
    fully_shard(model[0])
elif "all-to-all" in layout:
    fully_shard(model, ignored_params={model.bias.requires_grad_(False)})
else:
    if layout == "identical stages":  # Both get the same input, and the same gradient.
        for parameter in model.parameters():
            nn.init.zeros_(parameter)
    stage = PipelineStage(model, rank, 2, torch.device("cpu"))
    schedule = ScheduleGPipe(stage, 2, loss_fn=nn.functional.mse_loss, scale_grads=False)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
for batch in run.batches(lambda _: torch.randn(6, 8), steps=2):
    if "stages" not in layout:
        model(exchanged(batch) if "before the model" in layout else batch).sum().backward()
    else:
        schedule.step(*[batch][rank:], target=batch.flip(1) if rank else None)
    if layout == "tied stages":
        for parameter in model.parameters():
            dist.all_reduce(parameter.grad)
    run.step()
