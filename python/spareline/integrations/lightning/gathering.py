"""Tells which shape the caller of `all_gather` expects.

A script for DDP counts on a leading dimension. But Lightning documents that there is none if
`world_size` is 1, as it is here, and a script that also runs on one device counts on that.
"""

import dis
import sys
from functools import cache
from types import CodeType

_PASSING_ON = ("lightning", "lightning_utilities", "spareline")
_INNER = ("<listcomp>", "<dictcomp>", "<genexpr>", "<lambda>")


def caller_handles_one_device() -> bool:
    frame = sys._getframe(1)
    while frame.f_back and (
        frame.f_globals.get("__name__", "").partition(".")[0] in _PASSING_ON
        or frame.f_code.co_name in _INNER
    ):
        frame = frame.f_back
    return _compares_world_size(frame.f_code)


@cache
def _compares_world_size(code: CodeType) -> bool:
    steps = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    return any(
        size.argval in ("world_size", "num_devices")
        and number.argval in (1, 2)
        and test.opname == "COMPARE_OP"
        for size, number, test in zip(steps, steps[1:], steps[2:], strict=False)
    )
