"""Asks whether a host of another group has found the same, which no faulty machine can explain."""

from concurrent.futures import as_completed
from contextlib import suppress
from functools import partial
from uuid import uuid4

from spareline._native import Peer, Roster
from spareline.background import in_background
from spareline.tcp_store import store_of

# The hosts of a lane compare their findings in the stores of its first hosts.
_STORES = 2


class Witness:
    def __init__(self) -> None:
        #: That of the latest exchange, which names the hosts that have the same state.
        self.roster: Roster | None = None
        self._name = uuid4().hex

    @property
    def peers(self) -> list[Peer]:
        """This host's lane in the latest exchange, itself included."""
        members = self.roster and self.roster.participants
        return members[0] if members else []

    def confirms(self, finding: str, seconds: float) -> bool:
        """Of the hosts that have the same finding, all but the first learn of another."""
        stores = self.peers[:_STORES] if len(self.peers) > 1 else []
        asked = [in_background("witness", partial(self._ask, it, finding)) for it in stores]
        with suppress(TimeoutError):
            answers = as_completed(asked, seconds)
            return any(each.exception() is None and each.result() for each in answers)
        return False

    def _ask(self, peer: Peer, key: str) -> bool:
        attempts = iter([True])
        with store_of(peer, lambda: next(attempts, False), user=self) as store:
            return store.compare_set(key, "", self._name) != self._name.encode()
