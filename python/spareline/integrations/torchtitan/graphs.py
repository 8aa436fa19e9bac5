"""Has torchtitan capture its CUDA graphs at the end of the warm-up, and not in its third pass."""

from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torchtitan.components.optim import optim
from torchtitan.distributed.cuda_graph import NUM_CUDA_GRAPH_WARMUP_STEPS, cuda_graph_manager
from torchtitan.trainer import Trainer

from spareline import Run
from spareline.integrations.hooks import replaced
from spareline.integrations.torchtitan.validation import validate_briefly


@contextmanager
def without_graph_of_update() -> Iterator[list[object]]:
    """The run makes that graph itself. The list has what torchtitan would have captured."""
    wanted: list[object] = []

    def note(update: object, **_: object) -> object:
        wanted.append(update)
        return update

    with replaced(optim, "wrap_with_cuda_graph", note):
        yield wanted


class Graphs:
    def __init__(self, trainer: Trainer, run: Run) -> None:
        self._trainer, self._run = trainer, run
        self._is_to_capture = trainer.engine._forward_backward_cuda_graph_enabled
        self._eager_passes = 0

    def before_pass(self) -> None:
        if not self._is_to_capture:
            return
        is_due = self._run.may_capture and self._eager_passes >= NUM_CUDA_GRAPH_WARMUP_STEPS
        cuda_graph_manager.capture_allowed, self._is_to_capture = is_due, not is_due
        if not is_due:
            self._eager_passes += 1
            return
        engine = self._trainer.engine
        # As in torchtitan, the validation runs once without a graph and is then captured first.
        # Any later, it would make new buffers for a pipeline whose graph has the old ones.
        for _ in range(2 if self._trainer.config.validator is not None else 0):
            validate_briefly(self._trainer)
        if engine._cuda_graph_per_microbatch_group_enabled:
            # That graph must add to gradients, which torchtitan would have kept from the last step.
            for each in (it for it in engine.optim.parameters if it.requires_grad):
                each.grad = torch.zeros_like(each, dtype=each.grad_dtype)
