"""Tells the collectives that a GPU may run behind the script's back from those that it may not.

NCCL only queues a collective, and an aborted one ends with garbage and no error. So a wait for a
collective blocks until the GPU has finished it, and raises if it was aborted. The exceptions are
those of training itself, which has to overlap them with computation. Their results go into a
gradient or an update, which Spareline checks before it uses them. `reads` checks what the script
reads of them.
"""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType

import torch
from torch import nn

from spareline.pytorch import torch_compat

_TORCH = torch.__path__[0]
_OPTIMIZERS = f"{_TORCH}/optim/"
_DRIVERS_OF_A_PASS = tuple(
    f"{_TORCH}/{folder}/"
    for folder in (
        "distributed/fsdp",
        "distributed/pipelining",
        "distributed/tensor/parallel",
        torch_compat.COMPILER_FOLDER,
    )
)
_MODULE_CALL = nn.Module.__call__.__code__


class Overlap:
    def __init__(self) -> None:
        #: The model of the pass in progress, and whether it began that pass in training mode.
        self._pass: tuple[nn.Module, bool] | None = None
        self._is_forced = False

    @property
    def is_in_pass(self) -> bool:
        return self._pass is not None

    def begin_pass(self, model: nn.Module) -> None:
        self._pass = model, model.training

    def end_pass(self) -> None:
        self._pass = None

    @contextmanager
    def outside_pass(self) -> Iterator[None]:
        """For an evaluation, which a script may also run before its pass."""
        outer, self._pass = self._pass, None
        try:
            yield
        finally:
            self._pass = outer

    @contextmanager
    def forced(self) -> Iterator[None]:
        """For Spareline's own code, which checks for an abort later."""
        self._is_forced = True
        try:
            yield
        finally:
            self._is_forced = False

    def is_allowed(self) -> bool:
        """Whether the caller is in the forward pass, the backward pass or an optimizer's step."""
        is_in_pass = self._pass is not None and self._pass[0].training == self._pass[1]
        if self._is_forced or (is_in_pass and torch_compat.is_in_backward()):
            return True
        folders = (_OPTIMIZERS, *_DRIVERS_OF_A_PASS) if is_in_pass else _OPTIMIZERS
        frame: FrameType | None = sys._getframe(1)
        while frame is not None:
            code, frame = frame.f_code, frame.f_back
            if (is_in_pass and code is _MODULE_CALL) or code.co_filename.startswith(folders):
                return True
        return False
