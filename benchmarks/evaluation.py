"""How long an evaluation holds up training: under DDP, with run.evaluate, and in the main group.

The model sleeps while an accelerator would compute, so a few cores are enough.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch
import torch.distributed as dist

import spareline

STEPS, EVERY, BATCH_S = 21, 4, 0.05

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--groups", type=int, default=4)
parser.add_argument("--batches", type=int, default=40, help="of an evaluation, for each group")
parser.add_argument("--worker", nargs=2, help=argparse.SUPPRESS)
args = parser.parse_args()
batches = range(args.groups * args.batches)


class Sleeping(torch.nn.Linear):
    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        time.sleep(BATCH_S)
        return super().forward(inputs).square().mean()


torch.manual_seed(0)
model = Sleeping(4, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=1e-3)


def validate(index: int, count: int) -> dict[str, float]:
    losses = [model(torch.full((4,), float(it))).item() for it in batches[index::count]]
    return {"loss": sum(losses), "batches": len(losses)}


def note(file: str, step: int, evaluated: float) -> None:
    assert evaluated == (0 if step % EVERY else len(batches))
    with open(file, "a") as times:
        print(step, time.monotonic(), file=times)


def train_with_ddp(file: str) -> None:
    dist.init_process_group("gloo")
    replica = torch.nn.parallel.DistributedDataParallel(model)
    for step in range(1, STEPS + 1):
        optimizer.zero_grad()
        replica(torch.randn(64, 4)).backward()
        optimizer.step()
        total = torch.zeros(2)
        if step % EVERY == 0:
            total = torch.tensor([*validate(dist.get_rank(), args.groups).values()])
            dist.all_reduce(total)
        if dist.get_rank() == 0:
            note(file, step, total[1].item())
    dist.barrier()
    os._exit(0)  # Gloo's threads may abort a usual exit.


def train_with_spareline(file: str, *, is_shared: bool) -> None:
    def train_step(batch: torch.Tensor) -> None:
        model(batch).backward()
        if (commit := run.step()) and run.is_main:
            total = commit.evaluation
            if not is_shared and commit.step % EVERY == 0:
                with run.evaluating():
                    total = validate(0, 1)
            note(file, commit.step, total["batches"] if total else 0)

    run = spareline.Run(model, optimizer)
    if is_shared:
        run.evaluate(validate, every=EVERY)
    run.train(train_step, lambda _: torch.randn(64, 4), steps=STEPS)


def measure(system: str, folder: Path) -> list[float]:
    """By how much each evaluation lengthens its step and the next."""
    groups = args.groups
    launcher = f"spareline run --dir {folder}/run --groups {groups} --min-groups {groups}"
    if system == "DDP":
        launcher = f"torchrun --standalone --local-addr 127.0.0.1 --nproc-per-node {groups}"
    command = [*launcher.split(), __file__, *sys.argv[1:], "--worker", system, folder / "times"]
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    lines = map(str.split, (folder / "times").read_text().splitlines())
    at = {int(step): float(seconds) for step, seconds in lines}
    return [at[it + 1] - 2 * at[it - 1] + at[it - 3] for it in range(EVERY, STEPS, EVERY)]


match args.worker:
    case None:
        for system in "DDP", "run.evaluate", "the main group":
            with tempfile.TemporaryDirectory() as folder:
                took = measure(system, Path(folder))
            print(f"{system}: {statistics.median(took):.3f} s ({min(took):.3f} to {max(took):.3f})")
    case "DDP", file:
        train_with_ddp(file)
    case system, file:
        train_with_spareline(file, is_shared=system == "run.evaluate")
