"""Tells the host which part of a `Compute` task went to Spareline's checks, for the step's times.

The host times all other phases itself, from when it hands out each task and gets its answer.
"""

import torch

from spareline._native import Host


class CheckTime:
    """A GPU may still be in the backward pass when the checks begin, so it times them itself."""

    def __init__(self, host: Host, device: torch.device) -> None:
        self._host = host
        self._stream = torch.cuda.current_stream(device) if device.type == "cuda" else None
        self._events: list[torch.cuda.Event] = []
        host.begin_checks()
        self.mark()

    def mark(self) -> None:
        """Call this once the device has nothing more to do."""
        if self._stream is not None:
            self._events.append(self._stream.record_event(torch.cuda.Event(enable_timing=True)))

    def report(self) -> None:
        """This never waits. If the device has yet to pass the mark, all counts as the pass."""
        if self._events:
            began, ended = self._events
            self._host.limit_checks(1e-3 * began.elapsed_time(ended) if ended.query() else 0.0)
