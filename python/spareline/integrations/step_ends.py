"""Lets a new main group call the script's hooks for a step's end again.

What they write on rank zero is lost if the main group dies in them. The group that is given that
step has usually called them already, so the second call must not count the step twice.
"""

import dis
import inspect
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

from spareline.integrations.hooks import runs_at_commit, scripts_hooks


class _Seen(NamedTuple):
    value: Any
    #: `None` unless the value is a list.
    length: int | None


class StepEnds:
    def __init__(self, owners: list[Any], hook: str) -> None:
        #: Those that have such a hook of the script's.
        self.owners = [
            it for it in owners if scripts_hooks([it], hook) and not runs_at_commit(it, hook)
        ]
        self._step = 0
        self._changes: list[tuple[dict[str, Any], str, _Seen | None, _Seen]] = []

    def begin(self, log_step: int) -> Callable[[], None]:
        """Call it before the usual call of the hooks, and its result afterwards."""
        tables = [(vars(it), _look(vars(it))) for it in self.owners]

        def end() -> None:
            self._step, self._changes = log_step, []
            for table, before in tables:
                for key, after in _look(table).items():
                    if not _is_same(before.get(key), after):
                        self._changes.append((table, key, before.get(key), after))

        return end

    def has_seen(self, log_step: int) -> bool:
        return self._step == log_step

    @contextmanager
    def repeating(self, log_step: int) -> Iterator[None]:
        """The owners' attributes are as before the first call, unless the records have set them."""
        lists = []
        for table, key, before, after in self._changes if self.has_seen(log_step) else ():
            if not _is_same(_look(table).get(key), after):
                continue
            if before is None:
                del table[key]
            elif before.value is after.value:
                lists.append((after.value, list(after.value)))
                del after.value[before.length :]
            else:
                table[key] = before.value
        end = self.begin(log_step)
        try:
            yield
        finally:
            for each, items in lists:
                each[:] = items
            end()


def reads_none(hook: Callable[..., Any], arguments: tuple[Any, ...]) -> bool:
    """Whether the hook uses a parameter that would get one of the `None`s in these arguments."""
    given = inspect.signature(hook).bind(*arguments).arguments
    lacking = {k for k, v in given.items() if any(it is None for it in _as_tuple(v))}
    code = dis.get_instructions(inspect.unwrap(hook))
    used = (it.argval for it in code if it.opcode in (*dis.haslocal, *dis.hasfree))
    return any(not lacking.isdisjoint(_as_tuple(it)) for it in used)


def _as_tuple(value: Any) -> tuple[Any, ...]:
    return value if isinstance(value, tuple) else (value,)


def _look(table: dict[str, Any]) -> dict[str, _Seen]:
    return {k: _Seen(v, len(v) if type(v) is list else None) for k, v in table.items()}


def _is_same(one: _Seen | None, other: _Seen) -> bool:
    return one is not None and one.value is other.value and one.length == other.length
