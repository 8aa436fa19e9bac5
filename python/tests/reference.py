"""One plain PyTorch process that follows a step log. Spareline only names the samples and seeds."""

import random
from collections import Counter
from collections.abc import Container
from functools import reduce

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import default_collate

import workload
from spareline import BatchId


def parts_of(
    log: list[list[int]], groups: int, ranks: int, skipped: Container[tuple[int, int]] = ()
) -> list[list[list[BatchId]]]:
    """By step, then by group, then by rank."""
    earlier, parts = Counter(), []
    for listed in log:
        for group in listed:
            while (group, earlier[group]) in skipped:
                earlier[group] += 1
        parts.append(
            [
                [BatchId(g, earlier[g], rank, groups, ranks, 0) for rank in range(ranks)]
                for g in listed
            ]
        )
        earlier.update(listed)
    return parts


def follow(
    log: list[list[int]],
    groups: int,
    ranks: int = 1,
    device: str = "cpu",
    skipped: Container[tuple[int, int]] = (),
) -> tuple[dict[str, Tensor], list[float]]:
    """The final `state_dict`, and a loss for each step."""
    model = workload.build_model(sharded=ranks > 1).to(device)
    optimizer, scheduler = workload.build_optimizer(model)
    losses = []
    for step in parts_of(log, groups, ranks, skipped):
        losses.append(train_step(model, optimizer, step))
        scheduler.step()
    return model.cpu().state_dict(), losses


def train_step(model, optimizer, step: list[list[BatchId]], clip_norm=workload.CLIP_NORM) -> float:
    before = [buffer.clone() for buffer in model.buffers()]
    results = [[_compute(model, part, before) for part in group] for group in step]
    for name, parameter in model.named_parameters():
        averages = [_mean([gradients[name] for gradients, _, _ in group]) for group in results]
        average = _mean(averages)
        parameter.grad = None if average is None else average.to(parameter)
    _, buffers, loss = results[0][0]
    _set_buffers(model, buffers)
    _clip(model, len(step[0]), clip_norm)
    optimizer.step()
    return loss


def _compute(model, part: BatchId, buffers: list[Tensor]):
    _set_buffers(model, buffers)
    model.zero_grad()
    dataset = workload.Points()
    _seed(part.seed_for("data"))
    indices = part.indices(workload.BATCH_SIZE, len(dataset))
    _, points, labels = default_collate([dataset[index] for index in indices])
    _seed(part.seed)
    loss = workload.backward(model, points, labels)
    gradients = {name: parameter.grad for name, parameter in model.named_parameters()}
    return gradients, [buffer.clone() for buffer in model.buffers()], float(loss)


def _mean(gradients: list[Tensor | None]) -> Tensor | None:
    present = [gradient.float().cpu() for gradient in gradients if gradient is not None]
    return reduce(torch.add, present) / len(gradients) if present else None


def _clip(model, ranks: int, clip_norm: float) -> None:
    if ranks == 1:
        torch.nn.utils.clip_grad_norm_(model.parameters(), clip_norm)
        return
    # The ranks of a sharded model add up their squares in float64.
    squares = sum(p.grad.double().square().sum() for p in model.parameters() if p.grad is not None)
    norm = squares.sqrt().float()
    torch.nn.utils.clip_grads_with_norm_(model.parameters(), clip_norm, norm)


def _set_buffers(model, values: list[Tensor]) -> None:
    for buffer, value in zip(model.buffers(), values, strict=True):
        buffer.copy_(value)


def _seed(seed: int) -> None:
    torch.manual_seed(seed)
    random.seed(seed)
    np.random.seed(seed % 2**32)
