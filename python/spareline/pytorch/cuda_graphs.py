"""Shows the script's CUDA graphs to the rest of the package.

A replay runs no Python, so it passes no hook of autograd's or of a process group's. A hook that is
called during a capture therefore leaves with that `Capture` what each replay must do in its place.

The warm-up's checks must see the backward pass and the collectives as they run, and some falsify
them for one pass, which a graph would keep for good. So those are captured only after the checks.
"""

from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from functools import cache, wraps
from typing import Any
from weakref import WeakKeyDictionary

import torch

WAIT_FOR_CHECKS = (
    "capture it inside the step function, under `if graph is None and run.may_capture:`, and run "
    "the same code without a graph until then"
)


class Capture:
    def __init__(self) -> None:
        #: These are called once, when the capture has ended.
        self.at_end: list[Callable[[], object]] = []
        #: Each replay runs inside these blocks. A key says whose block it is.
        self.around_replay: dict[object, Callable[[], AbstractContextManager[object]]] = {}


class _Process:
    #: The capture in progress, on whichever thread.
    capture: Capture | None = None
    #: Whether the warm-up's checks have ended.
    may_capture = False

    def __init__(self) -> None:
        #: Each is called just before a capture begins.
        self.watchers: list[Callable[[Capture], object]] = []


graphs = _Process()
_captures: WeakKeyDictionary[torch.cuda.CUDAGraph, Capture] = WeakKeyDictionary()


@cache
def watch() -> None:
    """PyTorch's own hooks on graphs came in 2.16, and they swallow exceptions."""
    kind: Any = torch.cuda.CUDAGraph
    begin, end, replay = kind.capture_begin, kind.capture_end, kind.replay

    @wraps(begin)
    def capture_begin(
        graph: Any, pool: Any = None, capture_error_mode: str = "global", *args: Any, **kwargs: Any
    ) -> None:
        capture = Capture()
        for watcher in graphs.watchers:
            watcher(capture)
        # Spareline's threads poll events, which would ruin a capture in the global mode.
        mode = "thread_local" if capture_error_mode == "global" else capture_error_mode
        begin(graph, pool, mode, *args, **kwargs)
        graphs.capture = _captures[graph] = capture

    @wraps(end)
    def capture_end(graph: Any) -> None:
        try:
            end(graph)
            while graphs.capture is not None and graphs.capture.at_end:
                graphs.capture.at_end.pop()()
        finally:
            graphs.capture = None

    @wraps(replay)
    def replay_in_blocks(graph: Any) -> None:
        capture = _captures.get(graph)
        if capture is None or not capture.around_replay:
            return replay(graph)  # type: ignore[no-any-return]
        with ExitStack() as blocks:
            for block in capture.around_replay.values():
                blocks.enter_context(block())
            replay(graph)

    kind.capture_begin, kind.capture_end, kind.replay = capture_begin, capture_end, replay_in_blocks
