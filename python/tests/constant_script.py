"""A script with dropout and a ramp of micro-batches, for a global batch that does not shrink."""

import argparse
import json
import os
import time
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader

import spareline
from spareline.gradients.lane import Lane

parser = argparse.ArgumentParser()
parser.add_argument("out", type=Path)
parser.add_argument("source", choices=["loader", "function", "stream"])
parser.add_argument("--steps", type=int)
parser.add_argument("--fsdp", action="store_true")
parser.add_argument("--buffers", action="store_true", help="they depend on faults if balanced")
parser.add_argument("--device", default="cpu")
parser.add_argument("--bad", type=int, help="the sample that gives NaNs")
parser.add_argument("--fatal", type=int, help="the sample that ends its process")
parser.add_argument("--divide-by", type=int, help="in place of the number of samples")
parser.add_argument("--zones", help="those of the hosts h0, h1 and so on, with commas")
args = parser.parse_args()
if args.zones:
    os.environ["SPARELINE_ZONE"] = args.zones.split(",")[int(os.environ["SPARELINE_NAME"][1:])]

SAMPLES, ROWS, RAMP = 99_991, 2, {0: 3, 6: 4}
points = torch.randn(SAMPLES, 8, generator=torch.Generator().manual_seed(1))
if args.device == "cuda":
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]) % torch.cuda.device_count())
torch.manual_seed(0)
norm = nn.BatchNorm1d(32) if args.buffers else nn.Identity()
model = nn.Sequential(nn.Linear(7, 32), norm, nn.Tanh(), nn.Dropout(0.2), nn.Linear(32, 2))
if not args.fsdp:
    model.rarely_used = nn.Parameter(torch.zeros(()))
model.to(args.device)
if args.fsdp:
    from torch.distributed.fsdp import fully_shard

    spareline.init_process_group("gloo")
    fully_shard(model)
optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.5)
totals = {"batches": 0, "samples": 0, "indices": 0}


def damaging(lane: Lane, into: Tensor, of: Tensor, *rest, all_to_all=Lane.all_to_all):
    """The file `damage` has one bit flip on its way, after the lane's first exchange."""
    if lane.rank == 1 and lane.schedule and (args.out / "damage").exists():
        (args.out / "damage").unlink()
        of.view(torch.uint8)[1].bitwise_xor_(1)
    return all_to_all(lane, into, of, *rest)


if (args.out / "damage").exists():
    Lane.all_to_all = damaging


def split(indices: list[int]) -> spareline.Microbatches:
    return spareline.Microbatches(torch.tensor(indices).split(ROWS))


def load(batch_id: spareline.BatchId) -> spareline.Microbatches:
    sizes = {batch: count * ROWS for batch, count in RAMP.items()}
    return split(batch_id.indices(sizes, SAMPLES, shuffle=False))


def read(shard: spareline.StreamShard) -> tuple[Tensor, ...]:
    return torch.arange(shard.index, 96_000, shard.count).split(ROWS)


def count(commit: spareline.Commit) -> None:
    totals["batches"] += commit.groups
    totals["samples"] += commit.samples
    totals["indices"] += int(commit.stats["indices"])


run = spareline.Run(model, optimizer, state={"totals": totals}, clip_norm=5.0, on_step=count)


def train_step(batch: list[Tensor]) -> None:
    loss, indices = 0.0, torch.cat(batch)
    if args.fatal is not None and args.fatal in indices:
        raise KeyError("this sample is cursed")
    for micro in batch:
        rows = points[micro].where((micro != (args.bad or -1))[:, None], torch.nan).to(args.device)
        part = (model(rows[:, :7]).sum(1) - rows[:, 0] * rows[:, 7]).square().sum()
        if not args.fsdp and micro[0] % 23 == 0:
            part = part + (model.rarely_used - rows[0, 0]).square()
        part.backward()
        loss += part.item()
    time.sleep(0.3 if (args.out / "slowly").exists() else 0.03)
    stats = {"indices": indices.square().sum()}
    commit = run.step(loss, divide_by=args.divide_by or len(indices), stats=stats)
    if commit and run.is_main:
        figures = [commit.step, commit.loss, commit.samples, int(commit.stats["indices"])]
        with open(args.out / "commits.jsonl", "a") as file:
            print(json.dumps(figures), file=file)


sources = {
    "loader": lambda: DataLoader(range(SAMPLES), 3 * ROWS, shuffle=True, collate_fn=split),
    "function": lambda: load,
    "stream": lambda: spareline.Stream(read, microbatches=RAMP),
}
if args.fatal is None:
    run.train(train_step, sources[args.source](), steps=args.steps)
else:
    for batch in run.batches(sources[args.source](), steps=args.steps):
        train_step(batch)
if run.is_main:
    (args.out / "totals.json").write_text(json.dumps(totals | {"steps": run.current_step}))
