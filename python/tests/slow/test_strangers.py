"""A caller without credentials changes nothing in a run, and does not hold it up."""

import collections
import datetime
import http.client
import itertools
import os
import pickle
import re
import socket
import ssl
import struct
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from signal import SIGKILL

import pytest

from cluster import Lab, Nodes, children, free_port, lines, wait
from cluster.network import listeners

from . import chain
from .shapes import ENDLESS, SCRIPTS, storeless


class MakesFolder:
    """Unpickling this makes an empty folder, and does nothing else."""

    def __reduce__(self):
        return os.mkdir, ("unpickled",)


def tcp_stores(pids: list[int]) -> Iterator:
    """The listeners that answer a TCPStore's ping, with a client of each. It has no credentials."""
    import torch.distributed as dist

    for pid, ip, port in listeners(pids):
        with suppress(OSError), socket.create_connection((ip, port), 0.5) as probe:
            probe.sendall(b"\0" + (0x3C85F7CE).to_bytes(4, "little") + b"\x0dping")
            if probe.recv(4) == b"ping":
                yield pid, dist.TCPStore(ip, port, timeout=datetime.timedelta(seconds=3))


@pytest.mark.parametrize("script", ["endless.py", "endless_lightning.py"])
def test_a_replacement_host_runs_no_strangers_pickle(lab: Lab, script: str):
    nodes = storeless(lab, groups=1, hosts_per_group=2, has_credentials=True)
    nodes.begin()
    launcher = nodes.launch("m", 2, SCRIPTS / script)
    nodes.reach(5, 120)
    pids, forged, victim = children(launcher.pid), pickle.dumps(MakesFolder()), None
    for pid, store in tcp_stores(pids):
        for key in filter(re.compile(r"record/1\b").search, store.list_keys()):
            value = store.get(key)
            if (at := value.find(forged[:3])) >= 0:
                store.set(key, value[:at] + forged + value[at + len(forged) :])
                victim = next(other for other in pids if other != pid)
    marker = lab.dir / "unpickled"
    if victim is not None:  # Otherwise no pickle is within a stranger's reach.
        step = nodes.step()
        os.kill(victim, SIGKILL)
        wait(lambda: marker.exists() or nodes.step() > step + 10, 60)
    assert not marker.exists()


def secured(lab: Lab) -> Nodes:
    shape = {"groups": 3, "min_groups": 2, "coordinators": 3, "hosts": ["a", "b", "c"]}
    nodes = storeless(lab, has_credentials=True, **shape)
    nodes.flags |= {host: ["--history", nodes.dir / f"{host}.jsonl"] for host in nodes.hosts}
    return nodes


def longest_stall(nodes: Nodes, since: float, until: float) -> float:
    events = [it for host in nodes.hosts for it in lines(nodes.dir / f"{host}.jsonl")]
    applied = [it["t"] for it in events if it["event"] == "applied" and since < it["t"] < until]
    return max(b - a for a, b in itertools.pairwise(sorted([since, until, *applied])))


def test_handshakes_with_many_intermediates_stall_nothing(lab: Lab):
    def knock_for(seconds: float, intermediates: int) -> tuple[float, float]:
        """One connection at a time to each coordinator. The longest stall, and handshake."""
        client = chain.stranger(lab.dir / "stranger.pem", intermediates)
        began, took = time.time(), []

        def knock(port: int) -> None:
            while time.time() < began + seconds:
                with suppress(OSError):
                    took.append(chain.knock(client, port))
                time.sleep(max(0, 0.5 - took[-1]) if took else 0.5)

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(knock, nodes.ports.values()))
        return longest_stall(nodes, began, time.time()), max(took)

    nodes = secured(lab)
    nodes.up(step=20)
    assert knock_for(5, intermediates=0)[0] <= 2, "control"
    stall, handshake = knock_for(40, intermediates=250)
    assert stall <= 4
    assert handshake <= 2


