"""The memory in which a step's sum is staged until its commit. All CUDA streams are made here.

The host keeps each committed sum in host memory for the groups that are catching up. On a CPU that
is the staging memory itself. On a GPU it is a pinned copy, which a third stream fills bucket by
bucket. A participant applies the sum from the GPU, and never reads that copy's gradients. So while
no group is catching up, only the stripe that the host stores is copied, and the notes.

    the loop's stream    backward ──event──┐                         ┌─► update
    Spareline's stream                     └─► pack, reduce ─┬─ ... ─┘ (after the host has waited)
    the copy stream                                          └─► host memory
"""

import threading
import weakref
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

import numpy as np
import torch
from torch import Tensor

from spareline import _native
from spareline.encoding.tensors import storage_address
from spareline.gradients.bucketing import Bucketing
from spareline.gradients.pinned import pinned_bytes
from spareline.gradients.stream import Event, SideStream, Worker
from spareline.gradients.views import Views

#: Takes the offset and the bytes of a range of the sum.
Show = Callable[[int, np.ndarray], object]

# Cutting a portion into one block for each group rounds its length up by less than this.
_GROUPS_MAX = 4096
# On a GPU: a portion's float64 copy for the norm, and what arrives in the later stages of others.
_TEMPORARY_PORTIONS = 4
# The host keeps several small sums for its peers. These are twice its limits on them.
_SMALL_SUMS_BYTES, _SMALL_SUMS_MAX = 4 << 20, 128


