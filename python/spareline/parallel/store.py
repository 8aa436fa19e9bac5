"""The key-value store that every host serves, so that any of them can host a rendezvous."""

import socket
from collections.abc import Callable
from datetime import timedelta

import torch.distributed as dist

from spareline._native import Peer
from spareline.parallel.background import exiting

_RETRY_S = 0.05
_TIMEOUT = timedelta(seconds=60)


class StoreServer:
    def __init__(self, ip: str) -> None:
        # Left to itself, a TCPStore would listen on every interface.
        family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        listener = socket.create_server((ip, 0), family=family, backlog=socket.SOMAXCONN)
        self.port: int = listener.getsockname()[1]
        self.store = dist.TCPStore(
            ip,
            self.port,
            is_master=True,
            wait_for_workers=False,
            master_listen_fd=listener.detach(),
        )


def connect_store(peer: Peer, is_wanted: Callable[[], bool]) -> dist.Store:
    """A client of the store of `peer`. This can block, so call it in the background.

    Raises:
        torch.distributed.DistNetworkError: The peer was not reached while it was wanted.
    """
    # A TCPStore would retry by itself, but it logs each attempt and cannot be told to stop.
    while is_wanted() and not exiting.is_set():
        try:
            socket.create_connection((peer.ip, peer.trainer_port), timeout=1).close()
        except OSError:
            exiting.wait(_RETRY_S)
        else:
            return dist.TCPStore(peer.ip, peer.trainer_port, timeout=_TIMEOUT)
    raise dist.DistNetworkError(f"{peer.ip}:{peer.trainer_port} does not answer")
