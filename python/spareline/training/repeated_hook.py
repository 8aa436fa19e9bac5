"""Gives a second call of `on_step` the state that the first one had.

The numbers in the state go back to where that call found them, so the script decides as it did
then. No host keeps the earlier values of larger tensors. Those stay as the first call left them:
the script's writes to its averages are left out, and any other change is undone when it asks who is
the main one.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from spareline.layout import local
from spareline.parallel.process_group import tensors_in
from spareline.state.initial import InitialState
from spareline.tensors import storage_address
from spareline.training.small_state import SmallState
from spareline.training.trainer import Trainer


class Kept:
    """The state of the latest commit, while a hook is called again."""

    def __init__(self, trainer: Trainer) -> None:
        self._known, self._attributes = trainer.known, trainer.state.attributes
        self._copy = InitialState(trainer.state, trainer.seed.folder)
        #: The state learns of a changed attribute only in an update.
        self._values = self._attributes.look()
        self._tables = trainer.state.updated.look()

    def restore(self) -> None:
        self._known.state.updated.return_to(self._tables)
        self._attributes.return_to(self._values)
        if self._known.find_changes():
            self._copy.install()
            self._attributes.return_to(self._values)
        self._known.refresh()

    def close(self) -> None:
        self._copy.close()


class Yes(int):
    """`run.is_main` in that call. To test it is to ask again, even if a variable has kept it."""

    ask: Callable[[], object]

    def __bool__(self) -> bool:
        self.ask()
        return True


class RepeatedHook(TorchFunctionMode):
    """A context manager for that call. `moments` are those that `StepHook` has noted."""

    def __init__(self, trainer: Trainer, kept: Kept, moments: Sequence[Any]) -> None:
        super().__init__()
        self._state, self._known, self._kept = trainer.state, trainer.known, kept
        self._at_end = SmallState.of(self._state)
        # A checkpoint of an earlier version has none.
        self._at_start, *self._at_question = [*map(SmallState.decode, moments)] or [
            self._at_end
        ] * 2
        self.must_ask, self.has_asked = len(moments) > 1, False
        #: The memory of the tensors to which the script cannot write.
        self._held: set[int] = set()
        #: How many `writable` blocks are open.
        self._depth = 0

    def rewind(self) -> None:
        with self.writable():
            self._at_start.put_into(self._state, is_start=True)

    def on_question(self) -> None:
        if self._depth and self.has_asked:
            return
        with self._with_final_numbers():
            self._kept.restore()
        if self._at_question:
            with self.writable():
                self._at_question.pop().put_into(self._state)
        self.has_asked = True

    def has_counted_twice(self) -> bool:
        """Up to its question, the first call has done the same. A tensor may also have moved on."""
        if not self.has_asked:
            return True
        with self._with_final_numbers():
            return bool(self._known.find_changes())

    @contextmanager
    def writable(self) -> Iterator[None]:
        """For a load, and for an evaluation, which may swap an average with the weights."""
        state, self._held = self._state, set()
        self._depth += 1
        try:
            yield
        finally:
            self._depth -= 1
        if not self._depth:
            averages = [*state.extras.held_tensors(), *state.frozen.values()]
            buffers = [getattr(*place) for place in state.buffers.places.values()]
            self._held = _addresses(averages) - _addresses([*state.trained.values(), *buffers])

    @contextmanager
    def _with_final_numbers(self) -> Iterator[None]:
        with self.writable(), self._state.attributes.preserved():
            now = SmallState.of(self._state)
            self._at_end.put_into(self._state, is_start=True)
            yield
            now.put_into(self._state)

    def __torch_function__(
        self, func: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        if not torch.compiler.is_compiling() and self._held:
            name = getattr(func, "__name__", "")
            is_in_place = name.endswith("_") and not name.endswith(("__", "requires_grad_"))
            target = args[0] if is_in_place and args else kwargs.get("out")
            if not self._held.isdisjoint(_addresses(list(tensors_in([target])))):
                return target
        return func(*args, **kwargs)


def _addresses(tensors: Sequence[Tensor]) -> set[int]:
    large = (it for it in tensors if it.layout == torch.strided and it.numel() > 1)
    return {storage_address(local(it)) for it in large} - {0}
