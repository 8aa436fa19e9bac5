"""FSDP2 with the precisions and optimizers of large runs: precisions_script.py OUT [plain]"""

import os
import sys
from pathlib import Path
from signal import SIGKILL, SIGSTOP, raise_signal

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torchao import float8
from torchao.optim import AdamW8bit

import spareline

GROUPS, STEPS, WIDTH = 2, int(os.environ["STEPS"]), 128
out, is_plain = Path(sys.argv[1]), "plain" in sys.argv


class Factored(torch.optim.Optimizer):
    """Like sharded Shampoo, it has a factor for this rank's rows, which it also keeps in a list."""

    def __init__(self, weight: nn.Parameter) -> None:
        super().__init__([weight], {})
        self.factors = [torch.eye(len(weight.to_local()), device="cuda")]
        self.state[weight]["blocks"] = {"factors": tuple(self.factors)}

    @torch.no_grad()
    def step(self) -> None:
        (weight,), (factor,) = self.param_groups[0]["params"], self.factors
        gradient = weight.grad.to_local()
        factor.addmm_(gradient, gradient.T, alpha=100)
        weight.to_local().sub_(factor @ gradient, alpha=0.1)


torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
(dist if is_plain else spareline).init_process_group("nccl")
torch.manual_seed(0)
model = nn.Sequential(*(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(3))).cuda()
config = float8.Float8LinearConfig(emulate=True, enable_fsdp_float8_all_gather=True)
fully_shard(
    float8.convert_to_float8_training(model, config=config), mesh=init_device_mesh("cuda", (2,))
)
first, second, third = model.parameters()
optimizers = [torch.optim.AdamW([first]), AdamW8bit([second]), Factored(third)]
halves = nn.Linear(8, 1, bias=False).to("cuda", torch.bfloat16)
halves.weight.grad_dtype = torch.float32
optimizers.append(torch.optim.SGD(halves.parameters(), lr=0.01, momentum=0.9, foreach=False))
both = nn.ModuleList([model, halves])
average = {"first": first.detach() * 1}


def update_average(_: object = None) -> None:
    average["first"].lerp_(first.detach(), 0.25)
    average["late"] = average.get("late", 0) * 0.5 + third.detach()


def backward(step: int, group: int) -> torch.Tensor:
    inputs = batch(step, group).cuda()
    loss = (model(inputs) - inputs).square().mean() + (
        halves.weight.float() + step / (group + 3)
    ).sin().sum()
    loss.backward()
    return loss


def batch(step: int, group: int) -> torch.Tensor:
    seed = (step * GROUPS + group) * 2 + dist.get_rank()
    return torch.randn(16, WIDTH, generator=torch.Generator().manual_seed(seed))


def train_step(group: torch.Tensor) -> None:
    for signal in SIGKILL, SIGSTOP:
        order = out / f"{signal.name}-{run.current_step}-{run.group}-{dist.get_rank()}"
        if not run.is_warmup_pass and order.exists():
            order.unlink()
            raise_signal(signal)
    if run.step(backward(run.current_step, int(group))):
        float8.precompute_float8_dynamic_scale_for_fsdp(model)


if is_plain:
    for step in range(1, STEPS + 1):
        for group in range(GROUPS):
            backward(step, group)
        for weight, optimizer in zip(both.parameters(), optimizers, strict=True):
            weight.grad /= GROUPS
            optimizer.step()
        both.zero_grad()
        update_average()
        float8.precompute_float8_dynamic_scale_for_fsdp(model)
else:
    run = spareline.Run(both, optimizers, state={"average": average}, on_step=update_average)
    run.train(train_step, lambda it: torch.tensor(it.group), steps=STEPS)
assert type(optimizers[1].state[second]["exp_avg"].to_local()).__name__ == "OptimState8bit"
named = [*model.named_parameters(), *average.items()]
final = {name: (tensor.detach() * 1).to_local().cpu() for name, tensor in named}
final |= {"halves": halves.weight.detach().cpu()}
final |= {"momentum": optimizers[3].state[halves.weight]["momentum_buffer"].cpu()}
torch.save(final, out / f"{'plain' if is_plain else run.group}-{dist.get_rank()}.pt")
if is_plain:
    dist.destroy_process_group()
