"""Trains a small GPT on groups of one process. Kill any of them, and the run goes on.

spareline run --groups 3 --spares 1 --dir runs/gpt examples/gpt.py --steps 200
"""

import argparse
import os

import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

import spareline
from model import GPT, Text

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=200)
parser.add_argument("--batch-size", type=int, default=16)
parser.add_argument("--width", type=int, default=64, help="a multiple of 32")
parser.add_argument("--layers", type=int, default=2)
parser.add_argument("--context", type=int, default=64)
parser.add_argument("--device", default="cpu")
parser.add_argument("--bfloat16-wire", action="store_true", help="halve the bytes between groups")
args = parser.parse_args()

# This is optional. It lets a restore compute a step again if the stored gradient is lost too.
os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")
torch.use_deterministic_algorithms(True)

torch.manual_seed(0)  # Every host builds the same initial model.
model = GPT(args.width, args.layers, args.context).to(args.device)
optimizer = torch.optim.AdamW(model.parameters(), lr=0.3 / args.width)
scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, start_factor=0.1, total_iters=20)
loader = DataLoader(Text(args.context), batch_size=args.batch_size, shuffle=True)

run = spareline.Run(
    model,
    optimizer,
    state={"scheduler": scheduler},
    clip_norm=1.0,
    wire_dtype=torch.bfloat16 if args.bfloat16_wire else torch.float32,
)


def train_step(batch: list[torch.Tensor]) -> None:
    inputs, targets = (tensor.to(args.device) for tensor in batch)
    loss = cross_entropy(model(inputs).flatten(0, 1), targets.flatten())
    loss.backward()
    run.step(loss)


run.train(train_step, loader, steps=args.steps)

if run.is_main:
    print(model.eval().write("The ", 200))
