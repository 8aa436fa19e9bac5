"""Groups still train different models if the random tensor is private, or is in a list.

Promise: B3, D2.
Trigger: plain use. A projection that numpy drew unseeded is kept in a list, as one for each head
    is. With `--private` it is the attribute `_projection`.
Expected: a refusal, as for a public attribute.
Got: each group trains with its own projection. The status is 0.
Control: it is a public attribute.
"""

import sys

from loop_lab import CONTROL, Lab, verdict

SOURCE = """
import os, numpy, torch, spareline
from loop_lab import note

NAME = os.environ["NAME"]

class Model(torch.nn.Linear):
    def __init__(self):
        super().__init__(8, 8)
        drawn = torch.tensor(numpy.random.randn(8, 8), dtype=torch.float32)
        setattr(self, NAME, [drawn] if NAME == "projections" else drawn)

    def forward(self, x):
        held = getattr(self, NAME)
        return super().forward(x @ (held[0] if NAME == "projections" else held))

torch.manual_seed(0)
model = Model()
probe = float(model(torch.ones(8)).detach().sum())
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

def train_step(x):
    (model(x) - x.sin()).square().mean().backward()
    if run.step():
        note(probe=probe)

run.train(train_step, lambda _: torch.randn(6, 8), steps=5)
"""

name = "projection" if CONTROL else "_projection" if "--private" in sys.argv else "projections"
with Lab(SOURCE, NAME=name) as lab:
    lab.must_finish(lab.run("--min-groups", 2))
    outputs = {it["probe"] for it in lab.notes()}
    verdict(len(outputs) > 1 and f"the groups' models give {outputs} for one input")
