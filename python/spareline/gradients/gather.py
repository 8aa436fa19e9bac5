"""Puts a replayed step's stored sum together from the shares that the lane's hosts have read.

Each host writes its blocks into a sum of zeros, and an all-reduce of bytes fills in the others'.
That goes by the stages of the exchange, so it needs the same partners, and connects them for the
first new step. The result counts only with the checksum that the log has. So the hosts need not
agree on who brings which block, and after a failure they fetch the sum by themselves.
"""

import logging
import threading
import time

import torch
from torch import Tensor

from spareline import timeouts
from spareline._native import Done, Roster, SumShare
from spareline.encoding.tensors import as_memory, overwrite
from spareline.gradients.greetings import Greetings
from spareline.gradients.lane import Lane, Sparse
from spareline.gradients.rounds import Host
from spareline.gradients.stream import record_event, wait_for_device
from spareline.gradients.sum_buffer import SumBuffer
from spareline.parallel.communicator import PeerLostError
from spareline.process.background import exiting, in_background

# The copy of one window to host memory overlaps the all-reduce of the next.
_WINDOW_BYTES = 64 << 20
_POLL_S = 0.02

_log = logging.getLogger(__name__)


class Gather:
    def __init__(self, lane: Lane, roster: Roster, buffer: SumBuffer, host: Host) -> None:
        self._lane, self._roster, self._buffer, self._host = lane, roster, buffer, host
        self._moved_at, self._has_ended = time.monotonic(), threading.Event()

    def run(self, share: SumShare, greetings: Greetings) -> Done:
        """Answers `Task.Gather`."""
        lane, buffer = self._lane, self._buffer
        watcher = in_background("gather watchdog", self._watch)
        try:
            lane.wait_until_connected()
            if not lane.is_gathered_by_all:  # Every host of the lane finds the same.
                return Done.Failed()
            # The latest update may still be reading the buffer.
            buffer.stream.wait_for(record_event(buffer.device))
            with buffer.stream.as_current():
                if self._roster.is_ordered:
                    greetings.before_exchange(lane, self._roster.allotment)
                self._put_together(share)
        except PeerLostError as error:
            _log.info("the stored gradient could not be gathered: %s", error)
            lane.abort(str(error))
            if not lane.drain():
                buffer.abandon()
            return Done.Failed()
        finally:
            # Otherwise it could take the cancellation of a later task for this one's.
            self._has_ended.set()
            watcher.result()
        total = buffer.hand_over(is_staged=False)
        return Done.Gathered(total) if share.is_sum(total) else Done.Failed()

    def _put_together(self, share: SumShare) -> None:
        lane, buffer = self._lane, self._buffer
        total, is_copied = buffer.begin().zero_(), None
        for offset, block in share.blocks():
            overwrite(total, offset, as_memory(block))
        for start in range(0, len(total), _WINDOW_BYTES):
            window = total[start : start + _WINDOW_BYTES]
            self._all_reduce(window)
            wait_for_device(record_event(buffer.device), lane.check)
            is_copied = buffer.mark_final(start, start + len(window))
            self._moved_at = time.monotonic()
        wait_for_device(is_copied, lane.check)
        lane.check()

    def _all_reduce(self, window: Tensor) -> None:
        lane = self._lane
        if not (self._roster.is_ordered or lane.has_only_all_to_all):
            lane.wait(lane.all_reduce(window))
            return
        stages = self._roster.allotment.stages(lane.rank, len(window))
        steps = [(it, window[slice(*it.held)], window[slice(*it.added)]) for it in stages]
        for stage, held, added in steps:
            rows = window.new_empty(sum(stage.shared))
            lane.wait(lane.all_to_all(rows, held, stage.shared, stage.gathered, Sparse()))
            if stage.width:
                torch.sum(rows.view(-1, stage.width), 0, dtype=rows.dtype, out=added)
        for stage, held, added in reversed(steps):
            lane.wait(lane.all_to_all(held, added, stage.gathered, stage.shared, Sparse()))

    def _watch(self) -> None:
        """To wait for a peer's disk or for a connect is no stall, and the leader is told so."""
        while not (self._has_ended.wait(_POLL_S) or exiting.is_set()):
            self._lane.abort_on_error()
            if self._host.cancelled():
                self._lane.abort("the round was called off")
            elif time.monotonic() > self._moved_at + timeouts.GATHER_S:
                self._lane.abort("a host of the lane has not joined the gather")
            else:
                self._host.count_collective()
