"""The exchange over torch.distributed, with threads for hosts."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import reduce

import pytest
import torch

from cluster import FAST_CUDA
from conftest import NEEDS_GPU
from spareline._native import Bytes, Done, Peer, Task
from spareline.gradients.exchange import Exchange
from spareline.gradients.layout import Layout
from spareline.gradients.mirror import Mirror
from spareline.parallel.store import StoreServer


@pytest.fixture
def peer(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    rendezvous = StoreServer("127.0.0.1")
    yield Peer("127.0.0.1", rendezvous.port)


def exchange(floats: int, backend: str = "gloo", cancelled=lambda: False) -> Exchange:
    layout = Layout([], carried_bytes=3)
    layout.summed_bytes, layout.size_bytes = 4 * floats, 4 * floats + 3
    device = torch.device("cpu" if backend == "gloo" else "cuda:0")
    mirror = Mirror(layout.size_bytes, device) if backend == "nccl" and FAST_CUDA else None
    return Exchange(layout, device, cancelled, mirror)


@pytest.mark.parametrize("floats", [2, 1001])
@pytest.mark.parametrize(
    ("backend", "hosts", "workers"),
    [
        ("gloo", 4, [0, 1, 2, 3]),
        ("gloo", 3, [1, 0, 1, 1, 0]),  # A replay: one host has three parts, and one has none.
        # NCCL refuses two ranks on one GPU.
        pytest.param("nccl", 1, [0, 0, 0], marks=NEEDS_GPU),
    ],
)
def test_parts_are_added_in_ascending_order(peer, floats, backend, hosts, workers):
    parts = [torch.randn(floats) * 10**i for i in range(len(workers))]
    packed = [part.numpy().tobytes() + bytes([i + 1] * 3) for i, part in enumerate(parts)]

    def add_up(place: int) -> bytes:
        own = [Bytes(part) for part, by in zip(packed, workers, strict=True) if by == place]
        done = exchanges[place].add_up(Task.Exchange(0, 1, [peer] * hosts, place, workers, own))
        return bytes(done.total)

    exchanges = [exchange(floats, backend) for _ in range(hosts)]
    with ThreadPoolExecutor(hosts) as pool:
        totals = list(pool.map(add_up, range(hosts)))
    for each in exchanges:
        each.close()
    assert set(totals) == {reduce(torch.add, parts).numpy().tobytes() + b"\1\1\1"}


@pytest.mark.parametrize("backend", ["gloo", pytest.param("nccl", marks=NEEDS_GPU)])
def test_finite_parts_that_add_up_to_infinity_give_no_sum(peer, backend):
    part = Bytes(torch.tensor([1.0, -3e38]).numpy().tobytes() + bytes(3))
    ours = exchange(2, backend)
    done = ours.add_up(Task.Exchange(0, 1, [peer], 0, [0, 0], [part, part]))
    ours.close()
    assert isinstance(done, Done.Overflowed)


def test_a_cancel_frees_a_host_whose_peer_stands_still(peer):
    cancel_at = float("inf")
    ours, theirs = exchange(2, cancelled=lambda: time.monotonic() > cancel_at), exchange(2)
    tasks = [Task.Exchange(0, 1, [peer] * 2, place, [0, 1], [Bytes(bytes(11))]) for place in (0, 1)]
    with ThreadPoolExecutor(2) as pool:
        for done in pool.map(Exchange.add_up, [ours, theirs], tasks):
            assert isinstance(done, Done.Exchanged)
    cancel_at = time.monotonic() + 0.2
    assert isinstance(ours.add_up(tasks[0]), Done.Failed)
    theirs.close()
    ours.close()


def test_no_communicator_is_connecting_while_the_interpreter_shuts_down(peer):
    script = f"""
import atexit, os, threading
atexit.register(lambda: os._exit(threading.active_count() - 1))  # The first runs last.
import torch
from spareline._native import Peer
from spareline.parallel.communicator import Backends, Communicator
peer, backends = Peer("127.0.0.1", {peer.trainer_port}), Backends.named("gloo")
waiting = Communicator("left waiting", peer, 0, 2, backends)
with Communicator("left open", peer, 0, 1, backends).use():
    pass
print("met", flush=True)
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "met\n"
