"""The store at which hosts meet."""

import ctypes
import select
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import torch
import torch.distributed as dist

from spareline import tcp_store
from spareline._native import Peer, Roster
from spareline.gradients.lane import Lanes
from spareline.parallel import backends
from spareline.parallel.backends import Backends


def test_no_client_waits_for_a_name_server(capfd):
    def connect() -> list[socket.socket]:
        server, address_of = tcp_store.StoreServer("127.0.0.1"), ctypes.CDLL(None)["__res_state"]
        address_of.restype = ctypes.POINTER(tcp_store._Resolver)
        resolver = address_of().contents
        assert resolver.nscount > 0
        # This thread now asks only a name server that never answers. Its address follows `nscount`.
        resolver.nscount = resolver.retrans = resolver.retry = 1
        address = struct.pack("=H", socket.AF_INET) + struct.pack("!H4B", port, 127, 0, 0, 1)
        ctypes.memmove(ctypes.addressof(resolver) + type(resolver).nscount.offset + 4, address, 8)
        with tcp_store.store_of(Peer("127.0.0.1", server.port), lambda: True):
            return select.select([name_server], [], [], 0)[0]

    with socket.socket(type=socket.SOCK_DGRAM) as name_server, ThreadPoolExecutor(1) as pool:
        name_server.bind(("127.0.0.1", 0))
        port = name_server.getsockname()[1]
        assert not pool.submit(connect).result()
    assert "hostname" not in capfd.readouterr().err


def test_no_client_of_a_host_that_has_left_the_lane_is_kept():
    def client(peer: Peer) -> object:
        with tcp_store.store_of(peer, lambda: True, "any user") as store:
            return store

    servers = [tcp_store.StoreServer("127.0.0.1") for _ in range(2)]
    stays, leaves = peers = [Peer("127.0.0.1", each.port) for each in servers]
    lanes, clients = Lanes(Backends.named("gloo"), torch.device("cpu")), list(map(client, peers))
    for generation, hosts in enumerate([peers, [stays]]):
        lanes.follow(Roster((0, generation, 1), None, (hosts, 0), [], []))
    lanes.close()
    assert client(stays) is clients[0] and client(leaves) is not clients[1]


def test_the_keys_that_a_rank_names_to_start_nccl_do_not_grow_with_the_ranks(monkeypatch):
    def nccl(store, rank, *_):
        return Mock(get_reconfigure_handle=lambda: f'handle "{rank}",')

    stub = SimpleNamespace(ProcessGroupNCCL2=nccl, ReconfigureOptions=SimpleNamespace)
    monkeypatch.setattr(backends, "c10d", stub)
    server = tcp_store.StoreServer("127.0.0.1")

    def keys_named(rank: int, size: int) -> int:
        store = Mock(wraps=dist.PrefixStore(str(size), dist.TCPStore("127.0.0.1", server.port)))
        backends.Nccl._connect(backend := Mock(), store, rank, size, Mock(), None)
        [members] = backend.native.reconfigure.call_args.args
        assert members.handles == [f'handle "{each}",' for each in range(size)]
        keys = [call.args[0] for call in store.method_calls]
        return sum(len(each) if isinstance(each, list) else 1 for each in keys)

    with ThreadPoolExecutor(32) as pool:
        few, many = (max(pool.map(keys_named, range(size), [size] * size)) for size in (2, 32))
    assert many == few
