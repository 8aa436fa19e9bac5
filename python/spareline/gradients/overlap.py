"""Gradients that leave a GPU while its backward pass is still running, under `fast_cuda`.

Nothing says when a gradient is final: the loop may call `backward` again, or edit `grad` in ways
that autograd does not count. So an early copy is only a guess. `collect` packs every bucket again,
compares the bits on the device, and copies those that differ once more. A wrong guess costs time.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial

import numpy as np
import torch
from torch import Tensor, nn

from spareline import _native
from spareline.gradients.layout import Layout
from spareline.gradients.mirror import Mirror
from spareline.gradients.packing import Gradient, Gradients, Loss, pack
from spareline.state.state import State
from spareline.tensors import all_finite, as_memory

# About a millisecond of the bus. The bucket that the backward pass ends with is waited for.
_BUCKET_BYTES = 1 << 24


@dataclass
class _Bucket:
    """Neighbouring gradients that are copied together."""

    start: int
    stop: int
    places: list[tuple[Tensor, nn.Parameter]]
    #: How often autograd has added to its gradients in this pass, and had at the end of the last.
    arrivals: int = 0
    expected: int = 0
    #: Follows the packing for the early copy, if there was one.
    packed: torch.cuda.Event | None = None


class OverlappedGradients(Gradients):
    def __init__(self, state: State, metrics_floats: int = 0) -> None:
        super().__init__(state, metrics_floats)
        self.mirror = Mirror(self.layout.size_bytes, state.device)
        self._views = self.layout.views(self.mirror.flat)
        self._buckets = list(_buckets(self.layout, self._views))
        self._computing = False
        # Backward passes end with the first bucket, so a model of one bucket pays for no hooks.
        self._hooks = [
            parameter.register_post_accumulate_grad_hook(partial(self._arrived, bucket))
            for bucket in self._buckets[1:]
            for _, parameter in bucket.places
        ]

    def begin(self) -> None:
        super().begin()
        self.mirror.will_change()
        self._computing = True

    def collect(self, loss: Loss, metrics: Tensor | None = None) -> Gradient:
        mirror, layout = self.mirror, self.layout
        self._computing = False
        mirror.will_change()
        early = [bucket for bucket in self._buckets if bucket.packed is not None]
        for bucket in self._buckets:
            if bucket.packed is None:
                self._send(bucket)
            bucket.expected, bucket.arrivals = bucket.arrivals, 0
        self._pack_rest(mirror.flat, loss, metrics, non_blocking=True)
        mirror.download(layout.offsets[-1], layout.size_bytes)
        verdicts = [*map(self._repack, early), all_finite(layout.floats(mirror.flat))]
        self.clear()
        *changed, finite = torch.stack(verdicts).tolist()
        for bucket, has_changed in zip(early, changed, strict=True):
            if has_changed:
                mirror.download(bucket.start, bucket.stop)
        data = mirror.hand_over()
        loss = float(as_memory(data)[: layout.metrics_offset].view(np.float32)[-1])
        return Gradient(data, finite, loss)

    @contextmanager
    def averaged(self, total: _native.Sum) -> Iterator[float]:
        flat = self.mirror.upload(total)
        if total.count > 1:
            # Given a number, torch would multiply by its inverse, which rounds differently.
            self.layout.floats(flat).div_(torch.full((), float(total.count), device=flat.device))
        # From the host's copy, so that nothing waits for the upload.
        notes = np.empty(len(self.parameters) + 1, np.float32)
        total.copy_into(notes.view(np.uint8), self.layout.offsets[-1])
        *flags, loss = (notes / np.float32(total.count)).tolist()
        self._unpack(total, flat, self._views, flags)
        yield loss / self.divisor(total)
        self.clear()

    def close(self) -> None:
        super().close()
        for hook in self._hooks:
            hook.remove()

    def _arrived(self, bucket: _Bucket, _: Tensor) -> None:
        if self._computing:
            bucket.arrivals += 1
            if bucket.arrivals == bucket.expected:
                bucket.packed = self._send(bucket)

    def _send(self, bucket: _Bucket) -> torch.cuda.Event:
        pack(bucket.places)
        return self.mirror.download(bucket.start, bucket.stop)

    def _repack(self, bucket: _Bucket) -> Tensor:
        """Whether that changed any bit. If it did not, a copy under way is none the worse."""
        assert bucket.packed is not None
        bits = self.mirror.flat[bucket.start : bucket.stop].view(torch.int64)
        # The hook may have run on another stream, as under FSDP2.
        bucket.packed.wait(torch.cuda.current_stream(bits.device))
        bucket.packed = None
        guess = bits.clone()
        pack(bucket.places)
        return (bits != guess).any()


def _buckets(layout: Layout, views: list[Tensor]) -> Iterator[_Bucket]:
    places, first = list(zip(views, layout.parameters, strict=True)), 0
    for last in range(1, len(places) + 1):
        start, stop = layout.offsets[first], layout.offsets[last]
        if stop - start >= _BUCKET_BYTES or last == len(places):
            yield _Bucket(start, stop, places[first:last])
            first = last
