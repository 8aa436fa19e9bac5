"""FSDP2 with an average of each rank's own shards in `state`. It prints what each rank holds."""

import argparse
import json
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import spareline

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=20)
parser.add_argument("--out", type=Path, required=True)
args = parser.parse_args()

torch.manual_seed(1)
inputs = torch.randn(256, 8)
loader = torch.utils.data.DataLoader(
    torch.utils.data.TensorDataset(inputs, inputs[:, :4]), batch_size=8
)
spareline.init_process_group()
torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 4))
fully_shard(model, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
average = {name: p.to_local().detach().clone() for name, p in model.named_parameters()}
seen = {}


def on_step(commit):
    seen.setdefault(commit.step, {"before": average["0.bias"].tolist()})
    for name, p in model.named_parameters():
        average[name].lerp_(p.to_local().detach(), 0.01)
    seen[commit.step] |= {"after": average["0.bias"].tolist()}


run = spareline.Run(model, optimizer, state={"average": average}, on_step=on_step)


def train_step(batch):
    loss = (model(batch[0]) - batch[1]).square().mean()
    loss.backward()
    run.step(loss)


run.train(train_step, loader, steps=args.steps)
args.out.with_suffix(f".{dist.get_rank()}.json").write_text(json.dumps(seen))
