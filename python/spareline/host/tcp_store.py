"""The key-value store that every host serves, so that any of them can host a rendezvous.

Its clients are PyTorch's. The server and the way to it are native, and admit only the run's hosts.
"""

import ctypes
import socket
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import torch.distributed as dist

from spareline import timeouts
from spareline._native import Peer, Rendezvous, Tunnel
from spareline.process.background import exiting
from spareline.pytorch import torch_compat

_RETRY_S = 0.05
_CLIENTS_MAX = 64


class _Client(NamedTuple):
    store: dist.Store
    tunnel: Tunnel


# A client is kept, because a new one needs an answer from a peer that may be paused.
_clients: dict[tuple[object, ...], _Client] = {}
_lock = threading.Lock()
# A process calls other stores with the credentials of its own.
_rendezvous: Rendezvous | None = None


class StoreServer:
    def __init__(self, ip: str, credentials: str | None = None, is_insecure: bool = False) -> None:
        global _rendezvous
        _rendezvous = Rendezvous(credentials, is_insecure)
        family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        listener = socket.create_server((ip, 0), family=family, backlog=socket.SOMAXCONN)
        self.port: int = listener.getsockname()[1]
        #: Where the store is served. The address in `self.store` is only that of a tunnel.
        self.peer = Peer(ip, self.port)
        self._served = _rendezvous.serve(listener.detach())
        # Each client looks up a name for its log, and a lost answer stops it for 5 s. PyTorch gives
        # that up for the whole process once a lookup has failed.
        with _without_name_servers(), torch_compat.without_cpp_warnings():
            self.store = _new_client(ip, self.port).store


class HostValues:
    """Bytes in the store of `owner`. They are absent if another process has got its port."""

    def __init__(self, store: dist.Store, owner: Peer) -> None:
        self._store, self._stamp = store, f"{owner.incarnation}:".encode()

    def set(self, key: str, value: bytes) -> None:
        self._store.set(key, self._stamp + value)  # type: ignore[arg-type]

    def get(self, key: str) -> bytes | None:
        value = self._store.get(key) if self._store.check([key]) else b""
        return value.removeprefix(self._stamp) if value.startswith(self._stamp) else None


class _Resolver(ctypes.Structure):
    """The first fields of the C library's `_res`, of which each thread has its own."""

    _fields_ = (
        ("retrans", ctypes.c_int),
        ("retry", ctypes.c_int),
        ("options", ctypes.c_ulong),
        ("nscount", ctypes.c_int),
    )


@contextmanager
def store_of(
    peer: Peer, is_wanted: Callable[[], bool], user: object = None
) -> Iterator[dist.Store]:
    """This process's client of the store of `peer`. It can block, so use it in the background.

    A client does one thing at a time. Callers that wait for one another must differ in `user`.

    Raises:
        torch.distributed.DistNetworkError: The peer was not reached while it was wanted.
    """
    client = _clients.get(_key(peer, user)) or _connect(peer, is_wanted)
    with _lock:
        _clients[_key(peer, user)] = client
        if len(_clients) > _CLIENTS_MAX:
            del _clients[next(iter(_clients))]
    try:
        yield client.store
    except dist.DistError:
        forget_store(peer, user)
        raise


def tunnel_of(peer: Peer, user: object) -> Tunnel | None:
    """The way of the client that `store_of` has given to this user, unless that is forgotten."""
    client = _clients.get(_key(peer, user))
    return None if client is None else client.tunnel


def forget_store(peer: Peer, user: object) -> None:
    """For a client that has failed, or that a thread may be stuck in."""
    with _lock:
        _clients.pop(_key(peer, user), None)


def forget_departed(before: Iterable[Peer], now: Iterable[Peer]) -> None:
    """Drops every user's client of the peers that are no longer among a lane or a group."""
    if gone := {_key(it, None) for it in before} - {_key(it, None) for it in now}:
        with _lock:
            for key in [key for key in _clients if (*key[:-1], None) in gone]:
                del _clients[key]


@contextmanager
def _without_name_servers() -> Iterator[None]:
    """Makes this thread's lookups in the DNS fail at once. See resolver(3)."""
    libc = ctypes.CDLL(None)
    libc["__res_init"]()
    address_of = libc["__res_state"]
    address_of.restype = ctypes.POINTER(_Resolver)
    resolver = address_of().contents
    servers, resolver.nscount = resolver.nscount, 0
    try:
        yield
    finally:
        resolver.nscount = servers


def _key(peer: Peer, user: object) -> tuple[object, ...]:
    return peer.ip, peer.trainer_port, peer.incarnation, user


def _connect(peer: Peer, is_wanted: Callable[[], bool]) -> _Client:
    # A TCPStore would retry by itself, but it logs each attempt and cannot be told to stop.
    while is_wanted() and not exiting.is_set():
        try:
            socket.create_connection((peer.ip, peer.trainer_port), timeout=1).close()
        except OSError:
            exiting.wait(_RETRY_S)
        else:
            return _new_client(peer.ip, peer.trainer_port)
    raise dist.DistNetworkError(f"{peer.ip}:{peer.trainer_port} does not answer")


def _new_client(ip: str, port: int) -> _Client:
    tunnel = (_rendezvous or Rendezvous(None, False)).tunnel(ip, port)
    client = dist.TCPStore("127.0.0.1", tunnel.port, timeout=timeouts.STORE_CONNECT)
    client.set_timeout(timeouts.STORE_WAIT)
    return _Client(client, tunnel)
