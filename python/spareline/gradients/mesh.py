"""A lane's communicator, which in a large lane connects a host only to its partners.

NCCL connects two ranks at their first message. `LazyGloo` gives Gloo the same habit.

A new generation that adds no host keeps the lane's backend if **each of its hosts has finished the
same exchanges on it, and has launched nothing since**. Every message between two of them has then
been matched, so the next ones match too. They post nothing for a rank that has left, and no later
lane gives that rank back. Whatever a fenced process still sends stays in its own connection.
"""

import os
import threading
import time
import zlib
from base64 import b64decode, b64encode
from collections.abc import Callable, Collection, Hashable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from copy import copy
from dataclasses import replace
from functools import partial
from ipaddress import ip_address
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from spareline import timeouts
from spareline._native import Peer
from spareline.host.tcp_store import store_of
from spareline.parallel.backends import Backend, Backends, Gloo, gather
from spareline.parallel.communicator import Communicator, PeerLostError
from spareline.parallel.waiter import Wait
from spareline.process.background import in_background
from spareline.pytorch import torch_compat

# Up to this size, Gloo connects every pair as it starts.
_EAGER_HOSTS_MAX = 16
_CONNECTS_AT_ONCE = 48
_GREETING_TAG = 1 << 29


class Legacy(NamedTuple):
    """A backend that an earlier mesh has handed over."""

    backend: Backend
    #: The name of the mesh that made it, and how many exchanges this host has finished on it.
    origin: str
    exchanges: int
    #: The backend's rank for each host of the new mesh.
    ranks: Sequence[int]
    #: Ends the backend, if the other hosts cannot go on with it.
    retire: Callable[[], object]

    @property
    def claim(self) -> str:
        return f"{self.origin}/{self.exchanges}"


class Mesh(Communicator):
    def __init__(
        self,
        name: str,
        peers: Sequence[Peer],
        rank: int,
        backends: Backends,
        device: torch.device | None,
        store_user: Hashable,
        legacy: Legacy | None = None,
    ) -> None:
        #: The backend's rank for each of `peers`.
        self.ranks: Sequence[int] = range(len(peers))
        #: Whether the backend is an earlier mesh's, and whether it has other ranks than this one.
        #: Both are false until the hosts have met.
        self.is_inherited = self.has_other_ranks = False
        #: Whether every host has a network of its own for the lane. Only those join a gather.
        self.is_gathered_by_all, self._gathers = False, backends.has_own_network
        self.may_inherit, self._legacy, self._peers = legacy is not None, legacy, peers
        self._origin, self._exchanges, self._is_idle = name, 0, False
        self._is_large = len(peers) > _EAGER_HOSTS_MAX
        self._may_be_lazy = self._is_large or bool(legacy and isinstance(legacy.backend, LazyGloo))
        self._wanted: set[int] = set()
        self._reaching: list[Future[None]] = []
        super().__init__(name, peers[0], rank, len(peers), backends, device, None, store_user)

    @property
    def is_reaching(self) -> bool:
        return self.failure is None and not all(each.done() for each in self._reaching)

    def reach(self, ranks: Collection[int]) -> None:
        """Connects to these ranks in the background. Each of them must ask for this one too."""
        if self._may_be_lazy and (new := set(ranks) - self._wanted - {self._rank}):
            self._wanted |= new
            # The deadlines of a connect count from here.
            self.met_at = time.monotonic() if self.has_met else self.met_at
            self._reaching.append(in_background(self.name, partial(self._reach, new)))

    @contextmanager
    def launching(self) -> Iterator[dist.ProcessGroup]:
        """As `use`, for a call that involves other hosts."""
        for each in self._reaching:
            each.result()
        with self.use() as group:
            self._is_idle = False
            yield group

    def note_exchange(self) -> None:
        """All that this host has launched has ended well."""
        self._exchanges += 1
        self._is_idle = True

    def hand_over(self, peers: Sequence[Peer]) -> Legacy | None:
        """Gives the backend away, if that could serve these hosts. Call `abort` afterwards."""
        places = {peer.incarnation: place for place, peer in enumerate(self._peers)}
        if len(places) < self.size or not {each.incarnation for each in peers} <= places.keys():
            return None
        with self._lock:
            # The hosts may not have met yet, if one generation follows another at once.
            legacy, self._legacy, backend = self._legacy, None, self._backend
            if backend is not None and self._is_idle and not (self.failure or self._users):
                self.failure = PeerLostError("its generation has ended")
                retire = partial(self._retire, backend)
                legacy = Legacy(backend, self._origin, self._exchanges, self.ranks, retire)
        if legacy is None:
            return None
        return legacy._replace(ranks=[legacy.ranks[places[each.incarnation]] for each in peers])

    def _connect(
        self, backends: Backends, device: torch.device | None, after: Communicator | None
    ) -> None:
        super()._connect(backends, device, after)
        self._give_up_legacy()

    def _meet(self) -> dist.Store:
        """A host makes its claims before it arrives, so all find the same counts afterwards."""
        claims = [legacy.claim] if (legacy := self._legacy) is not None else []
        for claim in claims + ["gathers"] * self._gathers:
            with store_of(self._peers[0], lambda: self.failure is None, self._store_user) as client:
                client.add(f"{self.name}/{claim}", 1)
        store = super()._meet()
        self.is_gathered_by_all = self._gathers and store.add("gathers", 0) == self.size
        return store

    def _take_legacy(self) -> Legacy | None:
        with self._lock:
            legacy, self._legacy = self._legacy, None
        return legacy

    def _give_up_legacy(self) -> None:
        if (legacy := self._take_legacy()) is not None:
            in_background(f"{self.name} legacy", legacy.retire)

    def _reach(self, ranks: Collection[int]) -> None:
        with suppress(PeerLostError), self.use():
            if isinstance(gloo := self._backend, LazyGloo):
                # A connect waits for the other end. All go in ascending order, so none is a circle.
                peers, most = sorted(self.ranks[each] for each in ranks), _CONNECTS_AT_ONCE
                shares = filter(None, (peers[nth::most] for nth in range(most)))
                for each in [Wait(partial(gloo.connect, share)) for share in shares]:
                    if each.result(is_hopeless=lambda: self.failure is not None) is None:
                        raise PeerLostError(str(self.failure))
                gloo.refuse_strangers()

    def _create(
        self, store: dist.Store, backends: Backends, device: torch.device | None
    ) -> Backend:
        if (legacy := self._legacy) is not None and store.add(legacy.claim, 0) == self.size:
            if self._take_legacy() is None:
                raise PeerLostError("its generation has ended")
            _, self._origin, self._exchanges, self.ranks, _ = legacy
            self.has_other_ranks = self.ranks != list(range(legacy.backend.group.size()))
            self.is_inherited = self._is_idle = True
            return legacy.backend
        self._give_up_legacy()
        if device is not None and backends.uses_nccl:
            # Single messages run on a stream of the backend's, and must not queue behind the pass.
            options = copy(backends.nccl_options or dist.ProcessGroupNCCL.Options())
            options.is_high_priority_stream = True
            backends = replace(backends, nccl_options=options)
        elif self._is_large:
            return LazyGloo(dist.PrefixStore("gloo", store), self._rank, self.size, backends)
        return super()._create(store, backends, device)


