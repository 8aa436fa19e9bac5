"""A script in which batch 5 of group 1 has a token beyond the vocabulary, on rank 0.

Some of its modes let that batch do something else to its process.
"""

import os
import resource
import signal
import sys
import time
from pathlib import Path

import torch
from torch.distributed.fsdp import fully_shard

import spareline

device, how, *more_batches = sys.argv[1:]
torch.manual_seed(0)
if how == "sharded":
    spareline.init_process_group()
model = torch.nn.Embedding(16, 4, device=device)
if how == "sharded":
    fully_shard(model)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))


def load(batch_id: spareline.BatchId) -> torch.Tensor:
    is_bad = (batch_id.group, batch_id.rank) == (int(how != "alone"), 0) and str(
        batch_id.batch
    ) in [
        "5",
        *more_batches,
    ]
    return torch.arange(8) + 16 * is_bad


def train_step(tokens: torch.Tensor) -> None:
    time.sleep(0.05)
    if tokens[0] >= 16:
        if how in ("crash", "alone", "kill"):
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            os.kill(os.getpid(), signal.SIGKILL if how == "kill" else signal.SIGSEGV)
        elif how == "hang":
            time.sleep(3600)
        elif how == "late":
            time.sleep(5)
        elif how == "address":
            Path(os.environ["FAKEGPU_FAULTS"], f"gpu-ruined-{os.getpid()}").touch()
    loss = model((tokens % 16 if how == "late" else tokens).to(device)).sum()
    loss.backward()
    run.step(loss)


if how == "for":
    for tokens in run.batches(load):
        train_step(tokens)
else:
    run.train(train_step, load)
