"""A lane's communicator, which in a large lane connects a host only to its partners.

NCCL connects two ranks at their first message. `LazyGloo` gives Gloo the same habit.
"""

import os
import threading
import time
import zlib
from base64 import b64decode, b64encode
from collections.abc import Collection, Hashable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from copy import copy
from dataclasses import replace
from functools import partial
from ipaddress import ip_address
from typing import Any

import torch
import torch.distributed as dist

from spareline import timeouts, torch_compat
from spareline._native import Peer
from spareline.background import in_background
from spareline.parallel.backends import Backend, Backends, Gloo, gather
from spareline.parallel.communicator import Communicator, PeerLostError
from spareline.parallel.waiter import Wait

# Up to this size, Gloo connects every pair as it starts.
_EAGER_HOSTS_MAX = 16
_CONNECTS_AT_ONCE = 48
_GREETING_TAG = 1 << 29


class Mesh(Communicator):
    def __init__(
        self,
        name: str,
        peers: Sequence[Peer],
        rank: int,
        backends: Backends,
        device: torch.device | None,
        store_user: Hashable,
    ) -> None:
        #: The backend's rank for each of `peers`.
        self.ranks: Sequence[int] = range(len(peers))
        self._is_lazy = len(peers) > _EAGER_HOSTS_MAX
        self._wanted: set[int] = set()
        self._reaching: list[Future[None]] = []
        super().__init__(name, peers[0], rank, len(peers), backends, device, None, store_user)

    @property
    def is_reaching(self) -> bool:
        return self.failure is None and not all(each.done() for each in self._reaching)

    def reach(self, ranks: Collection[int]) -> None:
        """Connects to these ranks in the background. Each of them must ask for this one too."""
        if self._is_lazy and (new := set(ranks) - self._wanted - {self._rank}):
            self._wanted |= new
            # The deadlines of a connect count from here.
            self.met_at = time.monotonic() if self.has_met else self.met_at
            self._reaching.append(in_background(self.name, partial(self._reach, new)))

    def wait_until_reached(self) -> None:
        for each in self._reaching:
            each.result()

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
        if device is not None and backends.uses_nccl:
            # Single messages run on a stream of the backend's, and must not queue behind the pass.
            options = copy(backends.nccl_options or dist.ProcessGroupNCCL.Options())
            options.is_high_priority_stream = True
            backends = replace(backends, nccl_options=options)
        elif self._is_lazy:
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
