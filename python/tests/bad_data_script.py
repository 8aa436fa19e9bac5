"""A training script with bad batches, on hosts that a test can make compute wrongly."""

import argparse
import os
import time
from pathlib import Path

import torch
from torch.utils.data import DataLoader

import spareline
import workload
from spareline.gradients import bucketing

parser = argparse.ArgumentParser()
parser.add_argument("out", type=Path)
parser.add_argument("flaws", nargs="*", help="KIND:GROUP:BATCH")
parser.add_argument("--fsdp", action="store_true")
args = parser.parse_args()
name = os.environ["SPARELINE_NAME"]
flaws = {(int(g), int(b)): kind for kind, g, b in (flaw.split(":") for flaw in args.flaws)}
# So that buckets of a bad gradient have left before anyone knows that it is bad.
bucketing._BUCKETS_WANTED, bucketing._BUCKET_FLOATS_MIN = 8, 64


def is_ordered(fault: str) -> bool:
    return (args.out / f"{name}.{fault}").exists() or (args.out / f"all.{fault}").exists()


class Points(workload.Points):
    """It knows a batch by the high bits of the seed that it is loaded with. Rank 0's are flawed."""

    def __init__(self) -> None:
        super().__init__()
        ids = {spareline.BatchId(g, b, 0, 0, 0, 0): kind for (g, b), kind in flaws.items()}
        self.flaws = {batch_id.seed_for("data") >> 32: kind for batch_id, kind in ids.items()}

    def __getitem__(self, index: int):
        flaw = self.flaws.get(torch.initial_seed() >> 32)
        if flaw == "unreadable" or is_ordered("outage"):
            raise OSError("the sample cannot be read")
        if flaw == "endless":
            time.sleep(3600)
        if flaw == "late":
            time.sleep(4 / workload.BATCH_SIZE)
        if flaw == "slow":
            time.sleep(1 / workload.BATCH_SIZE)
        return super().__getitem__(index)


def check_health() -> None:
    if is_ordered("unfit"):
        raise RuntimeError("this machine is unfit")


model = workload.build_model(args.fsdp)
if args.fsdp:
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    spareline.init_process_group("gloo")
    mesh = init_device_mesh("cpu", (2,))
    fully_shard(model.first, mesh=mesh)
    fully_shard(model, mesh=mesh)
optimizer, scheduler = workload.build_optimizer(model)
run = spareline.Run(
    model,
    optimizer,
    state={"scheduler": scheduler},
    clip_norm=workload.CLIP_NORM,
    health_check=check_health,
)


def train_step(batch: list[torch.Tensor]) -> None:
    _, points, labels = batch
    flaw = flaws.get((run.batch_id.group, run.batch_id.batch))
    loss = workload.backward(model, points * torch.nan if flaw == "nan" else points, labels)
    if flaw == "raises":
        raise ZeroDivisionError("this batch is cursed")
    if (args.out / f"{os.getpid()}.full").exists():
        raise torch.OutOfMemoryError("CUDA out of memory")
    for fault, factor in {"gross": 1e6, "subtle": 1.5}.items():
        if is_ordered(fault):
            with run.scaling_gradients():
                model.first[0].weight.grad.mul_(factor)
    time.sleep(0.02)
    commit = run.step(loss + 1000 * (flaw == "spike"))
    if commit and run.is_main:
        with open(args.out / "logged", "a") as file:
            print(commit.step, file=file)


workers = 0 if args.fsdp else 1
run.train(train_step, DataLoader(Points(), workload.BATCH_SIZE, shuffle=True, num_workers=workers))
