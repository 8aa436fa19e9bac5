"""Calls a function of the script's only as far as that changes nothing."""

import dis
import operator
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from types import CodeType, FrameType
from typing import Any, TypeVar

from torch import nn

_Result = TypeVar("_Result")

_STORES = {f"{a}_{b}" for a in ("STORE", "DELETE") for b in ("ATTR", "GLOBAL", "SLICE", "SUBSCR")}
# These keep notes of their own in any call. What the script may ask them to change is named below.
_TRUSTED = {"abc", "enum", "numpy", "random", "spareline", "torch", "typing", "warnings"}
_WRITERS = frozenset(
    """add append appendleft clear delattr discard extend fill flush insert open pop popitem popleft
    print put remove reverse rotate setattr setdefault sort update write""".split()  # noqa: SIM905
)


class HasEffectsError(BaseException):
    """It is no `Exception`, so that the function does not catch it."""


def without_effects(work: Callable[[], _Result]) -> _Result:
    """Raises `HasEffectsError` before any code that may write to an object, a global or a file.

    `work` gets a thread of its own, since each thread has one profiler and the script may use that.
    """

    def watched() -> _Result:
        sys.setprofile(_stop_before_an_effect)
        try:
            return work()
        finally:
            sys.setprofile(None)

    with ThreadPoolExecutor(1) as pool:
        return pool.submit(watched).result()


def _stop_before_an_effect(frame: FrameType, event: str, callee: Any) -> None:
    if event == "call":
        if not _is_trusted(frame):
            # An object that is only being built is nobody else's yet.
            has_effects = frame.f_code.co_name != "__init__" and _stores(frame.f_code)
        else:
            is_asked = frame.f_back is not None and not _is_trusted(frame.f_back)
            has_effects = is_asked and isinstance(_subject(frame), nn.Module)
        if has_effects:
            raise HasEffectsError
    elif event == "c_call" and not _is_trusted(frame):
        name = callee.__name__
        is_in_place = name.endswith("_") and not name.endswith("__")
        is_arithmetic = callee is getattr(operator, name, None)
        if (name in _WRITERS or is_in_place) and not is_arithmetic:
            raise HasEffectsError


def _is_trusted(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).partition(".")[0] in _TRUSTED


def _subject(frame: FrameType) -> object:
    """The object of a method that does more than to look up an attribute, such as `eval`."""
    return None if frame.f_code.co_name.startswith("_") else frame.f_locals.get("self")


@cache
def _stores(code: CodeType) -> bool:
    return any(
        each.opname in _STORES or (each.opname == "STORE_DEREF" and each.argval in code.co_freevars)
        for each in dis.get_instructions(code)
    )
