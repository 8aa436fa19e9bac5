"""Leaves its loop or its save in a way that its launcher does not notice."""

import os
import signal
import sys
import time
from pathlib import Path

import torch

import spareline

out, trouble = Path(sys.argv[1]), sys.argv[2]
signals = []
if trouble == "flag":
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
torch.manual_seed(0)
model = torch.nn.Linear(4, 2)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
batches = run.batches(lambda _: torch.ones(8, 4), steps=9)
for _ in range(1):
    while (batch := next(batches, None)) is not None:
        model(batch).sum().backward()
        commit = run.step()
        if trouble == "break" and run.is_main and commit and commit.step == 5:
            break
    while batch is not None:
        time.sleep(0.1)

if run.is_main:
    is_first = not (out / "model").exists()
    (out / "model").write_text("torn")
    if trouble == "flag" and is_first:
        os.kill(os.getpid(), signal.SIGTERM)
    if signals:
        sys.exit(0)
    (out / "model").write_text("whole")
