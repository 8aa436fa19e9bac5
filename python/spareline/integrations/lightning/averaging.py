"""Makes Lightning's `WeightAveraging`, and so its EMA and SWA, part of the run's state."""

from collections.abc import Mapping
from typing import Any

import torch
from lightning.pytorch.callbacks import WeightAveraging
from torch import nn

from spareline.integrations.hooks import at_commit
from spareline.pytorch import torch_compat
from spareline.state.extras import CountsSteps


class Average(CountsSteps):
    """The callback's own `state_dict` leaves out the averaged weights."""

    def __init__(self, callback: WeightAveraging, device: torch.device) -> None:
        self._callback: Any = callback
        # A validation runs on these very tensors, so they must be where the model is.
        assert callback._average_model is not None
        callback._average_model.to(device)
        for hook in ("on_train_batch_end", "on_train_epoch_end"):
            vars(callback)[hook] = at_commit(getattr(callback, hook))
        vars(callback)["_swap_models"] = self._swap
        #: Whether the model has the averaged weights, as it has during a validation.
        self.is_swapped = False
        self._first = callback._latest_update_step, callback._latest_update_epoch

    def state_dict(self) -> dict[str, Any]:
        callback = self._callback
        return {
            "model": dict(self._tensors()),
            "step": callback._latest_update_step,
            "epoch": callback._latest_update_epoch,
            "own": callback.state_dict(),
        }

    def load_state_dict(self, saved: Mapping[str, Any]) -> None:
        callback = self._callback
        for name, tensor in self._tensors():
            tensor.copy_(saved["model"][name])
        callback.load_state_dict(saved["own"])
        callback._latest_update_step, callback._latest_update_epoch = saved["step"], saved["epoch"]

    def begin_new_run(self) -> None:
        """The callback updates the average only in a step that is later than its latest."""
        self._callback._latest_update_step, self._callback._latest_update_epoch = self._first

    def _tensors(self) -> list[tuple[str, Any]]:
        model = self._callback._average_model
        return [(k, t.detach()) for k, t in (*model.named_parameters(), *model.named_buffers())]

    def _swap(self, model: nn.Module) -> None:
        """Exchanges the tensors and not their contents, which a checkpoint may be reading now."""
        average = self._callback._average_model.module
        for ours, theirs in zip(model.modules(), average.modules(), strict=True):
            torch_compat.swap_own_tensors(ours, theirs)
        self.is_swapped = not self.is_swapped
