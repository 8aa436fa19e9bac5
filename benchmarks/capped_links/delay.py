"""Joins two interfaces with a delay, also on a kernel that has no netem: `delay.py A B SECONDS`."""

import socket
import sys
import time
from contextlib import suppress
from queue import SimpleQueue
from threading import Thread

_ALL_PROTOCOLS, _SOL_PACKET, _VNET_HEADER, _IGNORE_OUTGOING = 3, 263, 15, 23
_FORCED_BUFFER, _BUFFER_BYTES = 33, 1 << 23


def open_end(interface: str) -> socket.socket:
    end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(_ALL_PROTOCOLS))
    # With that header, frames of 64 KB pass whole, and so are few enough for Python.
    end.setsockopt(_SOL_PACKET, _VNET_HEADER, 1)
    end.setsockopt(_SOL_PACKET, _IGNORE_OUTGOING, 1)
    end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
    with suppress(PermissionError):
        end.setsockopt(socket.SOL_SOCKET, _FORCED_BUFFER, _BUFFER_BYTES)
    if end.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) < _BUFFER_BYTES:
        sys.exit(f"error: frames would be lost\n\nhint: set net.core.rmem_max to {_BUFFER_BYTES}")
    end.bind((interface, _ALL_PROTOCOLS))
    return end


def carry(source: socket.socket, target: socket.socket, delay_s: float) -> None:
    frames: SimpleQueue[tuple[float, bytes]] = SimpleQueue()

    def deliver() -> None:
        while True:
            due_at, frame = frames.get()
            if (early_s := due_at - time.monotonic()) > 0:
                time.sleep(early_s)
            target.send(frame)

    Thread(target=deliver).start()
    while frame := source.recv(1 << 17):
        frames.put((time.monotonic() + delay_s, frame))


if __name__ == "__main__":
    ends = [open_end(each) for each in sys.argv[1:3]]
    for pair in (ends, ends[::-1]):
        Thread(target=carry, args=(*pair, float(sys.argv[3]))).start()
