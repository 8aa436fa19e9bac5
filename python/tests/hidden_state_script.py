"""A loop whose mistakes begin only after many steps."""

import atexit
import ctypes
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
from torch import nn

import spareline

mistake = sys.argv[1]
if "--skip" in sys.argv:
    spareline.skip_checks("stray-writes")
if (
    mistake == "set-once"
    and not (marker := Path(sys.argv[2], os.environ["SPARELINE_NAME"])).exists()
):
    marker.touch()
    os.kill(os.getpid(), signal.SIGKILL)
torch.manual_seed(0)
model = nn.Linear(4, 2)
model.scale = 1.0
model.register_buffer("table", torch.ones(100), persistent=False)
model.register_buffer("gain", torch.ones(1), persistent=False)
if mistake == "halve-array":
    model.gain = torch.from_numpy(array := np.ones(1, np.float32))
if mistake == "sharded":
    from torch.distributed.fsdp import fully_shard

    spareline.init_process_group("gloo")
    fully_shard(model)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.1))

is_endless = mistake in ("set-once", "variable", "global", "global-of-one-group")
offset = 0.0

for batch in run.batches(lambda _: torch.randn(8, 4), steps=None if is_endless else 100):
    if mistake == "variable" and run.current_step == 30:
        os.environ["WEIGHT"] = "2"  # No host watches this.
    weight = float(os.getenv("WEIGHT", "1"))
    if mistake.startswith("global") and run.current_step == 30:
        offset = 1.0 if mistake == "global" or run.group == 1 else 0.0
    batch = (batch + offset) * model.gain
    loss = model(batch).square().mean() * model.scale - model(batch * 0).mean() * weight
    loss.backward()
    is_last_rank = mistake == "sharded" and dist.get_rank() == 1
    if is_last_rank and run.current_step >= 10:
        with run.scaling_gradients():
            model.weight.grad.mul_(0.5)
        model.note = "harmless"
    if is_last_rank and run.current_step == 40:
        model.scale = 2.0
    if mistake == "set-once" and run.current_step == 40:
        model.scale = 2.0
    if mistake.startswith("flip") and run.current_step == 30:
        marker = Path(sys.argv[2], f"flipped-{run.group}")
        is_here = run.group == 1 or mistake == "flip-everywhere"
        if (is_here and not marker.exists()) or mistake == "flip-always":
            marker.touch()
            if "--linger" in sys.argv:
                atexit.register(time.sleep, 60)
            damaged = model.gain if mistake == "flip-small" else model.table
            ctypes.c_uint8.from_address(damaged.data_ptr()).value ^= 1
    commit = run.step(loss)
    if mistake == "clamp-on-one-group" and run.group == 1 and commit and commit.step > 30:
        model.bias.data.clamp_(max=0.1)
    if mistake == "halve-array" and commit and commit.step == 30:
        array /= 2
    if mistake == "prune-once" and commit and commit.step == 30:
        model.weight.data[0] = 0
