"""The trainer's side of the exchange: from each parameter's `grad` to a sum, and back."""

import math
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NamedTuple

import torch
from torch import Tensor

from spareline._native import Done, Plan, Sum
from spareline.gradients.all_reduce import AllReduce, Settings, to_device
from spareline.gradients.backward import BackwardWatcher, Gradient, Offer, Summary
from spareline.gradients.exchange import Exchange, Host
from spareline.gradients.fingerprint import inspect
from spareline.gradients.layout import Layout
from spareline.gradients.sum_buffer import SumBuffer, record_event
from spareline.parallel.communicator import Backends
from spareline.state.state import State
from spareline.tensors import all_finite, is_sharded, local, memory

Loss = Tensor | float | None


class Collected(NamedTuple):
    #: The leader compares machines by these two. A NaN in a gradient or a note shows in them.
    norm_squared: float
    sum: float
    loss: float

    @property
    def is_finite(self) -> bool:
        return math.isfinite(self.norm_squared)


class Average(NamedTuple):
    """What a sum holds besides the gradients."""

    loss: float
    #: The buffers' values, for `Buffers.commit`.
    carried: Tensor


class Gradients:
    """For each pass, call `begin`, `end_backward` and `collect`, in that order."""

    def __init__(self, state: State, wire_dtype: torch.dtype = torch.float32) -> None:
        self.parameters = [p for name, p in state.parameters.items() if name not in state.frozen]
        self._buffers, self._device = state.buffers, state.device
        self._attributes = state.attributes
        self.layout = self._lay_out(0)
        buffer = SumBuffer(self.layout.size_bytes, self._device)
        self._settings = Settings(self.layout, buffer, wire_dtype)
        self._watcher = BackwardWatcher(self.layout, self._device)
        #: The finished gradients of the current step. They outlive a round that is aborted.
        self._kept: dict[tuple[int, int], Gradient] = {}
        self._step: int | None = None
        self._exchange: Exchange | None = None

    def make_room(self, metrics_floats: int) -> None:
        """Fits the layout to the metrics and the buffers that the warm-up pass has shown."""
        self.layout = self._lay_out(metrics_floats)
        self._settings = replace(self._settings, layout=self.layout)
        self._settings.buffer.resize(self.layout.size_bytes)

    def connect(
        self,
        backends: Backends,
        host: Host,
        measured: Collection[Tensor] = (),
    ) -> None:
        """Starts the exchange. It reports the squared norm of the `measured` parameters."""
        wanted = set(map(id, measured))
        indices = {index for index, p in enumerate(self.parameters) if id(p) in wanted}
        settings = replace(self._settings, measured=indices)
        self._exchange = Exchange(settings, self._watcher, backends, host)

    def begin(self, batch: tuple[int, int] | None = None, *, is_check: bool = False) -> None:
        """Backward passes follow, for this step and this group's batch, or else to warm up.

        The gradient of a check is neither sent nor kept, and replaces none that is.
        """
        self.clear()
        step = self._step = None if batch is None else batch[0]
        batch = None if is_check else batch
        self._kept = {key: it for key, it in self._kept.items() if key[0] == step and key != batch}
        self._watcher.begin(batch)

    def end_backward(self) -> None:
        """The gradients are final, so the remaining buckets can leave."""
        self._watcher.end()

    def collect(self, loss: Loss, metrics: Tensor | None = None) -> Collected:
        """Checks the gradients, and keeps them with the buffers. This waits for the device."""
        gradient, layout, device = self._watcher.gradient, self.layout, self._device
        flags = [float(parameter.grad is not None) for parameter in self.parameters]
        flags += map(float, self._attributes.modes())
        plain_loss = 0.0 if loss is None or isinstance(loss, Tensor) else float(loss)
        notes = to_device([*flags, plain_loss], device)
        if isinstance(loss, Tensor):
            notes[-1] = local(loss).mean()
        extra = notes.new_zeros(layout.metrics_floats)
        notes = torch.cat([notes, extra if metrics is None else extra.copy_(metrics)])
        carried = notes.new_empty(layout.size_bytes - layout.summed_bytes, dtype=torch.uint8)
        self._buffers.pack(carried)
        reached = [[each for each in offer.tensors if each is not None] for offer in gradient.final]
        fingerprints, moments = inspect(reached, device, self._step or 0)
        moments = moments.where(all_finite(notes), math.nan)
        collected = Collected(*torch.cat([moments, notes[len(flags), None].double()]).tolist())
        gradient.summary = Summary(fingerprints, notes, carried)
        if gradient.batch is not None:
            self._kept[gradient.batch] = gradient
        self._detach()
        return collected

    def copy_kept(self, step: int) -> None:
        """Before the loop runs again for the same step, as it may reuse its gradients' memory."""
        for (of_step, _), gradient in self._kept.items():
            if of_step == step and gradient is self._watcher.gradient:
                copies = [
                    [None if each is None else each.clone() for each in offer.tensors]
                    for offer in gradient.final
                ]
                event = record_event(self._device)
                gradient.early, gradient.final = {}, [Offer(each, event) for each in copies]

    def exchange(self, plan: Plan) -> Done:
        assert self._exchange is not None
        step = plan.round[2]
        return self._exchange.finish(plan, [self._kept[step, group] for group in plan.own_groups])

    def sum_alone(self) -> Sum:
        """The collected gradient as the sum of a step that has no other group."""
        gradient, buffer = self._watcher.gradient, self._settings.buffer
        all_reduce = AllReduce(self._settings, None, [0])
        with buffer.stream.as_current():
            for index, offer in enumerate(gradient.final):
                all_reduce.send(index, [offer], is_guess=False)
            all_reduce.report([gradient], self._watcher.ready_at)
        return Sum([buffer.hand_over()], 1)

    @contextmanager
    def averaged(self, total: Sum) -> Iterator[Average]:
        """Sets every `grad` to the groups' average. It writes to no part of the state."""
        self.clear()
        self._kept.clear()
        if self._exchange is not None:
            self._exchange.release_buffer()
        layout, divisor = self.layout, self.divisor(total)
        flat = self._settings.buffer.load(total)
        *shares, loss = self._mean_notes(total)
        flags = shares[: len(self.parameters)]
        floats = layout.gradients(flat)
        if divisor != 1:
            floats.div_(divisor)
        views = layout.views(floats, range(len(self.parameters)))
        for parameter, view, flag in zip(self.parameters, views, flags, strict=True):
            parameter.grad = _as_gradient(parameter, view) if flag else None
        yield Average(loss / divisor, layout.carried(flat))
        self._detach()

    def mode_shares(self, total: Sum) -> list[float]:
        """For `Attributes.commit_modes`."""
        return self._mean_notes(total)[len(self.parameters) : -1]

    def summed_metrics(self, total: Sum, floats: int | None = None) -> Tensor:
        """The sum of the groups' metrics, or of their first `floats`, on the CPU."""
        floats = self.layout.metrics_floats if floats is None else floats
        return _read(total, self.layout.metrics_offset, floats)

    def divisor(self, total: Sum) -> float:
        """The mean of the groups' `divide_by`. A step without any tokens is not divided."""
        if not self.layout.metrics_floats:
            return 1
        return float(self.summed_metrics(total, 1)) / total.count or 1

    def clear(self) -> None:
        """Drops the gradient of a pass that has not been collected."""
        self._watcher.forget()
        self._detach()

    def close(self) -> None:
        if self._exchange is not None:
            self._exchange.close()
        self._watcher.close()
        self._kept.clear()
        self.clear()

    def _mean_notes(self, total: Sum) -> list[float]:
        """The flags, the modes and the loss."""
        start = 4 * self.layout.gradient_floats
        notes = _read(total, start, (self.layout.metrics_offset - start) // 4)
        return (notes / total.count).tolist()

    def _lay_out(self, metrics_floats: int) -> Layout:
        modes = len(self._attributes.mode_names)
        return Layout(self.parameters, self._buffers.size_bytes, metrics_floats, modes)

    def _detach(self) -> None:
        for parameter in self.parameters:
            parameter.grad = None


def _read(total: Sum, offset_bytes: int, floats: int) -> Tensor:
    """These come from the host's copy, so that nothing waits for a GPU."""
    values = torch.empty(floats, dtype=torch.float32, device="cpu")
    if floats:
        total.copy_into(memory(values), offset_bytes)
    return values


def _as_gradient(parameter: Tensor, average: Tensor) -> Tensor:
    """`average` with the parameter's type, strides and sharding; a view where it has them."""
    if parameter.dtype == average.dtype and local(parameter).is_contiguous():
        return _sharded_like(parameter, average) if is_sharded(parameter) else average
    gradient = torch.empty_like(parameter)
    local(gradient).copy_(average)
    return gradient


def _sharded_like(parameter: Any, piece: Tensor) -> Tensor:
    mesh, placements = parameter.device_mesh, parameter.placements
    sharded: Tensor = parameter.from_local(
        piece, mesh, placements, run_check=False, shape=parameter.shape, stride=parameter.stride()
    )
    return sharded
