"""Noisy training of a model whose sum is stored in halves. In one step, buckets are sent twice."""

import os
import time

import torch

import spareline

torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(768, 768) for _ in range(4)))
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
for batch in run.batches(lambda batch_id: torch.randn(2, 768), steps=10_000):
    noise = int.from_bytes(os.urandom(2)) / 2**32
    model(batch).square().mean().mul(1 + noise).backward()
    if run.batch_id.batch == 5:
        time.sleep(0.2)  # The buckets have left as guesses, and now reach the disks.
        model(batch).mean().backward()
    run.step()
