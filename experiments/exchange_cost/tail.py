"""Times the exchange after the last host's pass, in a lane of forked hosts that have no leader.

    python experiments/exchange_cost/tail.py --hosts 18 --team 6 --delay-ms 20

Every packet is delayed, so the tail divided by a long delay is the number of crossings on its path.
See journal/hops-after-the-last-pass.md.
"""

import argparse
import multiprocessing
import os
import time
from queue import SimpleQueue
from statistics import median
from unittest.mock import Mock

import torch
import torch._dynamo  # Once, and not in each host.
from slow_network import ADDRESS, delay_every_packet

parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("--hosts", type=int, default=18)
parser.add_argument("--team", type=int, nargs="+", default=[6], help="from the outermost level")
parser.add_argument("--delay-ms", type=float, default=0, help="each way")
parser.add_argument("--steps", type=int, default=12)
parser.add_argument("--late-s", type=float, default=0.5, help="of one host's last layer")
ARGS = parser.parse_args()
delay_every_packet(ARGS.delay_ms)

from spareline._native import Allotment, Done, Peer, Roster  # noqa: E402
from spareline.gradients import bucketing  # noqa: E402
from spareline.gradients.averaging import Gradients  # noqa: E402
from spareline.host.tcp_store import StoreServer  # noqa: E402
from spareline.parallel.communicator import Backends  # noqa: E402
from spareline.state.state import State  # noqa: E402

WARMUP_STEPS = 3


def host(rank: int) -> None:
    if rank == 0:
        PORT.value = (server := StoreServer(ADDRESS)).port  # noqa: F841
    BARRIER.wait()
    model = torch.nn.Sequential(*(torch.nn.Linear(256, 256, bias=False) for _ in range(2)))
    gradients, rosters = Gradients(State(model, [], {})), SimpleQueue()
    ignored = dict.fromkeys(["offer_sum", "count_collective", "set_held_up"], lambda *_: None)
    leader = Mock(next_roster=rosters.get, cancelled=bool, **ignored)
    gradients.connect(Backends.named("gloo"), leader)
    ranks = list(range(ARGS.hosts))
    zones = ["/".join(f"{it // size:03}" for size in ARGS.team) for it in ranks]
    members = [Peer(ADDRESS, PORT.value)] * ARGS.hosts, rank
    allotment = Allotment(ARGS.hosts, ranks, zones, zones)
    for step in range(1, WARMUP_STEPS + ARGS.steps + 1):
        roster = Roster((0, 0, step), members, members, ranks, [rank], allotment=allotment)
        rosters.put(roster)
        BARRIER.wait()
        gradients.begin((step, rank))
        hidden = model[0](torch.ones(256))
        hidden.register_hook(lambda _, it=step: time.sleep(ARGS.late_s * (rank == it % ARGS.hosts)))
        computed = []
        with model[0].weight.register_hook(
            lambda _, it=computed: it.extend([time.monotonic(), time.process_time()])
        ):
            model[1](hidden).sum().backward()
        gradients.end_backward()
        gradients.collect(0.0)
        done = gradients.exchange(roster)
        assert isinstance(done, Done.Exchanged), done
        RESULTS.put((step, computed[0], time.monotonic(), time.process_time() - computed[1]))
    BARRIER.wait()
    os._exit(0)


torch.set_num_threads(1)
bucketing._BUCKET_FLOATS_MIN = 1 << 16
context = multiprocessing.get_context("fork")
BARRIER, PORT, RESULTS = context.Barrier(ARGS.hosts), context.Value("i"), context.SimpleQueue()
for each in range(ARGS.hosts):
    context.Process(target=host, args=[each]).start()
results = [RESULTS.get() for _ in range(ARGS.hosts * (WARMUP_STEPS + ARGS.steps))]
figures = []
for number in range(WARMUP_STEPS + 1, WARMUP_STEPS + ARGS.steps + 1):
    _, passes, ends, used = zip(*(it for it in results if it[0] == number), strict=True)
    late_used = used[passes.index(max(passes))]
    figures.append([median(ends) - max(passes), max(ends) - max(passes), late_used])
for name, values in zip(["half", "last", "its CPU"], zip(*figures, strict=True), strict=True):
    print(f"{name} {1e3 * median(values):.1f} ms (least {1e3 * min(values):.1f});", end=" ")
print()
