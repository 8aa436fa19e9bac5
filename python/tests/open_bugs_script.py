"""Every gradient is 1 and so is the rate, until the trouble that a test names."""

import os
import sys
import time
from array import array
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import spareline
from spareline.gradients.lane import Lane

out, trouble, steps = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
is_sharded = trouble == "local-rank" or trouble.endswith("on-one-rank")
note, killed = out / f"{os.getpid()}.note", out / "killed"


class Model(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(64))
        self.unsharded = torch.nn.Parameter(torch.zeros(1), requires_grad=False)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return self.weight.sum() * inputs.mean()


def flipping(collective, argument: int, bit: int):
    def flip(lane, *arguments):
        if run.current_step == 5 and run.group == 1 and not note.exists():
            note.touch()
            arguments[argument].view(torch.int32).view(-1)[0] ^= 1 << bit
        return collective(lane, *arguments)

    return flip


if is_sharded:
    spareline.init_process_group("gloo")
model = Model()
if is_sharded:
    fully_shard(model, ignored_params={model.unsharded})
if trouble == "flip":
    Lane.all_to_all = flipping(Lane.all_to_all, 1, 27)
if trouble == "flip-low":
    # The lowest bit that is beyond the rounding of two groups' 64 ones.
    Lane.all_reduce = flipping(Lane.all_reduce, 0, 11)
# Each pass from step 5 on takes the next of these.
factors = array("d", range(1, 99))
if trouble == "late-slow":
    factors = array("d", [1 + n / 64 for n in range(99)])
if trouble.startswith("late-wobble"):
    # Any two that differ do so by over 1%, or by more than the default for noisy kernels.
    parts = 10 if "wide" in trouble else 64
    factors = array("d", [1 + n * n % 11 / parts for n in range(99)])
# These stand for kernels that are not deterministic.
rounding = array("d", [1 + n % 2 / 1024 for n in range(99)])
run = spareline.Run(model, torch.optim.SGD([model.weight], lr=1.0))


def wait_for(name: str) -> None:
    (out / f"awaits-{name}").touch()
    while not (out / name).exists():
        time.sleep(0.05)


def step(inputs: torch.Tensor) -> None:
    is_due = (run.current_step, run.group) == (8, 0) and (not is_sharded or dist.get_rank() == 1)
    if (
        is_due
        and (trouble.startswith(("late", "local")) or trouble == "file")
        and not killed.exists()
    ):
        killed.touch()
        os.kill(os.getpid(), 9)
    mark = out / f"killed-{run.group}"
    if trouble == "file-everywhere" and run.current_step == 8 and not mark.exists():
        mark.touch()
        os.kill(os.getpid(), 9)
    if trouble.startswith("file") and note.exists():
        inputs = inputs / 2
    if trouble.startswith("late") and run.current_step > 4:
        inputs = inputs * factors.pop(0)
    if trouble.endswith("noisy") and run.is_warmup_pass:
        inputs = inputs * rounding.pop(0)
    if trouble == "local-rank":
        # The two ranks' mean is 1.
        inputs = inputs * (0.5 + int(os.environ["_".join(["LOCAL", "RANK"])]) % 2)
    if is_edited := trouble.startswith(("clip", "halve", "damage")) and run.current_step > 4:
        # The two groups' mean is 1, which the clipping would leave alone.
        inputs = inputs * [2, 0][run.batch_id.group]
    loss = model(inputs)
    loss.backward()
    if is_edited and trouble == "clip":
        torch.nn.utils.clip_grad_value_([model.weight], 1)
    if is_edited and is_sharded and dist.get_rank() == 1:
        shard = model.weight.grad.to_local().data
        if trouble.startswith("clip"):
            shard.clamp_(-1, 1)
        elif trouble.startswith("halve"):
            with run.scaling_gradients():
                shard.div_(2)
        elif run.group == 0 and not (out / "damaged").exists():
            (out / "damaged").touch()
            shard.div_(2)
    is_due = is_edited and "nan" in trouble and run.group == 0 and dist.get_rank() == 0
    if is_due and not (out / "struck").exists():
        (out / "struck").touch()
        model.weight.grad.to_local().data.fill_(torch.nan)
    time.sleep(0.05)
    if trouble == "evaluation" and run.current_step == 3 and not run.is_warmup_pass:
        wait_for("stopped")
    commit = run.step(loss)
    if commit and commit.step == 3 and trouble == "evaluation":
        with run.evaluating(600):
            wait_for("saved")
    if commit and commit.step == 4 and trouble.startswith("file"):
        note.touch()
    if commit and commit.step == 7 and trouble.startswith("file-stop"):
        run.stop()


run.train(step, lambda _: torch.ones(4096), steps=steps or None)
(out / "last-step").write_text(str(run.current_step))
