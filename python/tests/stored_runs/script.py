"""The script of the stored runs. It uses only what all of their commits had."""

import argparse
import json
import os
import time
from pathlib import Path

import torch
import torch.distributed as dist
from exact import WIDTH, Model, build_optimizers
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader

import spareline

parser = argparse.ArgumentParser()
parser.add_argument("out", type=Path)
parser.add_argument("--steps", type=int)
parser.add_argument("--fsdp", action="store_true")
args = parser.parse_args()

model = Model()
if args.fsdp:
    spareline.init_process_group("gloo")
    fully_shard(model, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
optimizers, scheduler = build_optimizers(model)
loader = DataLoader(range(101), batch_size=2, shuffle=True)
run = spareline.Run(model, optimizers, state={"scheduler": scheduler})


def note(kind: str, line: list) -> None:
    with open(args.out / f"{os.environ['SPARELINE_NAME']}.{kind}.jsonl", "a") as file:
        print(json.dumps(line), file=file)


def train_step(samples: torch.Tensor) -> None:
    part = run.batch_id
    # It depends on the order of the data, and on the batch's seed.
    x = (samples[:, None] * torch.arange(1, WIDTH + 1) % 17 - 8).sum(0)
    x += torch.randint(-3, 4, (WIDTH,))
    is_bad = (part.group, part.batch) == (1, 3) and not run.is_warmup_pass
    model(x * (torch.nan if is_bad else 1.0)).backward()
    if args.steps is None:
        time.sleep(0.2)
    if not run.is_warmup_pass:
        note("passes", [part.group, part.batch, part.rank, x.tolist()])
    if commit := run.step():
        note("commits", [commit.step])


run.train(train_step, loader, steps=args.steps)
