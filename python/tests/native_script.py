"""FSDP2 on native process groups in a `for` loop, with timeouts that any pause would outlast."""

from datetime import timedelta

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

import spareline

TIMEOUT = timedelta(seconds=1)


def build() -> tuple[nn.Module, torch.optim.Optimizer]:
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 2))
    if dist.is_initialized():
        fully_shard(model)
    return model, torch.optim.SGD(model.parameters(), lr=0.01)


def load(batch: spareline.BatchId) -> torch.Tensor:
    seed = (batch.batch * 8 + batch.group) * 8 + batch.rank
    return torch.randn(4, 8, generator=torch.Generator().manual_seed(seed))


if __name__ == "__main__":
    spareline.init_process_group("gloo", timeout=TIMEOUT, process_groups="native")
    for_logs = dist.new_group(timeout=TIMEOUT)
    dist.set_timeout(TIMEOUT)
    assert type(dist.group.WORLD) is type(for_logs) is dist.ProcessGroup
    dist.all_gather_object([None] * dist.get_world_size(), "an object")
    model, optimizer = build()
    run = spareline.Run(model, optimizer)
    for batch in run.batches(load, steps=1_000_000):
        loss = model(batch).square().mean()
        loss.backward()
        if run.step(loss):
            dist.barrier(for_logs)
