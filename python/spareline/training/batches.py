"""The iterable that `Run.batches` returns, which refuses a `break`.

A `break` ends the loop on one host only. That host would run the code after the loop on weights
that are still being trained, while the others go on.

Python tells an iterator nothing about a `break`. It only closes the generator, as it also does for
an exception, and it ignores whatever the generator raises then. So the generator sets a trace
function on the loop's frame, as a debugger does. That sees which of the two it was, and can raise.
"""

import atexit
import inspect
import os
import sys
from collections.abc import Callable, Generator, Iterator
from dis import opname
from types import FrameType
from typing import Any

from spareline.checks.syntax import Loop, find_loop
from spareline.errors import refusal
from spareline.process import launcher


class Batches:
    """Iterate over it once. Call `close` to take this host out of the run on purpose."""

    def __init__(
        self, loop: Generator[Any, None, None], watch: Callable[[Loop | None], None]
    ) -> None:
        """`watch` is given the script's loop, before the first batch."""
        self._loop, self._watch = loop, watch

    def __iter__(self) -> Iterator[Any]:
        # Only the `for` statement refers to this generator, so it is closed as soon as that ends.
        handled = sys.exception()
        self._find_script()
        try:
            yield from self._loop
        except GeneratorExit:
            _refuse_unless_raising(sys._getframe(), handled)
            raise

    def __next__(self) -> Any:
        if inspect.getgeneratorstate(self._loop) == inspect.GEN_CREATED and launcher.is_present():
            # Nothing else closes a loop that the script abandons, and its threads delay the exit.
            atexit.register(self._close_at_exit, os.getpid())
        self._find_script()
        return next(self._loop)

    def close(self) -> None:
        launcher.report("released")
        self._loop.close()

    def _close_at_exit(self, pid: int) -> None:
        if os.getpid() == pid:
            self._loop.close()

    def _find_script(self) -> None:
        if inspect.getgeneratorstate(self._loop) == inspect.GEN_CREATED:
            self._watch(find_loop(sys._getframe()))


def _refuse_unless_raising(frame: FrameType | None, handled: BaseException | None) -> None:
    """Raises in the script as soon as it goes on, unless an exception has ended its loop.

    `handled` is the exception that the script was handling when the loop began, if any.
    """
    # The generators of wrappers such as tqdm are being closed too.
    while frame is not None and frame.f_code.co_flags & inspect.CO_GENERATOR:
        frame = frame.f_back
    if frame is None:
        return
    earlier, earlier_of_frame = sys.gettrace(), frame.f_trace

    def on_event(frame: FrameType, event: str, _: object) -> Any:
        sys.settrace(earlier)
        frame.f_trace = earlier_of_frame
        instruction = opname[frame.f_code.co_code[frame.f_lasti]]
        goes_on = instruction.startswith("RETURN") if event == "return" else event == "line"
        if goes_on and instruction != "PUSH_EXC_INFO" and sys.exception() is handled:
            raise refusal(
                "the script left its loop over run.batches() before the run had ended, as by "
                "`break`, so the code after the loop would use half-trained weights on this host",
                "call run.stop() in place of `break`: the loop then ends by itself on every host",
            )

    frame.f_trace = on_event
    sys.settrace(earlier or _trace_nothing)


def _trace_nothing(*_: object) -> None:
    """Python calls a frame's trace function only while the thread has one too."""
