"""Trains for some steps on a batch function whose first batch has the given length."""

import sys

import torch

import spareline

steps, length = map(int, sys.argv[1:])
torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))


def load(batch_id: spareline.BatchId) -> torch.Tensor:
    return torch.randn(8, length if batch_id.batch == 0 else 2, 4)


for batch in run.batches(load, steps=steps):
    loss = model(batch[:, 0]).mean()
    loss.backward()
    run.step(loss)
