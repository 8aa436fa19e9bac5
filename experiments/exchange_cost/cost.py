"""Times the exchange alone, beside DistributedDataParallel, over Gloo on the loopback interface.

There is no coordinator and no optimizer. It prints the medians of a step's wall time and of the CPU
time of all of a host's threads. See journal/one-pass-for-each-bucket.md.
"""

import argparse
import os
import time
from queue import SimpleQueue
from statistics import median
from unittest.mock import Mock

import torch
import torch.distributed as dist
import torch.multiprocessing
from torch import nn

from spareline._native import Peer, Roster, Sum
from spareline.gradients.averaging import Gradients
from spareline.host.tcp_store import StoreServer
from spareline.parallel.backends import Backends
from spareline.state.state import State

SHAPES = {
    "even": [(512, 1024)] * 32,
    "short": [(64, 1024)] * 32,
    "uneven": [(6144, 1024), *[(128, 128), (128,), (128,)] * 200, (6144, 1024)],
}


class Fill(torch.autograd.Function):
    @staticmethod
    def forward(context, batch, weight):
        context.shape = weight.shape
        return batch.clone()

    @staticmethod
    def backward(context, upstream):
        return upstream, torch.ones(context.shape)


class Model(nn.Module):
    def __init__(self, shapes):
        super().__init__()
        self.weights = nn.ParameterList(map(torch.zeros, shapes))

    def forward(self, batch):
        for weight in self.weights:
            batch = Fill.apply(batch, weight)
        return batch


def under_spareline(model, rank, size, port, is_ordered):
    rosters, gradients = SimpleQueue(), Gradients(State(model, [], {}))
    ignore = lambda *_: None  # noqa: E731
    calls = dict.fromkeys(["cancelled", "offer_sum", "count_collective", "set_held_up"], ignore)
    gradients.connect(Backends.named("gloo"), Mock(next_roster=rosters.get, **calls))
    members = [Peer("127.0.0.1", port)] * size, rank

    def step(number):
        roster = Roster((0, is_ordered, number), members, members, range(size), [rank], is_ordered)
        rosters.put(roster)
        gradients.begin((number, rank))
        model(torch.zeros(())).backward()
        gradients.end_backward()
        gradients.collect(0.0)
        Sum([gradients.exchange(roster).total], size)

    return step


def under_ddp(model):
    wrapped = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    return lambda _: (model.zero_grad(), wrapped(torch.zeros(())).backward())


def host(rank, args, port):
    torch.set_num_threads(1)
    store = dist.TCPStore("127.0.0.1", port)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=args.hosts)
    alone, *models = (Model(SHAPES[args.shape]) for _ in range(4))
    systems = {
        "no exchange": lambda _: (alone.zero_grad(), alone(torch.zeros(())).backward()),
        "DDP": under_ddp(models[0]),
        "ordered": under_spareline(models[1], rank, args.hosts, port, True),
        "backend": under_spareline(models[2], rank, args.hosts, port, False),
    }
    times = {name: [] for name in systems}
    for number in range(1, args.steps + 1):
        for name, step in systems.items():
            dist.barrier()
            began = time.monotonic(), time.process_time()
            step(number)
            times[name].append((time.monotonic() - began[0], time.process_time() - began[1]))
    for name, each in times.items() if rank == 0 else []:
        wall, cpu = (1e3 * median(it) for it in zip(*each[3:], strict=True))
        print(f"{args.shape}, {name}: {wall:.1f} ms, CPU {cpu:.1f} ms", flush=True)
    dist.barrier()
    os._exit(0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--steps", type=int, default=23)
    args, server = parser.parse_args(), StoreServer("127.0.0.1")
    os.environ |= {
        "GLOO_SOCKET_IFNAME": "lo",
        "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
        "MALLOC_TRIM_THRESHOLD_": str(2**31 - 1),
    }
    torch.multiprocessing.spawn(host, (args, server.port), args.hosts)
