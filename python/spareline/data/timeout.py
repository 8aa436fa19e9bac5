"""Interrupts a data loader that takes too long."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager


class LoaderTimeout(BaseException):
    """It is no `Exception`, so that a dataset that retries on errors does not swallow it."""


@contextmanager
def time_limit(seconds: float) -> Iterator[None]:
    """Raises `LoaderTimeout` inside the block once the time is up.

    That needs the main thread, and a SIGALRM that the script does not use. Otherwise the block
    is not interrupted, and the leader evicts the host a little later.
    """
    is_main_thread = threading.current_thread() is threading.main_thread()
    if not is_main_thread or signal.getsignal(signal.SIGALRM) is not signal.SIG_DFL:
        yield
        return

    def interrupt(*_: object) -> None:
        raise LoaderTimeout(f"the batch did not load within timeouts.load_batch_s = {seconds:g}")

    signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
