"""A sharded model whose new processes wait before their loop, for as long as a file says so."""

import os
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import spareline
from spareline.parallel import replica_group

out = Path(sys.argv[1])
spareline.init_process_group("gloo")
torch.manual_seed(0)
model = fully_shard(torch.nn.Linear(2, 2), mesh=dist.init_device_mesh("cpu", (2,)))
dist.barrier()
if (out / "hold").exists():
    (file := out / str(os.getpid())).write_text(str(replica_group.current().connection.store.port))
    file.rename(file.with_suffix(".held"))
while (out / "hold").exists():
    time.sleep(0.05)
run = spareline.Run(model, torch.optim.SGD(model.parameters()))


def train_step(batch: torch.Tensor) -> None:
    model(batch).sum().backward()
    run.step()


run.train(train_step, lambda _: torch.ones(2))
