"""Of ranks that split one batch's tokens without FSDP2, only the first counts in `stats` and totals.

Promise: D81. `stats` are summed over the ranks, and only ranks with the same tokens count once. D83.
Trigger: plain use. Context parallelism over two ranks, with `data_parallel=(0, 1)` as
    docs/PARALLELISM.md says. Each takes half of the sequence, and they average their gradients.
Expected: 128 tokens in a step, and 256 in the evaluation.
Got: half of each. The evaluation lacks the second half of every sequence. The status is 0.
Control: FSDP2 averages the gradients.
"""

from step_lab import Lab, verdict

SOURCE = """
import os, torch, spareline, torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from step_lab import note

spareline.init_process_group()
torch.manual_seed(0)
mesh, model = init_device_mesh("cpu", (2,), mesh_dim_names=("cp",)), torch.nn.Linear(8, 8)
if has_fsdp := os.environ["CONTROL"]:
    fully_shard(model, mesh=mesh)
run = spareline.Run(model, torch.optim.AdamW(model.parameters()), data_parallel=(0, 1))
validation_batches = list(torch.randn(4, 4, 16, 8))

def losses_of(batch):
    x = batch.chunk(2, dim=1)[mesh.get_local_rank()]
    return (model(x) - x.sin()).square().mean(2).flatten()

def validate(index, count):
    losses = torch.cat([losses_of(it) for it in validation_batches[index::count]])
    return {"loss": losses.sum(), "tokens": len(losses)}

def train_step(batch):
    (losses := losses_of(batch)).sum().backward()
    with run.scaling_gradients():
        for p in [] if has_fsdp else model.parameters():
            dist.all_reduce(p.grad)
            p.grad /= 2
    commit = run.step(losses.sum(), divide_by=len(losses), stats={"tokens": len(losses)})
    if commit and commit.evaluation and run.is_main:
        note(commit)

run.evaluate(validate, every=5)
run.train(train_step, lambda _: torch.randn(4, 16, 8), steps=5)
"""

with Lab(SOURCE) as lab:
    lab.must_finish(lab.run("--hosts-per-group", 2))
    got = [lab.notes()[0][it]["tokens"] for it in ("stats", "evaluation")]
    verdict(
        got != [128, 256] and f"the step and the evaluation count {got} tokens, and had [128, 256]"
    )
