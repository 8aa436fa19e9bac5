"""A committed step, applied to the model."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import torch
from torch import Tensor
from torch.optim import Optimizer

from spareline import _native
from spareline.data.batch import derive_seed, seed_everything
from spareline.errors import refusal
from spareline.gradients.packing import Gradients
from spareline.state.state import State
from spareline.tensors import local


@dataclass(frozen=True)
class Commit:
    """A step that the log has settled."""

    step: int
    #: How many groups' gradients were averaged.
    groups: int
    #: The mean of what those groups passed to `Run.step`, on this rank.
    loss: float
    #: Of the averaged gradient before clipping. `None` without `clip_norm`.
    grad_norm: float | None


class Update:
    """Clips, steps the optimizers and the schedulers, and calls the user's `on_step`."""

    def __init__(
        self,
        state: State,
        gradients: Gradients,
        optimizers: Sequence[Optimizer],
        clip_norm: float | None,
        on_step: Callable[[Commit], object] | None,
    ) -> None:
        if clip_norm is not None and not clip_norm > 0:
            raise refusal(f"clip_norm is {clip_norm}", "pass a positive norm, or None not to clip")
        self._clip_norm = clip_norm
        self._state = state
        self._gradients = gradients
        self._optimizers = optimizers
        self._on_step = on_step
        self._stepping = False
        self._guards = [each.register_step_pre_hook(self._guard) for each in optimizers]

    def apply(
        self, step: int, total: _native.Sum, norm_squared: float | None
    ) -> Callable[[], Commit]:
        """Queues the update. Asking for its `Commit` may wait for the device.

        `norm_squared` is over all ranks, and `None` if this host has the whole gradient.
        """
        # Stochastic rounding and added noise must come out the same on every host.
        seed_everything(derive_seed(step, "update"))
        with self._gradients.averaged(total) as loss:
            norm = self._clip(norm_squared)
            self.step_optimizers()
        for scheduler in self._state.extras.schedulers:
            scheduler.step()

        def commit() -> Commit:
            return Commit(step, total.count, loss, None if norm is None else float(norm))

        if self._on_step is not None:
            self._call(self._on_step, commit())
        return commit

    def step_optimizers(self) -> None:
        self._stepping = True
        for optimizer in self._optimizers:
            optimizer.step()
        self._stepping = False

    def close(self) -> None:
        for guard in self._guards:
            guard.remove()

    def _call(self, on_step: Callable[[Commit], object], commit: Commit) -> None:
        """The digest after an update skips frozen tensors: the next would see damage in them."""
        frozen = self._state.frozen
        versions = [tensor._version for tensor in frozen.values()]
        on_step(commit)
        for (name, tensor), version in zip(frozen.items(), versions, strict=True):
            if tensor._version != version:
                raise refusal(
                    f"on_step changed `{name}`, a frozen parameter of the model",
                    "keep an average of the weights outside the model, and pass it in `state`",
                )

    def _clip(self, norm_squared: float | None) -> Tensor | None:
        if self._clip_norm is None:
            return None
        parameters = self._gradients.parameters
        if norm_squared is None:
            return torch.nn.utils.clip_grad_norm_(parameters, self._clip_norm)
        norm = torch.tensor(math.sqrt(norm_squared), dtype=torch.float32)
        factor = float((self._clip_norm / (norm + 1e-6)).clamp(max=1.0))
        if gradients := [local(p.grad) for p in parameters if p.grad is not None]:
            torch._foreach_mul_(gradients, factor)
        return norm

    def _guard(self, *_: object) -> None:
        if not self._stepping:
            raise refusal(
                "the loop called optimizer.step(), which would apply a step before its commit",
                "replace it with run.step(loss)",
            )
