"""Runs one probe among forked processes on the fake GPU, and prints what each has found as JSON.

    testing/fakegpu/run python python/tests/probe_script.py 48 path-3-17

The first argument is the number of hosts. The others are faults, with ranks for process IDs. One
more process is the witness, and the results name it by the next rank.
"""

import argparse
import json
import multiprocessing
import os
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace

import torch

from spareline._native import Peer
from spareline.gradients import witness
from spareline.gradients.probe import PathProbe
from spareline.gradients.stream import SideStream
from spareline.host.tcp_store import StoreServer
from spareline.parallel.backends import Backends

parser = argparse.ArgumentParser()
parser.add_argument("size", type=int)
parser.add_argument("faults", nargs="*")
parser.add_argument("--mesh-width", type=int, help="neighbours share a row or a column")
args = parser.parse_args()
fork = multiprocessing.get_context("fork")
everyone = args.size + 1
ports, barrier, results = fork.Array("i", everyone), fork.Barrier(everyone + 1), fork.Queue()


def host(rank: int) -> None:
    server, gpu = StoreServer("127.0.0.1"), torch.device("cuda", 0)
    ports[rank], stream = server.port, SideStream(gpu)
    barrier.wait()
    if rank == args.size:
        witness.serve(SimpleNamespace(store=server, host=SimpleNamespace(has_ended=bool)), gpu)
    else:
        run_probe(rank, gpu, stream)
    barrier.wait()
    os._exit(0)


def run_probe(rank: int, gpu: torch.device, stream: SideStream) -> None:
    peers, width = [Peer("127.0.0.1", port) for port in ports], args.mesh_width
    hosts = SimpleNamespace(name="hosts", peers=peers[:-1], rank=rank, size=args.size)
    probe = PathProbe(hosts, Backends.named("nccl"), gpu, stream, patience=1)
    while not probe.has_everyone:
        time.sleep(0.01)
    began_at, ranks = time.monotonic(), range(args.size if width else 0)
    near = [it for it in ranks if it // width == rank // width or it % width == rank % width]
    findings = probe.run(lambda: peers[-1], near)
    found = sorted(peers.index(peer) for peer in findings.unreachable)
    results.put((rank, found, time.monotonic() - began_at))


with TemporaryDirectory() as folder:
    os.environ |= {"FAKEGPU_FAULTS": folder, "FAKEGPU_COMM_MB": "1"}
    processes = [fork.Process(target=host, args=[it], daemon=True) for it in range(everyone)]
    for process in processes:
        process.start()
    for fault in args.faults:
        words = [processes[int(it)].pid if it.isdigit() else it for it in fault.split("-")]
        Path(folder, "-".join(map(str, words))).touch()
    barrier.wait()
    outcomes = [results.get(timeout=600) for _ in range(args.size)]
    barrier.wait()
unreachable = {rank: found for rank, found, _ in sorted(outcomes) if found}
print(json.dumps({"unreachable": unreachable, "seconds": round(max(it[2] for it in outcomes), 1)}))
