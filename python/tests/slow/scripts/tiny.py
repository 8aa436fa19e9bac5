"""A tiny model. The flags choose the variant that a case needs."""

import argparse
import os
import time

import torch
from torch import nn

import spareline

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=20)
parser.add_argument("--lr", type=float, default=0.01)
parser.add_argument("--optimizer", default="adamw", choices=["adamw", "sgd"])
parser.add_argument("--attribute", default="net", help="the name of the model's one submodule")
parser.add_argument("--sleep", type=float, default=0.02)
parser.add_argument("--chdir", default=".", help="as Hydra and other launchers of experiments do")
args = parser.parse_args()
os.chdir(args.chdir)

torch.manual_seed(0)
net = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 1))
model = nn.ModuleDict({args.attribute: net})
if args.optimizer == "adamw":
    optimizer = torch.optim.AdamW(model.parameters(), lr=args.lr)
else:
    optimizer = torch.optim.SGD(model.parameters(), lr=args.lr, momentum=0.9)
inputs = torch.randn(256, 8)
loader = torch.utils.data.DataLoader(
    torch.utils.data.TensorDataset(inputs, inputs.sum(1, keepdim=True)), batch_size=8
)
run = spareline.Run(model, optimizer)


def train_step(batch):
    time.sleep(args.sleep)
    loss = (net(batch[0]) - batch[1]).square().mean()
    loss.backward()
    run.step(loss)


run.train(train_step, loader, steps=args.steps)
