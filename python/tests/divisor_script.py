"""Two ranks with a summed loss, whose gradients are averaged or added up, by FSDP2 or by hand."""

import sys

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import spareline

DATA = torch.randn(12, 8, generator=torch.Generator().manual_seed(0))


def build() -> torch.nn.Module:
    torch.manual_seed(0)
    return torch.nn.Linear(8, 8)


def loss_and_tokens(model: torch.nn.Module, x: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    return (model(x).square() * (x > 0)).sum(), (x > 0).sum()


def main(by: str, factor: int) -> None:
    spareline.init_process_group("gloo")
    model = build()
    if by == "fsdp":
        fully_shard(model).set_force_sum_reduction_for_comms(True)
        model.set_gradient_divide_factor(factor)
    for parameter in model.parameters() if by == "hook" else []:
        parameter.register_post_accumulate_grad_hook(
            lambda it: dist.all_reduce(it.grad.div_(factor))
        )
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    run = spareline.Run(model, optimizer, data_parallel=dist.group.WORLD)

    def train_step(batch: torch.Tensor) -> None:
        loss, tokens = loss_and_tokens(model, batch)
        loss.backward()
        for parameter in model.parameters() if by == "hand" else []:
            dist.all_reduce(parameter.grad)
            with run.scaling_gradients():
                parameter.grad /= factor
        run.step(loss, divide_by=tokens)

    run.train(train_step, lambda it: DATA[it.indices(6, len(DATA), shuffle=False)], steps=1)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
