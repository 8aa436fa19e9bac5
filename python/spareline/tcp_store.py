"""The key-value store that every host serves, so that any of them can host a rendezvous."""

import ctypes
import socket
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from ipaddress import ip_address

import torch.distributed as dist

from spareline import local_secret, timeouts, torch_compat
from spareline._native import Peer, Seal
from spareline.background import exiting

_RETRY_S = 0.05
_CLIENTS_MAX = 64
_SECRET_NAME = "secret_name"

# A client is kept, because a new one needs an answer from a peer that may be paused.
_clients: dict[tuple[object, ...], dist.Store] = {}
_lock = threading.Lock()


class StoreServer:
    def __init__(self, ip: str, credentials: str | None = None) -> None:
        self.seal = Seal(credentials)
        # Left to itself, a TCPStore would listen on every interface.
        family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        listener = socket.create_server((ip, 0), family=family, backlog=socket.SOMAXCONN)
        self.port: int = listener.getsockname()[1]
        # Both ends of each connection look up a name for their logs, and a lost answer stops them
        # for 5 s. PyTorch gives that up for the whole process once a lookup has failed.
        with _without_name_servers(), torch_compat.without_cpp_warnings():
            self.store = dist.TCPStore(
                ip,
                self.port,
                is_master=True,
                wait_for_workers=False,
                master_listen_fd=listener.detach(),
            )
        if not self.seal.is_secret:
            self._secret = local_secret.LocalSecret()
            self.store.set(_SECRET_NAME, self._secret.name)


class SealedStore:
    """The values in the store of `owner` that only the run's hosts can write and read.

    Whoever reaches a store can write to it. So a value is sealed for its key in the store of this
    one process, and one that was changed or brought from elsewhere counts as absent. A stranger can
    still put back an earlier value of the same key.

    Without credentials, the secret is one that `owner` tells only to its own user. That needs both
    on one machine, so beyond loopback there is none.
    """

    def __init__(self, store: dist.Store, owner: Peer, seal: Seal) -> None:
        self._store, self._owner, self._seal = store, owner, seal
        self._secret = b"" if seal.is_secret or not ip_address(owner.ip).is_loopback else None

    def set(self, key: str, value: bytes) -> None:
        if place := self._place(key):
            self._store.set(key, self._seal.close(place, value))  # type: ignore[arg-type]

    def get(self, key: str) -> bytes | None:
        if self._store.check([key]) and (place := self._place(key)):
            return self._seal.open(place, self._store.get(key))
        return None

    def _place(self, key: str) -> str | None:
        """The key of the seal is derived from it."""
        if self._secret is None and self._store.check([_SECRET_NAME]):
            wait_s = timeouts.STORE_WAIT.total_seconds()
            self._secret = local_secret.fetch(self._store.get(_SECRET_NAME), wait_s)
        if self._secret is None:
            return None
        return f"{self._secret.hex()}/{self._owner.incarnation}/{key}"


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
        yield client
    except dist.DistError:
        forget_store(peer, user)
        raise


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


def _connect(peer: Peer, is_wanted: Callable[[], bool]) -> dist.Store:
    # A TCPStore would retry by itself, but it logs each attempt and cannot be told to stop.
    while is_wanted() and not exiting.is_set():
        try:
            socket.create_connection((peer.ip, peer.trainer_port), timeout=1).close()
        except OSError:
            exiting.wait(_RETRY_S)
        else:
            client = dist.TCPStore(peer.ip, peer.trainer_port, timeout=timeouts.STORE_CONNECT)
            client.set_timeout(timeouts.STORE_WAIT)
            return client
    raise dist.DistNetworkError(f"{peer.ip}:{peer.trainer_port} does not answer")
