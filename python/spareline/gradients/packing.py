"""From the parameters' `grad` to the bytes that the host sends, and from their sum back."""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from itertools import pairwise

import torch
from torch import Tensor, nn

from spareline import _native
from spareline.gradients.layout import Layout
from spareline.gradients.pool import Pool
from spareline.state.state import State
from spareline.tensors import Memory, all_finite, is_sharded, local, memory

Loss = Tensor | float | None

# A smaller gradient is copied sooner than it is handed to the native code.
_GATHER_BYTES_MIN = 1 << 16


@dataclass(frozen=True)
class Gradient:
    data: _native.Bytes
    finite: bool
    loss: float


class Gradients(ABC):
    def __init__(self, state: State, metrics_floats: int = 0) -> None:
        trained = [p for name, p in state.parameters.items() if name not in state.frozen]
        self.layout = Layout(trained, state.buffers.size_bytes, metrics_floats)
        self.parameters = self.layout.parameters
        self._buffers = state.buffers

    def begin(self) -> None:
        """Backward passes follow, and then `collect`."""
        self.clear()

    @abstractmethod
    def collect(self, loss: Loss, metrics: Tensor | None = None) -> Gradient:
        """Takes what the backward passes left in the parameters and the buffers."""

    @abstractmethod
    def averaged(self, total: _native.Sum) -> AbstractContextManager[float]:
        """Sets every `grad` to the groups' average and commits the buffers. Gives the mean loss."""

    def norm_squared(self, total: _native.Sum, without: Iterable[Tensor] = ()) -> float:
        """Of this rank's piece of the averaged gradient, leaving out some parameters."""
        skipped, floats = set(map(id, without)), [offset // 4 for offset in self.layout.offsets]
        spans = zip(self.parameters, pairwise(floats), strict=True)
        return total.norm_squared([span for p, span in spans if id(p) not in skipped])

    def summed_metrics(self, total: _native.Sum, floats: int | None = None) -> Tensor:
        """The sum of the groups' metrics, or of their first `floats`, on the CPU."""
        floats = self.layout.metrics_floats if floats is None else floats
        summed = torch.empty(floats, dtype=torch.float32, device="cpu")
        if len(summed):
            total.copy_into(memory(summed), self.layout.metrics_offset)
        return summed

    def divisor(self, total: _native.Sum) -> float:
        """The mean of the groups' `divide_by`. A step without any tokens is not divided."""
        if not self.layout.metrics_floats:
            return 1
        return float(self.summed_metrics(total, 1)) / total.count or 1

    def clear(self) -> None:
        for parameter in self.parameters:
            parameter.grad = None

    def close(self) -> None:
        self.clear()

    def _pack_rest(
        self, flat: Tensor, loss: Loss, metrics: Tensor | None, *, non_blocking: bool = False
    ) -> None:
        """All that follows the gradients."""
        flags = [float(parameter.grad is not None) for parameter in self.parameters]
        plain_loss = 0.0 if loss is None or isinstance(loss, Tensor) else float(loss)
        notes = self.layout.notes(flat)
        pinned = non_blocking and flat.is_cuda
        values = torch.tensor([*flags, plain_loss], device="cpu", pin_memory=pinned)
        notes.copy_(values, non_blocking=non_blocking)
        if isinstance(loss, Tensor):
            notes[-1] = local(loss).mean()
        if metrics is not None:
            self.layout.metrics(flat).copy_(metrics)
        self._buffers.pack(self.layout.carried(flat))

    def _unpack(
        self, total: _native.Sum, flat: Tensor, views: Sequence[Tensor], flags: Sequence[float]
    ) -> None:
        if (divisor := self.divisor(total)) != 1:
            self.layout.floats(flat)[: self.layout.offsets[-1] // 4].div_(divisor)
        for parameter, view, flag in zip(self.parameters, views, flags, strict=True):
            parameter.grad = _as_gradient(parameter, view) if flag else None
        self._buffers.commit(self.layout.carried(flat))


class CpuGradients(Gradients):
    def __init__(self, state: State, metrics_floats: int = 0) -> None:
        super().__init__(state, metrics_floats)
        self._pool = Pool(self.layout.size_bytes)

    def collect(self, loss: Loss, metrics: Tensor | None = None) -> Gradient:
        block, layout = self._pool.take(), self.layout
        small: list[tuple[Tensor, nn.Parameter]] = []
        large: list[tuple[int, Memory]] = []
        for offset, view, p in zip(
            layout.offsets, layout.views(block), self.parameters, strict=False
        ):
            if p.grad is None or p.grad.dtype != view.dtype or view.nbytes < _GATHER_BYTES_MIN:
                small.append((view, p))
            else:
                large.append((offset, memory(local(p.grad).to_dense())))
        pack(small)
        self._pack_rest(block, loss, metrics)
        finite = _native.gather(block.numpy()[: layout.summed_bytes], large)
        self.clear()
        return Gradient(self._pool.lend(block), finite, float(layout.notes(block)[-1]))

    @contextmanager
    def averaged(self, total: _native.Sum) -> Iterator[float]:
        block = self._pool.take()
        total.average_into(block.numpy(), self.layout.summed_bytes)
        *flags, loss = self.layout.notes(block).tolist()
        self._unpack(total, block, self.layout.views(block), flags)
        yield loss / self.divisor(total)
        self.clear()
        self._pool.give_back(block)


class CudaGradients(Gradients):
    """Goes to the host and back in one piece, on the current stream, and waits for each copy."""

    def __init__(self, state: State, metrics_floats: int = 0) -> None:
        super().__init__(state, metrics_floats)
        self._flat = torch.zeros(self.layout.size_bytes, dtype=torch.uint8, device=state.device)
        self._views = self.layout.views(self._flat)
        self._pool = Pool(self.layout.size_bytes, pinned=True)

    def collect(self, loss: Loss, metrics: Tensor | None = None) -> Gradient:
        pack(list(zip(self._views, self.parameters, strict=True)))
        self._pack_rest(self._flat, loss, metrics)
        self.clear()
        finite = bool(all_finite(self.layout.floats(self._flat)))
        block = self._pool.take().copy_(self._flat)
        return Gradient(self._pool.lend(block), finite, float(self.layout.notes(block)[-1]))

    @contextmanager
    def averaged(self, total: _native.Sum) -> Iterator[float]:
        block = self._pool.take()
        total.average_into(block.numpy(), self.layout.summed_bytes)
        *flags, loss = self.layout.notes(block).tolist()
        self._unpack(total, self._flat.copy_(block), self._views, flags)
        self._pool.give_back(block)
        yield loss / self.divisor(total)
        self.clear()


def pack(places: Sequence[tuple[Tensor, nn.Parameter]]) -> None:
    """Copies each parameter's gradient to its view, in few kernels."""
    views, gradients = [], []
    for view, parameter in places:
        if parameter.grad is None:
            view.zero_()
        else:
            views.append(view)
            gradients.append(local(parameter.grad).to_dense())
    if views:
        torch._foreach_copy_(views, gradients)


def _as_gradient(parameter: Tensor, average: Tensor) -> Tensor:
    """`average` with the parameter's type, strides and sharding; a view where it has them."""
    if not is_sharded(parameter) and parameter.dtype == average.dtype and parameter.is_contiguous():
        return average
    gradient = torch.empty_like(parameter)
    local(gradient).copy_(average)
    return gradient
