"""A script whose batch 20 of group 1 has a sample that fails to decode, until `repaired` exists."""

import os
import resource
import signal
import sys
import time
from collections.abc import Iterator
from itertools import count
from pathlib import Path

import torch
from torch.utils.data import DataLoader, Dataset

import spareline

out, source, how = Path(sys.argv[1]), *sys.argv[2:]
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def decode(index: int) -> torch.Tensor:
    if index == 41 and not (out / "repaired").exists():
        if how == "nan":
            return torch.tensor([torch.nan])
        if how == "crash":
            os.kill(os.getpid(), signal.SIGSEGV)
        raise ValueError("the sample is damaged")
    return torch.tensor([1 + index % 97 / 97])


class Samples(Dataset[torch.Tensor]):
    def __len__(self) -> int:
        return 100_000

    def __getitem__(self, index: int) -> torch.Tensor:
        sample = decode(index)
        time.sleep(0.1)  # So the bad batch fails before those ahead of it have loaded.
        return sample


def build(shard: spareline.StreamShard) -> Iterator[torch.Tensor]:
    return map(decode, count(shard.index, shard.count))


torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.001))


def train_step(batch: torch.Tensor) -> None:
    time.sleep(0.05)
    (model(batch).sum() * (torch.nan if (out / "trouble").exists() else 1)).backward()
    run.step()


is_stream = source == "stream"
run.train(
    train_step, spareline.Stream(build) if is_stream else DataLoader(Samples(), num_workers=2)
)
