"""What `compare` tells each script, and what the script leaves for it."""

import os
import sys
import time
from pathlib import Path

import torch
from torch import Tensor, nn

OUT, (INTERFACE, SIZE, SYSTEM) = Path(sys.argv[1]), sys.argv[2:5]
STEPS, EVALUATE_EVERY = map(int, sys.argv[5:])
IS_PLAIN = SYSTEM == "plain"


def note_pass(step: int, *, is_warmup: bool = False) -> None:
    with (OUT / f"passes.{os.getpid()}").open("a") as file:
        print(0 if is_warmup else step, time.monotonic(), file=file)


def sample(model: nn.Module) -> Tensor:
    weights = (it.full_tensor() if hasattr(it, "full_tensor") else it for it in model.parameters())
    return torch.cat([it.detach().flatten()[::101] for it in weights])


def save_change(change: Tensor) -> None:
    torch.save(change, OUT / "change.pt")
