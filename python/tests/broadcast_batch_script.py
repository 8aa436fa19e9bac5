"""Rank 0 slices the data, and sends the batch to the other rank, as under tensor parallelism."""

import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Replicate
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

import spareline

DATA = torch.linspace(-1, 1, 64).view(8, 2, 4)


def build() -> torch.nn.Module:
    torch.manual_seed(0)
    return torch.nn.Sequential(torch.nn.Linear(4, 4))


def loss_of(model: torch.nn.Module, batch: torch.Tensor) -> torch.Tensor:
    return (model(batch.mul_(2)) - 1).square().mean()


def train_plainly(steps: int) -> dict[str, torch.Tensor]:
    optimizer = torch.optim.SGD((model := build()).parameters(), 0.01)
    for step in range(steps):
        optimizer.zero_grad()
        loss_of(model, DATA[step % len(DATA)].clone()).backward()
        optimizer.step()
    return dict(model.state_dict())


def load(batch_id: spareline.BatchId) -> torch.Tensor:
    batch = DATA[batch_id.batch % len(DATA)] if dist.get_rank() == 0 else torch.empty(2, 4)
    dist.broadcast(batch, 0)
    return batch


def main(out: Path) -> None:
    spareline.init_process_group("gloo")
    plan = {"0": ColwiseParallel(output_layouts=Replicate())}
    model = parallelize_module(build(), init_device_mesh("cpu", (2,)), plan)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

    def train_step(batch: torch.Tensor) -> None:
        loss_of(model, batch).backward()
        time.sleep(0.05)
        if run.step() and (out / "enough").exists():
            run.stop()

    run.train(train_step, load, steps=100_000)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
