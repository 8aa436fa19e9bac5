"""Trains the GPT of gpt.py in bfloat16, with float32 masters that a group's ranks share as in ZeRO.

spareline run --groups 2 --hosts-per-group 2 --spares 1 --dir runs/zero examples/zero.py
"""

import argparse

import torch
import torch.distributed as dist
from torch.nn.functional import cross_entropy
from torch.nn.utils import parameters_to_vector, vector_to_parameters
from torch.utils.data import DataLoader

import spareline
from model import GPT, Text

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=200)
args = parser.parse_args()

torch.manual_seed(0)
model = GPT()
loader = DataLoader(Text(model.context), batch_size=8, shuffle=True)
spareline.init_process_group()

# All weights lie in one flat buffer, of which each rank updates an equal share.
initial = parameters_to_vector(model.parameters()).detach()
share = -(-len(initial) // dist.get_world_size())
padding = torch.zeros(share * dist.get_world_size() - len(initial))
own = slice(dist.get_rank() * share, (dist.get_rank() + 1) * share)
values, gradient = torch.cat([initial, padding])[own].clone(), torch.zeros(share)
weights = torch.cat([initial, padding]).bfloat16()
vector_to_parameters(weights, model.bfloat16().parameters())
spareline.host_local("weights", "gradient")  # Each step fills them anew.

masters = spareline.MasterWeights(model, on_change=lambda: weights[own].copy_(values))
offset = -own.start  # Where the next weight begins, counted from the start of this rank's share.
for name, weight in model.named_parameters():
    start, stop = max(offset, 0), min(offset + weight.numel(), share)
    if start < stop:
        part = spareline.Part(weight.shape, flat=range(start - offset, stop - offset))
        masters.add(name, values[start:stop], gradient[start:stop], part)
    offset += weight.numel()

optimizer = torch.optim.AdamW(masters.parameters(), lr=3e-3)
run = spareline.Run(masters, optimizer, data_parallel=dist.group.WORLD)


def train_step(batch: list[torch.Tensor]) -> None:
    dist.all_gather_into_tensor(weights, weights[own].clone())
    inputs, targets = batch
    loss = cross_entropy(model(inputs).flatten(0, 1).float(), targets.flatten())
    local = parameters_to_vector(torch.autograd.grad(loss, list(model.parameters())))
    dist.reduce_scatter_tensor(gradient, torch.cat([local.float(), padding]), dist.ReduceOp.AVG)
    run.step(loss)


run.train(train_step, loader, steps=args.steps)
