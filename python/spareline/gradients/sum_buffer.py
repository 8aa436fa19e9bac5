"""The memory in which a step's sum is staged until its commit. All CUDA streams are made here.

The host keeps each committed sum in host memory for the groups that are catching up. On a CPU that
is the staging memory itself. On a GPU it is a pinned copy, which a third stream fills bucket by
bucket. A participant applies the sum from the GPU, and never reads that copy's gradients.

    the loop's stream   backward ──event──┐                         ┌─► update
    the side stream                       └─► pack, reduce ─┬─ ... ─┘ (after a synchronize)
    the copy stream                                         └─► host memory
"""

import weakref
from collections import deque
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext

import numpy as np
import torch
from torch import Tensor

from spareline import _native


class SideStream:
    """A CUDA stream beside the training loop's. On a CPU its methods do nothing."""

    def __init__(self, device: torch.device) -> None:
        # With the default priority its small kernels would queue behind the backward pass.
        self._stream = torch.cuda.Stream(device, priority=-1) if device.type == "cuda" else None

    def as_current(self) -> AbstractContextManager[object]:
        if self._stream is None:
            return nullcontext()
        torch.cuda.set_device(self._stream.device)  # A new thread starts on the first GPU.
        return torch.cuda.stream(self._stream)

    def wait_for(self, event: "torch.cuda.Event | None") -> None:
        if self._stream is not None and event is not None:
            self._stream.wait_event(event)

    def synchronize(self) -> None:
        if self._stream is not None:
            self._stream.synchronize()


def record_event(device: torch.device) -> "torch.cuda.Event | None":
    """An event behind all that the calling thread's current stream has queued."""
    return torch.cuda.current_stream(device).record_event() if device.type == "cuda" else None


class SumBuffer:
    """One thread at a time may use it: either for an all-reduce, or for an update."""

    def __init__(self, size_bytes: int, device: torch.device) -> None:
        self.device = device
        self.stream, self._copy_stream = SideStream(device), SideStream(device)
        self._free: list[Tensor] = []
        #: The host memory of the sum in progress.
        self._block: Tensor | None = None
        self._on_gpu: Tensor | None = None
        #: The bytes that `_on_gpu` still equals.
        self._mirrored: _native.Bytes | None = None
        self._on_progress: Callable[[int, np.ndarray], object] | None = None
        #: The ranges that `_on_progress` has not seen, each with the event that ends its copy.
        self._unshown: deque[tuple[int, int, torch.cuda.Event | None]] = deque()
        self.resize(size_bytes)

    def resize(self, size_bytes: int) -> None:
        self._size_bytes, self._free = size_bytes, []
        self._block = self._on_gpu = self._mirrored = None
        if self.device.type == "cuda":
            self._on_gpu = torch.zeros(size_bytes, dtype=torch.uint8, device=self.device)

    def reserve(self) -> None:
        """Pinning memory is slow, so the blocks for two consecutive sums are taken in advance."""
        self._free += [self._take(), self._take()]

    def show_progress(self, on_progress: Callable[[int, np.ndarray], object]) -> None:
        """Calls this with each range of the next sum that reaches host memory, and its offset.

        The host then stores most of the sum during the backward pass. It may miss the last ranges.
        """
        self._on_progress = on_progress
        self._unshown.clear()

    def begin(self) -> Tensor:
        """The bytes to build a sum in, on the device. Their padding is zero."""
        was_aborted, self._mirrored = self._block is not None, None
        self._block = self._take() if self._block is None else self._block
        flat = self._staging(self._block)
        # An aborted collective may have left anything in the padding.
        return flat.zero_() if was_aborted else flat

    def abandon(self) -> None:
        """Gives up the memory of the sum in progress, which a stuck collective may yet write to."""
        if self._on_gpu is None:
            self._block = None

    def mark_final(self, start: int, stop: int) -> None:
        """These bytes are complete once the current stream has done its queued work."""
        copied = None
        if self._on_gpu is not None and self._block is not None:
            self._copy_stream.wait_for(record_event(self.device))
            with self._copy_stream.as_current():
                self._block[start:stop].copy_(self._on_gpu[start:stop], non_blocking=True)
                copied = record_event(self.device)
        if self._on_progress is not None and self._block is not None:
            self._unshown.append((start, stop, copied))
            while self._unshown and ((event := self._unshown[0][2]) is None or event.query()):
                start, stop, _ = self._unshown.popleft()
                self._on_progress(start, self._block[start:stop].numpy())

    def hand_over(self) -> _native.Bytes:
        """Lends the finished sum to the host, which may keep it for steps. Then it comes back."""
        self._copy_stream.synchronize()
        block, self._block = self._block, None
        assert block is not None
        view = block.numpy()
        weakref.finalize(view, self._free.append, block)
        total = _native.Bytes(view)
        self._mirrored = None if self._on_gpu is None else total
        return total

    def load(self, total: _native.Sum) -> Tensor:
        """The bytes of `total` on the device, for an update to read and to overwrite.

        They are valid until the next call of `begin` or `load`.
        """
        mirrored, self._mirrored = self._mirrored, None
        if self._on_gpu is not None and mirrored is not None and total.is_view_of(mirrored):
            return self._on_gpu
        del mirrored
        self._copy_stream.synchronize()
        block = self._take() if self._block is None else self._block
        total.copy_into(block.numpy(), 0)
        self._block = None
        self._free.append(block)
        return self._staging(block).copy_(block)

    def _staging(self, block: Tensor) -> Tensor:
        return block if self._on_gpu is None else self._on_gpu

    def _take(self) -> Tensor:
        """Blocks are reused, because faulting in fresh pages costs more than filling them."""
        if self._free:
            return self._free.pop()
        if self.device.type == "cuda":
            return torch.empty(self._size_bytes, dtype=torch.uint8, device="cpu", pin_memory=True)
        # NumPy asks for huge pages, which torch does not.
        return torch.from_numpy(np.zeros(self._size_bytes, np.uint8))
