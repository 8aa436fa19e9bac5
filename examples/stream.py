"""Trains a small GPT on a streaming Hugging Face dataset, until it has been read twice.

spareline run --groups 3 --spares 1 --dir runs/stream examples/stream.py

It needs `pip install datasets torchdata`. Kill any process: no passage is lost or repeated.
"""

import argparse

import datasets
import torch
from datasets.distributed import split_dataset_by_node
from torch.nn.functional import cross_entropy
from torchdata.stateful_dataloader import StatefulDataLoader

import spareline
from model import GPT, Text

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--epochs", type=int, default=2)
parser.add_argument("--target-loss", type=float, default=0.0, help="stop early below this")
args = parser.parse_args()

# In place of datasets.load_dataset(..., streaming=True), so that this runs without a network.
text = Text(context=64)
passages = [
    {"inputs": text[i][0].tolist(), "targets": text[i][1].tolist()} for i in range(len(text))
]
dataset = datasets.Dataset.from_list(passages).to_iterable_dataset(num_shards=12)
dataset = dataset.with_format("torch")


def build_loader(shard: spareline.StreamShard) -> StatefulDataLoader:
    """Spareline calls this for each epoch, and whenever this host takes over a group."""
    own = split_dataset_by_node(dataset, rank=shard.index, world_size=shard.count)
    own.set_epoch(shard.epoch)
    shuffled = spareline.BlockShuffle(own, size=256, seed=shard.seed)
    return StatefulDataLoader(shuffled, batch_size=16, num_workers=1)


torch.manual_seed(0)  # Every host builds the same initial model.
model = GPT(width=64, layers=2, context=64)
run = spareline.Run(model, torch.optim.AdamW(model.parameters(), lr=5e-3), clip_norm=1.0)


def train_step(batch: dict[str, torch.Tensor]) -> None:
    loss = cross_entropy(model(batch["inputs"]).flatten(0, 1), batch["targets"].flatten())
    loss.backward()
    if (commit := run.step(loss)) and commit.loss < args.target_loss:
        run.stop()


run.train(train_step, spareline.Stream(build_loader), epochs=args.epochs)

if run.is_main:
    print(model.eval().write("The ", 200))
