"""Trains the GPT of gpt.py on groups of several processes, which shard it with FSDP2.

spareline run --groups 2 --hosts-per-group 2 --spares 1 --dir runs/fsdp examples/gpt_fsdp.py
"""

import argparse
import inspect
import os

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Subset

import spareline
from model import GPT, Text

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=200)
parser.add_argument("--batch-size", type=int, default=8, help="for each process")
parser.add_argument("--evaluate-every", type=int, default=50)
parser.add_argument("--device", default="cpu")
parser.add_argument("--backend", choices=["gloo", "nccl"], help="inside a group")
args = parser.parse_args()

# After a restore, Spareline replays the steps since the checkpoint. They must come out the same.
os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")
torch.use_deterministic_algorithms(True)

torch.manual_seed(0)  # Every host builds the same initial model.
model = GPT()
loader = DataLoader(Text(model.context), batch_size=args.batch_size, shuffle=True)
held_out = Text(model.context, inspect.getsource(argparse))

# In place of PyTorch's own. A spare waits here until it is needed, and learns its rank.
spareline.init_process_group(args.backend)
mesh = init_device_mesh(args.device, (dist.get_world_size(),))
for block in model.blocks:
    fully_shard(block, mesh=mesh)
fully_shard(model, mesh=mesh)

optimizer = torch.optim.AdamW(model.parameters(), lr=5e-3)
scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, start_factor=0.1, total_iters=20)

run = spareline.Run(model, optimizer, state={"scheduler": scheduler}, clip_norm=1.0)


def loss_of(batch: list[torch.Tensor]) -> torch.Tensor:
    inputs, targets = (tensor.to(args.device) for tensor in batch)
    return cross_entropy(model(inputs).flatten(0, 1), targets.flatten())


def validate(index: int, count: int) -> dict[str, float]:
    # FSDP2 needs the same number of batches on every rank.
    share = Subset(held_out, [(index + count * it) % len(held_out) for it in range(32)])
    batches = DataLoader(share, batch_size=args.batch_size)
    return {"loss": sum(loss_of(it).item() * len(it[0]) for it in batches), "samples": len(share)}


def train_step(batch: list[torch.Tensor]) -> None:
    loss = loss_of(batch)
    loss.backward()
    commit = run.step(loss)
    if commit and (total := commit.evaluation) and run.is_main:
        print(f"step {commit.step}: validation loss {total['loss'] / total['samples']:.4f}")


run.evaluate(validate, every=args.evaluate_every)
run.train(train_step, loader, steps=args.steps)
