"""The small GPT of examples/, with micro-batches and with faults at fixed steps."""

import argparse
import json
import signal
import sys
import time
from pathlib import Path

import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, default_collate

import spareline

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from model import GPT, Text

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("out", type=Path)
parser.add_argument("--steps", type=int, required=True)
parser.add_argument("--microbatches", type=int, default=4)
parser.add_argument("--rows", type=int, default=2, help="of each micro-batch")
parser.add_argument("--device-s", type=float, default=0, help="a micro-batch takes this long")
parser.add_argument("--faults", type=int, nargs="*", default=[], help="group 1's step, and so on")
parser.add_argument("--signal", default="SIGKILL")
args = parser.parse_args()


def split(samples: list) -> spareline.Microbatches:
    starts = range(0, len(samples), args.rows)
    return spareline.Microbatches(default_collate(samples[it : it + args.rows]) for it in starts)


torch.manual_seed(0)
model = GPT(32, 1, 32)
run = spareline.Run(model, torch.optim.AdamW(model.parameters(), 0.005), clip_norm=1.0)


def train_step(batch: spareline.Microbatches) -> None:
    step, loss, began = run.current_step, 0.0, time.monotonic()
    is_due = not run.is_warmup_pass and (run.group, step) in enumerate(args.faults, 1)
    if is_due and not (mark := args.out / f"fault-{step}").exists():
        mark.touch()
        signal.raise_signal(signal.Signals[args.signal])
    for number, (inputs, targets) in enumerate(batch, 1):
        part = cross_entropy(model(inputs).flatten(0, 1), targets.flatten())
        part.backward()
        loss += part.item()
        time.sleep(max(0, began + number * args.device_s - time.monotonic()))
    if (commit := run.step(loss, divide_by=len(batch))) and run.is_main:
        with open(args.out / "steps.jsonl", "a") as file:
            print(json.dumps([commit.step, commit.loss, commit.samples, time.time()]), file=file)


loader = DataLoader(Text(32), args.microbatches * args.rows, shuffle=True, collate_fn=split)
run.train(train_step, loader, steps=args.steps)
if run.is_main:
    torch.save(torch.nn.utils.parameters_to_vector(model.parameters()), args.out / "weights.pt")
