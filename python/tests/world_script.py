"""A DDP script's arithmetic on its world size, ported as the guide says."""

import os
import sys

import torch
from torch.utils.data import DataLoader, DistributedSampler

import spareline

EPOCHS, BATCH_SIZE = 2, 4
DATA = torch.randn(96, 4, generator=torch.Generator().manual_seed(0))


class Gathering(torch.nn.Linear):
    """It gathers all ranks' samples, as a contrastive loss does, and as some experts do."""

    def forward(self, batch: torch.Tensor) -> torch.Tensor:
        batches = [torch.empty_like(batch) for _ in range(torch.distributed.get_world_size())]
        torch.distributed.all_gather(batches, batch)
        outputs = super().forward(torch.stack(batches))
        own = outputs[torch.distributed.get_rank()]
        return own @ outputs.flatten(0, 1).T if "negatives" in sys.argv else own.clone()


def build(world_size: int, rank: int):
    sampler = DistributedSampler(DATA, num_replicas=world_size, rank=rank, shuffle=False)
    loader = DataLoader(DATA, BATCH_SIZE, sampler=sampler)
    torch.manual_seed(0)
    model = (Gathering if "gathers" in sys.argv else torch.nn.Linear)(
        4, 20 if "wide" in sys.argv else 2
    )
    if "sharded" in sys.argv:
        torch.distributed.fsdp.fully_shard(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=BATCH_SIZE * world_size / 256)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, EPOCHS * len(loader))
    return loader, model, optimizer, scheduler


def main() -> None:
    if "conda" in sys.argv:
        del os.memfd_create
    if "sharded" in sys.argv or "replicated" in sys.argv:
        spareline.init_process_group("gloo")
    elif "torchrun" in sys.argv:
        torch.distributed.init_process_group("gloo")
    loader, model, optimizer, scheduler = build(spareline.data_parallel_size(), rank=0)
    ranks = torch.distributed.group.WORLD if "replicated" in sys.argv else None
    run = spareline.Run(model, optimizer, state={"scheduler": scheduler}, data_parallel=ranks)

    def train_step(batch: torch.Tensor) -> None:
        loss = model(batch).square().mean()
        if "sharded" in sys.argv:
            # To sum this is harmless, unless it goes into the loss.
            torch.distributed.all_reduce(tokens := torch.tensor(len(batch)))
            loss = loss / tokens if "counts" in sys.argv else loss
        loss.backward()
        for parameter in model.parameters() if "replicated" in sys.argv else []:
            torch.distributed.all_reduce(parameter.grad)
            with run.scaling_gradients():
                parameter.grad /= spareline.data_parallel_size()
        run.step(loss)

    run.train(train_step, loader, epochs=EPOCHS)


if __name__ == "__main__":
    main()
