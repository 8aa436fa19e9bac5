"""Ties a loader's worker processes to the life of the trainer.

A worker that outlived a killed trainer could keep the trainer's sockets open, and hide its death.
One that died of a scheduler's SIGTERM would crash the trainer before that has saved.
"""

import ctypes
import gc
import multiprocessing
import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.process import BaseProcess

from spareline._native import take_sigterm_only_from_parent
from spareline.data.fork_lock import release_inherited_locks
from spareline.process import launcher
from spareline.pytorch import torch_compat

_PR_SET_PDEATHSIG = 1

_thread = threading.local()


def die_with_parent() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def die_with_host() -> None:
    """A fork server's worker is no child of the host, and keeps its own parent alive."""
    die_with_parent()
    host = multiprocessing.parent_process()
    if host is not None and host.pid != os.getppid():
        threading.Thread(target=_exit_after, args=(host,), name="host's end", daemon=True).start()


def _exit_after(host: BaseProcess) -> None:
    host.join()
    os._exit(1)


def take_sigterm_only_from_host() -> None:
    """A fork server's worker is left as it is: it would ignore its host, whose exit joins it."""
    host = multiprocessing.parent_process()
    if host is None or host.pid == os.getppid():
        take_sigterm_only_from_parent()


@contextmanager
def workers_die_with_parent() -> Iterator[None]:
    """Covers the processes that this thread forks in the block, whichever loader forks them."""
    _thread.is_loading = True
    try:
        yield
    finally:
        _thread.is_loading = False


def _after_fork() -> None:
    # The parent's garbage may hold a communicator, whose destructor joins the parent's threads.
    gc.freeze()
    if getattr(_thread, "is_loading", False):
        die_with_parent()
    release_inherited_locks()
    # This covers the loaders of evaluations too.
    if launcher.is_present() or getattr(_thread, "is_loading", False):
        torch_compat.after_worker_signal_handlers(take_sigterm_only_from_host)


os.register_at_fork(after_in_child=_after_fork)
