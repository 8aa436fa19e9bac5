"""Measures seeking in a streaming Hugging Face dataset, for journal/streams.md.

python experiments/stream_seek.py
"""

import json
import logging
import tempfile
import time
from itertools import islice
from pathlib import Path

import datasets
import torch
from datasets.distributed import split_dataset_by_node
from torch.utils.data import DataLoader

from spareline import BatchId, BlockShuffle, Stream
from spareline.data.loader import open_source
from spareline.data.resume_points import ResumePoints, floats_for

FILES, ROWS_PER_FILE, BATCH_SIZE = 400, 1000, 8


def seek(data: object, steps: int) -> tuple[int, float]:
    """The size of the resume point after `steps`, and the seconds that a new host takes to seek."""
    points = ResumePoints()
    old, new = open_source(data, points), open_source(data, points)
    for source in (old, new):
        source.probe(BatchId(0, 0, 0, 1, 1, 0))
    for step in range(steps):
        old(batch_id := BatchId(0, step, 0, 1, 1, 0))
        if (sent := old.floats_to_send(batch_id, step, floats_for(0))) is not None:
            points.receive(sent)
    began = time.perf_counter()
    batch = new(batch_id := BatchId(0, steps, 0, 1, 1, 0))
    took = time.perf_counter() - began
    assert torch.equal(batch["id"], old(batch_id)["id"])
    return len(points.of(0).encode()), took


def main(folder: Path) -> None:
    for file in range(FILES):
        rows = (json.dumps({"id": file * ROWS_PER_FILE + row}) for row in range(ROWS_PER_FILE))
        (folder / f"{file:03}.jsonl").write_text("\n".join(rows))
    files = sorted(map(str, folder.glob("*.jsonl")))
    dataset = datasets.load_dataset("json", data_files=files, split="train", streaming=True)

    for read in (8, 5000):
        first, second = (dataset.shuffle(seed=0, buffer_size=1000) for _ in range(2))
        seen = [row["id"] for row in islice(first, read)]
        second.load_state_dict(first.state_dict())
        seen += [row["id"] for row in second]
        lost = FILES * ROWS_PER_FILE - len(set(seen))
        print(f"a shuffle buffer resumed after {read} rows loses {lost}")

    def in_blocks(shard):
        own = split_dataset_by_node(dataset, shard.index, shard.count)
        return DataLoader(BlockShuffle(own, 1000, seed=shard.seed), BATCH_SIZE)

    for name, data in [
        ("shuffle buffer", DataLoader(dataset.shuffle(seed=0, buffer_size=1000), BATCH_SIZE)),
        ("BlockShuffle", Stream(in_blocks)),
    ]:
        for steps in (400, 4000, 40_000):
            size, took = seek(data, steps)
            print(f"{name:15} after {steps:6} steps: {took:7.3f} s, from a point of {size} bytes")


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as temporary:
        main(Path(temporary))
