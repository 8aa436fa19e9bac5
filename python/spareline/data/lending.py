"""Lends a stream's latest batch to the host that is to check it.

Without a loader's state, that host would have to read the other group's epoch from its beginning,
while every group waits.
"""

import json
import logging
import time
from collections.abc import Callable
from concurrent.futures import wait
from hashlib import blake2b
from typing import Any

from spareline import timeouts
from spareline._native import Peer
from spareline.data.packing import pack
from spareline.host.connection import Connection
from spareline.host.tcp_store import HostValues, store_of
from spareline.process.background import exiting, in_background

# Keys in the lender's store.
_WANTED, _REQUESTS, _ANSWER, _PIECE = "batch/wanted", "batch/requests", "batch/answer", "batch/{}"
# A TCPStore takes values of up to 8 MiB.
_PIECE_BYTES = 8_000_000
_POLL_S = 0.05
# In place of the number of pieces: the lender has yet to load the batch, and is to be asked again.
_NOT_YET = -1

_log = logging.getLogger(__name__)


def serve(
    connection: Connection,
    latest: Callable[[int, int], Any],
    is_to_come: Callable[[int, int], bool],
) -> None:
    """`latest` gives a batch by its group and its number, or raises `LookupError`."""
    server = connection.store

    def answer_requests() -> None:
        answered = 0
        while not (exiting.wait(_POLL_S) or connection.host.has_ended()):
            if (requests := server.store.add(_REQUESTS, 0)) == answered:
                continue
            if (slot := connection.host.assignment()) is None or not slot.peers:
                continue
            store = HostValues(server.store, slot.peers[slot.rank])
            answered, wanted = requests, store.get(_WANTED) or b""
            try:
                if is_to_come(*json.loads(wanted)):
                    store.set(_ANSWER, json.dumps([answered, _NOT_YET, ""]).encode())
                    continue
                data = pack(latest(*json.loads(wanted)))
            except Exception as error:
                _log.warning("a batch cannot be lent, so its checker reads the epoch: %r", error)
                data = b""
            starts = range(0, len(data), _PIECE_BYTES)
            for nth, start in enumerate(starts):
                store.set(_PIECE.format(nth), data[start : start + _PIECE_BYTES])
            store.set(_ANSWER, json.dumps([answered, len(starts), _hash(wanted, data)]).encode())

    in_background("batch lender", answer_requests)


def borrow(connection: Connection, lender: Peer | None, group: int, batch: int) -> bytes:
    """The packed batch, or nothing if the lender cannot give it. Raises if that has gone."""
    wanted, is_wanted = json.dumps([group, batch]).encode(), True

    heard_at = time.monotonic()

    def fetch(lender: Peer) -> bytes:
        nonlocal heard_at
        with store_of(lender, lambda: is_wanted, "batch") as plain:
            store = HostValues(plain, lender)
            store.set(_WANTED, wanted)
            request = plain.add(_REQUESTS, 1)
            while is_wanted and not exiting.wait(_POLL_S / 5):
                answered, pieces, expected = json.loads(store.get(_ANSWER) or "[0, 0, 0]")
                if answered >= request and pieces == _NOT_YET:
                    request, heard_at = plain.add(_REQUESTS, 1), time.monotonic()
                elif answered >= request:
                    data = b"".join(store.get(_PIECE.format(it)) or b"" for it in range(pieces))
                    return data if _hash(wanted, data) == expected else b""
        return b""

    if lender is not None:
        fetched = in_background("batch", lambda: fetch(lender))
        try:
            while not (
                connection.host.cancelled() or time.monotonic() > heard_at + timeouts.BORROW_S
            ):
                if wait([fetched], _POLL_S).done:
                    return fetched.result()
        finally:
            is_wanted = False
    raise ConnectionError("the host whose batch is to be checked does not answer")


def _hash(wanted: bytes, data: bytes) -> str:
    return blake2b(wanted + data).hexdigest()
