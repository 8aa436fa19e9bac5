"""Notices a GPU that waits for other ranks in a kernel which no hook has seen.

That is a library's kernel that spins on a peer's memory, a call on a raw communicator, or a
collective in a CUDA graph. The sign is that the training stream stands still although the GPU does
not: a tiny kernel on another stream still ends. A rank that hangs in Python has an idle stream, and
on a hung GPU that kernel never ends. So neither counts as waiting, and the leader blames it.
"""

import time

import torch

from spareline.pytorch.cuda_graphs import graphs

# A GPU that is merely slow must not seem to wait. Few passes go this long without a collective.
_STANDSTILL_S = 1.0


class UnseenWaits:
    def __init__(self, gpu: torch.device) -> None:
        self._training = torch.cuda.default_stream(gpu)
        self._side = torch.cuda.Stream(gpu, priority=-1)
        with torch.cuda.stream(self._side):
            # CUDA loads a kernel at its first launch, which may wait for one that spins.
            self._scratch = torch.zeros(1, device=gpu).add_(1)
        self._probe: torch.cuda.Event | None = None
        self.note_progress()

    def note_progress(self) -> None:
        self._moved_at = self._alive_at = time.monotonic()

    def stands_still(self) -> bool:
        """Whether the stream waits, or the GPU hangs. Call it often, on one thread."""
        if graphs.capture is not None or self._training.query():
            self.note_progress()
        return time.monotonic() >= self._moved_at + _STANDSTILL_S

    def is_waiting(self) -> bool:
        if not self.stands_still():
            return False
        now = time.monotonic()
        if self._probe is not None and self._probe.query():
            self._probe, self._alive_at = None, now
        if self._probe is None and now > self._alive_at + _STANDSTILL_S / 4:
            with torch.cuda.stream(self._side):
                self._scratch.add_(1)
                self._probe = self._side.record_event()
        return now < self._alive_at + _STANDSTILL_S
