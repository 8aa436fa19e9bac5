"""A third host for the probe of a lane or a group of two.

Two hosts have one path, and a dead NIC at either end looks the same. So each of them also tries to
reach a *witness*: an idle host that the leader names, and whose store takes the request.
"""

import logging
import threading
from concurrent.futures import wait

import torch

from spareline import timeouts
from spareline._native import Peer
from spareline.gradients.paths import Paths
from spareline.gradients.stream import SideStream
from spareline.host.connection import Connection
from spareline.host.tcp_store import store_of
from spareline.parallel.backends import Backends
from spareline.process.background import exiting, in_background

# Keys in the witness's store.
_SERVES, _REQUESTS = "witness/serves", "witness/requests"
_POLL_S = 0.2

_log = logging.getLogger(__name__)


def serve(connection: Connection, gpu: torch.device) -> None:
    """Makes this host a witness for all who ask. Only the first call has an effect."""
    store = connection.store.store
    own = connection.store.peer

    def answer_requests() -> None:
        answered, stream = 0, None
        while not (exiting.wait(_POLL_S) or connection.host.has_ended()):
            while answered < store.add(_REQUESTS, 0):
                answered, stream = answered + 1, stream or SideStream(gpu)
                paths = Paths(gpu, stream)
                paths.aborts_end()
                _is_cut_off(paths, own, answered, rank=0)
                # The other end may not have finished yet.
                timer = threading.Timer(timeouts.PROBE_PAIR_S, paths.close)
                timer.daemon = True
                timer.start()

    if store.add(_SERVES, 1) == 1:
        in_background("witness", answer_requests)


def cannot_reach(witness: Peer, paths: Paths) -> bool:
    """Whether the witness has come to a test, and that has failed."""

    def ask() -> int | None:
        with store_of(witness, lambda: paths.is_busy, "witness") as store:
            return store.add(_REQUESTS, 1) if store.check([_SERVES]) else None

    request = in_background("witness request", ask)
    if not wait([request], timeouts.PROBE_PAIR_S).done or request.exception() is not None:
        return False
    number = request.result()
    return number is not None and _is_cut_off(paths, witness, number, rank=1)


def _is_cut_off(paths: Paths, witness: Peer, number: int, rank: int) -> bool:
    # Only the first peer matters to NCCL: the two meet at its store.
    pair = paths.open(f"witness/{number}", [witness, witness], rank, Backends.named("nccl"))
    try:
        return not paths.works(pair) and pair.has_met
    except RuntimeError as error:  # As when the two share a GPU.
        _log.warning("the test of the path to a witness could not run: %s", error)
        return False
