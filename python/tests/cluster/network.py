"""Namespaces, and a path to a node that can delay or break a connection."""

import os
import socket
import subprocess
import threading
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from .processes import Lab, free_port, wait

# With 127.0.0.1 alone, `getent ahostsv4` finds no address.
_SET_UP = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && ip address add 127.0.0.2/8 dev lo"
#: Put before a command: no packet leaves it, and no process, mount or host name outlasts it.
#: The shell stays, to reap orphans.
ISOLATED = [
    *["setpriv", "--pdeathsig", "KILL"],
    *["unshare", "--net", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc"],
    *["--map-root-user"] * (os.getuid() != 0),
    *["bash", "-c", f'{_SET_UP} && "$@"; exit $?', "-"],
]


def ip(*lines: str, inside: Sequence[str] = ()) -> None:
    """Changes the network. Only for a test that is isolated."""
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def new_machine(lab: Lab) -> tuple[int, list[str]]:
    """A network namespace: a process in it, and what precedes a command there."""
    pid = lab.spawn("machine", "unshare", "--net", "sleep", 900).pid
    assert wait(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    there = ["nsenter", f"--net=/proc/{pid}/ns/net"]
    ip("link set lo up", inside=there)
    return pid, there


def second_machine(lab: Lab, *interfaces: str) -> list[str]:
    """Returns what precedes a command there. Interface n has 10.n.0.1 here and 10.n.0.2 there."""
    pid, there = new_machine(lab)
    for number, name in enumerate(interfaces, 1):
        ip(f"link add name {name} type veth peer name {name} netns {pid}")
        for end, inside in enumerate(([], there), 1):
            ip(f"addr add 10.{number}.0.{end}/24 dev {name}", f"link set {name} up", inside=inside)
    return there


def listeners(pids: Iterable[int]) -> list[tuple[int, str, int]]:
    """The process, address and port of each TCP socket on which one of these listens."""
    table = {}
    for name, family in (("tcp", socket.AF_INET), ("tcp6", socket.AF_INET6)):
        for line in Path("/proc/net", name).read_text().splitlines()[1:]:
            fields = line.split()
            if fields[3] == "0A":
                address, port = fields[1].split(":")
                raw = bytes.fromhex(address)
                raw = b"".join(raw[i : i + 4][::-1] for i in range(0, len(raw), 4))
                table[f"socket:[{fields[9]}]"] = socket.inet_ntop(family, raw), int(port, 16)
    found = set()
    for pid in pids:
        for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
            with suppress(OSError):
                if (link := os.readlink(descriptor)) in table:
                    found.add((pid, *table[link]))
    return sorted(found)


class Proxy:
    """Passes connections on to a port on loopback.

    `gate(is_request, connection, piece)` sees each piece first, and connections count from 0.
    It may block, which delays the piece, or return False, which breaks the connection.
    """

    def __init__(self, target: int, gate: Callable[[bool, int, bytes], bool | None]) -> None:
        self.port, self._target, self._gate = free_port(), target, gate
        self._listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self) -> None:
        for connection, (near, _) in enumerate(iter(self._listener.accept, None)):
            try:
                far = socket.create_connection(("127.0.0.1", self._target))
            except OSError:
                near.close()
                continue
            for ends in ((near, far, True), (far, near, False)):
                threading.Thread(target=self._pump, args=(*ends, connection), daemon=True).start()

    def _pump(
        self, source: socket.socket, sink: socket.socket, is_request: bool, connection: int
    ) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if self._gate(is_request, connection, data) is False:
                    source.shutdown(socket.SHUT_RDWR)
                    sink.shutdown(socket.SHUT_RDWR)
                    return
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
