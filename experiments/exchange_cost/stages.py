"""Times the exchange's launches for NCCL on capped links, with Gloo in the place of NCCL.

    python experiments/exchange_cost/stages.py PODS EACH GBIT UPLINK_GBIT MIB [ROUND_TRIP_MS]

As on a stream, each launch ends before the next begins. All buckets are ready from the start, so
this is the time on the links. See journal/stages-side-by-side.md.
"""

import os
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "benchmarks/capped_links"))
from network import address, inside, isolate, network

PODS, EACH, TURNS = int(sys.argv[1]), int(sys.argv[2]), 5
GBIT, UPLINK_GBIT, MIB, ROUND_TRIP_MS = map(float, [*sys.argv[3:], 0][:4])
HOSTS = PODS * EACH

if "RANK" not in os.environ:
    isolate()
    with network(HOSTS, 1, GBIT, EACH, UPLINK_GBIT, ROUND_TRIP_MS / 2000):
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

from spareline._native import Allotment  # noqa: E402
from spareline.gradients import messages  # noqa: E402
from spareline.gradients.bucketing import Bucketing  # noqa: E402
from spareline.gradients.gradient import Offer  # noqa: E402
from spareline.gradients.passes import Settings  # noqa: E402
from spareline.gradients.reduction import OrderedExchange  # noqa: E402
from spareline.gradients.sum_buffer import SumBuffer  # noqa: E402


class OneLaunchAtATime:
    rank, size, schedule = int(os.environ["RANK"]), HOSTS, None
    is_on_stream, has_only_all_to_all, together = True, False, None

    def all_to_all(self, *arguments: object) -> None:
        call = messages.AllToAll(*arguments[:4])
        self.together.append(call) if self.together is not None else self.run([call])

    @contextmanager
    def as_one_launch(self):
        calls = self.together = []
        yield
        self.together = None
        self.run(calls)

    def wait(self, work: None) -> None:
        pass

    def run(self, calls: list[messages.AllToAll]) -> None:
        world, works = dist.group.WORLD, []
        for tag, call in enumerate(calls):
            works += messages._post(world, *messages._cut(call, range(HOSTS), self.rank), tag)
        for work in works:
            work.wait()


def exchange(*, shares_launches: bool) -> None:
    reduction = OrderedExchange(SETTINGS, LANE, Allotment(HOSTS, range(HOSTS), ZONES, ZONES))
    reduction._shares_launches, reduction._expects_early = shares_launches, False
    for index, bucket in reversed(list(enumerate(CUT.buckets))):
        reduction.send(index, [Offer([TENSORS[it] for it in bucket.members], None)], is_guess=True)
    reduction.finish_portions()
    RESULTS.append(CUT.gradients(reduction._passes.flat))


def ring() -> None:
    for work in [dist.all_reduce(it, async_op=True) for it in FLAT.split(1 << 20)]:
        work.wait()


torch.set_num_threads(1)
LANE, ZONES = OneLaunchAtATime(), [f"pod{rank // EACH:02}" for rank in range(HOSTS)]
dist.init_process_group("gloo", f"tcp://{address(0, 0)}:20000", rank=LANE.rank, world_size=HOSTS)
TENSORS = [torch.full((256, 512), float(LANE.rank)) for _ in range(int(2 * MIB))]
CUT, FLAT, RESULTS = Bucketing(TENSORS), torch.zeros(int(MIB) << 18), []
SETTINGS = Settings(CUT, SumBuffer(CUT, torch.device("cpu")))
PATTERNS = {
    "Gloo's ring": ring,
    "one stage in a launch": lambda: exchange(shares_launches=False),
    "all stages in a launch": lambda: exchange(shares_launches=True),
}
times = {name: [] for name in PATTERNS}
for name, pattern in list(PATTERNS.items()) * (TURNS + 1):
    dist.barrier()
    began = time.monotonic()
    pattern()
    dist.barrier()
    times[name].append(round(1e3 * (time.monotonic() - began)))
    assert not RESULTS or RESULTS.pop().eq((HOSTS - 1) / 2).all()
for name, (_, *each) in times.items() if LANE.rank == 0 else []:
    print(f"{name}: {sorted(each)} ms", flush=True)
dist.barrier()
os._exit(0)
