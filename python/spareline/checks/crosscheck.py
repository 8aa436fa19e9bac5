"""Asks whether a host of another group has found the same, which no faulty machine can explain."""

from collections.abc import Callable, Iterator
from concurrent.futures import as_completed
from contextlib import suppress
from functools import partial
from uuid import uuid4

import torch.distributed as dist

from spareline._native import Peer, Roster
from spareline.host.tcp_store import store_of
from spareline.process.background import in_background

# The hosts of a lane compare their findings in the stores of its first hosts.
_STORES = 2


class Crosscheck:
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
        firsts = self._ask(stores, lambda it: it.compare_set(finding, "", self._name), seconds)
        return any(name != self._name.encode() for name in firsts)

    def read(self, key: str, seconds: float) -> Iterator[bytes]:
        """What some other hosts have put into their own stores."""
        peers, own = (self.roster and self.roster.participants) or ([], 0)
        others = [*peers[:own], *peers[own + 1 :]][:_STORES]
        values = self._ask(others, lambda it: it.get(key) if it.check([key]) else b"", seconds)
        return filter(None, values)

    def _ask(
        self, peers: list[Peer], question: Callable[[dist.Store], bytes], seconds: float
    ) -> Iterator[bytes]:
        """The answers that come in time."""

        def ask(peer: Peer) -> bytes:
            attempts = iter([True])
            with store_of(peer, lambda: next(attempts, False), user=self) as store:
                return question(store)

        asked = [in_background("crosscheck", partial(ask, each)) for each in peers]
        with suppress(TimeoutError):
            yield from (it.result() for it in as_completed(asked, seconds) if not it.exception())
