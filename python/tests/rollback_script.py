"""Noisy training in which each weight counts how often one sample has been trained on."""

import argparse
import itertools
import os
import time
from pathlib import Path

import torch
from torch.utils.data import DataLoader

import spareline

SAMPLES = 4000

parser = argparse.ArgumentParser()
parser.add_argument("out", type=Path)
parser.add_argument("--stream", action="store_true")
args = parser.parse_args()
name = os.environ["SPARELINE_NAME"]
while (args.out / f"{name}.booting").exists():
    time.sleep(0.1)

model = torch.nn.Linear(SAMPLES, 1, bias=False)
torch.nn.init.zeros_(model.weight)
shown = open(args.out / "shown", "a", buffering=1)  # noqa: SIM115


def show(commit: spareline.Commit) -> None:
    model.weight.data.mul_(read("decay", 1))
    bits = hash(tuple(model.weight.detach().view(torch.int32)[0].tolist()))
    print(commit.log_step, commit.step, bits, file=shown)


def read(name: str, default: float) -> float:
    return float((args.out / name).read_text()) if (args.out / name).exists() else default


run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1), on_step=show)
stream = spareline.Stream(lambda it: itertools.count(it.index, it.count))
source = stream if args.stream else DataLoader(range(SAMPLES))
for sample in run.batches(source, steps=int(read("steps", 1000))):
    noise = int.from_bytes(os.urandom(2)) / 2**30 * read("noise", 1)
    (model.weight[0, int(sample)] * -(read("scale", 1) + noise)).backward()
    time.sleep(0.03)
    if (commit := run.step()) and commit.step == read("evaluates_at", 0):
        (args.out / f"{name}.entering").touch()
        with run.evaluating():
            (args.out / "evaluated").touch()
