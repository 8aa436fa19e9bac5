"""Triton kernels that take a GPU's checks in the same pass over memory as the work they check.

- `gradients.packing` copies a bucket and takes its hash, checksums and totals.
- `adam` clips, steps Adam or AdamW, and takes the state's digest before and after.

Each gives the bits of the operators that it replaces, so hosts with and without them can share a
run. A process compares the two on a sample first, and keeps the operators if they differ.
"""

import logging
import os
from collections.abc import Callable
from functools import cache

import torch

#: The kernels halve the memory that a step moves beyond plain PyTorch's, and most of the launches.
#: They are off, as no real GPU has run them. Set this variable to 1 once `test_fused.py` has passed
#: on yours. See journal/fused-kernels.md.
SWITCH = "SPARELINE_FUSED_KERNELS"

_log = logging.getLogger(__name__)


def can_use(agrees: Callable[[torch.device], bool], device: torch.device) -> bool:
    """The first call compiles the kernel that `agrees` tries, and waits for the device."""
    return device.type == "cuda" and os.environ.get(SWITCH) == "1" and _works(agrees, device)


@cache
def _works(agrees: Callable[[torch.device], bool], device: torch.device) -> bool:
    try:
        if agrees(device):
            return True
        reason = "it gives other bits than PyTorch"
    except Exception as error:
        reason = repr(error)
    _log.warning("%s is not used on this GPU: %s", agrees.__module__, reason)
    return False
