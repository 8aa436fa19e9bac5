"""The store at which hosts meet."""

import ctypes
import os
import select
import socket
import ssl
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import timedelta
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
import torch.distributed as dist

from cluster import PATIENCE_S, SPARELINE
from spareline._native import Peer, Roster
from spareline.gradients.lane import Lanes
from spareline.host import tcp_store
from spareline.parallel import backends
from spareline.parallel.backends import Backends
from spareline.parallel.setup_record import Entry, Record

PING = b"\0" + (0x3C85F7CE).to_bytes(4, sys.byteorder) + b"\x0dping"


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


def test_every_answer_is_that_of_pytorchs_server():
    def answers(store: dist.Store) -> list[object]:
        def answer(method: str, *arguments: object) -> object:
            try:
                result = getattr(store, method)(*arguments)
            except (dist.DistError, AttributeError) as error:
                return type(error)
            return sorted(result) if method == "list_keys" else result

        return [answer(*each) for each in requests]

    moment, long = timedelta(milliseconds=20), timedelta(seconds=PATIENCE_S)
    requests = [
        *[("check", ["a"]), ("wait", ["a"], moment), ("set", "a", "1"), ("wait", ["a"], long)],
        *[("add", "a", -5), ("add", "n", 0), ("get", "a"), ("check", ["a", "n"]), ("check", [])],
        *[("check", ["a", "z"]), ("wait", ["a", "z"], moment), ("set", "e", ""), ("get", "e")],
        *[("compare_set", "c", old, new) for old, new in ["xy", ("", "1"), ("", "2"), "13", "14"]],
        *[("append", "t", "x"), ("append", "t", "y" * 5_000_000), ("get", "t")],
        *[("multi_set", ["p", "q"], ["1", "22"]), ("multi_get", ["q", "p"])],
        *[("delete_key", "p"), ("delete_key", "p"), ("num_keys",), ("list_keys",)],
        *[("queue_push", "u", "1"), ("queue_push", "u", "2"), ("queue_len", "u"), ("check", ["u"])],
        *[("queue_pop", "u"), *[("queue_pop", "u", False)] * 2, ("check", ["u"])],
        *[("barrier", "b", 2, moment), ("barrier", "b", 2, long), ("add", "b", 0)],
    ]
    ours, listener = tcp_store.StoreServer("127.0.0.1"), socket.create_server(("127.0.0.1", 0))
    theirs = dist.TCPStore(
        *listener.getsockname(),
        is_master=True,
        wait_for_workers=False,
        master_listen_fd=listener.detach(),
    )
    assert answers(ours.store) == answers(dist.TCPStore("127.0.0.1", theirs.port))
    with ThreadPoolExecutor(1) as pool:
        later = pool.submit(ours.store.clone().get, "later")
        ours.store.set("later", "here")
        assert later.result(PATIENCE_S) == b"here"


def is_answered(port: int, tls: ssl.SSLContext | None = None) -> bool:
    with (
        suppress(ConnectionError, ssl.SSLError),
        socket.create_connection(("127.0.0.1", port), PATIENCE_S) as plain,
        tls.wrap_socket(plain) if tls else plain as caller,
    ):
        caller.sendall(PING)
        return caller.recv(4) == b"ping"
    return False


def test_with_credentials_a_store_answers_only_the_runs_hosts(tmp_path, monkeypatch):
    def holder(file: str) -> ssl.SSLContext:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.load_cert_chain(tmp_path / file)
        return tls

    for name in ("ours", "theirs"):
        subprocess.run([SPARELINE, "credentials", tmp_path / name], check=True)
    monkeypatch.setattr(tcp_store, "_rendezvous", None)  # The credentials end with the test.
    server = tcp_store.StoreServer("127.0.0.1", str(tmp_path / "ours"))
    assert server.store.add("count", 1) == 1 and is_answered(server.port, holder("ours/host.pem"))
    for tls in (None, *map(holder, ["theirs/host.pem", "ours/monitor.pem", "ours/operator.pem"])):
        assert not is_answered(server.port, tls)
    assert is_answered(server.store.port)
    assert pings_from_elsewhere(os.geteuid(), server.store.port) == [False]


def pings_from_elsewhere(uid: int, *ports: int) -> list[bool]:
    script = f"""
import os, socket, sys
os.setuid({uid})
caller = socket.socket()
caller.connect(("127.0.0.1", int(sys.argv[1])))
print("connected")
caller.sendall({PING})
sys.exit(caller.recv(4) != b"ping")
"""
    lines = ([sys.executable, "-c", script, str(port)] for port in ports)
    done = [subprocess.run(line, capture_output=True, timeout=PATIENCE_S) for line in lines]
    assert all(b"connected" in each.stdout for each in done)
    return [each.returncode == 0 for each in done]


# It answers the ping with which a client begins.
FALSE_STORE = """
import os, socket
os.setuid(65534)
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1], flush=True)
while True:
    caller = listener.accept()[0]
    caller.send(caller.recv(10, socket.MSG_WAITALL)[6:])
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a process of another user")
def test_without_credentials_another_user_can_neither_call_a_store_nor_be_one(monkeypatch):
    server = tcp_store.StoreServer("127.0.0.1")
    assert pings_from_elsewhere(0, server.port) == [True]
    assert pings_from_elsewhere(65534, server.port, server.store.port) == [False, False]
    monkeypatch.setattr("spareline.timeouts.STORE_CONNECT", timedelta(seconds=1))
    with subprocess.Popen([sys.executable, "-c", FALSE_STORE], stdout=subprocess.PIPE) as other:
        try:
            peer = Peer("127.0.0.1", int(other.stdout.readline()))
            with pytest.raises(dist.DistNetworkError), tcp_store.store_of(peer, lambda: True):
                pass
        finally:
            other.kill()


def test_a_record_is_absent_from_another_process_at_its_holders_port():
    server, record = tcp_store.StoreServer("127.0.0.1"), Record("s", [Entry("c", b"a")], 1, "key")
    first, second = (
        tcp_store.HostValues(server.store, SimpleNamespace(incarnation=it)) for it in (7, 8)
    )
    record.save(first, 1)
    assert (Record.load(first, 1), Record.load(second, 1)) == (record, None)
