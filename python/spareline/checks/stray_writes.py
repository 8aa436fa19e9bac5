"""Tells a script that writes to the state through `.data` from a machine that damages it.

Autograd counts neither, and both show only in the digest. But two machines do not damage their
memory in the very same way, and one that has been repaired is seldom damaged again at once.

A lone group has nobody to ask. If its change is more than one bit, the script is refused:
to resume then costs little, whereas to undo a write of the script's would train something else.
"""

import ast
import re
from collections import deque
from collections.abc import Iterator
from contextlib import suppress

from spareline import timeouts
from spareline.checks.crosscheck import Crosscheck
from spareline.errors import RestartRequired
from spareline.heuristics import Check
from spareline.host.connection import host_file
from spareline.source import script
from spareline.state.digest import is_one_bit
from spareline.state.state import State

_CHANGES_MAX = 3
_WITHIN_DIGESTS = 16
_LISTED_MAX = 5
_UNTRACKED = r"\.(data\b|numpy\(\))"


class StrayWrites:
    def __init__(self, state: State, crosscheck: Crosscheck) -> None:
        self._state, self._crosscheck = state, crosscheck
        self._were_written: deque[bool] = deque(maxlen=_WITHIN_DIGESTS)

    def check(self, expected: int, found: int, step: int) -> None:
        """Returns if the state is sound, or if it is to be repaired as damaged memory is."""
        is_sound = found == expected
        is_written = not (is_sound or is_one_bit(found - expected, self._state.tensors))
        self._were_written.append(is_written)
        if is_sound or not Check.STRAY_WRITES.is_on:
            return
        halts_run = True
        if self._crosscheck.confirms(f"changed/{expected}/{found}", timeouts.CROSSCHECK_S):
            sign = "in the same way as on another host"
        elif is_written and len(self._crosscheck.peers) == 1:
            sign = "by more than a flipped bit, while no other group was there to compare with"
        elif sum(self._were_written) >= _CHANGES_MAX:
            # A failing machine can do that too, and the other groups have the sound state.
            sign, halts_run = "again each time that it was repaired", False
        else:
            return
        Check.STRAY_WRITES.refuse(
            f"near step {step}, a parameter or an optimizer's state has changed outside a commit, "
            f"{sign}. That is the sign of a loop that writes to it through `.data` or numpy, "
            f"which a host that catches up would miss{_list_writes()}",
            "move code such as `p.data.clamp_(...)` into Run(on_step=...), which every host calls "
            "once for each step; if there is no such code, test this machine's memory",
            halts_run=halts_run,
        )


def restart_if_flipped(state: State, crosscheck: Crosscheck) -> None:
    """Precedes a refusal. No peer can repair a constant tensor, but a new process builds it anew.

    The flip is the script's if its source may write to the tensor, or if it has happened before,
    here or on another host.
    """
    if not (flip := state.constants.flipped_bit()):
        return
    name, found = flip
    key, finding = name.rpartition(".")[2], f"changed/{name}/{found}"
    untracked = re.compile(rf"\b{re.escape(key)}\b[^\s,=]*{_UNTRACKED}")
    may_write = any(map(untracked.search, script.sources().values()))
    if len(crosscheck.peers) < 2:
        # With nobody to ask, a write under another name counts too, unless that is a parameter's.
        names = "|".join({re.escape(each.rpartition(".")[2]) for each in state.parameters})
        may_write |= name in state.constants.shared
        may_write |= not all(re.search(rf"\.({names}){_UNTRACKED}", it) for it in _find_writes())
    if may_write or crosscheck.confirms(finding, timeouts.CROSSCHECK_S):
        return
    with suppress(OSError), open(host_file("flipped-bits"), "a+") as earlier:
        earlier.seek(0)
        if finding not in earlier.read().splitlines():
            print(finding, file=earlier, flush=True)
            raise RestartRequired(f"one bit of `{name}` has flipped on this host") from None


def _list_writes() -> str:
    """The digest is one sum over all tensors, so the script's source has to name the tensor."""
    found = _find_writes()
    return f". The script writes to {', '.join(found[:_LISTED_MAX])}" if found else ""


def _find_writes() -> list[str]:
    found = []
    for file, source in script.sources().items():
        targets = sorted(_targets(script.parse(file, source)), key=lambda it: it.lineno)
        named = ((ast.unparse(each), each.lineno) for each in targets)
        found += [
            f"`{text}` in line {line} of {file.name}"
            for text, line in named
            if re.search(_UNTRACKED, text) and ".grad." not in text
        ]
    return found


def _targets(tree: ast.AST) -> Iterator[ast.expr]:
    """All that is assigned to, or changed by a method such as `clamp_`."""
    for node in ast.walk(tree):
        match node:
            case ast.Assign(targets=targets):
                yield from targets
            case ast.AugAssign(target=target):
                yield target
            case ast.Call(func=ast.Attribute(value=target, attr=method)) if method.endswith("_"):
                yield target
