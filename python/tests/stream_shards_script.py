"""Records the samples of each pass: `stream_shards_script.py RECORD MICROBATCHES SHARDS`."""

import json
import sys
import time
from functools import partial
from itertools import cycle, islice
from pathlib import Path

import torch

import spareline

#: In an epoch of one shard.
LENGTH = 10


class Mixture:
    """Takes from its sources in the order of `pattern`. Source 1 counts from 10,000."""

    def __init__(self, pattern: list[int], shard, length: int = 10**6) -> None:
        self.pattern, self.shard, self.length, self.taken = pattern, shard, length, [0, 0]

    def __iter__(self):
        for source in islice(cycle(self.pattern), sum(self.taken), self.length):
            self.taken[source] += 1
            nth = (self.taken[source] - 1) * self.shard.count + self.shard.index
            yield self.shard.epoch * 100_000 + source * 10_000 + nth

    def state_dict(self) -> dict:
        return {"taken": list(self.taken)}

    def load_state_dict(self, state: dict) -> None:
        self.taken = list(state["taken"])


NUMBERS = partial(Mixture, [0], length=LENGTH)


def main(record: Path, microbatches: int, shards: int) -> None:
    torch.manual_seed(0)
    model = torch.nn.Linear(1, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1e-3))

    def train_step(samples: list[int]) -> None:
        if not run.is_warmup_pass:
            line = {"batch": [run.batch_id.group, run.batch_id.batch], "samples": samples}
            with record.open("a") as file:
                file.write(json.dumps(line) + "\n")
        time.sleep(0.02)
        model(torch.tensor(samples)[:, None].float().sin()).sum().backward()
        run.step()

    stream = spareline.Stream(NUMBERS, microbatches=microbatches, shards=shards or None)
    run.train(train_step, stream)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
