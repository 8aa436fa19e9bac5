"""Keeps the death of a loader's worker from raising in code that has nothing to do with loading.

PyTorch raises it from a signal handler, so it would fail a pass or tear an update. Here it waits
for the next load, which starts new workers and tries again.
"""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache

from spareline.pytorch import torch_compat

_log = logging.getLogger(__name__)


class _Deaths:
    def __init__(self) -> None:
        self.is_loading = False
        self.latest: RuntimeError | None = None
        torch_compat.on_dead_worker(self._note)

    def _note(self, error: RuntimeError) -> None:
        self.latest = RuntimeError(*error.args)  # A traceback would keep the pass's tensors.
        _log.warning("%s The loader gets new workers.", str(error).strip())
        if self.is_loading:
            raise error  # The loader may be waiting for the rest of that worker's message.


_deaths = cache(_Deaths)


class WorkerWatch:
    """Make one whenever a loader starts its workers."""

    def __init__(self) -> None:
        self._deaths = _deaths()
        self._known = self._deaths.latest

    @contextmanager
    def loading(self) -> Iterator[None]:
        """Raises if a worker has died since the start, or dies in the block."""
        deaths = self._deaths
        outer, deaths.is_loading = deaths.is_loading, True
        try:
            if deaths.latest is not None and deaths.latest is not self._known:
                raise RuntimeError(*deaths.latest.args)
            yield
        finally:
            deaths.is_loading = outer
