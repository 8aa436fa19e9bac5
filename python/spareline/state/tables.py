"""Finds the few of a model's thousands of dicts that have changed, so that only those are read."""

from collections.abc import Iterable
from typing import Any

import numpy as np

from spareline import _native


class Tables:
    """It compares objects by their addresses, and keeps none alive.

    A new object may get the address of one that is gone. So hold those whose replacement matters.
    """

    def __init__(self, tables: Iterable[dict[Any, Any]], *, is_deep: bool = False) -> None:
        """If `is_deep`, a table also changes with the items of a dict or a list that it holds."""
        self._tables, self._is_deep = list(tables), is_deep
        self._hashes: bytes | None = None

    def changed(self) -> list[int]:
        """Those that hold other objects than at the previous call, by index. At first, all."""
        before, now = self._hashes, _native.hash_identities(self._tables, self._is_deep)
        self._hashes = now
        if before is None:
            return list(range(len(self._tables)))
        differs = np.frombuffer(now, np.uint64) != np.frombuffer(before, np.uint64)
        return np.flatnonzero(differs).tolist()
