"""In a pipeline, the zeros of the first stage hide the last stage's results of run.evaluate.

Promise: D83. `run.evaluate` counts each share once, and every group gets the totals.
Trigger: plain use. Two pipeline stages, and the `validate` of docs/PYTORCH.md, which returns
    `{"loss": sum(losses), "batches": len(losses)}`, here with a count of right answers too.
    On the first stage `losses` is empty.
Expected: the sums over the last stages, as the all-reduce that it replaces gives: 8 batches.
Got: "batches" and "right" are 0, beside the right "loss". The status is 0.
Control: the first stage returns {}.
"""

from step_lab import Lab, verdict

SOURCE = """
import os, torch, spareline, torch.distributed as dist, torch.nn.functional as F
from torch import nn
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe
from step_lab import note

spareline.init_process_group()
rank = dist.get_rank()
torch.manual_seed(0)
part = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 2))[rank : rank + 1]
stage = PipelineStage(part, rank, 2, torch.device("cpu"))
schedule = ScheduleGPipe(stage, 2, loss_fn=F.cross_entropy)

def load(_):
    x = torch.randn(8, 8)
    return x, (x[:, 0] > 0).long()

validation_batches = [load(None) for _ in range(4)]

def validate(index, count):
    losses, right = [], 0
    for x, y in validation_batches[index::count]:
        if rank == 0:
            schedule.eval(x)
        else:
            right += int((schedule.eval(target=y, losses=(own := [])).argmax(1) == y).sum())
            losses += own
    result = {"loss": sum(losses), "batches": len(losses), "right": right}
    note(share=result)
    return {} if rank == 0 and os.environ["CONTROL"] else result

def train_step(batch):
    losses = []
    schedule.step(batch[0]) if rank == 0 else schedule.step(target=batch[1], losses=losses)
    commit = run.step(torch.stack(losses).mean() if losses else None)
    if commit and run.is_main and commit.evaluation:
        note(commit)

run = spareline.Run(part, torch.optim.AdamW(part.parameters(), 1e-2))
run.evaluate(validate, every=10)
run.train(train_step, load, steps=12)
"""

with Lab(SOURCE) as lab:
    lab.must_finish(lab.run("--hosts-per-group", 2))
    shares = {repr(it["share"]): it["share"] for it in lab.notes() if "share" in it}.values()
    (got,) = (it["evaluation"] for it in lab.notes() if "step" in it)
    wanted = {name: sum(it[name] for it in shares) for name in got}
    verdict(
        got["batches"] != 8 and f"commit.evaluation is {got}, but the shares add up to {wanted}"
    )