def test_a_flood_of_hellos_causes_no_election_and_no_eviction(lab: Lab):
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    outgoing = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        client.wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    hello = outgoing.read()

    def changes_in_a_flood(port: int) -> set[str]:
        before, held, until = nodes.status(), collections.deque(), time.monotonic() + 10
        while time.monotonic() < until:
            held.append(caller := socket.socket())
            caller.settimeout(0.2)
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            with suppress(OSError):
                caller.connect(("127.0.0.1", port))
                caller.send(hello)
            if len(held) > 900:
                held.popleft().close()
        for caller in held:
            caller.close()
        time.sleep(2)
        after = nodes.status()
        return {key for key in ("term", "generation") if after[key] != before[key]}

    core, *others = sorted(os.sched_getaffinity(0))
    assert others, "this test needs two cores"
    nodes, idle = secured(lab), storeless(lab, "idle", has_credentials=True)
    for each in (nodes, idle):
        each.prefixes |= {it: ["taskset", "-c", core] for it in [*each.coordinators, *each.hosts]}
    nodes.up(step=20)
    idle.begin()
    os.sched_setaffinity(0, others)
    assert not changes_in_a_flood(idle.ports["c0"]), "control: an idle node on the same core"
    assert "term" not in changes_in_a_flood(nodes.ports[nodes.status()["leader"]])
    host_port = int(nodes.status()["hosts"][0]["address"].split(":")[1])
    assert "generation" not in changes_in_a_flood(host_port)


def test_a_web_server_at_a_dead_coordinators_address_keeps_no_host_out(lab: Lab):
    def serve(server: socket.socket) -> None:
        while True:
            with server.accept()[0] as caller, suppress(OSError):
                caller.recv(4096)
                caller.sendall(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n")

    def comes_back(pid: int) -> bool:
        def is_whole() -> bool:
            return (now := nodes.status()).get("state") == "training" and now["step"] > step + 3

        step = nodes.step()
        os.kill(pid, SIGKILL)
        time.sleep(2)
        wait(lambda: is_whole() or "is not restarted" in nodes.log("m"), 40, 0.2)
        return is_whole()

    nodes = secured(lab)
    nodes.begin()
    launcher = nodes.launch("m", 3, ENDLESS)
    nodes.reach(5, 90)
    wait(lambda: nodes.state() == "training", 30)
    nodes.kill(dead := next(it for it in nodes.ports if it != nodes.status()["leader"]))
    assert comes_back(children(launcher.pid)[0]), "control: the port is closed"
    server = socket.create_server(("127.0.0.1", nodes.ports[dead]))
    threading.Thread(target=serve, args=[server], daemon=True).start()
    for pid in children(launcher.pid)[:2]:
        assert comes_back(pid), nodes.log("m")


def serve_a_page(nodes: Nodes) -> int:
    nodes.flags["c0"] = [f"--http=127.0.0.1:{(port := free_port())}"]
    nodes.begin()
    return port


def test_the_page_does_not_answer_for_another_sites_name(lab: Lab):
    def answer(host: str) -> int:
        page = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
        page.request("GET", "/status", headers={"Host": f"{host}:{port}"})
        return page.getresponse().status

    port = serve_a_page(storeless(lab))
    assert answer("127.0.0.1") == 200
    assert answer("elsewhere.example") != 200


def test_idle_strangers_do_not_close_an_operators_connection_to_the_page(lab: Lab):
    def ask() -> tuple[int, bytes]:
        page.request("GET", "/healthz")
        return (response := page.getresponse()).status, response.read()

    port = serve_a_page(nodes := storeless(lab, has_credentials=True))
    client = ssl.create_default_context(cafile=nodes.keys / "ca.pem")
    client.load_cert_chain(nodes.keys / "operator.pem")
    page = http.client.HTTPSConnection("localhost", port, context=client, timeout=5)
    ask()
    connection = page.sock
    idle = [socket.create_connection(("127.0.0.1", port)) for _ in range(300)]
    time.sleep(0.5)
    ask()
    assert page.sock is connection
    for each in idle:
        each.close()
