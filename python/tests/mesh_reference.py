"""One group of plain PyTorch processes that follows a step log, without any fault.

Spareline only names the samples and the seeds. Run it with torchrun:

    torchrun --nproc-per-node 4 mesh_reference.py DIR OUT GROUPS LAYOUT OPTIMIZER DEVICE
"""

import json
import os
import sys
from collections import Counter
from functools import reduce
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.data import default_collate

from spareline import BatchId

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from layouts import CONTEXT, build_optimizers, parallelize
from model import Text

BATCH_SIZE, CLIP_NORM = 4, 1.0

run_dir, output, groups, layout, optimizer_kind, device = sys.argv[1:]
torch.use_deterministic_algorithms(True)
if device == "cuda":
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
dist.init_process_group("nccl" if device == "cuda" else "gloo")
torch.manual_seed(0)
part = parallelize(layout, device)
optimizers = build_optimizers(part.model, optimizer_kind, lr=5e-3)
parameters, dataset = dict(part.model.named_parameters()), Text(CONTEXT)
sharing_a_batch = 1 if layout in ("fsdp", "fsdp+ep") else 2
data_rank, data_ranks = (n // sharing_a_batch for n in (dist.get_rank(), dist.get_world_size()))


def gradients_of(group: int, batch: int) -> list[torch.Tensor]:
    batch_id = BatchId(group, batch, data_rank, int(groups), data_ranks, 0)
    samples = default_collate([dataset[i] for i in batch_id.indices(BATCH_SIZE, len(dataset))])
    part.model.zero_grad()
    torch.manual_seed(batch_id.seed)
    part.forward_backward(*(each.to(device) for each in samples))
    return [parameter.grad for parameter in parameters.values()]


def of_whole_model(ours: dict) -> dict:
    stages = [None] * dist.get_world_size()
    dist.all_gather_object(stages, ours)
    return {name: value for stage in stages for name, value in stage.items()}


gradients_of(0, 0)  # A pipeline draws random numbers while it infers its shapes.
earlier = Counter()
for line in Path(run_dir, "steps.jsonl").read_text().splitlines():
    listed = json.loads(line)["groups"]
    batches = json.loads(line).get("batches") or [earlier[group] for group in listed]
    parts = zip(*map(gradients_of, listed, batches), strict=True)
    earlier.update(listed)
    for parameter, gradients in zip(parameters.values(), parts, strict=True):
        parameter.grad = total = reduce(torch.add, gradients)
        # Given a number, CUDA would multiply by its inverse.
        total.to_local().div_(torch.full((), len(listed), device=device))
    squares = {k: p.grad.full_tensor().double().square().sum().cpu() for k, p in parameters.items()}
    norm = sum(of_whole_model(squares).values()).sqrt().float()
    for parameter in parameters.values():
        parameter.grad.mul_(float((CLIP_NORM / (norm + 1e-6)).clamp(max=1.0)))
    for optimizer in optimizers:
        optimizer.step()

weights = of_whole_model({name: p.detach().full_tensor().cpu() for name, p in parameters.items()})
if dist.get_rank() == 0:
    torch.save(weights, output)
dist.barrier()
dist.destroy_process_group()
