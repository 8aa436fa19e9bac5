"""Two ranks whose gradients change after the backward pass. Mistakes begin in the last step."""

import sys
from collections import OrderedDict

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed import pipelining

import spareline

STEPS, LAYERS, MICROBATCHES = 3, 4, 4
INPUTS = torch.linspace(-1, 1, 64).view(8, 8)
TARGETS = INPUTS.flip(1)


def build() -> nn.Sequential:
    torch.manual_seed(0)
    return nn.Sequential(*(nn.Linear(8, 8) for _ in range(LAYERS)))


def train_plainly() -> dict[str, torch.Tensor]:
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for _ in range(STEPS):
        optimizer.zero_grad()
        nn.functional.mse_loss(model(INPUTS), TARGETS).backward()
        optimizer.step()
    return dict(model.state_dict())


def as_a_pipeline(whole: nn.Sequential, case: str):
    """Both schedules divide the gradients by the number of microbatches, as they do by default."""
    rank, device, loss = dist.get_rank(), torch.device("cpu"), nn.functional.mse_loss
    if case == "zero-bubble":  # It also adds up the weights' gradients by itself.
        model = nn.ModuleDict({str(it): whole[it] for it in range(rank, LAYERS, 2)})
        stages = [pipelining.PipelineStage(it, int(k), LAYERS, device) for k, it in model.items()]
        schedule = pipelining.ScheduleInterleavedZeroBubble(stages, MICROBATCHES, loss_fn=loss)
    else:
        model = nn.Sequential(OrderedDict(list(whole.named_children())[2 * rank : 2 * rank + 2]))
        stage = pipelining.PipelineStage(model, rank, 2, device)
        schedule = pipelining.ScheduleGPipe(stage, MICROBATCHES, loss_fn=loss)
    return model, lambda inputs: schedule.step(*[inputs][rank:], target=TARGETS if rank else None)


def main(case: str) -> None:
    spareline.init_process_group("gloo")
    model = build()

    def backward(inputs: torch.Tensor) -> None:
        """Each rank takes half of the batch, as under sequence parallelism."""
        half = slice(dist.get_rank(), None, 2)
        (nn.functional.mse_loss(model(inputs[half]), TARGETS[half]) / 2).backward()

    if is_pipeline := case.startswith(("gpipe", "zero-bubble")):
        model, backward = as_a_pipeline(model, case)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    for inputs in run.batches(lambda _: INPUTS, steps=STEPS):
        backward(inputs)
        gradients, is_last = [it.grad for it in model.parameters()], run.current_step == STEPS
        if is_last and case.startswith("clip"):
            gradients[0].data.clamp_(-1e-6, 1e-6)
        if not is_pipeline:
            operation = dist.ReduceOp.MAX if is_last and case == "max" else dist.ReduceOp.SUM
            works = [dist.all_reduce(it, operation, async_op="async" in case) for it in gradients]
            for work in filter(None, works):
                work.wait()
        if is_last and case.endswith("clip"):
            gradients[0].data.clamp_(-1e-6, 1e-6)
        run.step()


if __name__ == "__main__":
    main(sys.argv[1])
