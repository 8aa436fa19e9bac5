"""Each rank takes its half of a batch by `RANK`, which it reads before or after it has a rank."""

import os
import sys

is_early = sys.argv[2] == "early"
early_rank = int(os.environ["RANK"]) if is_early else None

import torch  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402

import spareline  # noqa: E402

spareline.init_process_group("gloo")
rank = int(os.environ["RANK"]) if early_rank is None else early_rank
if sys.argv[2] == "broken" and rank == 1:
    raise KeyError("my bug on rank 1")
torch.manual_seed(0)
model = fully_shard(torch.nn.Linear(4, 2), mesh=init_device_mesh("cpu", (2,)))
data = torch.randn(64, 8, 4)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
marker = os.path.join(sys.argv[1], "killed")


def step(both: torch.Tensor) -> None:
    if (run.current_step, run.group, rank) == (10, 0, 1) and not os.path.exists(marker):
        open(marker, "w").close()
        os.kill(os.getpid(), 9)
    loss = (model(both.chunk(2)[rank]) - 1).square().mean()
    loss.backward()
    run.step(loss)


run.train(step, lambda it: data[it.batch * it.groups + it.group], steps=20)
weight = model.weight.full_tensor()
if run.is_main:
    torch.save(weight, os.path.join(sys.argv[1], "weight.pt"))
