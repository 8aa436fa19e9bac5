"""Takes back what a pass that is thrown away has counted in the script's hooks.

A count is an attribute that such a hook advances with `+=`, or the state of a torchmetrics metric.
The model's own attributes are left alone, so that the run still refuses a count there.
Whatever else a pass assigns may be set-up, or may be read by the next pass.
"""

import dis
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from numbers import Number
from types import CodeType
from typing import Any

from torch import Tensor, nn

from spareline.integrations.hooks import names_in, scripts_hooks
from spareline.torch_compat import count_all_writes

# Each pass copies the counts.
_ELEMENTS_MAX = 1 << 20
_OF_EVERY_METRIC = ("_update_count", "_computed")
_MISSING = object()


class Tallies:
    def __init__(
        self, owners: Sequence[Any], hooks: Iterable[str], metrics: Iterable[Any] = ()
    ) -> None:
        found = (names_in(it, more=_advanced_in) for it in scripts_hooks(owners, *hooks))
        names = {it.removesuffix("+=") for each in found for it in each if it.endswith("+=")}
        plain = (it for it in owners if not isinstance(it, nn.Module))
        self._places = [(it, name) for it in plain for name in names]
        self._metrics = list(metrics)
        #: Each count's owner and name, and its value before the pass.
        self._before: list[tuple[Any, str, _Kept]] = []
        self._after: list[Any] = []
        self._is_warmup = False
        #: By the latest step of the log that was computed here, its counts before and after.
        self._committed: dict[int, list[tuple[Any, str, Any, Any]]] = {}

    def begin_pass(self, *, is_warmup: bool) -> None:
        """The warm-up's counts stay until it is over, so that it sees if training reads them."""
        was_warmup, self._is_warmup = self._is_warmup, is_warmup
        if was_warmup and is_warmup:
            return
        if was_warmup:
            self.take_back()
        places = [it for it in self._places if _is_count(_value(*it))]
        for metric in self._metrics:
            if all(_is_count(it) or type(it) is list for it in metric.metric_state.values()):
                places += ((metric, it) for it in (*metric.metric_state, *_OF_EVERY_METRIC))
        self._before = [(*it, _Kept(_value(*it))) for it in places]
        self._after = []

    def end_pass(self) -> None:
        self._after = [_value(owner, name) for owner, name, _ in self._before]

    def take_back(self) -> None:
        """For a pass that is thrown away. What has been replaced since its end stays."""
        if not self._is_warmup:
            for (owner, name, earlier), left in zip(self._before, self._after, strict=False):
                if _value(owner, name) is left:
                    setattr(owner, name, earlier.restored())

    def adding_to_loaded(self, catch_up: Callable[[int], bool], log_step: int) -> bool:
        """Calls it after a commit. It may load states, which lack this pass if it returns true."""
        counts = [
            (owner, name, earlier.copy, left)
            for (owner, name, earlier), left in zip(self._before, self._after, strict=False)
            if not isinstance(owner, nn.Module) and _value(owner, name) is left and _is_count(left)
        ]
        counts = [it for it in counts if it[2] is not it[3]]
        self._committed = {log_step: [(*it[:3], _Kept(it[3]).copy) for it in counts]}
        for owner, name, before, left in counts:
            if isinstance(left, Number):  # A loaded one could be the very same object.
                setattr(owner, name, before)
        is_new = catch_up(log_step)
        for owner, name, before, left in counts:
            if (now := _value(owner, name)) is (before if isinstance(left, Number) else left):
                setattr(owner, name, left)
            elif is_new and _is_count(now):
                with suppress(RuntimeError):  # The pass has given it another shape.
                    setattr(owner, name, now + (left - before))
        return is_new

    def count_again(self, log_step: int) -> None:
        """For a group that is given that step, and has loaded the records of the one before."""
        for owner, name, before, left in self._committed.pop(log_step, ()):
            if _is_count(now := _value(owner, name)) and _plain(now) == _plain(before):
                setattr(owner, name, left)


class _Kept:
    def __init__(self, value: Any) -> None:
        self._value, self._mark = value, _mark(value)
        self.copy = value.clone() if isinstance(value, Tensor) else value

    def restored(self) -> Any:
        """A tensor stays the same object, since others may refer to it."""
        if type(self._value) is list:
            return self._value[: self._mark]
        if _mark(self._value) != self._mark:
            self._value.detach().copy_(self.copy)
        return self._value


def _mark(value: object) -> int:
    if isinstance(value, Tensor):
        return count_all_writes([value])[0]
    return len(value) if type(value) is list else 0


def _plain(count: Any) -> object:
    return count.tolist() if isinstance(count, Tensor) else count


def _value(owner: object, name: str) -> Any:
    """It calls no property."""
    return vars(owner).get(name, getattr(type(owner), name, _MISSING))


def _is_count(value: object) -> bool:
    if type(value) is Tensor:
        return value.numel() <= _ELEMENTS_MAX and not value.requires_grad
    return isinstance(value, Number)


def _advanced_in(code: CodeType) -> Iterator[str]:
    """The interpreter adds, swaps the sum with its owner, and stores it."""
    steps = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    for first, store in zip(steps, steps[2:], strict=False):
        if (first.opname, first.argrepr, store.opname) == ("BINARY_OP", "+=", "STORE_ATTR"):
            yield f"{store.argval}+="
