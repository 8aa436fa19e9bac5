"""Puts off a process's first full garbage collection until its imports are over.

PyTorch's imports make half a million objects that stay, and Python would go through them all again
each time that they had grown by a quarter. That is a fifth of the imports' time.
The launcher's `sitecustomize` loads this module alone, so it imports nothing from the package.
"""

import gc
import os

# In collections of the middle generation, of which the imports of PyTorch need about 75.
_PYTHONS_THRESHOLD = 10
_FIRST_THRESHOLD = 300


def put_off_full_collection() -> None:
    if _replace_threshold(_PYTHONS_THRESHOLD, _FIRST_THRESHOLD):
        _Bait()
        os.register_at_fork(after_in_child=collect_as_usual)


def collect_as_usual() -> None:
    """For a worker that joins, and a forked process. `gc.freeze` may have hidden their bait."""
    _replace_threshold(_FIRST_THRESHOLD, _PYTHONS_THRESHOLD)


def _replace_threshold(old: int, new: int) -> bool:
    young, middle, full = gc.get_threshold()
    if full == old:
        gc.set_threshold(young, middle, new)
    return full == old


class _Bait:
    """Garbage that only a full collection finds. It ends the delay in any other process."""

    def __init__(self) -> None:
        self._itself = self
        gc.collect(1)  # That moves it to the oldest generation.

    def __del__(self) -> None:
        collect_as_usual()
