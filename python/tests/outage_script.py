"""A training script whose data cannot be read while the file `outage` names an exception."""

import errno
import sys
import time
from collections.abc import Iterator
from email.message import Message
from itertools import count
from pathlib import Path
from urllib.error import HTTPError

import torch
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader, Dataset

import spareline

out, kind = Path(sys.argv[1]), sys.argv[2]
ERRORS = {
    "refused": ConnectionError("503 SlowDown"),
    "eio": OSError(errno.EIO, "Input/output error"),
    "http": HTTPError("http://127.0.0.1/shard", 503, "Service Unavailable", Message(), None),
    "key": KeyError("no such shard"),
}


def read(index: int) -> torch.Tensor:
    if (out / "outage").exists():
        raise ERRORS[sys.argv[3]]
    return torch.full((4,), float(index % 97))


class Samples(Dataset[torch.Tensor]):
    def __len__(self) -> int:
        return 100_000

    def __getitem__(self, index: int) -> torch.Tensor:
        return read(index)


def load(batch_id: spareline.BatchId) -> torch.Tensor:
    return torch.stack([read(it) for it in batch_id.indices(2, 100_000)])


def build(shard: spareline.StreamShard) -> Iterator[torch.Tensor]:
    if kind == "cached":
        yield torch.full((1, 4), float(shard.index))
    yield from (read(it)[None] for it in count(shard.index, shard.count))


torch.manual_seed(0)
if kind == "sharded":
    spareline.init_process_group()
model = torch.nn.Linear(4, 2)
if kind == "sharded":
    fully_shard(model)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.001))


def train_step(batch: torch.Tensor) -> None:
    time.sleep(0.05)
    loss = model(batch).mean()
    loss.backward()
    run.step(loss)


if kind in ("stream", "cached"):
    run.train(train_step, spareline.Stream(build))
elif kind == "workers":
    run.train(train_step, DataLoader(Samples(), 2, shuffle=True, num_workers=2))
else:
    for batch in run.batches(load):
        train_step(batch)
