"""A gradient's worth of GPU memory, and its ways to and from the host."""

from collections import deque

import torch
from torch import Tensor

from spareline import _native
from spareline.gradients.pool import Pool

# A sum goes up in chunks, so that one is on the bus while the next is being put together.
_CHUNK_BYTES = 1 << 24
_CHUNKS = 3


class Mirror:
    """Knows which bytes of the host's `flat` still holds, and never uploads those."""

    def __init__(self, size_bytes: int, device: torch.device) -> None:
        self.flat = torch.zeros(size_bytes, dtype=torch.uint8, device=device)
        self._stream = torch.cuda.Stream(device)
        self._pool = Pool(size_bytes, pinned=True)
        #: What the downloads so far have gone to.
        self._block: Tensor | None = None
        self._mirrored: _native.Bytes | None = None
        chunks = Pool(min(size_bytes, _CHUNK_BYTES), pinned=True)
        self._chunks = deque((chunks.take(), torch.cuda.Event()) for _ in range(_CHUNKS))

    def will_change(self) -> None:
        """Must come before any write to `flat`."""
        self._mirrored = None

    def download(self, start: int, stop: int) -> torch.cuda.Event:
        """Copies these bytes as the current stream will leave them, without holding that up."""
        if self._block is None:
            self._block = self._pool.take()
        queued = torch.cuda.Event()
        queued.record(torch.cuda.current_stream(self.flat.device))
        self._stream.wait_event(queued)
        with torch.cuda.stream(self._stream):
            self._block[start:stop].copy_(self.flat[start:stop], non_blocking=True)
        return queued

    def hand_over(self) -> _native.Bytes:
        """Waits for the downloads, which must cover all of `flat` as it is now."""
        assert self._block is not None
        self._stream.synchronize()
        self._mirrored, self._block = self._pool.lend(self._block), None
        return self._mirrored

    def upload(self, total: _native.Sum) -> Tensor:
        """Queues what makes `flat` hold these bytes, and gives it, for the caller to change."""
        mirrored, self._mirrored = self._mirrored, None
        if mirrored is None or not total.is_view_of(mirrored):
            stream = torch.cuda.current_stream(self.flat.device)
            for start in range(0, len(self.flat), _CHUNK_BYTES):
                target = self.flat[start : start + _CHUNK_BYTES]
                self._chunks.rotate()
                chunk, read = self._chunks[0]
                read.synchronize()
                total.copy_into(chunk.numpy()[: len(target)], start)
                target.copy_(chunk[: len(target)], non_blocking=True)
                read.record(stream)
        return self.flat
