"""Releases a lock of PyTorch's that a forked process may inherit in its locked state.

PyTorch guards its list of profiler callbacks with a mutex. Every thread takes that at its first
operation, and Gloo's threads take it at every collective. If a loader forks at such a moment, the
worker's copy stays locked, and the thread that sends the worker's batches blocks for ever.

Spareline's collectives run beside the loader, and PyTorch neither resets this mutex after a fork
nor exports it. So the child lets a new thread run into it, and asks Linux where that thread waits.
"""

import ctypes
import threading
from pathlib import Path

import torch

_POLL_S = 0.01
_POLLS_MAX = 1000
# The arguments with which glibc waits for a mutex: FUTEX_WAIT_PRIVATE, and "locked with waiters".
_WAITS_FOR_A_MUTEX = ["0x80", "0x2"]


def release_inherited_lock() -> None:
    """Call it right after a fork. No other thread exists then, so nobody can own a locked mutex."""
    probe = threading.Thread(target=lambda: torch.empty(0, device="cpu"), daemon=True)
    probe.start()
    for _ in range(_POLLS_MAX):
        probe.join(_POLL_S)
        try:
            call = Path(f"/proc/self/task/{probe.native_id}/syscall").read_text().split()
        except OSError:  # The thread has ended, or this system does not say what it waits for.
            return
        if call[2:4] == _WAITS_FOR_A_MUTEX:
            mutex = ctypes.c_void_p(int(call[1], 16))
            if b"libtorch_cpu" in _library_of(mutex):
                ctypes.CDLL(None).pthread_mutex_unlock(mutex)
        if not probe.is_alive():
            return


def _library_of(address: ctypes.c_void_p) -> bytes:
    info = (ctypes.c_char_p * 4)()  # A `Dl_info`, whose first field is the library's path.
    return (ctypes.CDLL(None).dladdr(address, info) and info[0]) or b""
