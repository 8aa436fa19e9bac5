"""Takes back what a pass that is thrown away has counted in the script's hooks.

A count is an attribute that such a hook advances with `+=`, or the state of a torchmetrics metric.
Whatever else a pass assigns may be set-up, or may be read by the next pass.
"""

import dis
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from numbers import Number
from types import CodeType
from typing import Any

from torch import Tensor, nn

from spareline.integrations.hooks import names_in, scripts_hooks

# Each pass copies the counts.
_ELEMENTS_MAX = 1 << 20
_MISSING = object()


class Tallies:
    def __init__(
        self, owners: Sequence[Any], hooks: Iterable[str], metrics: Iterable[Any] = ()
    ) -> None:
        found = (names_in(it, more=_advanced_in) for it in scripts_hooks(owners, *hooks))
        names = {it.removesuffix("+=") for each in found for it in each if it.endswith("+=")}
        self._places = [(it, name) for it in owners for name in names]
        self._metrics = list(metrics)
        self._before: list[tuple[Any, str, Any]] = []
        self._undo: list[Callable[[], None]] = []

    def begin_pass(self) -> None:
        found = ((it, name, _value(it, name)) for it, name in self._places)
        # A module's tensors may be part of the state, which looks after them.
        self._before = [it for it in found if isinstance(it[2], Number)]
        tensors = [(it, name) for it, name in self._places if not isinstance(it, nn.Module)]
        self._undo = [_keeping(*it) for it in tensors if _is_small(_value(*it))]
        for metric in self._metrics:
            if all(_is_small(it) or type(it) is list for it in metric.metric_state.values()):
                names = *metric.metric_state, "_update_count", "_computed"
                self._undo += (_keeping(metric, name) for name in names)

    def end_pass(self) -> Callable[[], None]:
        """Call the result if the pass is thrown away. What has changed again by then stays."""
        numbers = [(it, name, old, _value(it, name)) for it, name, old in self._before]
        undo, self._undo = self._undo, []

        def take_back() -> None:
            for owner, name, old, new in numbers:
                if new is not old and _value(owner, name) is new:
                    setattr(owner, name, old)
            for each in undo:
                each()

        return take_back


def _value(owner: object, name: str) -> Any:
    """It calls no property."""
    return vars(owner).get(name, getattr(type(owner), name, _MISSING))


def _is_small(value: object) -> bool:
    return type(value) is Tensor and value.numel() <= _ELEMENTS_MAX and not value.requires_grad


def _keeping(owner: object, name: str) -> Callable[[], None]:
    value = getattr(owner, name)
    if type(value) is list:
        length = len(value)
        return lambda: setattr(owner, name, value[:length])
    return partial(setattr, owner, name, value.clone() if isinstance(value, Tensor) else value)


def _advanced_in(code: CodeType) -> Iterator[str]:
    """The interpreter adds, swaps the sum with its owner, and stores it."""
    steps = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    for first, store in zip(steps, steps[2:], strict=False):
        if (first.opname, first.argrepr, store.opname) == ("BINARY_OP", "+=", "STORE_ATTR"):
            yield f"{store.argval}+="
