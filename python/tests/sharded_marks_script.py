"""FSDP2 accumulates on a stream of its own. A bit flips in step 4, and step 6 is shorter."""

import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import spareline

COUNTS = [3, 3, 3, 3, 3, 2, 1, 3]


def main(out: Path, device: str) -> None:
    spareline.init_process_group("gloo" if device == "cpu" else "nccl")
    if device == "cuda":
        torch.cuda.set_device(dist.get_rank())
    torch.manual_seed(0)
    model = nn.Sequential(*(nn.Linear(8, 8, device=device) for _ in range(3)))
    mesh = init_device_mesh(device, (dist.get_world_size(),))
    # The last layer's bias gets its gradient on the loop's stream.
    for module in (*model[:2], model):
        fully_shard(module, mesh=mesh, ignored_params={model[2].bias})
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1, foreach=False))
    for inputs in run.batches(lambda _: torch.ones(2, 8), steps=len(COUNTS)):
        for _ in range(COUNTS[run.current_step - 1]):
            model(inputs.to(device)).square().mean().backward()
        if dist.get_rank() == 1 and not run.is_warmup_pass:
            with (out / "passes").open("a") as file:
                print(run.current_step, file=file)
            if (out / "passes").read_text().split() == ["1", "2", "3", "4"]:
                gradient = torch.Tensor.grad.__get__(model[0].weight)
                gradient.to_local().data.view(torch.int32)[0, 0] ^= 1
        run.step()


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
