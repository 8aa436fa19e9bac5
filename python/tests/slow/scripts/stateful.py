"""Scripts whose state is deterministic, and is accepted, but does not come back as it was saved."""

import argparse
import os
import time
from pathlib import Path

import numpy as np
import torch
from torch import nn

import spareline

parser = argparse.ArgumentParser()
parser.add_argument("kind", choices=["rotated", "contiguous", "numpy", "float", "large"])
parser.add_argument("--steps", type=int, default=40)
parser.add_argument(
    "--die-at", type=int, help="each host that is named in --dying dies there, once"
)
parser.add_argument("--dying", default="h0,h1")
args = parser.parse_args()


class Rotated(torch.optim.Optimizer):
    """Like SOAP and Shampoo: Adam in an eigenbasis that is refreshed every so often."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.003})

    @torch.no_grad()
    def step(self):
        for p in self.param_groups[0]["params"]:
            state = self.state[p]
            if not state:
                state.update(step=0, gram=torch.eye(len(p)), variance=torch.zeros_like(p))
            rows = p.grad.reshape(len(p), -1)
            state["gram"].lerp_(rows @ rows.T, 0.05)
            if state["step"] % 100 == 0:
                basis = torch.linalg.eigh(state["gram"]).eigenvectors  # This is column-major.
                state["basis"] = basis if args.kind == "rotated" else basis.contiguous()
            rotated = state["basis"].T @ p.grad
            state["variance"].lerp_(rotated.square(), 0.05)
            p.sub_(
                state["basis"] @ (rotated / (state["variance"].sqrt() + 1e-8)),
                alpha=self.param_groups[0]["lr"],
            )
            state["step"] += 1


torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 48), nn.Tanh(), nn.Linear(48, 48), nn.Linear(48, 4))
is_rotated = args.kind in ("rotated", "contiguous")
optimizer = Rotated(model.parameters()) if is_rotated else torch.optim.AdamW(model.parameters())
inputs = torch.randn(256, 8)
loader = torch.utils.data.DataLoader(
    torch.utils.data.TensorDataset(inputs, inputs[:, :4]), batch_size=8
)
kept = {"norms": [0.0] * 48, "filter": b""}


def on_step(commit):
    if args.kind in ("numpy", "float"):
        for row, norm in enumerate(np.linalg.norm(model[0].weight.detach().numpy(), axis=1)):
            norm = norm if args.kind == "numpy" else float(norm)  # It is a numpy.float32.
            kept["norms"][row] = 0.9 * kept["norms"][row] + 0.1 * norm
    if args.kind == "large" and commit.step == 3:
        kept["filter"] = bytes(51_000_000)


run = spareline.Run(model, optimizer, state={"kept": kept}, on_step=on_step)


def train_step(batch):
    name = os.environ["SPARELINE_NAME"]
    has_died = Path(os.environ["SPARELINE_DIR"]).parent / f"{name}.died"
    if run.current_step == args.die_at and name in args.dying.split(",") and not has_died.exists():
        has_died.touch()
        os.kill(os.getpid(), 9)
    time.sleep(0.05)
    loss = (model(batch[0]) - batch[1]).square().mean()
    loss.backward()
    run.step(loss)


run.train(train_step, loader, steps=args.steps)
