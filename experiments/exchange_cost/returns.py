"""What a kill and the return cost the other groups on the fake GPU, with NCCL's connect times.

    FAKEGPU_INIT_MS=1400 FAKEGPU_CONNECT_MS=2000 FAKEGPU_QUEUES=1 testing/fakegpu/run \
        spareline run --groups 3 --spares 1 --dir DIR \
        experiments/exchange_cost/returns.py DIR [ZONES]

The last group is killed in the middle of a pass. Group 0 adds each step's time to DIR/steps, and at
the end checks its weights. ZONES is as `a,a,b`. See journal/connecting-beside-the-pass.md.
"""

import os
import signal
import sys
import time
from pathlib import Path

import torch

import spareline

FOLDER, HOST = Path(sys.argv[1]), int(os.environ["SPARELINE_NAME"][1:])
PASS_S, KILL_AT, STEPS = 2.5, 4, 14
if zones := sys.argv[2].split(",") if sys.argv[2:] else []:
    os.environ["SPARELINE_ZONE"] = zones[min(HOST, len(zones) - 1)]

torch.cuda.set_device(HOST)
model = torch.nn.Linear(4096, 1, bias=False, device="cuda")
torch.nn.init.zeros_(model.weight)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0))
spareline.host_local("ended_at")
ended_at = time.monotonic()
for group in run.batches(lambda it: it.group, steps=STEPS):
    time.sleep(PASS_S / 2)
    is_struck = (run.current_step, group) == (KILL_AT, max(len(zones), 3) - 1)
    if is_struck and not (FOLDER / "killed").exists():
        (FOLDER / "killed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    time.sleep(PASS_S / 2)
    model(torch.ones(4096, device="cuda")).sum().backward()
    if (commit := run.step()) and group == 0:
        with (FOLDER / "steps").open("a") as file:
            print(commit.step, f"{time.monotonic() - ended_at:.2f}", file=file)
    ended_at = time.monotonic()
assert model.weight.eq(-STEPS).all()
