"""Kills a Gloo peer in the middle of large all-to-alls, and times how long the survivor waits.

python experiments/gloo_abort/killed_mid_message.py plain   # work.wait(), given up after 2 s
python experiments/gloo_abort/killed_mid_message.py ours    # Communicator.wait
"""

import os
import subprocess
import sys
import threading
import time
from contextlib import suppress

import torch
import torch.distributed as dist

from spareline._native import Peer
from spareline.host.tcp_store import StoreServer
from spareline.parallel.communicator import Backends, Communicator, PeerLostError

TRIALS = 8


def exchange(communicator: Communicator, way: str, is_running: threading.Event) -> None:
    outgoing, incoming = torch.ones(1 << 24), torch.ones(1 << 24)
    with suppress(PeerLostError), communicator.use() as group:
        while True:
            work = group.alltoall_base(incoming, outgoing, [], [], dist.AllToAllOptions())
            work.wait() if way == "plain" else communicator.wait(work)
            is_running.set()


def connect(trial: int, port: int, rank: int) -> Communicator:
    return Communicator(str(trial), Peer("127.0.0.1", port), rank, 2, Backends.named("gloo"))


os.environ["GLOO_SOCKET_IFNAME"] = "lo"
if len(sys.argv) > 2:
    exchange(connect(int(sys.argv[2]), int(sys.argv[3]), 1), "plain", threading.Event())
    os._exit(0)
server = StoreServer("127.0.0.1")
command = [sys.executable, __file__, "plain"]
peers = [subprocess.Popen([*command, str(trial), str(server.port)]) for trial in range(TRIALS)]
for trial, peer in enumerate(peers):
    ours, is_running = connect(trial, server.port, 0), threading.Event()
    thread = threading.Thread(target=exchange, args=[ours, sys.argv[1], is_running], daemon=True)
    thread.start()
    is_running.wait()
    time.sleep(0.1 + 0.007 * trial)
    peer.kill()
    peer.wait()
    start = time.monotonic()
    ours.abort("the peer is dead", wait=False)
    thread.join(2)
    print(
        "stuck" if thread.is_alive() else f"{(time.monotonic() - start) * 1e3:.0f} ms", flush=True
    )
os._exit(0)
