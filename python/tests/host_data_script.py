"""A script whose hosts take different parts of the data, in ways that its source does not show."""

import os
import sys

import torch
from torch.utils.data import DataLoader

import spareline


def own_part(samples: torch.Tensor, part: int) -> torch.Tensor:
    # Rolled samples have the same rough digests.
    return samples.roll(part, 1) if "rolled" in sys.argv else samples.chunk(3)[part]


torch.manual_seed(0)
model, samples = torch.nn.Linear(4, 2), torch.randn(96, 4)
number = int(os.environ["LOCAL_RANK"])
if sys.argv[1] == "argument":
    samples = own_part(samples, number)
elif number == 0:
    samples = -samples
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
for batch in run.batches(DataLoader(samples, 4), steps=10):
    (model(batch) - 1).square().mean().backward()
    run.step()
