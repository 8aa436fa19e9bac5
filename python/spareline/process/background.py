"""Threads for work beside the loop, such as calls that a paused peer could block for ever."""

import atexit
import ctypes
import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar
from weakref import WeakSet

from spareline import _native, timeouts

T = TypeVar("T")


#: Set when the interpreter begins to shut down. Every loop on such a thread must then end.
exiting = threading.Event()
_threads: "WeakSet[threading.Thread]" = WeakSet()


def in_background(name: str, function: Callable[[], T]) -> "Future[T]":
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    thread = threading.Thread(target=run, name=f"spareline {name}", daemon=True)
    thread.start()
    _threads.add(thread)
    return future


@atexit.register
def _join_all() -> None:
    """Lets the threads end. One that is blocked inside PyTorch is left behind."""
    exiting.set()
    deadline = time.monotonic() + timeouts.THREADS_EXIT_S
    for thread in list(_threads):
        thread.join(max(0, deadline - time.monotonic()))
        if thread.is_alive():
            logging.getLogger(__name__).warning("%s is still blocked at exit", thread.name)
    _park_late_threads()


def _park_late_threads() -> None:
    """Otherwise a thread that returns from PyTorch during shutdown would abort the process.

    That is likely when a run ends, because the peer that the thread waits for is exiting too.
    """
    set_terminate = ctypes.CDLL("libstdc++.so.6")._ZSt13set_terminatePFvvE
    set_terminate(ctypes.c_void_p(_native.terminate_handler()))
