"""Tells the failure detector when this rank waits for others in a native collective.

Spareline seldom sees the script wait. So a rank counts as waiting from when it has reached a
collective until that has ended, and the rank at fault is the one that hardly ever waits. A CPU
reaches a collective by launching it. A GPU lags behind, so it gets an event before each:

    the stream    kernels ── mark ── collective ── kernels
"""

from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeAlias
from weakref import WeakSet

import torch
import torch.distributed as dist

from spareline._native import Host
from spareline.parallel.unseen_waits import UnseenWaits
from spareline.process.background import exiting, in_background
from spareline.pytorch import torch_compat

_POLL_S = 0.01

Mark: TypeAlias = "torch.cuda.Event | None"


class NativeWaits:
    def __init__(
        self, host: Host, gpu: torch.device | None, is_in_task: Callable[[], bool]
    ) -> None:
        self._host, self._gpu, self._is_in_task = host, gpu, is_in_task
        self._unseen = None if gpu is None else UnseenWaits(gpu)
        #: To ask a GPU about an event would break a CUDA graph that the set-up captures.
        self.may_ask_gpu = False
        #: Until the warm-up has ended, a wait for this rank's own GPU counts too. The leader can
        #: then tell a set-up that stands still from one in which some rank compiles.
        self.is_in_set_up = True
        #: By process group, the collectives on NCCL that were not seen to end.
        self._on_gpu: defaultdict[str, deque[tuple[torch.cuda.Event, dist.Work]]]
        self._on_gpu = defaultdict(deque)
        #: Only the latest on Gloo, where a send that nobody waits for never counts as ended.
        self._on_cpu: defaultdict[str, deque[dist.Work]] = defaultdict(lambda: deque(maxlen=1))
        #: Gloo's works for as long as the script has them, and whether a wait for one has raised.
        self._of_script: WeakSet[dist.Work] = WeakSet()
        self._has_wait_failed = False
        self._unpolled: dist.Work | None = None
        #: To record an event again is cheaper than to create one, and so is to look up a stream.
        self._spare: list[torch.cuda.Event] = []
        self._streams: dict[int, torch.cuda.Stream] = {}
        dist.Work.wait = self._reporting(dist.Work.wait)  # type: ignore[method-assign]
        in_background("native waits", self._watch)

    def mark(self) -> Mark:
        """Comes just before a launch on NCCL."""
        if self._gpu is None or not self.may_ask_gpu:
            return None
        handle = torch_compat.current_stream_handle(self._gpu.index)
        if (stream := self._streams.get(handle)) is None:
            stream = self._streams[handle] = torch.cuda.current_stream(self._gpu)
        try:
            event = self._spare.pop()
        except IndexError:
            event = torch.cuda.Event()
        event.record(stream)
        return event

    def follow_on_gpu(self, group: str, mark: Mark, work: dist.Work | None) -> None:
        if mark is not None and work is not None:
            self._on_gpu[group].append((mark, work))

    def follow_on_cpu(self, group: str, name: str, work: dist.Work | None) -> None:
        self._host.count_collective()
        if work is None:
            return
        self._of_script.add(work)
        # Gloo's reduce-scatter never counts as ended. It is kept only until the script has it.
        if name.startswith("reduce_scatter"):
            self._unpolled = work
        else:
            self._on_cpu[group].append(work)

    def has_gloo_failed(self) -> bool:
        latest = (work for works in list(self._on_cpu.values()) for work in works.copy())
        return self._has_wait_failed or any(map(torch_compat.has_failed, latest))

    def _reporting(self, wait: Callable[..., bool]) -> Any:
        """Python's waits for Gloo can be seen. Those of C++ code show only in a poll."""

        def reported_wait(work: dist.Work, *args: Any, **kwargs: Any) -> bool:
            if work not in self._of_script:
                return wait(work, *args, **kwargs)
            self._unpolled = None
            self._host.begin_wait()
            try:
                return wait(work, *args, **kwargs)
            except RuntimeError:
                self._has_wait_failed = True
                raise
            finally:
                self._host.end_wait()

        return reported_wait

    def _watch(self) -> None:
        if self._gpu is not None:
            torch.cuda.set_device(self._gpu)
        was_waiting = False
        while not exiting.wait(_POLL_S):
            is_waiting = any([*map(_waits_on_cpu, list(self._on_cpu.values()))])
            # After a device error every query raises. The training loop meets that error too.
            with suppress(RuntimeError):
                is_waiting |= any([*map(self._waits_on_gpu, list(self._on_gpu.values()))])
                if self._unseen is not None:
                    if is_waiting or not (self.is_in_set_up or self._is_in_task()):
                        self._unseen.note_progress()
                    look = (
                        self._unseen.stands_still if self.is_in_set_up else self._unseen.is_waiting
                    )
                    is_waiting = is_waiting or look()
            if is_waiting != was_waiting:
                was_waiting = is_waiting
                (self._host.begin_wait if is_waiting else self._host.end_wait)()

    def _waits_on_gpu(self, launched: deque[tuple[torch.cuda.Event, dist.Work]]) -> bool:
        while launched and launched[0][1].is_completed():
            self._spare.append(launched.popleft()[0])
            self._host.count_collective()
            if self._unseen is not None:
                self._unseen.note_progress()
        return bool(launched) and launched[0][0].query()


def _waits_on_cpu(latest: deque[dist.Work]) -> bool:
    for work in latest.copy():
        if not work.is_completed():
            return True
        # A work keeps its tensors alive. Another may have taken its place by now.
        if not torch_compat.has_failed(work):
            with suppress(ValueError):
                latest.remove(work)
    return False
