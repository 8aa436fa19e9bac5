"""Makes process groups in its loop, in each way that scripts do. One rank dies at step 3."""

import os
import sys
from functools import cache
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import spareline

killed, device = Path(sys.argv[1]) / "killed", sys.argv[2]
spareline.init_process_group(device_id=int(os.environ["LOCAL_RANK"]) if device == "cuda" else None)
torch.manual_seed(0)
model = fully_shard(torch.nn.Linear(2, 2).to(device), mesh=dist.init_device_mesh(device, (2,)))
run = spareline.Run(model, torch.optim.SGD(model.parameters()))


def add_up(group: dist.ProcessGroup, value: int) -> None:
    dist.all_reduce(total := torch.tensor([value], device=device), group=group)
    assert total.item() == 2 * value


@cache
def kept_pair() -> list[dist.ProcessGroup]:
    return [dist.new_group(), dist.new_group()]


@cache
def kept_from_the_warmup() -> dist.ProcessGroup:
    return dist.new_group()


def train_step(batch: torch.Tensor) -> None:
    if run.current_step == 3 and dist.get_rank() == 1 and not killed.exists():
        killed.touch()
        os.kill(os.getpid(), 9)
    kept = kept_from_the_warmup()
    add_up(of_pass := dist.new_group(), 1)
    dist.destroy_process_group(of_pass)
    model(batch.to(device)).sum().backward()
    if run.step():
        with run.evaluating():
            add_up(dist.new_group(), 2)
            add_up(kept_pair()[1], 3)
            add_up(kept_pair()[0], 4)
            add_up(kept, 5)


run.train(train_step, lambda _: torch.randn(2), steps=5)
add_up(dist.new_group(), 6)
