"""A script in which batch 5 of group 1 has a token beyond the vocabulary, on rank 0."""

import os
import resource
import sys
import time

import torch
from torch.distributed.fsdp import fully_shard

import spareline

device, how = sys.argv[1:]
torch.manual_seed(0)
if how == "sharded":
    spareline.init_process_group()
model = torch.nn.Embedding(16, 4, device=device)
if how == "sharded":
    fully_shard(model)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))


def load(batch_id: spareline.BatchId) -> torch.Tensor:
    is_bad = (batch_id.group, batch_id.batch, batch_id.rank) == (1, 5, 0)
    if how == "crash" and is_bad:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        os.abort()
    return torch.arange(8) + 16 * is_bad


def train_step(tokens: torch.Tensor) -> None:
    time.sleep(0.05)
    loss = model(tokens.to(device)).sum()
    loss.backward()
    run.step(loss)


if how == "for":
    for tokens in run.batches(load):
        train_step(tokens)
else:
    run.train(train_step, load)
