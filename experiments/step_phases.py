"""Where a step of examples/gpt.py goes. It takes that script's options.

spareline run --groups 1 --dir runs/phases experiments/step_phases.py --steps 40 --device cuda

The device is drained when `run.step` begins, so that the backward pass is in none of the figures.
That also shows work which would otherwise overlap with it. Indented phases are part of others.
"""

import runpy
import sys
import time
from collections import defaultdict
from pathlib import Path
from pkgutil import resolve_name
from statistics import median

import torch

import spareline

EXAMPLES = Path(__file__).resolve().parents[1] / "examples"
PHASES = {
    "run.Run.step": "run.step",
    "training.trainer.Trainer.finish": "  hand in the gradient",
    "gradients.exchange.Exchange.add_up": "  exchange over torch.distributed",
    "training.trainer.Trainer._apply": "  apply",
    "training.update.Update._clip": "    clip",
    "training.update.Update.step_optimizers": "    optimizers",
    "state.state.State.refresh": "    note the state",
    "gradients.mirror.Mirror.upload": "    upload",
    "state.digest.Reader.start": "  digests: queue",
    "state.digest.Pending.wait": "  digests: wait for the device",
    "run.Run._serve": "  exchange, vote, commit and apply",
}

steps: list[dict[str, float]] = []


def time_calls(owner: type, method: str, title: str) -> None:
    inner = getattr(owner, method)

    def timed(*args, **options):
        began = time.perf_counter()
        result = inner(*args, **options)
        if steps:
            steps[-1][title] += time.perf_counter() - began
        return result

    setattr(owner, method, timed)


for path, title in PHASES.items():
    owner, _, method = path.rpartition(".")
    try:
        time_calls(resolve_name(f"spareline.{owner}"), method, title)
    except AttributeError:
        continue
step = spareline.Run.step


def drain_and_step(run, loss):
    if torch.cuda.is_initialized():
        torch.cuda.synchronize()
    steps.append(defaultdict(float))
    return step(run, loss)


spareline.Run.step = drain_and_step
sys.path.insert(0, str(EXAMPLES))
try:
    runpy.run_path(str(EXAMPLES / "gpt.py"))
finally:
    for title in PHASES.values():
        if steps[10:] and (typical := median(each[title] for each in steps[10:])):
            print(f"{typical * 1000:7.1f} ms  {title}")
