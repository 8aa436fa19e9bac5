"""Gives a second call of `on_step` the state that the first one had.

The numbers in the state go back to where that call found them, so the script decides as it did
then. So do the tensors that it has taken out of the state, or has replaced after its question.
No host keeps the earlier values of other tensors. Those stay as the first call left them:
the script's writes to its averages are left out, and any other change is undone when it asks who is
the main one. Neither holds for weights that the script swaps or backs up, since it puts those back.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any
from weakref import WeakSet

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from spareline.layout import local
from spareline.parallel.process_group import tensors_in
from spareline.state.digest import of_tensors
from spareline.state.initial import InitialState
from spareline.tensors import storage_address
from spareline.training.small_state import SmallState
from spareline.training.trainer import Trainer

#: How the names end of functions that put one tensor into another. The second assigns to `data`.
_MOVES = "copy_", "__set__"
_BACKUPS = "clone", "cpu", "__deepcopy__"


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

    def __init__(self, trainer: Trainer, kept: Kept, moments: Sequence[SmallState]) -> None:
        super().__init__()
        self._state, self._known, self._kept = trainer.state, trainer.known, kept
        self._at_end = SmallState.of(self._state)._replace(large={})
        # A checkpoint of an earlier version has none.
        self._at_start, *self._at_question = moments or [self._at_end] * 2
        self.must_ask, self.has_asked = len(moments) > 1, False
        #: The memory of the tensors to which the script cannot write.
        self._held: set[int] = set()
        #: Those of them that it has copied, and may therefore overwrite for a while.
        self._released: set[int] = set()
        self._copies: WeakSet[torch.UntypedStorage] = WeakSet()
        #: The trained weights, by their memory.
        self._weights: dict[int, list[Tensor]] = {}
        for weight in self._state.trained.values():
            self._weights.setdefault(storage_address(local(weight)), []).append(weight)
        #: Those that it has overwritten with an average, and their digests before.
        self._swapped: dict[int, tuple[Tensor, int]] = {}
        #: The tensors that have their earlier values until the script replaces them.
        self._lent: list[Tensor] = []
        #: How many `writable` blocks are open.
        self._depth = 0

    def rewind(self) -> None:
        with self.writable():
            self._at_start.put_into(self._state, is_start=True)

    def on_question(self) -> None:
        if self._depth and self.has_asked:
            return
        if all(_digest(it) == before for it, before in self._swapped.values()):
            self._swapped.clear()
            with self._with_final_numbers():
                self._kept.restore()
        if self._at_question:
            with self.writable():
                self._return_to(self._at_question.pop())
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
            averages += state.trained.values()  # An optimizer may hold one.
            weights = [it for name, it in state.trained.items() if name in state.parameters]
            buffers = [getattr(*place) for place in state.buffers.places.values()]
            self._held = _addresses(averages) - _addresses([*weights, *buffers])

    @contextmanager
    def _with_final_numbers(self) -> Iterator[None]:
        with self.writable(), self._state.attributes.preserved():
            now = SmallState.of(self._state)
            self._at_end.put_into(self._state, is_start=True)
            yield
            gone = now.with_tensors_gone_from(self._state.extras.read(), also_replaced=False).large
            lent = set(map(Tensor.data_ptr, self._lent))
            unreplaced = {k: it for k, it in now.large.items() if it[0].data_ptr() in lent}
            self._return_to(now._replace(large={**gone, **unreplaced}))

    def _return_to(self, moment: SmallState) -> None:
        moment.put_into(self._state)
        large = SmallState.of(self._state).large if moment.large else {}
        self._lent = [it for path, (it, _) in large.items() if path in moment.large]

    def __torch_function__(
        self, func: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        if torch.compiler.is_compiling() or not self._held:
            return func(*args, **kwargs)
        name = getattr(func, "__name__", "")
        is_in_place = name.endswith("_") and not name.endswith(("__", "requires_grad_"))
        target = args[0] if is_in_place and args else kwargs.get("out")
        if self._held_in(target) - self._released:
            return target
        if name.endswith(_MOVES):
            for pair in zip(tensors_in(args[:1]), tensors_in(args[1:2]), strict=False):
                self._note_move(*pair)
        result = func(*args, **kwargs)
        if name in (*_BACKUPS, "to") and (held := self._held_in(args[:1])):
            self._copies.add(local(result).untyped_storage())
            self._released.update(held if name in _BACKUPS else ())
        return result

    def _held_in(self, value: object) -> set[int]:
        return self._held & _addresses(list(tensors_in([value])))

    def _note_move(self, target: Tensor, source: Tensor) -> None:
        if not _addresses([source]):
            return
        if (held := self._held_in(source)) or local(source).untyped_storage() in self._copies:
            for address in _addresses([target]):
                for weight in self._weights.get(address, ()):
                    self._released |= held
                    if id(weight) not in self._swapped:
                        self._swapped[id(weight)] = weight, _digest(weight)


def _digest(weight: Tensor) -> int:
    return of_tensors({"": weight})


def _addresses(tensors: Sequence[Tensor]) -> set[int]:
    large = (it for it in tensors if it.layout == torch.strided and it.numel() > 1)
    return {storage_address(local(it)) for it in large} - {0}
