"""Faults inside simulated hosts and coordinators, which they take from their `--hooks` socket."""

import json
import socket
import threading
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

SOUND = {
    "hang": False,
    "slow": None,
    "nan": False,
    "miscompute": None,
    "bad_batches": [],
    "flips": [],
    "disk_full": False,
    "store_down": False,
    "armed": [],
    "armed_from_t": {},
    "time_up_t": None,
}


class Switches:
    """A node's faults outlast its process."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._faults: dict[str, dict] = defaultdict(dict)
        self._cuts: dict[str, set[str]] = defaultdict(set)
        self._connections: dict[str, socket.socket] = {}
        self._version = 0
        self._lock = threading.Lock()
        self._listener = socket.create_server(str(path), family=socket.AF_UNIX, backlog=256)
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self) -> None:
        while True:
            connection, _ = self._listener.accept()
            with suppress(ValueError, OSError):  # The node was killed before it had said hello.
                node = json.loads(connection.makefile().readline())["Hello"]["name"]
                self._connections[node] = connection
                self._push(node)

    def _push(self, node: str) -> None:
        with self._lock, suppress(KeyError, OSError):
            self._version += 1
            cuts = [{"from": sorted(self._cuts[node]), "one_way": False}]
            switches = SOUND | self._faults[node] | {"version": self._version, "cuts": cuts}
            self._connections[node].sendall(json.dumps(switches).encode() + b"\n")

    def set(self, *nodes: str, **faults: object) -> None:
        for node in nodes:
            self._faults[node].update(faults)
            self._push(node)

    def cut(self, these: Sequence[str], those: Sequence[str]) -> None:
        for node, others in [(it, those) for it in these] + [(it, these) for it in those]:
            self._cuts[node].update(others)
            self._push(node)

    def heal(self, node: str) -> None:
        self._cuts[node].clear()
        for other in list(self._cuts):
            self._cuts[other].discard(node)
            self._push(other)
