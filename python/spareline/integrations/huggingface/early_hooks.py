"""Gives other processes what the hooks of an evaluation before training have set in the main one.

A pass may read that, as with a baseline. But a process that starts late must not call those hooks,
which take its initial weights for the best so far.
"""

import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from inspect import isroutine, unwrap
from types import ModuleType
from typing import Any, NamedTuple

from spareline._native import BadInputError
from spareline.checks.variables import MISSING
from spareline.integrations.encoding import decode, encode, fingerprint
from spareline.integrations.hooks import names_in
from spareline.integrations.start import Start

_RANKS = {"is_world_process_zero", "is_local_process_zero"}


class _Place(NamedTuple):
    value: Any
    assign: Callable[[Any], None]


class EarlyHooks:
    def __init__(self, trainer: Any, start: Start, name: str, hooks: list[Any]) -> None:
        self._trainer, self._start, self._hooks = trainer, start, hooks
        self._names = set[str]().union(*(names_in(it, trainer.model) for it in hooks))
        self._note = start.next_note(f"{name}-{zlib.crc32(repr(sorted(self._names)).encode()):x}")

    @contextmanager
    def noting(self) -> Iterator[None]:
        """The note is empty if the hooks set a value that cannot be saved.

        It also is if they ask for the rank and raise a flag, which may say that a log is open.
        """
        before = {name: _mark(it.value) for name, it in self._places().items()}
        yield
        now = {k: it.value for k, it in self._places().items() if it.value is not MISSING}
        changes = {name: it for name, it in now.items() if _mark(it) != before.get(name)}
        content = b""
        if _RANKS.isdisjoint(self._names) or not any(it is True for it in changes.values()):
            with suppress(BadInputError):
                content = encode(changes, {})
        self._start.write(self._note, content)

    def follow(self) -> bool:
        """Returns whether the main process has left a note that fits this script."""
        if not (
            self._hooks and self._start.folder and (content := self._start.await_note(self._note))
        ):
            return False
        changes, places = decode(content, self._trainer.args.device)[1], self._places()
        if not changes.keys() <= places.keys():
            return False
        for name, value in changes.items():
            own, assign = places[name]
            assign(_filled(own, value))
        return True

    def _places(self) -> dict[str, _Place]:
        """The variables and attributes that the hooks name."""
        places: dict[str, _Place] = {}
        tables = [("trainer", vars(self._trainer))]
        tables += [(f"model.{name}", vars(it)) for name, it in self._trainer.model.named_modules()]

        def add(name: str, value: Any, assign: Callable[[Any], None]) -> None:
            places[name] = _Place(value, assign)
            is_code = isinstance(value, type | ModuleType) or isroutine(value)
            if hasattr(value, "__dict__") and not is_code:
                tables.append((name, vars(value)))

        for index, hook in enumerate(self._hooks):
            tables.append((f"{index}.self", getattr(getattr(hook, "__self__", 0), "__dict__", {})))
            tables.append((f"{index}.global", getattr(unwrap(hook), "__globals__", {})))
            for number, cell in enumerate(getattr(unwrap(hook), "__closure__", None) or ()):
                with suppress(ValueError):  # It has no value yet.
                    assign = partial(setattr, cell, "cell_contents")
                    add(f"{index}.{number}", cell.cell_contents, assign)
        seen = set()
        for path, table in tables:
            if id(table) not in seen:
                seen.add(id(table))
                for key in sorted(self._names):
                    if key in table or f"{key}=" in self._names:
                        add(
                            f"{path}.{key}",
                            table.get(key, MISSING),
                            partial(table.__setitem__, key),
                        )
        return places


def _filled(own: Any, value: Any) -> Any:
    """This process's containers stay, since a note has only plain ones, and no `defaultdict`."""
    if isinstance(own, list) and isinstance(value, list):
        own[:] = [*map(_filled, own, value), *value[len(own) :]]
    elif isinstance(own, dict) and isinstance(value, dict):
        make = getattr(own, "default_factory", None) or (lambda: None)
        items = {k: _filled(own[k] if k in own else make(), it) for k, it in value.items()}
        own.clear()
        own.update(items)
    else:
        return value
    return own


def _mark(value: object) -> object:
    with suppress(BadInputError, RecursionError):
        return fingerprint(value)
    return id(value)
