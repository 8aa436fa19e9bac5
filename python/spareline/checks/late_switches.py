"""Lets a pass that is repeated for a check or a redo begin with the modes that the first one had.

A pass may switch `training` or `requires_grad` for good once it has its gradient. If a flag or a
trainer decides about that, the repeated pass does not make the switch again, so it is made here.
If a flag decides about a switch between two calls of the model, or before a backward pass, each
call gets the modes that it had in the first pass, and is followed by those that came next.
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
        #: Those at the first gradient after a call, by the number of calls so far, and at the end.
        self._after_calls: dict[int, list[bool]] = {}
        self._at_end: list[bool] = []
        #: How many calls this pass has made, and how many modules are running.
        self._calls = self._depth = 0

    def begin(self, step: int, *, will_switch_again: bool) -> list[bool] | None:
        """Returns the modes in a step's first pass.

        If the source shows that the pass makes all its switches again, all are undone.
        """
        self._calls = self._depth = 0
        if step != self._step or will_switch_again:
            self._at_calls, self._after_calls, self._at_end = [], {}, []
        if step != self._step:
            self._step, self._late = step, None
            self._at_start, self._at_backward = self._attributes.modes(), []
            return self._at_start
        if will_switch_again:
            self._attributes.set_modes(self._at_start)
            self._late = {}
        else:
            self._set({index: not is_on for index, is_on in (self._late or {}).items()})
        return None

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
        if self._depth == 1:
            if self._calls < len(self._at_calls):
                self._attributes.set_modes(self._at_calls[self._calls])
            else:
                self._at_calls.append(self._attributes.modes())
            self._calls += 1

    def _leave(self, *_: object) -> None:
        if torch.compiler.is_compiling():
            return
        self._depth -= 1
        if self._depth == 0 and self._calls in self._after_calls:
            self._attributes.set_modes(self._after_calls[self._calls])

    def note_backward(self) -> bool:
        """Returns whether the pass's later gradients must be noted too."""
        self._at_backward = self._at_backward or self._attributes.modes()
        if self._calls and self._calls not in self._after_calls:
            self._after_calls[self._calls] = self._attributes.modes()
        return self._calls > 0

    def end(self) -> None:
        if self._at_end:
            self._attributes.set_modes(self._at_end)
        elif self._calls:
            self._at_end = self._attributes.modes()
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
