"""Compares the ways in which a returning group gets the state: by a transfer, or in chunks.

It prints what a kill costs, part by part, and how fast the state comes beside a plain TCP copy.
That time begins when the spare gets the slot, and ends when it has verified the state.
"""

import argparse
import random
import socket
import subprocess
import sys
import time
from pathlib import Path

from costs import cost_of, mean_cost
from job import Job, Settings
from network import HUB, inside, isolate, network
from workload import WARMUP_STEPS, Shape

SHAPES = {
    "fast": Shape(groups=4, gradient_mib=16, compute_s=1, gbit=10),
    "even": Shape(groups=4, gradient_mib=32, compute_s=1, gbit=2),
    "tight": Shape(groups=4, gradient_mib=32, compute_s=0.3, gbit=1),
    "frozen": Shape(groups=4, gradient_mib=4, frozen_mib=256, compute_s=0.5, gbit=0.5),
    "large": Shape(groups=4, gradient_mib=16, frozen_mib=2048, compute_s=1, gbit=10),
}
WAYS = {
    "transfer": {"transfers": True},
    "meet, then chunks": {},
    # Any cap on a resync's rate has this effect, even one that no link reaches.
    "chunks, then meet": {"run_keys": ("resync_mbit=1000000",)},
}


def tcp_copy_s(size_mib: int) -> float:
    """How long one connection takes for this much, without TLS and into memory that is warm."""
    with socket.create_server((HUB, 0)) as listener:
        send = f"import socket; to = socket.create_connection({listener.getsockname()}); "
        send += f"any(map(to.sendall, [b'x' * 2**20] * {size_mib}))"
        with subprocess.Popen([*inside("g0r0"), sys.executable, "-c", send]):
            connection, began_at, block = listener.accept()[0], time.monotonic(), bytearray(2**20)
            with connection:
                if sum(iter(lambda: connection.recv_into(block), 0)) != size_mib << 20:
                    raise AssertionError("the plain copy is incomplete")
                return time.monotonic() - began_at


def measure(scratch: Path, shape: Shape, way: dict, args: argparse.Namespace) -> str:
    dice, kills = random.Random(args.seed), {}
    steps = WARMUP_STEPS + 3 + args.kills * args.every
    copy_s = tcp_copy_s(3 * shape.gradient_mib + shape.frozen_mib)
    settings = Settings("spareline", shape, steps, save_every=0, spares=args.kills, **way)
    with Job(scratch, settings) as job:
        for nth, victim in enumerate(dice.sample(range(shape.groups), args.kills)):
            job.wait_for_step(WARMUP_STEPS + 3 + nth * args.every)
            time.sleep(dice.uniform(0.05, 0.9) * shape.compute_s)
            kills[f"g{victim}r0"] = time.time()
            job.kill(f"g{victim}r0")
        job.finish()
        costs = [cost_of(job, *kill, time.time()) for kill in kills.items()]
        ways = ["transfer" if e["is_transfer"] else "chunks" for e in job.history("resynced")]
    shares = ", ".join(f"{copy_s / cost.resync_s:.0%}" for cost in costs if cost)
    return f"{mean_cost(costs)}; by {', '.join(ways)}, at {shares} of a TCP copy"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=SHAPES)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--kills", type=int, choices=range(1, 5), default=3)
    parser.add_argument("--every", type=int, default=25, help="steps for each kill")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    scratch = isolate()
    for shape in map(SHAPES.get, args.shapes):
        with network(shape.groups + args.kills, shape.ranks, shape.gbit):
            for name in args.ways:
                print(f"{shape}, {name}: {measure(scratch, shape, WAYS[name], args)}")


if __name__ == "__main__":
    main()
