"""If a rank dies in an evaluation, `on_step` of its healthy mate gets FSDP2's stale gathered weights.

Promise: D51. The healthy ranks of a broken group keep their process and state. D75, D95.
Trigger: one ordinary fault. FSDP2, an EMA of DTensors in `on_step`, and a forward pass in
    `run.evaluating()` on the main group. Rank 1 is killed in that block.
Expected: rank 0 goes on applying steps, and keeps its process.
Got: `model.parameters()` still gives the gathered copies of the evaluation. `on_step` raises, and
    the healthy rank exits with status 1.
Control: the same kill, but the block calls `model.reshard()`.
"""

from step_lab import Lab, verdict

SOURCE = """
import os, time, torch, spareline, torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from step_lab import note, pace

spareline.init_process_group()
torch.manual_seed(0)
model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 8))
fully_shard(model, mesh=init_device_mesh("cpu", (2,)))
ema = {name: p.detach().clone() for name, p in model.named_parameters()}

@torch.no_grad()
def on_step(commit):
    for name, p in model.named_parameters():
        ema[name].lerp_(p, 0.1)

run = spareline.Run(model, torch.optim.AdamW(model.parameters()), state={"ema": ema}, on_step=on_step)

def train_step(x):
    pace()
    (loss := (model(x) - x.sin()).square().mean()).backward()
    commit = run.step(loss)
    if commit and commit.step == 10 and run.is_main_group:
        with run.evaluating(), torch.no_grad():
            model(x)
            if os.environ["CONTROL"]:
                model.reshard()
            note(rank=dist.get_rank())
            time.sleep(1)  # It writes its report.

run.train(train_step, lambda _: torch.randn(8, 8), steps=80)
"""

with Lab(SOURCE, LAB_PACE=0.1) as lab:
    lab.start("--hosts-per-group", 2)
    mate, victim = (lab.until(lambda it: it["rank"] == rank) for rank in (0, 1))
    if not (mate and victim):
        lab.no_setup("step 10 has no evaluation")
    lab.kill(victim["pid"])
    lab.must_finish(lab.wait())
    errors = [
        it.strip()[:110] for it in lab.lines if "RuntimeError" in it or "exit status: 1" in it
    ]
    verdict(errors and f"one kill has also ended a healthy rank: {errors[0]}")
