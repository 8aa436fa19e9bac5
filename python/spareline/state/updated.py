"""The tensors outside the model's `state_dict` that an update has changed, such as a mask."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import torch
from torch import Tensor

from spareline.heuristics import unless_unreadable
from spareline.pytorch.torch_compat import count_writes
from spareline.state import digest
from spareline.state.constants import Constants, can_be_state, is_host_local
from spareline.state.shard import Content, Shard

_PREFIX = "spareline.model.updated."
# For each of them, whether it is on the CPU.
_NOTE = "the unsaved tensors that updates have changed"

#: What is in each place, and a number that a write to it changes.
Look = dict[str, tuple[object, int]]


class _Value(NamedTuple):
    #: Nobody writes to it.
    copy: Tensor | None
    #: Its shape, type and digest.
    summary: tuple[object, ...]


class Updated:
    """Keeps what the latest update has left in each, so that a host that joins later has that.

    No digest covers one that has got another shape or type. It may be a cache, which only the main
    group's `on_step` has filled.
    """

    def __init__(self, constants: Constants, device: torch.device) -> None:
        self._constants, self._device = constants, device
        self._values: dict[str, _Value] = {}
        #: What updates and shards have left in their places.
        self._left: Look = {}
        #: Where passes leave a result with a history, such as an auxiliary loss. That is no state.
        self._of_passes: set[str] = set()

    def intact(self) -> dict[str, object]:
        """Those that are still as an update or a shard has left them."""
        return {name: it[0] for name, it in self._left.items() if _is_same(it, self._mark(name))}

    def content(self) -> Content:
        content, on_cpu = Content(), {}
        for name, (copy, summary) in self._values.items():
            on_cpu[name] = copy is not None and copy.is_cpu
            if copy is not None:
                has_same_form = summary[:2] == self._first(name).summary[:2]
                (content.tensors if has_same_form else content.undigested)[_PREFIX + name] = copy
        content.notes[_NOTE] = on_cpu
        return content

    @contextmanager
    def saving_changes(self) -> Iterator[None]:
        before = self.look()
        self._of_passes.update(name for name, (it, _) in before.items() if _has_history(it))
        yield
        for name in self._changes_since(before):
            self._constants.accept(name)
            if name in self._of_passes:
                continue
            now = getattr(*self._constants.places[name], None)
            if not is_host_local(name) and (now is None or can_be_state(now)):
                self._keep(name, _value_of(name, None if now is None else now.clone()))

    @contextmanager
    def preserved(self) -> Iterator[None]:
        before = self.look()
        try:
            yield
        finally:
            self.return_to(before)

    def look(self) -> Look:
        """Autograd counts no write through `.data`, so it reads those that `Constants` does not."""
        marks = {name: self._mark(name) for name in self._constants.places}
        unchecked = ((name, marks[name][0]) for name in self._constants.unchecked)
        queued = {k: digest.Reader().start({k: it}) for k, it in unchecked if can_be_state(it)}
        return marks | {k: (marks[k][0], marks[k][1] + it.wait()) for k, it in queued.items()}

    def return_to(self, before: Look) -> None:
        """Undoes all since a `look`, except for writes into a cache."""
        for name, place in self._constants.places.items():
            if getattr(*place, None) is not before[name][0]:
                setattr(*place, before[name][0])
        unchecked = self._constants.unchecked.keys() & self._left.keys()
        now = self.look() if unchecked else {}
        written = [it for it in unchecked if not _is_same(now[it], before[it])]
        for name in [*self._constants.changed(), *written]:
            self._put(name, self._values.get(name) or self._first(name))

    def undo_all_but(self, source: Shard) -> None:
        """Gives their initial values to those that a rank's first shard lacks."""
        for name in self._values.keys() - source.notes.get(_NOTE, {}):
            self._put(name, self._first(name))

    def install(self, source: Shard) -> None:
        for name, on_cpu in source.notes.get(_NOTE, {}).items():
            if name in self._constants.places:
                piece = source.pieces.get(_PREFIX + name)
                copy = None if piece is None else piece.to_tensor("cpu" if on_cpu else self._device)
                value, known = _value_of(name, copy), self._values.get(name) or self._first(name)
                # Otherwise a cache stays as later passes have left it.
                if value.summary != known.summary:
                    self._put(name, value)

    def _put(self, name: str, value: _Value) -> None:
        self._constants.put(name, value.copy)
        self._keep(name, value)

    def _keep(self, name: str, value: _Value) -> None:
        """In a new dict, since a snapshot may be reading the old one."""
        others = {key: it for key, it in self._values.items() if key != name}
        is_first = value.summary == self._first(name).summary
        self._values = others if is_first else others | {name: value}
        self._left[name] = self._mark(name)

    def _first(self, name: str) -> _Value:
        if (copy := self._constants.initial.get(name)) is None:
            return _value_of(name, None)
        return _Value(copy, (copy.shape, copy.dtype, self._constants.first_digests[name]))

    def _mark(self, name: str) -> tuple[object, int]:
        value = getattr(*self._constants.places[name], None)
        return value, count_writes(value) if can_be_state(value) else 0

    def _changes_since(self, before: Look) -> set[str]:
        touched = (name for name, now in self.look().items() if not _is_same(now, before[name]))
        return {*touched, *self._constants.changed()}


def _has_history(value: object) -> bool:
    with unless_unreadable:
        return isinstance(value, Tensor) and value.grad_fn is not None
    return False


def _is_same(first: tuple[object, int], second: tuple[object, int]) -> bool:
    return first[0] is second[0] and first[1] == second[1]


def _value_of(name: str, copy: Tensor | None) -> _Value:
    if copy is None:
        return _Value(None, ())
    return _Value(copy, (copy.shape, copy.dtype, digest.of_tensors({name: copy})))
