"""Times bare Gloo collectives on capped links, without Spareline, in several orders and sizes.

    python experiments/exchange_cost/patterns.py GBIT MIB

See journal/the-tail-of-the-exchange.md.
"""

import os
import subprocess
import sys
import time
from functools import partial
from pathlib import Path
from statistics import mean, median

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "benchmarks/capped_links"))
from network import address, inside, isolate, network

HOSTS, TURNS = 4, 7


def ring(group, flat, mib):
    for work in [group.allreduce([each]) for each in flat.split(mib << 18)]:
        work.wait()


def all_at_once(group, into, of):
    return [group.alltoall_base(into, of, [], [])]


def peer_by_peer(group, into, of):
    width, works = len(of) // HOSTS, []
    for shift in range(1, HOSTS):
        ends = (group.rank() - shift) % HOSTS, (group.rank() + shift) % HOSTS
        blocks = [it[end * width :][:width] for it, end in zip((into, of), ends, strict=True)]
        sizes = [[width * (rank == end) for rank in range(HOSTS)] for end in ends]
        works.append(group.alltoall_base(*blocks, *sizes))
    return works


def ordered(group, flat, mib, launch=all_at_once, ahead=1):
    portions, scattering, gathering = flat.split(mib << 18), [], []
    spares = SPARE.split(mib << 18)
    for nth in range(len(portions) + ahead):
        if nth < len(portions):
            scattering.append(launch(group, spares[nth], portions[nth]))
        if (due := nth - ahead) >= 0:
            for work in scattering[due]:
                work.wait()
            gathering += launch(group, portions[due], spares[due])
    for work in gathering:
        work.wait()


if "RANK" not in os.environ:
    isolate()
    with network(HOSTS, 1, float(sys.argv[1])):
        hosts = [
            subprocess.Popen(
                [*inside(f"g{rank}r0"), sys.executable, *sys.argv],
                env=os.environ | {"RANK": str(rank), "GLOO_SOCKET_IFNAME": "eth0"},
            )
            for rank in range(HOSTS)
        ]
        sys.exit(max(host.wait() for host in hosts))

import torch  # noqa: E402
import torch.distributed as dist  # noqa: E402

torch.set_num_threads(1)
RANK = int(os.environ["RANK"])
dist.init_process_group("gloo", f"tcp://{address(0, 0)}:20000", rank=RANK, world_size=HOSTS)
FLAT, SPARE = torch.zeros(2, int(sys.argv[2]) << 18)
PATTERNS = {
    "ring 2": partial(ring, mib=2),
    "ring 32": partial(ring, mib=32),
    "ordered 1": partial(ordered, mib=1),
    "ordered 2": partial(ordered, mib=2),
    "ordered 4": partial(ordered, mib=4),
    "ordered 8": partial(ordered, mib=8),
    "peer by peer 4": partial(ordered, mib=4, launch=peer_by_peer),
}
times = {name: [] for name in PATTERNS}
for name, pattern in PATTERNS.items():
    group = dist.new_group()
    for _ in range(TURNS + 1):
        time.sleep(0.2)
        dist.barrier()
        began = time.monotonic()
        pattern(group, FLAT)
        dist.barrier()
        times[name].append(1e3 * (time.monotonic() - began))
for name, (_, *each) in times.items() if RANK == 0 else []:
    print(f"{name}: {min(each):.0f} {median(each):.0f} {mean(each):.0f} ms", flush=True)
os._exit(0)
