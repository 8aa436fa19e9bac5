"""Trains on NCCL in one of the layouts of examples/layouts.py, with passes that differ.

Some batches begin with a pass that is thrown away. So the groups launch different numbers of
collectives, guesses are wrong, and buckets are not ready when their place comes. None of that may
change the weights.
"""

import faulthandler
import os
import signal
import sys
import time
from pathlib import Path

import torch
from torch.utils.data import DataLoader

import spareline
from held import note_what_is_held
from spareline.gradients import bucketing

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from layouts import CONTEXT, build_optimizers, parallelize
from model import Text

out, kind = Path(sys.argv[1]), sys.argv[2]
faulthandler.enable()
faulthandler.register(signal.SIGUSR1)
# So that even this model's gradient is cut into several buckets.
bucketing._BUCKETS_WANTED, bucketing._BUCKET_FLOATS_MIN = 8, 64
torch.use_deterministic_algorithms(True)
loader = DataLoader(Text(CONTEXT), batch_size=4, shuffle=True)

spareline.init_process_group(device_id=int(os.environ["LOCAL_RANK"]), process_groups="proxy")
# A test may strike this process before it has used any path.
while (out / "set-up.hold").exists():
    time.sleep(0.05)
torch.manual_seed(0)
part = parallelize(kind, "cuda")
optimizers = build_optimizers(part.model, "adamw", lr=5e-3)
run = spareline.Run(part.model, optimizers, clip_norm=1.0, data_parallel=part.data_parallel)


def hang_while_asked(*_: object) -> None:
    while (out / f"{os.environ['SPARELINE_NAME']}.hang").exists():
        time.sleep(0.05)


def train_step(batch: list[torch.Tensor]) -> None:
    inputs, targets = (tensor.cuda() for tensor in batch)
    batch_id = run.batch_id
    if (batch_id.batch + batch_id.group) % 20 == 4:
        with torch.random.fork_rng([inputs.device]):
            part.forward_backward(inputs, targets)
        part.model.zero_grad()
    hang_while_asked()
    loss = part.forward_backward(inputs, targets)
    if (out / f"{batch_id.group}-{batch_id.batch}.bad").exists():
        next(part.model.parameters()).grad.data.mul_(float("nan"))
    if loss is not None:
        loss.item()  # With one hardware queue, this waits for the other groups.
    if run.step(loss):
        note_what_is_held(out)


run.train(train_step, loader)
