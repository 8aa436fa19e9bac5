"""Names for the process groups that a script makes after its set-up, as for an evaluation.

A replacement has missed the earlier evaluations, so it has made fewer groups than its mates.
All therefore count anew on each set of connections. A group gets its number when it is made. One
from before gets it at its next use, which is where a replacement makes the group that the others
have kept.
"""

import sys
from collections import Counter
from dataclasses import replace
from types import FrameType
from typing import NamedTuple

import torch

import spareline
from spareline.parallel.process_group import Subgroup

_LIBRARIES = (f"{torch.__path__[0]}/", f"{spareline.__path__[0]}/")
#: A script may make a group for each evaluation, and never destroy one.
_EXPECTED_MAX = 4


class _Late(NamedTuple):
    subgroup: Subgroup
    #: The function that asked for it.
    maker: str
    #: The same for groups between which the script made no call, as for those of one mesh.
    moment: int


class LateGroups:
    def __init__(self) -> None:
        self._groups: dict[str, _Late] = {}
        #: Each group that has a number, under the name that all of its ranks give it.
        self.numbered: dict[str, Subgroup] = {}
        self._counts: Counter[str] = Counter()
        self._counts_by_maker = False

    def __contains__(self, subgroup: Subgroup) -> bool:
        return subgroup.name in self._groups

    def add(self, subgroup: Subgroup, moment: int) -> Subgroup:
        frame: FrameType | None = sys._getframe()
        while frame is not None and frame.f_code.co_filename.startswith(_LIBRARIES):
            frame = frame.f_back
        maker = "" if frame is None else frame.f_code.co_qualname
        self._groups[subgroup.name] = late = _Late(subgroup, maker, moment)
        return self._number(late)

    def remove(self, subgroup: Subgroup) -> None:
        self._groups.pop(subgroup.name, None)
        self.numbered.pop(subgroup.name, None)

    def forget_numbers(self) -> None:
        self.numbered, self._counts = {}, Counter()

    def expect(self, *, has_replacement: bool) -> list[Subgroup]:
        """Follows a rendezvous. Returns the names that the groups from before will probably get.

        A replacement may make a group long before the others use theirs. So with one, each function
        counts its own groups. Without one, ranks may make the same group in different functions.
        """
        self._counts_by_maker = has_replacement
        counts, expected = Counter[str](), []
        for late in self._groups.values():
            counts[kind := self._kind(late)] += 1
            if counts[kind] <= _EXPECTED_MAX:
                expected.append(replace(late.subgroup, name=f"{kind}/{counts[kind]}"))
        return expected

    def number_at_use(self, subgroup: Subgroup) -> list[Subgroup]:
        """Returns the groups that get their numbers now."""
        if subgroup.name in self.numbered:
            return []
        moment = self._groups[subgroup.name].moment
        together = [each for each in self._groups.values() if each.moment == moment]
        return [self._number(it) for it in together if it.subgroup.name not in self.numbered]

    def _number(self, late: _Late) -> Subgroup:
        self._counts[kind := self._kind(late)] += 1
        named = replace(late.subgroup, name=f"{kind}/{self._counts[kind]}")
        self.numbered[late.subgroup.name] = named
        return named

    def _kind(self, late: _Late) -> str:
        backends, maker = late.subgroup.backends, late.maker * self._counts_by_maker
        return f"{late.subgroup.ranks}/{sorted(backends.by_device.items())}/{maker}"
