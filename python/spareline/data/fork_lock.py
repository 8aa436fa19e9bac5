"""Releases two locks that a forked process may inherit in their locked state.

PyTorch guards its list of profiler callbacks with a mutex. Every thread takes that at its first
operation, and Gloo's threads take it at every collective. glibc guards its resolver with a lock,
which every new client of a TCPStore takes. If a loader forks at such a moment, the worker's copy
stays locked. The thread that sends its batches then blocks for ever. Or any of its threads does, in
a name lookup, or at its exit if it has reused the stack of a thread that had made one.

Spareline's threads run beside the loader, and neither library resets its lock after a fork or
exports it. So the child lets a new thread run into them, and asks Linux where that thread waits.
"""

import ctypes
import threading
from pathlib import Path

import torch

_POLL_S = 0.01
_POLLS_MAX = 1000
# The arguments with which glibc waits for a lock: FUTEX_WAIT_PRIVATE, and "locked with waiters".
_WAITS_FOR_A_LOCK = ["0x80", "0x2"]
_FUTEX_WAKE_PRIVATE = 0x81

_libc = ctypes.CDLL(None)
_start_resolver = getattr(_libc, "__res_init", lambda: None)


def release_inherited_locks() -> None:
    """Call it right after a fork. No other thread exists then, so nobody can own a lock."""
    probe = threading.Thread(target=_take_locks, daemon=True)
    probe.start()
    for _ in range(_POLLS_MAX):
        probe.join(_POLL_S)
        try:
            call = Path(f"/proc/self/task/{probe.native_id}/syscall").read_text().split()
        except OSError:  # The thread has ended, or this system does not say what it waits for.
            return
        if call[2:4] == _WAITS_FOR_A_LOCK:
            lock = ctypes.c_void_p(address := int(call[1], 16))
            if b"libtorch_cpu" in (library := _library_of(lock)):
                _libc.pthread_mutex_unlock(lock)
            elif b"/libc.so" in library:  # Its own locks are bare futexes.
                ctypes.c_int.from_address(address).value = 0
                _libc.syscall(ctypes.c_long(int(call[0])), lock, _FUTEX_WAKE_PRIVATE, 1)
        if not probe.is_alive():
            return


def _take_locks() -> None:
    torch.empty(0, device="cpu")
    _start_resolver()


def _library_of(address: ctypes.c_void_p) -> bytes:
    info = (ctypes.c_char_p * 4)()  # A `Dl_info`, whose first field is the library's path.
    return (_libc.dladdr(address, info) and info[0]) or b""
