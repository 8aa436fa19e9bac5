"""The machines' common clock and their barriers, over UDP from the first machine."""

import socket
import time
from collections import defaultdict
from typing import NamedTuple

Address = tuple[str, int]


class Answer(NamedTuple):
    #: The hub's clock less this machine's.
    offset_s: float
    round_trip_s: float
    arrivals: int


def serve(address: Address) -> None:
    arrived = defaultdict(set)
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(address)
        while True:
            words, sender = server.recvfrom(512)
            barrier, _, who = words.decode().partition(" ")
            if who:
                arrived[barrier].add(who)
            server.sendto(f"{time.time()} {len(arrived[barrier])}".encode(), sender)


def ask(address: Address, barrier: str = "clock", who: str = "") -> Answer | None:
    """With `who`, that machine arrives at the barrier. `None` if the hub does not answer."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(0.5)
        try:
            client.connect(address)
            began = time.time()
            client.send(f"{barrier} {who}".encode())
            theirs, arrivals = client.recv(512).split()
        except OSError:
            return None
        ended = time.time()
    return Answer(float(theirs) - (began + ended) / 2, ended - began, int(arrivals))


def wait(address: Address, barrier: str, who: str, count: int, deadline: float) -> None:
    while not (answer := ask(address, barrier, who)) or answer.arrivals < count:
        if time.monotonic() > deadline:
            raise TimeoutError(f"fewer than {count} machines have reached {barrier}")
        time.sleep(0.2)
