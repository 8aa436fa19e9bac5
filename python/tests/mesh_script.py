"""Runs examples/mesh.py, and hangs in the middle of a pass for as long as a test asks."""

import os
import runpy
import sys
import time
from pathlib import Path

from torch import nn

from spareline.gradients import bucketing

EXAMPLE = Path(__file__).parents[2] / "examples/mesh.py"
hang = Path(sys.argv.pop(1)) / f"{os.environ['SPARELINE_NAME']}.hang"
# This is for a new process, so it counts only if it is there from the start.
if gpu_hangs := (order := hang.with_suffix(".gpu-hang")).exists():
    order.unlink()


def wait_while_asked(*_: object) -> None:
    while hang.exists():
        time.sleep(0.05)


def hang_in_backward(module: nn.Module, _: object, output: object) -> None:
    """The other ranks are then inside a collective, a send or a receive."""
    if gpu_hangs:
        hang.with_name(f"gpu-hang-{os.getpid()}").touch()
    if isinstance(module, nn.LayerNorm) and output.requires_grad:
        output.register_hook(wait_while_asked)


nn.modules.module.register_module_forward_hook(hang_in_backward)
# So that even this model's gradient is cut into several buckets.
bucketing._BUCKETS_WANTED, bucketing._BUCKET_FLOATS_MIN = 8, 64
sys.path.insert(0, str(EXAMPLE.parent))
runpy.run_path(str(EXAMPLE), run_name="__main__")