class SumBuffer:
    """One thread at a time may use it: either for a round, or for an update."""

    def __init__(self, bucketing: Bucketing, device: torch.device) -> None:
        self.device = device
        self.stream, self._copy_stream = SideStream(device), SideStream(device)
        #: Whether an update has asked for the `Norms` of a sum, as the next one will.
        self.wants_norms = False
        self._free: list[Tensor] = []
        #: The host memory of the sum in progress.
        self._block: Tensor | None = None
        #: Set if only these parts of its gradients are copied there.
        self._stripe: list[int] | None = None
        self._on_gpu: Tensor | None = None
        #: The bytes whose sum `_on_gpu` still holds.
        self._mirrored: _native.Bytes | None = None
        #: The host memory of the sum that was handed over last.
        self._handed_over: Tensor | None = None
        #: The ranges that `show_final` has not shown, each with the event that ends its copy.
        self._unshown: deque[tuple[int, np.ndarray, Event]] = deque()
        self._unshown_lock = threading.Lock()
        self._copy_waiter = Worker("copies")
        self.scratch_floats = bucketing.portion_floats + _GROUPS_MAX
        # The warm-up sends nothing during its pass, but must run with the memory for that taken.
        self._scratch = [self._new_scratch()]
        self._for_temporaries = self._new_scratch(_TEMPORARY_PORTIONS * (device.type == "cuda"))
        self.resize(bucketing)

    def resize(self, bucketing: Bucketing) -> None:
        self._bucketing, self._size_bytes, self._free = bucketing, bucketing.size_bytes, []
        self._views: dict[int, Views] = {}
        self._block = self._on_gpu = self._mirrored = self._handed_over = None
        if self.device.type == "cuda":
            self._on_gpu = torch.zeros(self._size_bytes, dtype=torch.uint8, device=self.device)

    def reserve(self) -> None:
        """Follows the warm-up, and takes the blocks for two consecutive sums.

        A slow peer or disk may still hold the sum before those. To pin a block for a GPU takes up
        to seconds, so that third one is not left for the middle of a pass.
        """
        # PyTorch's cache keeps this memory for Spareline's stream, on which it was allocated.
        self._for_temporaries = self._new_scratch(0)
        small = min(_SMALL_SUMS_BYTES // self._size_bytes, _SMALL_SUMS_MAX)
        self._free += [self._take() for _ in range(2 if self._on_gpu is None else 3 + small)]

    @contextmanager
    def scratch(self) -> Iterator[Tensor]:
        """Lends a float32 tensor with room for what arrives of one portion.

        It is reused. With fresh memory for each portion, small allocations split up what was
        freed, and glibc's heap grows by a whole gradient.
        """
        free = self._scratch
        lent = free.pop() if free else self._new_scratch()
        try:
            yield lent
        finally:
            free.append(lent)

    @property
    def is_partial(self) -> bool:
        """Whether host memory gets only a stripe of the latest sum."""
        return self._stripe is not None

    def begin(self, stripe: list[int] | None = None) -> Tensor:
        """The bytes to build a sum in, on the device. On a GPU their padding is zero.

        `stripe` is as in a `Roster`. Without it, the host needs all of the sum.
        """
        self._stripe = None if self._on_gpu is None else stripe
        was_aborted, self._mirrored = self._block is not None, None
        self._block = self._take() if self._block is None else self._block
        self._forget_unshown()
        flat = self._staging(self._block)
        # An aborted collective may have left anything in the padding.
        return flat.zero_() if was_aborted else flat

    def views(self, flat: Tensor) -> Views:
        """Those of the bytes that `begin` or `load` has given."""
        if (address := storage_address(flat)) not in self._views:
            self._views[address] = Views(self._bucketing, flat)
        return self._views[address]

    def storages(self) -> list[int]:
        """The `storage_address` of each tensor that `views` has made."""
        return list(self._views)

    def release_kept(self) -> None:
        for views in self._views.values():
            views.release_kept()

    def abandon(self) -> None:
        """Gives up the memory of the sum in progress, which a stuck collective may yet write to."""
        if self._on_gpu is None:
            self._block, self._scratch, self._views = None, [], {}

    def mark_final(self, start: int, stop: int) -> Event:
        """Spareline's stream has queued all work on these bytes. The event ends their copy."""
        assert self._block is not None
        if self._on_gpu is not None:
            self._copy_stream.wait_for(self.stream.record())
            with self._copy_stream.as_current():
                for part in self._needed_by_host(start, stop):
                    self._block[part].copy_(self._on_gpu[part], non_blocking=True)
        is_copied = self._copy_stream.record(is_blocking=True)
        with self._unshown_lock:
            self._unshown.append((start, self._block[start:stop].numpy(), is_copied))
        return is_copied

    def show_final(self, show: Show) -> None:
        """Calls `show` with each new range that has reached host memory, and with its offset.

        The host then stores most of the sum during the backward pass. Any thread may call this.
        """
        with self._unshown_lock:
            while self._unshown and ((event := self._unshown[0][2]) is None or event.query()):
                show(*self._unshown.popleft()[:2])

    def show_when_copied(self, show: Show) -> None:
        """As `show_final`, but on a GPU another thread does it, once the latest copy has ended."""
        with self._unshown_lock:
            is_copied = self._unshown[-1][2] if self._unshown else None
        if is_copied is None:
            self.show_final(show)
        else:
            self._copy_waiter.put(partial(self._show_until, is_copied, show))

    def close(self) -> None:
        self._copy_waiter.close()

    def hand_over(self, *, is_staged: bool = True) -> _native.Bytes:
        """Lends the finished sum to the host, which may keep it for steps. Then it comes back.

        A sum from a transfer is not staged, since the latest round's norms are not its own.
        """
        block, self._block = self._block, None
        assert block is not None
        self._forget_unshown()
        self._handed_over, view = block if is_staged else None, block.numpy()
        weakref.finalize(view, self._free.append, block)
        total = _native.Bytes(view)
        self._mirrored = None if self._on_gpu is None else total
        return total

    def staged(self) -> Tensor:
        """The sum that was handed over last, on the GPU if it is still there."""
        assert self._handed_over is not None
        return self._handed_over if self._mirrored is None else self._staging(self._handed_over)

    def staged_on_cpu(self, total: _native.Sum) -> Tensor | None:
        """The memory of `total`, if this host has built it there. It must only be read."""
        block = self._handed_over if self._on_gpu is None else None
        is_it = block is not None and total.is_view_of(_native.Bytes(block.numpy()))
        return block if is_it else None

    def load(self, total: _native.Sum, start: int = 0) -> Tensor:
        """The bytes of `total` from `start` on, on the device. An update may overwrite them.

        They are valid until the next call of `begin` or `load`. No round may be running.
        """
        mirrored, self._mirrored = self._mirrored, None
        if self._on_gpu is not None and mirrored is not None and total.is_view_of(mirrored):
            return self._on_gpu
        del mirrored
        if total.is_partial:
            raise RuntimeError("a sum that only the GPU held was overwritten before its update")
        # An aborted round may still be writing to both memories. Its abort ends this wait.
        self._copy_stream.wait_for(self.stream.record())
        if (is_idle := self._copy_stream.record()) is not None:
            is_idle.synchronize()
        self._forget_unshown()
        block = self._take() if self._block is None else self._block
        total.copy_into(block.numpy()[start:], start)
        self._block = None
        self._free.append(block)
        return self._staging(block).copy_(block)

    def _show_until(self, is_copied: torch.cuda.Event, show: Show) -> None:
        """A later range may be another round's, which would never hear of it if `show` did."""

        def is_unshown() -> bool:
            return any(it[2] is is_copied for it in self._unshown)

        with self._unshown_lock:
            if not is_unshown():
                return
        # The loop's thread meets a GPU's error by itself.
        with suppress(RuntimeError), self._copy_stream.as_current():
            is_copied.synchronize()
            with self._unshown_lock:
                while is_unshown():
                    show(*self._unshown.popleft()[:2])

    def _needed_by_host(self, start: int, stop: int) -> Iterator[slice]:
        edges = [start, stop]
        if self._stripe is not None and start < 4 * self._bucketing.gradient_floats:
            # An odd number of edges before an offset means that it lies inside a range.
            first, last = bisect_right(self._stripe, start), bisect_left(self._stripe, stop)
            edges = [start] * (first % 2) + self._stripe[first:last] + [stop] * (last % 2)
        return map(slice, edges[::2], edges[1::2])

    def _forget_unshown(self) -> None:
        with self._unshown_lock:
            self._unshown.clear()

    def _staging(self, block: Tensor) -> Tensor:
        return block if self._on_gpu is None else self._on_gpu

    def _new_scratch(self, portions: int = 1) -> Tensor:
        floats = portions * self.scratch_floats
        with self.stream.as_current():
            return torch.empty(floats, dtype=torch.float32, device=self.device)

    def _take(self) -> Tensor:
        """Blocks are reused, because faulting in fresh pages costs more than filling them."""
        if self._free:
            return self._free.pop()
        if self.device.type == "cuda":
            return pinned_bytes(self._size_bytes, self.device)
        # NumPy asks for huge pages, which torch does not.
        return torch.from_numpy(np.zeros(self._size_bytes, np.uint8))
