"""Trains a line on numbered samples: `plain` up to a checkpoint, and Spareline from there on."""

import sys
from pathlib import Path

import torch
from torch.utils.data import DataLoader, Subset

import spareline

GROUPS, SIZE = 2, 3
SAMPLES = torch.rand(600, 4, dtype=torch.float32, generator=torch.Generator().manual_seed(0))


def build(half_life: int = 9):
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.05)
    schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda it: 1 / (1 + it / half_life))
    return {"model": model, "optimizer": optimizer, "schedule": schedule}


def loss_of(model, samples, step: int):
    return (model(samples) - step / 10).square().mean()


def plain(steps: int, half_life_after: dict[int, int] | None = None) -> dict:
    model, optimizer, schedule = (parts := build()).values()
    for step, samples in zip(range(1, steps + 1), SAMPLES.split(GROUPS * SIZE), strict=False):
        optimizer.zero_grad()
        loss_of(model, samples, step).backward()
        optimizer.step()
        if half_life := (half_life_after or {}).get(step):
            schedule.lr_lambdas = build(half_life)["schedule"].lr_lambdas
        schedule.step()
    return {name: it.state_dict() for name, it in parts.items()}


def shard_loader(shard) -> DataLoader:
    own = torch.arange(len(SAMPLES)).view(-1, shard.count, SIZE)[:, shard.index]
    return DataLoader(Subset(SAMPLES, own.flatten().tolist()), SIZE)


SOURCES = {
    "loader": lambda: DataLoader(SAMPLES, SIZE),
    "shuffled": lambda: DataLoader(SAMPLES, SIZE, shuffle=True),
    "function": lambda: lambda it: SAMPLES[it.indices(SIZE, len(SAMPLES), shuffle=False)],
    "stream": lambda: spareline.Stream(shard_loader),
}


def main(saved: Path, source: str, start_step: int, steps: int, half_life: int = 9) -> None:
    model, optimizer, schedule = (parts := build(half_life)).values()
    for name, state in torch.load(saved).items():
        parts[name].load_state_dict(state)
    run = spareline.Run(model, optimizer, state={"schedule": schedule}, start_step=start_step)

    def train_step(samples) -> None:
        (loss := loss_of(model, samples, run.current_step)).backward()
        run.step(loss)

    run.train(train_step, SOURCES[source](), steps=steps)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:]))
