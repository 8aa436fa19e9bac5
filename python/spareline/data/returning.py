"""Gives a returning group its stream's resume point before it gets the state.

The point is part of the state, but the group is admitted in the round in which that arrives. If it
began to seek only then, every group would wait for it. So the first sender puts the point in its
store while the transfer's communicator connects.
"""

from collections.abc import Callable
from concurrent.futures import wait

from spareline._native import Roster
from spareline.data.resume_points import ResumePoints
from spareline.host.tcp_store import HostValues, StoreServer, store_of
from spareline.process.background import exiting, in_background

# A TCPStore takes values of up to 8 MiB. A group with a larger point waits in vain, and resyncs.
_POINT_BYTES_MAX = 8_000_000
_POLL_S = 0.02


def offer_points(roster: Roster, points: ResumePoints, server: StoreServer) -> None:
    if roster.lane and roster.lane[1] == _first_sender(roster):
        store = HostValues(server.store, roster.lane[0][roster.lane[1]])
        for group in roster.receivers.values():
            if len(point := points.encoded(group)) <= _POINT_BYTES_MAX:
                store.set(_key(group), _stamp(roster) + point)


def fetch_point(roster: Roster, points: ResumePoints, is_cancelled: Callable[[], bool]) -> bool:
    """Returns whether `points` now has the point of this host's group."""
    if roster.lane is None:
        return False
    (peers, rank), is_wanted = roster.lane, True
    group, sender = roster.receivers[rank], peers[_first_sender(roster)]

    def fetch() -> bytes | None:
        with store_of(sender, lambda: is_wanted, "resume point") as store:
            while is_wanted and not exiting.wait(_POLL_S):
                value = HostValues(store, sender).get(_key(group)) or b""
                if value.startswith(_stamp(roster)):
                    return value.removeprefix(_stamp(roster))
        return None

    fetched = in_background("resume point", fetch)
    while not (wait([fetched], _POLL_S).done or is_cancelled()):
        pass
    is_wanted = False
    if not fetched.done() or fetched.exception() or (point := fetched.result()) is None:
        return False
    points.put(group, point)
    return True


def _first_sender(roster: Roster) -> int:
    return min(set(range(len(roster.receivers) + 1)) - roster.receivers.keys())


def _key(group: int) -> str:
    return f"resume_point/{group}"


def _stamp(roster: Roster) -> bytes:
    """Tells the point for this transfer from one that an earlier transfer has left."""
    return f"{roster.next_generation}:".encode()
