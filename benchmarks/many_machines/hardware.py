"""Measures what the limit is counted from: the links, with all machines sending, and the disk."""

import os
import tempfile
import time
from collections.abc import Callable
from statistics import median

import torch
import torch.distributed as dist

BLOCK_MB = 32


def _median_s(action: Callable[[], object], repeats: int) -> float:
    times = []
    dist.barrier()
    for _ in range(repeats):
        began = time.perf_counter()
        action()
        times.append(time.perf_counter() - began)
    return median(times)


def measure() -> dict[str, float]:
    """Neighbours work in pairs. With an odd number of machines, the last measures no link."""
    dist.init_process_group("gloo")
    rank, byte = dist.get_rank(), torch.zeros(1)
    peer, has_peer = rank ^ 1, rank ^ 1 < dist.get_world_size()
    outgoing, incoming = torch.rand(2, BLOCK_MB * 250_000)

    def round_trip() -> None:
        for action in (dist.send, dist.recv)[:: 1 if rank < peer else -1]:
            action(byte, peer)

    def swap() -> None:
        for work in (dist.irecv(incoming, peer), dist.isend(outgoing, peer)):
            work.wait()

    def sync() -> None:
        with tempfile.NamedTemporaryFile(buffering=0, dir=os.environ["SPARELINE_DIR"]) as file:
            file.write(bytes(1 << 20))
            os.fsync(file.fileno())

    found = {
        "round_trip_ms": 1e3 * _median_s(round_trip if has_peer else bool, 100),
        "link_mb_s": BLOCK_MB / _median_s(swap if has_peer else bool, 5),
    }
    found = found if has_peer else {}
    found["fsync_ms"] = 1e3 * _median_s(sync, 20)
    found["python_ms"] = 1e3 * _median_s(lambda: sum(range(10**6)), 20)
    dist.barrier()
    return found
