"""Tells a script that writes to the state through `.data` from a machine that damages it.

Autograd counts neither, and both show only in the digest. But two machines do not damage their
memory in the very same way, and one that has been repaired is seldom damaged again at once.
"""

import logging
from collections import deque
from concurrent.futures import as_completed
from contextlib import suppress
from functools import partial
from uuid import uuid4

from spareline._native import Peer, Plan
from spareline.background import in_background
from spareline.heuristics import Check
from spareline.parallel.store import store_of

_CHANGES_MAX = 3
_WITHIN_DIGESTS = 16
# The hosts of a lane compare their findings in the stores of its first hosts.
_STORES = 2
_PATIENCE_S = 1.0
_REMEDY = (
    "move code such as `p.data.clamp_(...)` into Run(on_step=...), which every host calls once for "
    "each step"
)

_log = logging.getLogger(__name__)


class StrayWrites:
    def __init__(self) -> None:
        #: That of the latest exchange, which names the hosts that have the same state.
        self.plan: Plan | None = None
        self._have_changed: deque[bool] = deque(maxlen=_WITHIN_DIGESTS)
        self._name = uuid4().hex

    def check(self, expected: int, found: int, step: int) -> None:
        """Returns if the state is sound, or if it is to be repaired as damaged memory is."""
        self._have_changed.append(found != expected)
        if found == expected:
            return
        what = f"a parameter or an optimizer's state has changed outside a commit, near step {step}"
        if Check.STRAY_WRITES.is_on and self._has_witness(f"changed/{expected}/{found}"):
            Check.STRAY_WRITES.refuse(
                f"{what}, and in the same way on another host. So the loop writes to it through "
                "`.data` or numpy, which a host that catches up would miss",
                _REMEDY,
            )
        if sum(self._have_changed) >= _CHANGES_MAX:
            Check.STRAY_WRITES.refuse(
                f"{what}, and again each time that it was repaired. So the loop writes to it "
                "through `.data` or numpy, unless this machine's memory is failing",
                _REMEDY,
            )
        _log.warning("%s, and the change is undone. If the script made it, %s", what, _REMEDY)

    def _has_witness(self, key: str) -> bool:
        """Of the hosts that have found the same change, all but the first learn of another."""
        members = self.plan and self.plan.participants
        peers = members[0] if members and len(members[0]) > 1 else []
        asked = [in_background("witness", partial(self._ask, it, key)) for it in peers[:_STORES]]
        with suppress(TimeoutError):
            answers = as_completed(asked, _PATIENCE_S)
            return any(each.exception() is None and each.result() for each in answers)
        return False

    def _ask(self, peer: Peer, key: str) -> bool:
        attempts = iter([True])
        with store_of(peer, lambda: next(attempts, False), user=self) as store:
            return store.compare_set(key, "", self._name) != self._name.encode()
