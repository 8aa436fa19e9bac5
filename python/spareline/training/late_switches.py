"""Lets a pass that is repeated for a check or a redo begin with the modes that the first one had.

A pass may switch `training` or `requires_grad` for good once it has its gradient. If a flag or a
trainer decides about that, the repeated pass does not make the switch again, so it is made here.
If a flag decides about a switch between two calls of the model, or before the backward pass, each
call gets the modes that it had in the first pass.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import torch

from spareline.state.attributes import Attributes


class LateSwitches:
    def __init__(self, attributes: Attributes) -> None:
        self._attributes = attributes
        self._step: int | None = None
        #: The modes when the step's first pass began, and when it got its first gradient.
        self._at_start: list[bool] = []
        self._at_backward: list[bool] = []
        #: What that pass has switched after that, by the mode's index. `None` until it has ended.
        self._late: dict[int, bool] | None = None
        #: The modes at each of that pass's calls of a module, if those are followed.
        self._at_calls: list[list[bool]] = []
        #: Those that a repeated pass has yet to get, and how many modules are running.
        self._to_come: list[list[bool]] = []
        self._depth = 0

    def begin(self, step: int, *, will_switch_again: bool) -> None:
        """If the source shows that the pass makes all its switches again, all are undone."""
        self._to_come, self._depth = [], 0
        if step != self._step:
            self._step, self._late, self._at_calls = step, None, []
            self._at_start, self._at_backward = self._attributes.modes(), []
        elif will_switch_again:
            self._attributes.set_modes(self._at_start)
            self._late = {}
        else:
            self._set({index: not is_on for index, is_on in (self._late or {}).items()})
            if self._at_calls and self._at_backward:
                self._to_come = [*self._at_calls, self._at_backward]

    @contextmanager
    def following_calls(self) -> Iterator[None]:
        with ExitStack() as hooks:
            for each in self._attributes.modules():
                if not isinstance(each, torch.jit.ScriptModule):
                    hooks.enter_context(each.register_forward_pre_hook(self._enter, prepend=True))
                    hooks.enter_context(each.register_forward_hook(self._leave, always_call=True))
            yield

    def _enter(self, *_: object) -> None:
        if torch.compiler.is_compiling():
            return
        self._depth += 1
        if self._depth == 1 and not self._at_backward:
            self._at_calls.append(self._attributes.modes())
        elif self._depth == 1 and len(self._to_come) > 1:
            self._attributes.set_modes(self._to_come.pop(0))

    def _leave(self, *_: object) -> None:
        if torch.compiler.is_compiling():
            return
        self._depth -= 1
        if self._depth == 0 and len(self._to_come) == 1:
            self._attributes.set_modes(self._to_come.pop())

    def note_backward(self) -> None:
        self._at_backward = self._at_backward or self._attributes.modes()

    def end(self) -> None:
        if self._late is not None:
            self._set(self._late)
        elif (now := self._attributes.modes()) == self._at_backward:
            self._late = {}
        else:
            modes = enumerate(zip(self._at_start, self._at_backward, now, strict=False))
            self._late = {i: last for i, (first, middle, last) in modes if first == middle != last}

    def _set(self, modes: dict[int, bool]) -> None:
        if modes:
            now = enumerate(self._attributes.modes())
            self._attributes.set_modes([modes.get(index, is_on) for index, is_on in now])
