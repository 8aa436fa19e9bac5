"""A script whose host is slow, or hangs, while there is a file `slow-NAME` or `hang-NAME`.

A file `slow-loader-NAME` slows its data loader, and `hang-loader-NAME` hangs that.
"""

import ctypes
import os
import sys
import threading
import time
from pathlib import Path

import torch

import spareline

OUT, NAME = Path(sys.argv[1]), os.environ["SPARELINE_NAME"]


def stuck_in_my_kernel(keeps_the_gil: bool) -> None:
    while True:
        (ctypes.PyDLL if keeps_the_gil else ctypes.CDLL)(None).sleep(3600)


def collate(samples: list[torch.Tensor]) -> torch.Tensor:
    time.sleep(0.1 if (OUT / f"slow-loader-{NAME}").exists() else 0)
    if (OUT / f"hang-loader-{NAME}").exists():
        stuck_in_my_kernel(False)
    return torch.stack(samples)


def train_step(batch: torch.Tensor) -> None:
    if (order := OUT / f"hang-{NAME}").exists():
        stuck_in_my_kernel(order.read_text() == "with the GIL")
    time.sleep(0.12 if (OUT / f"slow-{NAME}").exists() else 0.1)
    loss = (model(batch) - 1).square().mean()
    loss.backward()
    run.step(loss)


# `faulthandler` shows only the newest 100 threads.
for _ in range(110):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
torch.manual_seed(0)
model = torch.nn.Linear(32, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
loader = torch.utils.data.DataLoader(torch.randn(4096, 32), 8, collate_fn=collate)
run.train(train_step, loader, steps=1_000_000)
