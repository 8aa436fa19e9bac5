"""examples/gpt.py, in which the host h1 scales its gradient by FACTOR from step FIRST on.

    PYTHONPATH=examples spareline run --groups 3 --spares 1 --dir runs/wrong \\
        experiments/wrong_gradients/live.py STEPS FIRST FACTOR
"""

import os
import sys

import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

import spareline
from model import GPT, Text

steps, first, factor = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
torch.manual_seed(0)
model = GPT(64, 2, 64)
optimizer = torch.optim.AdamW(model.parameters(), lr=0.3 / 64)
scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, start_factor=0.1, total_iters=20)
run = spareline.Run(model, optimizer, state={"scheduler": scheduler}, clip_norm=1.0)
for inputs, targets in run.batches(DataLoader(Text(64), 16, shuffle=True), steps=steps):
    loss = cross_entropy(model(inputs).flatten(0, 1), targets.flatten())
    is_wrong = os.environ["SPARELINE_NAME"] == "h1" and run.current_step >= first
    (loss * (factor if is_wrong else 1)).backward()
    run.step(loss)
