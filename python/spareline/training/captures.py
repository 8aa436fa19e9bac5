"""The last passes of a warm-up, in which the script captures its CUDA graphs.

A capture takes as long as several steps, so in a step it would make this group late.
"""

from collections.abc import Callable
from typing import Any

from spareline.checks.requests import Passes
from spareline.checks.warmup import WarmupChecks
from spareline.pytorch.cuda_graphs import graphs

# Trainers run up to three passes before they capture.
_PASSES_MAX = 5


class Captures:
    def __init__(self) -> None:
        graphs.may_capture = False
        #: Whether the script has asked since the latest of these passes began.
        self._has_asked = False

    def ask(self) -> bool:
        """`Run.may_capture`."""
        self._has_asked = True
        return graphs.may_capture

    def allow(self) -> None:
        graphs.may_capture = True

    def passes(self, checks: WarmupChecks, gather: Callable[[Any], list[Any]]) -> Passes[None]:
        """They go on for as long as any rank's script asks."""
        self.allow()
        count = 0
        while count < _PASSES_MAX and any(gather(self._has_asked)):
            self._has_asked, count = False, count + 1
            yield from checks.capturing_pass()
        if count:
            yield from checks.probes_of_replays()
