"""Tells a script that writes to the state through `.data` from a machine that damages it.

Autograd counts neither, and both show only in the digest. But two machines do not damage their
memory in the very same way, and one that has been repaired is seldom damaged again at once.

A group that trains alone has no witness. If its change is more than one bit, the script is refused:
to resume then costs little, whereas to undo a write of the script's would train something else.
"""

from collections import deque
from concurrent.futures import as_completed
from contextlib import suppress
from functools import partial
from uuid import uuid4

from spareline import timeouts
from spareline._native import Peer, Roster
from spareline.background import in_background
from spareline.heuristics import Check
from spareline.state.digest import is_one_bit
from spareline.state.state import State
from spareline.tcp_store import store_of

_CHANGES_MAX = 3
_WITHIN_DIGESTS = 16
# The hosts of a lane compare their findings in the stores of its first hosts.
_STORES = 2


class StrayWrites:
    def __init__(self, state: State) -> None:
        self._state = state
        #: That of the latest exchange, which names the hosts that have the same state.
        self.roster: Roster | None = None
        self._were_written: deque[bool] = deque(maxlen=_WITHIN_DIGESTS)
        self._name = uuid4().hex

    def check(self, expected: int, found: int, step: int) -> None:
        """Returns if the state is sound, or if it is to be repaired as damaged memory is."""
        is_sound = found == expected
        is_written = not (is_sound or is_one_bit(found - expected, self._state.tensors))
        self._were_written.append(is_written)
        if is_sound or not Check.STRAY_WRITES.is_on:
            return
        members = self.roster and self.roster.participants
        peers = members[0] if members else []
        halts_run = True
        if len(peers) > 1 and self._has_witness(peers, f"changed/{expected}/{found}"):
            sign = "in the same way as on another host"
        elif is_written and len(peers) == 1:
            sign = "by more than a flipped bit, while no other group was there to compare with"
        elif sum(self._were_written) >= _CHANGES_MAX:
            # A failing machine can do that too, and the other groups have the sound state.
            sign, halts_run = "again each time that it was repaired", False
        else:
            return
        Check.STRAY_WRITES.refuse(
            f"near step {step}, a parameter or an optimizer's state has changed outside a commit, "
            f"{sign}. That is the sign of a loop that writes to it through `.data` or numpy, "
            "which a host that catches up would miss",
            "move code such as `p.data.clamp_(...)` into Run(on_step=...), which every host calls "
            "once for each step; if there is no such code, test this machine's memory",
            halts_run=halts_run,
        )

    def _has_witness(self, peers: list[Peer], key: str) -> bool:
        """Of the hosts that have found the same change, all but the first learn of another."""
        asked = [in_background("witness", partial(self._ask, it, key)) for it in peers[:_STORES]]
        with suppress(TimeoutError):
            answers = as_completed(asked, timeouts.WITNESS_S)
            return any(each.exception() is None and each.result() for each in answers)
        return False

    def _ask(self, peer: Peer, key: str) -> bool:
        attempts = iter([True])
        with store_of(peer, lambda: next(attempts, False), user=self) as store:
            return store.compare_set(key, "", self._name) != self._name.encode()
