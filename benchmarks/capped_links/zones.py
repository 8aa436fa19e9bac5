"""Times a step in pods with narrow uplinks: plain PyTorch, and Spareline without and with zones.

The groups of a pod have consecutive numbers, so plain PyTorch's ring crosses each uplink only once.
`direct` is a plain loop that adds up within each pod first. For two distant sites, try
`--pods 2 --each 8 --round-trip-ms 20 --uplink-gbit 0.5 --gradient-mib 8 --systems direct zones`.
"""

import argparse
from dataclasses import replace

from job import Job, Settings
from network import isolate, network, uplink_bytes
from workload import WARMUP_STEPS, Shape


def measure(scratch, settings: Settings) -> str:
    with Job(scratch, settings) as job:
        job.wait_for_step(WARMUP_STEPS)
        before = uplink_bytes(0)
        job.wait_for_step(settings.steps)
        mib = (uplink_bytes(0) - before) / 2**20 / (settings.steps - WARMUP_STEPS)
        job.finish()
        gradients = mib / settings.shape.gradient_mib
        return f"{job.seconds_per_step() * 1000:.0f} ms; a pod sends {gradients:.2f} gradients"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pods", type=int, default=4)
    parser.add_argument("--each", type=int, default=4, help="groups in a pod")
    parser.add_argument("--uplink-gbit", type=float, default=0.4)
    parser.add_argument("--round-trip-ms", type=float, default=0, help="to the first pod")
    parser.add_argument("--gbit", type=float, default=10, help="of each host's link")
    parser.add_argument("--systems", nargs="+", default=["plain", "direct", "flat", "zones"])
    parser.add_argument("--gradient-mib", type=int, default=16)
    parser.add_argument("--steps", type=int, default=6, help="timed steps in each run")
    parser.add_argument("--turns", type=int, default=2, help="runs of each system")
    args = parser.parse_args()
    scratch, groups = isolate(), args.pods * args.each
    shape = Shape(groups, args.gradient_mib, compute_s=1, gbit=args.gbit, bucket_mib=2)
    flat = Settings("spareline", shape, WARMUP_STEPS + args.steps, save_every=1000)
    zones = replace(flat, groups_per_zone=args.each if args.pods > 1 else 0)
    plain = replace(flat, system="plain", shape=replace(shape, bucket_mib=4))
    systems = {"plain": plain, "direct": replace(zones, system="direct")}
    systems |= {"flat": flat, "zones": zones}
    with network(groups, 1, shape.gbit, args.each, args.uplink_gbit, args.round_trip_ms / 2000):
        for name in args.systems * args.turns:
            print(f"{name:9}", measure(scratch, systems[name]))


if __name__ == "__main__":
    main()
