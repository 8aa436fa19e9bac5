"""Puts off a process's first full garbage collection until its imports are over.

PyTorch's imports make half a million objects that stay, and Python would go through them all again
each time that they had grown by a quarter. That is a fifth of the imports' time.
The launcher's `sitecustomize` loads this module alone, so it imports nothing from the package.
"""

import gc

# In collections of the middle generation, of which the imports of PyTorch need about 75.
# A worker collects before it joins. This bounds the wait in other processes, such as a loader's.
_FIRST_THRESHOLD = 300


class _RaisedThreshold:
    """Lowers the threshold again when it is collected. Only a full collection finds it."""

    def __init__(self) -> None:
        self._itself = self
        young, middle, self._usual = gc.get_threshold()
        gc.set_threshold(young, middle, _FIRST_THRESHOLD)
        gc.collect(1)  # That moves it to the oldest generation.

    def __del__(self) -> None:
        young, middle, full = gc.get_threshold()
        if full == _FIRST_THRESHOLD:
            gc.set_threshold(young, middle, self._usual)


def put_off_full_collection() -> None:
    _RaisedThreshold()
