"""Trains a transformer on groups of four processes, in one of several parallel layouts.

spareline run --groups 3 --hosts-per-group 4 --spares 1 --dir runs/mesh \
    examples/mesh.py --layout fsdp+tp --steps 200
"""

import argparse
import os

import torch
from torch.utils.data import DataLoader

import spareline
from layouts import CONTEXT, LAYOUTS, build_optimizers, parallelize
from model import Text

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--layout", choices=LAYOUTS, default="fsdp+tp")
parser.add_argument("--optimizer", choices=["adamw", "muon"], default="adamw")
parser.add_argument("--lr", type=float, default=5e-3)
parser.add_argument("--steps", type=int, default=200)
parser.add_argument("--batch-size", type=int, default=4, help="for each data-parallel rank")
parser.add_argument("--device", choices=["cpu", "cuda"], default="cpu")
args = parser.parse_args()

# After a restore, Spareline replays the steps since the checkpoint. They must come out the same.
os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")
torch.use_deterministic_algorithms(True)
loader = DataLoader(Text(CONTEXT), batch_size=args.batch_size, shuffle=True)

# In place of PyTorch's own. A spare waits here until it is needed, and then learns its rank.
gpu = int(os.environ["LOCAL_RANK"]) if args.device == "cuda" else None
spareline.init_process_group(device_id=gpu)

torch.manual_seed(0)  # Every group builds the same initial model.
part = parallelize(args.layout, args.device)
run = spareline.Run(
    part.model,
    build_optimizers(part.model, args.optimizer, args.lr),
    clip_norm=1.0,
    data_parallel=part.data_parallel,
)


def train_step(batch: list[torch.Tensor]) -> None:
    inputs, targets = (tensor.to(args.device) for tensor in batch)
    run.step(part.forward_backward(inputs, targets))


run.train(train_step, loader, steps=args.steps)
