"""Finds the few of a model's thousands of dicts that have changed, so that only those are read."""

from collections.abc import Iterable
from typing import Any

from spareline import _native


class Tables:
    """It compares objects by their addresses, and keeps none alive.

    A new object may get the address of one that is gone. So hold those whose replacement matters.
    """

    def __init__(self, tables: Iterable[dict[Any, Any]], *, is_deep: bool = False) -> None:
        """If `is_deep`, a table also changes with the items of a dict or a list that it holds."""
        self._tables, self._is_deep = list(tables), is_deep
        self._hashes = [-1] * len(self._tables)

    def changed(self) -> list[int]:
        """Those that hold other objects than at the previous call, by index. At first, all."""
        before, now = self._hashes, _native.hash_identities(self._tables, self._is_deep)
        self._hashes = now
        return [] if now == before else [i for i, each in enumerate(now) if each != before[i]]
