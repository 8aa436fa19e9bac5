"""Releases two locks that a forked process may inherit in their locked state.

PyTorch guards its list of profiler callbacks with a mutex. Every thread takes that at its first
operation, and Gloo's threads take it at every collective. glibc guards its resolver with a lock,
which every new client of a TCPStore takes. If a loader forks at such a moment, the worker's copy
stays locked. The thread that sends its batches then blocks for ever. Or any of its threads does, in
a name lookup, or at its exit if it has reused the stack of a thread that had made one.

Spareline's threads run beside the loader, and neither library resets its lock after a fork or
exports it. So the child lets a new thread run into them, and finds the word on which that thread
waits by waking each candidate in the two libraries' data. That needs nothing from `/proc`.
"""

import ctypes
import platform
import struct
import threading
from collections.abc import Iterator

import numpy as np
import torch

_POLL_S = 0.01
_POLLS_MAX = 1000
_LOCKED_WITH_WAITERS = 2
_FUTEX_WAKE_PRIVATE = 0x81
_SYS_FUTEX = {"x86_64": 202, "aarch64": 98, "ppc64le": 221}.get(platform.machine())
_PT_LOAD, _PF_W = 1, 2

_libc = ctypes.CDLL(None)
_start_resolver = getattr(_libc, "__res_init", lambda: None)


def release_inherited_locks() -> None:
    """Call it right after a fork. No other thread exists then, so nobody can own a lock."""
    probe = threading.Thread(target=_take_locks, daemon=True)
    probe.start()
    for _ in range(_POLLS_MAX):
        probe.join(_POLL_S)
        if not probe.is_alive():
            return
        for address in _awaited_locks(_TORCH_DATA):
            _libc.pthread_mutex_unlock(ctypes.c_void_p(address))
        for address in _awaited_locks(_LIBC_DATA):  # Its own locks are bare futexes.
            ctypes.c_int.from_address(address).value = 0
            _wake(address)


def _take_locks() -> None:
    torch.empty(0, device="cpu")
    _start_resolver()


def _awaited_locks(segments: list[range]) -> Iterator[int]:
    """A thread that is woken while its lock is still held just waits again."""
    for segment in segments:
        words = np.ctypeslib.as_array((ctypes.c_int * len(segment)).from_address(segment.start))
        for index in np.flatnonzero(words == _LOCKED_WITH_WAITERS).tolist():
            if _wake(segment[index]):
                yield segment[index]


def _wake(address: int) -> bool:
    """Returns whether a thread was waiting there."""
    woken = _libc.syscall(_SYS_FUTEX, ctypes.c_void_p(address), _FUTEX_WAKE_PRIVATE, 1)
    return bool(woken == 1)


def _writable_words(library: str) -> list[range]:
    """The addresses of the words in a library's writable segments, from its ELF header."""
    if _SYS_FUTEX is None or platform.libc_ver()[0] != "glibc":
        return []
    # A handle points to the library's `link_map`, which begins with its address.
    base = ctypes.c_size_t.from_address(ctypes.CDLL(library)._handle).value
    table, size, count = struct.unpack("32xQ14xHH", ctypes.string_at(base, 58))
    headers = (ctypes.string_at(base + table + nth * size, 48) for nth in range(count))
    return [
        range(base + (start + 3) // 4 * 4, base + start + length - 3, 4)
        for kind, flags, start, length in (struct.unpack("II8xQ16xQ", it) for it in headers)
        if kind == _PT_LOAD and flags & _PF_W
    ]


_TORCH_DATA = _writable_words("libtorch_cpu.so")
_LIBC_DATA = _writable_words("libc.so.6")
