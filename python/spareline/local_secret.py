"""A secret for hosts that have no credentials, which only their user's processes can learn.

Hosts on loopback share a machine, but not always a folder or a launcher. So each makes a secret of
its own and hands it out at a Unix socket, where the kernel tells either end who the other is.
"""

import os
import re
import secrets
import socket
import struct
import threading
import time
import weakref
from contextlib import suppress

_SECRET_BYTES = 32
# Another service of the same user may greet its callers with bytes that a stranger can guess.
_NAME = re.compile(rb"spareline-secret-[0-9a-f]{32}")
_RETRY_S = 0.05


class LocalSecret:
    """It is handed out for as long as this object lives."""

    def __init__(self) -> None:
        self.name = f"spareline-secret-{secrets.token_hex(16)}"
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(f"\0{self.name}")
        listener.listen(socket.SOMAXCONN)
        arguments = listener, secrets.token_bytes(_SECRET_BYTES), (is_over := threading.Event())
        threading.Thread(target=_serve, args=arguments, name="secret", daemon=True).start()
        weakref.finalize(self, _end, listener, is_over, os.getpid())


def fetch(name: bytes, timeout_s: float) -> bytes | None:
    """The secret that is handed out under this name, if a process of this user does that."""
    if not _NAME.fullmatch(name):
        return None
    with suppress(OSError), socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(timeout_s)
        connection.connect(b"\0" + name)
        if _is_own_user(connection):
            secret = connection.recv(_SECRET_BYTES)
            return secret if len(secret) == _SECRET_BYTES else None
    return None


def _serve(listener: socket.socket, secret: bytes, is_over: threading.Event) -> None:
    with listener:
        while not is_over.is_set():
            try:
                with listener.accept()[0] as connection:
                    if _is_own_user(connection):
                        connection.send(secret, socket.MSG_NOSIGNAL)
            except OSError:
                time.sleep(_RETRY_S)


def _end(listener: socket.socket, is_over: threading.Event, pid: int) -> None:
    if os.getpid() == pid:  # A forked child shares the socket.
        is_over.set()
        with suppress(OSError):
            listener.shutdown(socket.SHUT_RDWR)


def _is_own_user(connection: socket.socket) -> bool:
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    return bool(struct.unpack("iII", credentials)[1] == os.geteuid())
