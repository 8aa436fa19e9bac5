"""Counts the samples of each step: `stream_resizes_script.py RECORD MICROBATCHES SHARDS RANKS`.

The counts travel with the gradient, so they are those of the passes that went into the step.
"""

import json
import sys
import time
from functools import partial
from pathlib import Path

import torch
from torch.distributed.fsdp import fully_shard

import spareline
from stream_shards_script import LENGTH, NUMBERS

#: More than any shard gets through.
EPOCHS = 1000


def main(record: Path, microbatches: int, shards: int, ranks: int) -> None:
    if ranks > 1:
        spareline.init_process_group()
    torch.manual_seed(0)
    model = torch.nn.Linear(2, 2)
    if ranks > 1:
        fully_shard(model)

    def on_step(commit: spareline.Commit) -> None:
        counts = commit.stats["counts"]
        samples = torch.arange(len(counts)).repeat_interleave(counts).tolist()
        samples = [it // width * 100_000 + it % width for it in samples]
        with record.open("a") as file:
            file.write(json.dumps({"step": commit.log_step, "samples": samples}) + "\n")

    def train_step(samples: list[int]) -> None:
        counts, total = torch.zeros(EPOCHS * width, dtype=torch.int64), 0
        for sample in samples:
            counts[sample // 100_000 * width + sample % 100_000] += 1
            (loss := model(torch.full((1, 2), sample % 7 + 1.0)).sum()).backward()
            total = total + loss.detach()
        time.sleep(0.03)
        run.step(
            total, divide_by=len(samples), stats={"counts": counts, "tokens": 7 * len(samples)}
        )

    width = LENGTH * 8
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1e-3), on_step=on_step)
    stream = partial(spareline.Stream, NUMBERS, microbatches=microbatches)
    run.train(train_step, stream(shards=shards or None))


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
