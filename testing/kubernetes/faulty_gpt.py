"""examples/gpt.py, which is slow or hangs where /faults has `slow-NODE` or `hang-NODE`."""

import os
import runpy
import sys
import time
from pathlib import Path

import torch

EXAMPLES, NODE = "/opt/spareline/examples", os.environ["SPARELINE_MACHINE"]


def obey_the_faults(*_: object) -> None:
    if Path(f"/faults/hang-{NODE}").exists():
        time.sleep(3600)
    if Path(f"/faults/slow-{NODE}").exists():
        time.sleep(0.005)


torch.nn.modules.module.register_module_forward_pre_hook(obey_the_faults)
sys.path.insert(0, EXAMPLES)
runpy.run_path(f"{EXAMPLES}/gpt.py", run_name="__main__")
