"""Trains a line on numbered samples: `plain` up to a checkpoint, and Spareline from there on."""

import sys
from pathlib import Path

import torch
from torch.utils.data import DataLoader, Subset

import spareline

GROUPS, SIZE, DETOUR = 2, 3, 7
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


class Rows:
    """A shard's batches. The count of the steps does not tell where it stands after a load."""

    def __init__(self, shard) -> None:
        self.batches, self.next = list(shard_loader(shard)), 0
        self.batches[:0] = self.batches[-DETOUR:]

    def __iter__(self):
        while self.next < len(self.batches):
            self.next += 1
            yield self.batches[self.next - 1]

    def state_dict(self) -> dict:
        return {"next": self.next}

    def load_state_dict(self, state: dict) -> None:
        self.next = state["next"]


def stream_from(state: dict, epochs: int | None = None):
    return lambda: spareline.Stream(Rows, epochs=epochs, start=lambda _: (0, state))


SOURCES = {
    "loaded": stream_from({"next": DETOUR + 20}),
    "unloaded": lambda: spareline.Stream(Rows),
    "used-up": stream_from({"next": 1000}, epochs=1),
    "misloaded": stream_from({"other": 0}),
    "ramped": lambda: DataLoader(torch.cat([SAMPLES[: DETOUR * GROUPS * SIZE], SAMPLES]), SIZE),
    "short": lambda: lambda it: SAMPLES.split(SIZE)[:30][it.batch * it.groups + it.group],
    "loader": lambda: DataLoader(SAMPLES, SIZE),
    "shuffled": lambda: DataLoader(SAMPLES, SIZE, shuffle=True),
    "function": lambda: lambda it: SAMPLES[it.indices(SIZE, len(SAMPLES), shuffle=False)],
    "stream": lambda: spareline.Stream(shard_loader),
}


def main(saved: Path, source: str, start_step: int, steps: int, half_life: int = 9) -> None:
    model, optimizer, schedule = (parts := build(half_life)).values()
    for name, state in torch.load(saved).items():
        parts[name].load_state_dict(state)
    start_batch = start_step + DETOUR if source == "ramped" else None
    run = spareline.Run(
        model,
        optimizer,
        state={"schedule": schedule},
        start_step=start_step,
        start_batch=start_batch,
    )

    def train_step(samples) -> None:
        (loss := loss_of(model, samples, run.current_step)).backward()
        run.step(loss)

    run.train(train_step, SOURCES[source](), steps=steps)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:]))
