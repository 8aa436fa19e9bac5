"""Two ranks with one batch: stages that tie a weight under two names, or halves of the tokens."""

import json
import sys
from collections import OrderedDict
from pathlib import Path

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe
from torch.nn.functional import cross_entropy

import spareline

DATA = torch.randint(32, (16, 2), generator=torch.Generator().manual_seed(0))


def build() -> nn.Sequential:
    torch.manual_seed(0)
    layers = OrderedDict(embed=nn.Embedding(32, 8), a=nn.Linear(8, 8), b=nn.Linear(8, 8))
    model = nn.Sequential(layers | {"head": nn.Linear(8, 32, bias=False)})
    model.head.weight = model.embed.weight
    return model


def main(out: Path, layout: str) -> None:
    spareline.init_process_group("gloo")
    rank, model = dist.get_rank(), build()
    if layout == "stages":
        model = model[2 * rank : 2 * rank + 2]
        stage = PipelineStage(model, rank, 2, torch.device("cpu"))
        schedule = ScheduleGPipe(stage, 2, cross_entropy)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0), clip_norm=0.1)

    def losses_of(batch: Tensor) -> list[Tensor]:
        """One for each half that this rank sees."""
        if layout != "stages":
            inputs, targets = batch.chunk(2)[rank].T
            return [cross_entropy(model(inputs), targets)]
        losses, call = [], schedule.step if model.training else schedule.eval
        call(target=batch[:, 1], losses=losses) if rank else call(batch[:, 0])
        return losses

    def sums(losses: list[Tensor]) -> dict[str, float]:
        return {"loss": sum((it.item() / 2 for it in losses), 0.0), "tokens": 8 * len(losses)}

    def train_step(batch: Tensor) -> None:
        losses = losses_of(batch)
        if layout == "stages":
            dist.all_reduce(model[rank].weight.grad)
        else:
            (losses[0] / 2).backward()
            for parameter in model.parameters():
                dist.all_reduce(parameter.grad)
        commit = run.step(torch.stack(losses).mean() if losses else None, stats=sums(losses))
        if commit and run.is_main:
            out.write_text(json.dumps([commit.grad_norm, commit.stats, commit.evaluation]))

    def evaluate(*_: int) -> dict[str, float]:
        numbers = torch.tensor(list((own := sums(losses_of(DATA))).values()))
        if layout == "halves that reduce":
            dist.all_reduce(numbers)
        return dict(zip(own, numbers.tolist(), strict=True))

    run.evaluate(evaluate, every=1)
    run.train(train_step, lambda _: DATA, steps=1)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
