"""The model, the data and the schedules, which the port leaves as they are."""

import argparse
import copy
import math

import torch
from torch import Tensor, nn

parser = argparse.ArgumentParser()
parser.add_argument("--epochs", type=int, default=10)
parser.add_argument("--batch-size", type=int, default=8, help="for each rank")
parser.add_argument("--no-shuffle", action="store_true")
parser.add_argument("--output", help="a file for the final weights")

ACCUMULATION = 2


def two_views() -> list[tuple[Tensor, Tensor]]:
    generator = torch.Generator().manual_seed(0)
    points, noise = torch.randn(2, 960, 8, generator=generator)
    return list(zip(points, points + 0.1 * noise, strict=True))


class Distillation(nn.Module):
    """A student learns the outputs of a teacher, which is an average of its own past weights."""

    def __init__(self) -> None:
        super().__init__()
        self.student = nn.Sequential(nn.Linear(8, 32), nn.GELU(), nn.Linear(32, 16))
        self.teacher = copy.deepcopy(self.student).requires_grad_(False)
        self.register_buffer("centre", torch.zeros(16))

    def forward(self, first: Tensor, second: Tensor) -> tuple[Tensor, Tensor]:
        """Returns the loss, and the teacher's outputs summed over the batch."""
        outputs = self.teacher(first)
        targets = (2 * (outputs - self.centre)).softmax(-1)
        return nn.functional.cross_entropy(self.student(second), targets), outputs.sum(0)

    @torch.no_grad()
    def follow(self, mean_output: Tensor) -> None:
        self.centre.lerp_(mean_output, 0.1)
        for ours, theirs in zip(self.teacher.parameters(), self.student.parameters(), strict=True):
            ours.lerp_(theirs, 0.005)


def set_rate(optimizer: torch.optim.Optimizer, peak: float, progress: float) -> None:
    for group in optimizer.param_groups:
        group["lr"] = peak * (1 + math.cos(math.pi * progress)) / 2


def clip_and_freeze(student: nn.Sequential, epoch: int) -> None:
    """Clips each gradient by itself, and keeps the last layer still during the first epoch."""
    for parameter in student.parameters():
        nn.utils.clip_grad_norm_(parameter, 0.02)
    if epoch == 0:
        student[-1].zero_grad()
