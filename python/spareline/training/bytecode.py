"""Reads from the script's bytecode which names a pass can take over from an earlier one."""

import dis
import inspect
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from types import CodeType, FrameType
from typing import NamedTuple

_ACCESS = re.compile(r"(LOAD|STORE)_(FAST|DEREF|NAME|GLOBAL|ATTR|METHOD|CONST)")
_JUMPS = {*dis.hasjrel, *dis.hasjabs}
_ONLY_ADD = ("append", "extend")


@dataclass
class Names:
    """What some code reads until it has called `run.step`, and what it assigns anywhere."""

    #: A variable is left out if the code always assigns it first, or only adds to it.
    variables: set[str] = field(default_factory=set)
    #: Attributes, and strings that may be keys.
    members: set[str] = field(default_factory=set)
    assigned_variables: set[str] = field(default_factory=set)
    assigned_members: set[str] = field(default_factory=set)
    #: The variables that it assigns first and then reads, such as those of a `for` statement.
    temporaries: set[str] = field(default_factory=set)


class Loop(NamedTuple):
    """The script's loop over `run.batches`."""

    frame: FrameType
    body: Sequence[dis.Instruction]


def find_loop(frame: FrameType | None) -> Loop | None:
    """The nearest caller that has a loop. Generators only pass the batches on."""
    while frame is not None:
        if not frame.f_code.co_flags & inspect.CO_GENERATOR:
            code, here = list(dis.get_instructions(frame.f_code)), frame.f_lasti
            back = [it for it in code if it.opcode in _JUMPS and it.argval < it.offset > here]
            around = [it.argval for it in back if it.argval <= here]
            if back:
                # A `while` statement's first test, or a first `next`, comes before its loop.
                first = max(around) if around else min(it.argval for it in back)
                last = max(it.offset for it in back if not around or it.argval == first)
                return Loop(frame, [it for it in code if first <= it.offset <= last])
        frame = frame.f_back
    return None


def names_in(code: CodeType | Sequence[dis.Instruction], *, is_nested: bool = False) -> Names:
    body = list(dis.get_instructions(code) if isinstance(code, CodeType) else code)
    names, end = Names(), _end_of_pass(body)
    jumps = [(it.offset, it.argval) for it in body if it.opcode in _JUMPS]
    # In `total += loss`, the load and the store have one position.
    loads, stores = (
        {(name, it.positions) for it in body for verb, _, name in _accesses(it) if verb == wanted}
        for wanted in ("LOAD", "STORE")
    )
    updates = loads & stores
    #: The offset at which each variable has been assigned, on every way to this instruction.
    assigned: dict[str, int] = {}
    for each, following in pairwise([*body, body[-1]]):
        if each.is_jump_target:
            earliest = min((at for at, to in jumps if to == each.offset), default=each.offset)
            assigned = {name: at for name, at in assigned.items() if at < earliest}
        if isinstance(each.argval, CodeType) and each.offset < end:
            inner = names_in(each.argval, is_nested=True)
            names.variables |= inner.variables - assigned.keys()
            names.members |= inner.members
        for verb, kind, name in _accesses(each):
            is_member = kind in ("ATTR", "METHOD", "CONST")
            is_update = (name, each.positions) in updates
            if verb == "STORE":
                (names.assigned_members if is_member else names.assigned_variables).add(name)
                if not (is_member or is_update):
                    assigned.setdefault(name, each.offset)
            elif each.offset > end or is_update or following.argval in _ONLY_ADD:
                continue
            elif is_member:
                names.members.add(name)
            elif not (is_nested and kind == "FAST"):
                (names.temporaries if name in assigned else names.variables).add(name)
    return names


def _accesses(instruction: dis.Instruction) -> Iterator[tuple[str, str, str]]:
    """From Python 3.13 on, one instruction can access two variables."""
    found, value = _ACCESS.findall(instruction.opname), instruction.argval
    for (verb, kind), name in zip(found, value if len(found) > 1 else [value], strict=False):
        if isinstance(name, str):
            yield verb, kind, name


def _end_of_pass(body: Sequence[dis.Instruction]) -> int:
    """The offset of the last call of `run.step`, or else that of the last instruction."""
    calls = [b for a, b in pairwise(body) if b.argval == "step" and "run" in str(a.argval).lower()]
    place = calls and _start(calls[-1])
    ends = (it.offset for it in body if it.opname.startswith("CALL") and _start(it) == place)
    return next(ends, body[-1].offset + 1)


def _start(instruction: dis.Instruction) -> tuple[int | None, int | None] | None:
    place = instruction.positions
    return place and (place.lineno, place.col_offset)
