"""Sends the state and the staged sum to a returning group, over the next generation's communicator.

The log names the round. Each participant sends after that round's exchange and before its vote. All
of its other collectives have been launched by then, and no update can begin. So the transfer needs
no place in the schedule, and no snapshot. It has four parts:

1. A header from each sender.
2. From the first sender, a shard with all that is not a parameter or its optimizer state.
3. Those tensors, of which each sender has an equal share.
4. The sum, shared likewise.

If the lane adds up in stages, only the receivers' partners send. Nothing goes back to a sender,
because the `greetings` have connected only one direction so far.

All bytes pass through the exchange's scratch memory, so a transfer needs none of its own. A
receiver copies them on only once their collective has succeeded. So neither the garbage of an
aborted kernel nor a receive that Gloo finishes late can reach its state.
"""

import threading
import time
from bisect import bisect_right
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from spareline import timeouts
from spareline._native import Allotment, Bytes
from spareline.encoding.tensors import as_bytes, as_memory
from spareline.gradients.greetings import senders_of
from spareline.gradients.lane import Lane, Sparse
from spareline.gradients.rounds import Host
from spareline.gradients.stream import record_event, wait_for_device
from spareline.gradients.sum_buffer import SumBuffer
from spareline.parallel.communicator import PeerLostError
from spareline.process.background import exiting, in_background
from spareline.state.state import State

#: Where Gloo shares its links with a resync in chunks, for which no step waits, it only costs.
TRANSFER_BACKENDS = {"nccl"}
_POLL_S = 0.02
_ALIGNMENT_BYTES = 16


class _Header(NamedTuple):
    digest: int = 0
    outline_bytes: int = 0
    tensor_bytes: int = 0


class Received(NamedTuple):
    #: The digest with which the senders vote.
    expected: int
    state_bytes: int
    total: Bytes


