"""A sharded model whose set-up no process can repeat without its group."""

import os
import sys
import time

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import spareline

spareline.init_process_group("gloo")
torch.manual_seed(0)
model = fully_shard(torch.nn.Linear(8, 8))
if sys.argv[1] == "secret":
    dist.broadcast_object_list([os.urandom(8)])
else:
    dist.broadcast(torch.zeros(129 << 20, dtype=torch.uint8), 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))


def step(inputs: torch.Tensor) -> None:
    loss = model(inputs).square().mean()
    loss.backward()
    time.sleep(0.05)
    run.step(loss)


run.train(step, lambda _: torch.randn(2, 8))
