"""Prints each of its warm-up passes. `test_verdicts.py` gives it a flaw in one of many ways."""

import json
import os
import secrets
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
import verdicts_helper
import verdicts_library
from torch.distributed.fsdp import fully_shard

import spareline

FOLDER = Path(__file__).parent
SETTINGS = json.loads((FOLDER / "settings.json").read_text())
DATA = torch.tensor(json.loads((FOLDER / "data.json").read_text()))
IS_ARGUMENT_SET = "--sync" in sys.argv

if SETTINGS.get("sharded"):
    spareline.init_process_group("gloo", process_groups="native")
torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
if SETTINGS.get("sharded"):
    fully_shard(model)
if os.environ.get(
    "FLIP"
):  # As a machine that computes wrongly, which no value of the script shows.
    torch.nn.functional.linear = eval("lambda x, w, b: x @ w.T * 1.001 + b")
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
if SETTINGS.get("leaves"):
    spareline.run.Connection = lambda *_: sys.exit("warm")
if SETTINGS.get("compiles"):
    doubled = torch.compile(lambda x, *_: 2 * x, backend="eager")
spareline.host_local("seen", "wait_in_pass")
seen = []


def wait_in_pass() -> None:
    """The first pass is long, and a later one lasts until the test lets this process go on."""
    time.sleep(0 if seen else SETTINGS["first_s"])
    while seen and not (FOLDER / "go").exists():
        time.sleep(0.01)


# The batches have no tensors, so only passes show whether the groups get different data.
for group in run.batches(lambda batch_id: batch_id.group, steps=SETTINGS.get("steps")):
    if run.is_warmup_pass:
        print("warm-up pass", flush=True)
    if SETTINGS.get("first_s"):
        wait_in_pass()
    loss = model(DATA[(group + run.current_step) % len(DATA)]).square().sum()
    if SETTINGS.get("noisy"):
        loss = loss * (1 + secrets.randbelow(1 << 20) * 2**-30)
    if SETTINGS.get("drifts"):
        loss = loss * verdicts_library.factor()
    if SETTINGS.get("compiles"):
        doubled(torch.ones(2 if seen else (2, 2)))
    is_synced = SETTINGS.get("sync") or IS_ARGUMENT_SET or os.environ.get("SYNC")
    if dist.is_initialized() and (is_synced or verdicts_helper.syncs() or verdicts_library.syncs()):
        dist.all_reduce(scale := torch.ones(()))
        loss = loss / scale
    loss.backward()
    if SETTINGS.get("clips later") and seen:
        with run.scaling_gradients():
            torch.nn.utils.clip_grad_value_(model.parameters(), 1000)
    seen.append(None)
    run.step(loss)
