"""Trains one GPT on CPUs, under Spareline with FSDP2 in each group, or as plain PyTorch's HSDP.

spareline launch --config run.toml --credentials keys --trusted-network --dir d --hosts 2 train.py
torchrun --nnodes 40 --nproc-per-node 2 ... train.py --plain-ranks 8

It needs examples/ in PYTHONPATH.
"""

import argparse
import json
import os
import time

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, DistributedSampler

from model import GPT, Text

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=60)
parser.add_argument("--batch-size", type=int, default=16, help="for each process")
parser.add_argument("--plain-ranks", type=int, help="do without Spareline, in groups of this size")
args = parser.parse_args()

torch.set_num_threads(1)
torch.manual_seed(0)
model = GPT(width=256, layers=4, context=128)
text = Text(model.context)

if args.plain_ranks:
    dist.init_process_group("gloo")
    shape = (dist.get_world_size() // args.plain_ranks, args.plain_ranks)
    mesh = init_device_mesh("cpu", shape, mesh_dim_names=("replicate", "shard"))
else:
    import spareline

    spareline.init_process_group("gloo")
    mesh = init_device_mesh("cpu", (dist.get_world_size(),))
for module in [*model.blocks, model]:
    fully_shard(module, mesh=mesh)
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)


def forward_backward(batch: list[torch.Tensor]) -> torch.Tensor:
    loss = cross_entropy(model(batch[0]).flatten(0, 1), batch[1].flatten())
    loss.backward()
    return loss


if args.plain_ranks:
    loader = DataLoader(text, args.batch_size, sampler=DistributedSampler(text), drop_last=True)
    batches = (batch for _ in range(args.steps) for batch in loader)
    for step in range(1, args.steps + 1):
        forward_backward(next(batches))
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        if os.environ["RANK"] == "0":
            print(json.dumps({"t": time.time(), "event": "committed", "step": step}), flush=True)
    dist.destroy_process_group()
else:
    run = spareline.Run(model, optimizer, clip_norm=1.0)
    loader = DataLoader(text, args.batch_size, shuffle=True, drop_last=True)
    run.train(lambda batch: run.step(forward_backward(batch)), loader, steps=args.steps)
