"""The training script that the tests run on real processes."""

import argparse
import atexit
import json
import os
import time
from contextlib import suppress
from functools import cache
from pathlib import Path

import torch
from torch.utils.data import DataLoader

import spareline
import workload
from held import note_what_is_held
from spareline.gradients import bucketing, transfer
from spareline.training.trainer import Trainer

parser = argparse.ArgumentParser()
parser.add_argument("out", type=Path)
parser.add_argument("--steps", type=int)
parser.add_argument("--fsdp", action="store_true")
parser.add_argument("--catch", action="store_true", help="use run.train, not a for loop")
parser.add_argument("--device", default="cpu")
parser.add_argument("--own-gpu", action="store_true", help="so that the groups use NCCL")
parser.add_argument("--synchronize", action="store_true", help="after each backward pass")
parser.add_argument("--note-held", action="store_true", help="on the fake GPU")
parser.add_argument("--transfers", action="store_true", help="also over Gloo")
parser.add_argument("--workers", type=int, default=0)
parser.add_argument("--noisy", action="store_true", help="like a nondeterministic kernel")
parser.add_argument("--edited", action="store_true", help="with another forward pass")
parser.add_argument("--crash-at", type=int, help="the batch that no host gets past")
parser.add_argument("--bad-every", type=int, help="one in this many batches gives NaNs")
parser.add_argument("--odd-host", help="the host whose model differs")
parser.add_argument("--lr", type=float, default=0.01)
parser.add_argument("--clip-norm", type=float, default=workload.CLIP_NORM)
args = parser.parse_args()
name = os.environ.get("SPARELINE_NAME", "far")
# So that even this model's gradient is cut into several buckets.
bucketing._BUCKETS_WANTED, bucketing._BUCKET_FLOATS_MIN = 8, 64
if args.transfers:
    transfer.TRANSFER_BACKENDS.add("gloo")

if args.own_gpu:
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
model = workload.build_model(args.fsdp).to(args.device)
if name == args.odd_host:
    model.unused.data[0] = 2
if args.fsdp:
    import torch.distributed as dist
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    spareline.init_process_group("gloo")
    mesh = init_device_mesh(args.device, (dist.get_world_size(),))
    fully_shard(model.first, mesh=mesh)
    fully_shard(model, mesh=mesh)
optimizer, scheduler = workload.build_optimizer(model, args.lr)
loader = DataLoader(workload.Points(), workload.BATCH_SIZE, shuffle=True, num_workers=args.workers)
counters = {"batches": 0}


def count(commit: spareline.Commit) -> None:
    counters["batches"] += commit.groups
    if commit.step == args.steps and strikes("bad_last_update"):
        workload.flip(model.wide.to_local() if args.fsdp else model.wide)


def strikes(fault: str) -> bool:
    """Once for each time that a test asks."""
    order = args.out / f"{name}.{fault}"
    if is_due := order.exists():
        order.unlink()
    return is_due


def hang_while_asked(order: str) -> None:
    while (args.out / f"{name}.{order}").exists():
        time.sleep(0.05)


run = spareline.Run(
    model,
    optimizer,
    state={"scheduler": scheduler, "counters": counters},
    clip_norm=args.clip_norm,
    on_step=count,
)
seen = open(args.out / f"{name}.seen.jsonl", "a", buffering=1)  # noqa: SIM115


def apply_after_a_flip(trainer: Trainer, task, apply=Trainer._apply):
    if task.is_participant and strikes("flip_after_vote"):
        model.wide.data.view(torch.int32)[-1, -1] ^= 1 << 22
    return apply(trainer, task)


Trainer._apply = apply_after_a_flip


@cache
def fill_cache() -> None:
    """In a long run, PyTorch's cache comes to hold all the memory that it can get."""
    blocks = []
    with suppress(torch.OutOfMemoryError):
        while True:
            blocks.append(torch.empty(2 << 20, dtype=torch.uint8, device="cuda"))


def evaluate_other_weights() -> None:
    """As an EMA's `store`, `copy_to` and `restore` do. It lasts until the test removes its file."""
    with run.evaluating():
        kept = model.wide.detach().clone()
        model.wide.data.add_(1)
        (args.out / f"{name}.swapped").touch()
        hang_while_asked("swapped")
        model.wide.data.copy_(kept)


def train_step(batch: list[torch.Tensor]) -> None:
    indices, points, labels = batch
    part = run.batch_id
    if not run.is_warmup_pass:
        print(json.dumps([part.group, part.batch, part.rank, indices.tolist()]), file=seen)
    if part.batch == args.crash_at:
        raise ZeroDivisionError("this batch is cursed")
    hang_while_asked("hang")
    if strikes("ruin"):
        atexit.register(hang_while_asked, "linger")
        raise RuntimeError("CUDA error: an illegal memory access was encountered")
    if args.noisy:
        points += int.from_bytes(os.urandom(2)) * 1e-7
    if args.bad_every and (part.batch * part.groups + part.group + 1) % args.bad_every == 0:
        points *= 1 if run.is_warmup_pass else torch.nan
    if args.edited:
        points *= 2
    if args.own_gpu and not run.is_warmup_pass:
        fill_cache()
    loss = workload.backward(model, points, labels)
    if args.synchronize:
        torch.cuda.synchronize()
    if strikes("flip"):
        workload.flip(optimizer.state[model.wide]["exp_avg"])
    if not run.is_warmup_pass and strikes("flip_unread_moment"):
        assert not run._trainer.state.moments.are_exposed
        workload.flip(run._trainer.state.tensors["optimizer.wide.exp_avg"])
    # A warm-up pass may come at any step, and its gradient is thrown away.
    if not run.is_warmup_pass and strikes("nan"):
        model.wide.grad.data[-1, -1] = float("nan")
    time.sleep(0.03)
    if (commit := run.step(loss)) and strikes("stop"):
        (args.out / "stopped").write_text(str(commit.step))
        run.stop()
    if commit and strikes("swap"):
        evaluate_other_weights()
    if commit and args.note_held:
        note_what_is_held(args.out)


if args.catch:
    run.train(train_step, loader, steps=args.steps)
else:
    for batch in run.batches(loader, steps=args.steps):
        train_step(batch)


def gather(tensor: torch.Tensor) -> torch.Tensor:
    if not hasattr(tensor, "full_tensor"):
        return tensor.cpu()
    if tensor.is_cpu:
        return tensor.full_tensor()
    # For `full_tensor`, Gloo would read the GPU's memory directly, and not wait for its stream.
    shards = [None] * dist.get_world_size()
    dist.all_gather_object(shards, tensor.to_local().cpu())
    return torch.cat(shards)


weights = {key: gather(tensor) for key, tensor in model.state_dict().items()}
if not args.fsdp or dist.get_rank() == 0:
    torch.save(
        {"weights": weights, "counters": counters, "is_main": run.is_main},
        args.out / f"{name}.final.pt",
    )