class Transfer:
    """One host's end of it. Its methods raise `PeerLostError` if it fails or is cancelled."""

    def __init__(
        self,
        lane: Lane,
        receivers: Collection[int],
        buffer: SumBuffer,
        host: Host,
        connect_limit_s: float = timeouts.LANE_CONNECT_S,
        allotment: Allotment | None = None,
    ) -> None:
        self._lane, self._buffer, self._host = lane, buffer, host
        self._receivers = sorted(receivers)
        self._senders = senders_of(receivers, allotment or Allotment(lane.size, range(lane.size)))
        self._is_connecting = True
        self._connect_limit_s = min(connect_limit_s, timeouts.TRANSFER_CONNECT_MAX_S)

    def connect(self) -> None:
        with self._watched():
            self._lane.wait_until_connected()

    def send(self, state: State, digest: int) -> None:
        if self._lane.rank not in self._senders:
            # The next generation takes this lane only if it has failed on no host.
            return self._lane.check()
        with self._watched():
            is_first, tensors = self._lane.rank == self._senders[0], state.large_tensors()
            outline = as_memory(state.outline()).copy() if is_first else np.empty(0, np.uint8)
            self._send_header(header := _Header(digest, len(outline), _size_bytes(tensors)))
            self._move([torch.from_numpy(outline)], header.outline_bytes, self._senders[:1])
            self._move(tensors, header.tensor_bytes, self._senders)
            self._move([total := self._buffer.staged()], len(total), self._senders)

    def receive(self, state: State) -> Received:
        """Overwrites `state`, of which only a part may be new after a failure."""
        with self._watched():
            header = self._receive_header()
            outline = np.empty(header.outline_bytes, np.uint8)
            self._move([torch.from_numpy(outline)], header.outline_bytes, self._senders[:1])

            def fill(tensors: Sequence[Tensor]) -> None:
                if _size_bytes(tensors) != header.tensor_bytes:
                    raise PeerLostError("the senders hold another part of the model")
                self._move(tensors, header.tensor_bytes, self._senders)

            state.install(Bytes(outline), fill)
            total = self._buffer.begin()
            self._move([total], len(total), self._senders)
            self._buffer.stream.wait_for(record_event(self._buffer.device))
            wait_for_device(self._buffer.mark_final(0, len(total)), self._lane.check)
        state_bytes = header.outline_bytes + header.tensor_bytes
        return Received(header.digest, state_bytes, self._buffer.hand_over(is_staged=False))

    def _send_header(self, header: _Header) -> None:
        self._lane.reach(self._receivers)
        row = torch.from_numpy(np.array(header, np.uint64).view(np.int64)).to(self._buffer.device)
        sizes = [len(row) * (rank in self._receivers) for rank in range(self._lane.size)]
        self._all_to_all(row[:0], row, [0] * len(sizes), sizes)

    def _receive_header(self) -> _Header:
        """The first sender's. The senders' states must not differ."""
        self._lane.reach(self._senders)
        length = len(_Header._fields)
        sizes = [length * (rank in self._senders) for rank in range(self._lane.size)]
        rows = torch.zeros(sum(sizes), dtype=torch.int64, device=self._buffer.device)
        self._all_to_all(rows, rows[:0], sizes, [0] * len(sizes))
        words = rows.cpu().numpy().view(np.uint64).reshape(-1, length)
        headers = [_Header(*row) for row in words.tolist()]
        if len({(each.digest, each.tensor_bytes) for each in headers}) > 1:
            raise PeerLostError("the senders have different states")
        return headers[0]

    def _move(self, tensors: Sequence[Tensor], size_bytes: int, senders: Sequence[int]) -> None:
        """Copies the tensors to all receivers, in windows of which each sender has a share."""
        lane, receivers, run = self._lane, self._receivers, _Concatenated(tensors)
        with self._buffer.scratch() as floats:
            scratch = floats.view(torch.uint8)
            share = len(scratch) // max(len(senders), len(receivers))
            share = share - share % _ALIGNMENT_BYTES or share
            for start in range(0, size_bytes, share * len(senders)):
                edges = [min(start + nth * share, size_bytes) for nth in range(len(senders) + 1)]
                spans = dict(zip(senders, pairwise(edges), strict=True))
                sizes = [0] * lane.size
                if lane.rank in receivers:
                    for rank, (first, last) in spans.items():
                        sizes[rank] = last - first
                    window = scratch[: sum(sizes)]
                    self._all_to_all(window, scratch[:0], sizes, [0] * lane.size)
                    run.write(start, window)
                else:
                    first, last = spans.get(lane.rank, (0, 0))
                    for rank in receivers:
                        sizes[rank] = last - first
                    copies = scratch[: sum(sizes)].view(len(receivers), last - first)
                    run.read(first, copies)
                    self._all_to_all(scratch[:0], copies.view(-1), [0] * lane.size, sizes)

    def _all_to_all(self, into: Tensor, of: Tensor, expected: list[int], sent: list[int]) -> None:
        lane = self._lane
        lane.wait_until_connected()
        work = lane.all_to_all(into, of, expected, sent, Sparse())
        self._is_connecting = False
        lane.wait(work)
        wait_for_device(record_event(self._buffer.device), lane.check)
        lane.check()

    @contextmanager
    def _watched(self) -> Iterator[None]:
        """All work goes on the current stream, so an update follows even an aborted transfer."""
        device, stream, has_ended = self._buffer.device, self._buffer.stream, threading.Event()
        if (is_idle := stream.record()) is not None:
            torch.cuda.current_stream(device).wait_event(is_idle)
        watcher = in_background("transfer watchdog", lambda: self._watch(has_ended))
        try:
            yield
        except BaseException as error:
            self._lane.abort(str(error))
            if not self._lane.drain():
                self._buffer.abandon()
            raise
        finally:
            # Otherwise it could take the cancellation of a later task for this one's.
            has_ended.set()
            watcher.result()
            stream.wait_for(record_event(device))

    def _watch(self, has_ended: threading.Event) -> None:
        began_at = time.monotonic()
        while not (has_ended.wait(_POLL_S) or exiting.is_set()):
            if self._host.cancelled():
                self._lane.abort("the transfer was cancelled")
            elif self._is_connecting and time.monotonic() < began_at + self._connect_limit_s:
                # NCCL connects to each peer at its first use. The leader's deadline follows that.
                self._host.count_collective()


class _Concatenated:
    """The bytes of some tensors, one after another."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._tensors = tensors
        self._starts = list(accumulate((each.nbytes for each in tensors), initial=0))

    def read(self, start: int, rows: Tensor) -> None:
        """Fills every row with the bytes from `start` on."""
        for tensor, in_tensor, in_window in self._overlaps(start, rows.shape[1]):
            rows[:, in_window].copy_(as_bytes(tensor)[in_tensor])

    def write(self, start: int, window: Tensor) -> None:
        for tensor, in_tensor, in_window in self._overlaps(start, len(window)):
            flat = as_bytes(tensor)
            flat[in_tensor].copy_(window[in_window])
            if not tensor.is_contiguous():
                tensor.copy_(flat.view(tensor.dtype).view(tensor.shape))

    def _overlaps(self, start: int, length: int) -> Iterator[tuple[Tensor, slice, slice]]:
        at, stop = start, start + length
        while at < stop:
            index = bisect_right(self._starts, at) - 1
            offset, end = self._starts[index], min(self._starts[index + 1], stop)
            in_tensor, in_window = slice(at - offset, end - offset), slice(at - start, end - start)
            yield self._tensors[index], in_tensor, in_window
            at = end


def _size_bytes(tensors: Sequence[Tensor]) -> int:
    return sum(each.nbytes for each in tensors)
