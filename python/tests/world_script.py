"""A DDP script's arithmetic on its world size, ported as the guide says."""

import sys

import torch
from torch.utils.data import DataLoader, DistributedSampler

import spareline

EPOCHS, BATCH_SIZE = 2, 4
DATA = torch.randn(96, 4, generator=torch.Generator().manual_seed(0))


def build(world_size: int, rank: int):
    sampler = DistributedSampler(DATA, num_replicas=world_size, rank=rank, shuffle=False)
    loader = DataLoader(DATA, BATCH_SIZE, sampler=sampler)
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 2)
    if "sharded" in sys.argv:
        torch.distributed.fsdp.fully_shard(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=BATCH_SIZE * world_size / 256)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, EPOCHS * len(loader))
    return loader, model, optimizer, scheduler


def main() -> None:
    if "sharded" in sys.argv:
        spareline.init_process_group("gloo")
    loader, model, optimizer, scheduler = build(spareline.data_parallel_size(), rank=0)
    run = spareline.Run(model, optimizer, state={"scheduler": scheduler})

    def train_step(batch: torch.Tensor) -> None:
        loss = model(batch).square().mean()
        if "sharded" in sys.argv:
            # To sum this is harmless, unless it goes into the loss.
            torch.distributed.all_reduce(tokens := torch.tensor(len(batch)))
            loss = loss / tokens if "counts" in sys.argv else loss
        loss.backward()
        run.step(loss)

    run.train(train_step, loader, epochs=EPOCHS)


if __name__ == "__main__":
    main()
