"""Gives an `ExportableState` the methods that PyTorch's objects have."""

import dis
from collections.abc import Iterator, Mapping
from inspect import isfunction
from itertools import pairwise
from types import CodeType
from typing import Any

from transformers.trainer_callback import ExportableState

from spareline.integrations.hooks import names_in, scripts_hooks

_AT_THE_START = ("__init__", "on_init_end", "on_train_begin")
_OWN = "self."

_assigned_by_kind: dict[type, set[str]] = {}


class Exported:
    def __init__(self, callback: ExportableState, *, only_attributes: bool) -> None:
        """`only_attributes` is for a state that is in the digests of stored runs."""
        self._callback = callback
        if type(callback) not in _assigned_by_kind:
            _assigned_by_kind[type(callback)] = _assigned_in_training(callback)
        self._assigned = None if only_attributes else _assigned_by_kind[type(callback)]

    def state_dict(self) -> Any:
        state, values = self._callback.state(), vars(self._callback)
        if self._assigned is None:
            return state["attributes"]
        # An argument that training assigns is state too. Any other is a setting of this job.
        names = (it for it in state.get("args", ()) if it in self._assigned and it in values)
        plain = (it for it in names if isinstance(values[it], int | float | str | None))
        return {it: values[it] for it in plain} | dict(state["attributes"])

    def load_state_dict(self, attributes: Mapping[str, Any]) -> None:
        for name, value in attributes.items():
            setattr(self._callback, name, value)


def _assigned_in_training(callback: object) -> set[str]:
    """By the script's own methods, other than those that only the start of a job calls."""

    def names(*methods: str) -> set[str]:
        hooks = scripts_hooks([callback], *methods)
        return set().union(*(names_in(it, more=_own_stores) for it in hooks))

    helpers = (it for it in names(*_AT_THE_START) if not it.startswith("on_"))
    kind, at_start = type(callback), {*helpers, *_AT_THE_START}
    methods = (it for it in dir(kind) if isfunction(getattr(kind, it, None)))
    found = names(*(it for it in methods if it not in at_start))
    return {it.removeprefix(_OWN) for it in found if it.startswith(_OWN)}


def _own_stores(code: CodeType, own: tuple[str, ...] = ()) -> Iterator[str]:
    """A store follows the load of its object, except after an operator such as `+=`."""
    own = own or code.co_varnames[:1]
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _own_stores(inner, own)
    steps = (it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG")
    for before, it in pairwise(steps):
        if it.opname == "STORE_ATTR":
            owner = before.argval[-1] if isinstance(before.argval, tuple) else before.argval
            if before.opname == "SWAP" or owner in own:
                yield _OWN + it.argval
