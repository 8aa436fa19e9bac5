"""A sharded script whose second rank dies once, while the first waits for the sum of two ones."""

import os
import signal
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import spareline

out, where = Path(sys.argv[1]), sys.argv[2]
spareline.init_process_group(device_id=int(os.environ["LOCAL_RANK"]))
torch.manual_seed(0)
model = fully_shard(torch.nn.Linear(4, 2).cuda())
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))


def add_up(step: int) -> None:
    total = torch.ones(1, device="cuda")
    if step == 3 and dist.get_rank() == 1 and not (out / "died").exists():
        torch.cuda.synchronize()
        while where == "module" and not (out / "launched").exists():
            time.sleep(0.01)
        (out / "died").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    dist.all_reduce(total)
    if step == 3:
        (out / "launched").touch()
    with open(out / "sums", "a") as file:
        print(total.item(), file=file)


class Adding(torch.nn.Module):
    def forward(self, step: int) -> None:
        add_up(step)


def train_step(batch: torch.Tensor) -> None:
    model(batch.cuda()).sum().backward()
    if where == "module":
        Adding()(run.current_step)
    if where == "pass":
        add_up(run.current_step)
    if (commit := run.step()) and where == "evaluation":
        with run.evaluating():
            add_up(commit.step)


run.train(train_step, lambda _: torch.randn(2, 4), steps=4)
