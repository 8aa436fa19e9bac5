"""Collectives that C++ code makes on a native process group, where a script must make none."""

import sys

import torch
import torch.distributed as dist
from torch.distributed import _functional_collectives as functional
from torch.distributed.fsdp import fully_shard

import spareline

spareline.init_process_group("gloo", process_groups="native")
torch.manual_seed(0)
model = fully_shard(torch.nn.Linear(4, 4))


def summed(number: float) -> torch.Tensor:
    return functional.all_reduce(torch.tensor([number]), "sum", dist.group.WORLD).wait()


def on_step(commit: spareline.Commit) -> None:
    if sys.argv[1] == "on_step" and commit.step == 2:
        summed(1.0)


def train_step(batch: torch.Tensor) -> None:
    tokens = summed(float(len(batch))) if sys.argv[1] == "count" else 1
    (loss := (model(batch).square().sum() / tokens).sum()).backward()
    run.step(loss)


run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), on_step=on_step)
run.train(train_step, lambda batch: torch.full((2, 4), 1.0 + batch.rank), steps=3)