class LazyGloo(Gloo):
    """It learns all addresses at once, so `connect` needs no store that a lost host may serve."""

    def __init__(self, store: dist.Store, rank: int, size: int, backends: Backends) -> None:
        assert backends.own_ip is not None
        devices, self._store = _lazy_devices(backends.own_ip), dist.HashStore()
        self.native = torch_compat.connect_gloo(
            self._store, rank, size, timeouts.GLOO_START, *devices
        )
        self._wrap(store, dist.ProcessGroup.BackendType.GLOO, ["cpu", "cuda"])
        self.group.set_timeout(backends.timeout)
        self._interfaces, self._lock = range(len(devices)), threading.Lock()
        self._is_local, self._is_revoked = ip_address(backends.own_ip).is_loopback, False
        self._connected: set[int] = set()
        addresses = (self._store.get(f"{each}/{rank}") for each in self._interfaces)
        own = [str(os.geteuid()), *(b64encode(zlib.compress(it)).decode() for it in addresses)]
        self._everyone = [it.split() for it in gather(store, "all", rank, size, " ".join(own))]
        self._store.set("users", " ".join({user for user, *_ in self._everyone}))

    def connect(self, peers: Sequence[int]) -> bool:
        for peer in sorted(set(peers) - self._connected):
            works = []
            for interface, address in enumerate(self._everyone[peer][1:]):
                value: Any = zlib.decompress(b64decode(address))
                self._store.set(f"{interface}/{peer}", value)
                for call in (self.native.recv, self.native.send):
                    greeting = torch.zeros(1, device="cpu")
                    works.append(call([greeting], peer, _GREETING_TAG + interface))
            with self._lock:
                self._connected.add(peer)
            if self._is_revoked:
                self.revoke()
            for work in works:
                work.wait(timeouts.GLOO_START)
        return True

    def refuse_strangers(self) -> None:
        if self._is_local:
            self._refuse_strangers(self._store, self.native.rank())

    def revoke(self) -> None:
        self._is_revoked = True
        super().revoke()

    def _peers(self) -> Collection[int]:
        with self._lock:
            return list(self._connected)


def _lazy_devices(own_ip: str) -> list[Any]:
    gloo: Any = dist.ProcessGroupGloo
    if names := os.environ.get("GLOO_SOCKET_IFNAME"):
        return [gloo.create_device(interface=it, lazy_init=True) for it in names.split(",")]
    with suppress(RuntimeError):  # Behind address translation, the public address is not local.
        return [gloo.create_device(hostname=own_ip, lazy_init=True)]
    return [gloo.create_default_device(lazy_init=True)]
