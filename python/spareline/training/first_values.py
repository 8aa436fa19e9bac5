"""Lets an old rank run a pass as a new one does, so that both call the same collectives.

A pass may branch on the step, on the modes, on what `on_step` has set, and on what a pass has set
from some step on. A new rank has only step 1's, and must run step 1 first for the script's set-up.
"""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from enum import Enum
from typing import Any

from spareline.state.attributes import Attributes

_PLAIN = (int, float, str, Enum, type(None))


class FirstValues:
    """Build it before the first pass. `entries` are those of `Run(state=...)`."""

    def __init__(self, attributes: Attributes, entries: Iterable[object]) -> None:
        self._attributes, self._first = attributes, attributes.look()
        tables = (it if isinstance(it, dict) else getattr(it, "__dict__", {}) for it in entries)
        self._plain = [
            (table, key, value)
            for table in tables
            for key, value in table.items()
            if issubclass(type(value), _PLAIN)
        ]

    @contextmanager
    def lent(self) -> Iterator[None]:
        """A snapshot is not affected, since it has the values of the latest update."""
        names, now = list(self._attributes.state_dict()), self._attributes.look()
        with ExitStack() as undo:
            for table, key, first in self._plain:
                if key in table and table[key] is not first:
                    undo.callback(table.__setitem__, key, table[key])
                    table[key] = first
            undo.callback(self._set, names, now)
            self._set(names, self._first)
            yield

    def _set(self, names: list[str], values: dict[str, Any]) -> None:
        own = set(names).difference(self._attributes.mode_names)
        others = {k: v for k, v in self._attributes.look().items() if k not in own}
        self._attributes.return_to(others | {k: values[k] for k in own & values.keys()})
