"""Schedule1F1B over two GPUs, with activations of 256 KiB. With `plain` it runs under torchrun."""

import os
import sys

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.pipelining import PipelineStage, Schedule1F1B

is_plain, device = sys.argv[-1] == "plain", torch.device("cuda", int(os.environ["LOCAL_RANK"]))
if is_plain:
    torch.cuda.set_device(device)
    dist.init_process_group("nccl", device_id=device)
else:
    import spareline

    spareline.init_process_group(device_id=device)
rank = dist.get_rank()
torch.manual_seed(0)
model = nn.Sequential()
model.add_module(f"layer{rank}", nn.Linear(64, 64))
stage = PipelineStage(model.to(device), rank, 2, device)


def loss_fn(output, target):
    return nn.functional.mse_loss(output, target) / 4


schedule = Schedule1F1B(stage, 4, loss_fn=loss_fn, scale_grads=False)


def forward_backward(inputs):
    losses = []
    if rank == 0:
        schedule.step(inputs.to(device))
    else:
        schedule.step(target=inputs.to(device), losses=losses)
    return sum(losses) if losses else None


if is_plain:
    forward_backward(torch.randn(4096, 64))
    torch.cuda.synchronize()
    dist.destroy_process_group()
else:
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.1))
    run.train(
        lambda batch: run.step(forward_backward(batch)), lambda _: torch.randn(4096, 64), steps=5
    )
