"""Lets a pass that is repeated for a check or a redo begin with the modes that the first one had.

A pass may switch `training` or `requires_grad` for good once it has its gradient. If a flag or a
trainer decides about that, the repeated pass does not make the switch again, so it is made here.
"""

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

    def begin(self, step: int, *, will_switch_again: bool) -> None:
        """If the source shows that the pass makes all its switches again, all are undone."""
        if step != self._step:
            self._step, self._late = step, None
            self._at_start, self._at_backward = self._attributes.modes(), []
        elif will_switch_again:
            self._attributes.set_modes(self._at_start)
            self._late = {}
        else:
            self._set({index: not is_on for index, is_on in (self._late or {}).items()})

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
