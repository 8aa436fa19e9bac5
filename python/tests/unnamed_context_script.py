"""Context parallelism over a mesh dimension without a name, beside FSDP2 over all four ranks."""

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import spareline

spareline.init_process_group("gloo")
torch.manual_seed(0)
context = dist.init_device_mesh("cpu", (2, 2)).get_group(1)
model = fully_shard(torch.nn.Linear(16, 4))
run = spareline.Run(model, torch.optim.SGD(model.parameters()))
for batch in run.batches(lambda _: torch.randn(4, 16), steps=1):
    halves = [half.contiguous() for half in batch.chunk(2, 1)]
    dist.all_gather(halves, halves[context.rank()].clone(), context)
    model(torch.cat(halves, 1)).sum().backward()
    run.step()
