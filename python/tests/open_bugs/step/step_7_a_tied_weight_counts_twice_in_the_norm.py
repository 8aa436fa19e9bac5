"""A weight that two pipeline stages tie under its two names counts twice in `clip_norm`.

Promise: D82. `clip_norm` uses the whole model's norm, with each replicated element counted once.
Trigger: plain use. `head.weight = embed.weight`. Each layer has its name in the whole model, and
    the stages all-reduce that gradient, both as docs/PARALLELISM.md says.
Expected: the norm of plain PyTorch in one process, or a refusal.
Got: a larger norm, so every clipped step is too small. The status is 0.
Control: the weights are not tied.
"""

from step_lab import Lab, verdict

SOURCE = """
import copy, os, torch, spareline, torch.distributed as dist, torch.nn.functional as F
from collections import OrderedDict
from torch import nn
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe
from step_lab import note

spareline.init_process_group()
rank, is_tied = dist.get_rank(), not os.environ["CONTROL"]
torch.manual_seed(0)
whole = nn.Sequential(OrderedDict(embed=nn.Embedding(32, 8), first=nn.Linear(8, 8),
                                  second=nn.Linear(8, 8), head=nn.Linear(8, 32, bias=False)))
nn.init.normal_(whole.embed.weight, std=0.02)
if is_tied:
    whole.head.weight = whole.embed.weight
part, data = copy.deepcopy(whole)[2 * rank : 2 * rank + 2], torch.randint(32, (160, 2))

(loss := F.cross_entropy(whole(data[:16, 0]), data[:16, 1])).backward()  # Both batches of step 1.
wanted = loss.item(), float(nn.utils.clip_grad_norm_(whole.parameters(), 0.1))

schedule = ScheduleGPipe(PipelineStage(part, rank, 2, torch.device("cpu")), 2, F.cross_entropy)
run = spareline.Run(part, torch.optim.SGD(part.parameters(), 0.1), clip_norm=0.1)

def train_step(batch):
    losses = []
    schedule.step(batch[:, 0]) if rank == 0 else schedule.step(target=batch[:, 1], losses=losses)
    if is_tied:
        dist.all_reduce((part.head if rank else part.embed).weight.grad)
    if (commit := run.step(torch.stack(losses).mean() if losses else None)) and run.is_main:
        note(commit, wanted=wanted)

run.train(train_step, lambda it: data[it.indices(8, len(data), shuffle=False)], steps=3)
"""

with Lab(SOURCE) as lab:
    lab.must_finish(lab.run("--hosts-per-group", 2))
    first = lab.notes()[0]
    (loss, norm), got = first["wanted"], first["grad_norm"]
    print(f"step 1: loss {first['loss']:.6f} (plain {loss:.6f}), norm {got:.6f} (plain {norm:.6f})")
    if abs(first["loss"] - loss) > 1e-5:
        lab.no_setup("the oracle has other batches")
    verdict(
        abs(got / norm - 1) > 1e-4 and f"the run clips by {got / norm:.3f} times the model's norm"
    )
