"""A small model with every awkward feature, and its data. It knows nothing of Spareline."""

import random

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn.functional import cross_entropy
from torch.utils.data import Dataset

SAMPLES = 211
BATCH_SIZE = 8
CLIP_NORM = 0.5


class Points(Dataset):
    def __init__(self) -> None:
        self.points = torch.randn(SAMPLES, 7, generator=torch.Generator().manual_seed(1))

    def __len__(self) -> int:
        return SAMPLES

    def __getitem__(self, index: int) -> tuple[int, Tensor, int]:
        noise = torch.randn(7) + random.random() - np.random.rand()
        return index, self.points[index] + 0.01 * noise, int(self.points[index, :3].argmax())


class Awkward(nn.Module):
    """`sharded` leaves out what FSDP2 itself cannot do: mixed types, and ranks that part ways."""

    def __init__(self, sharded: bool = False) -> None:
        super().__init__()
        self.sharded = sharded
        self.first = nn.Sequential(nn.Linear(7, 13), nn.BatchNorm1d(13), nn.ReLU(), nn.Dropout(0.1))
        self.left, self.right = nn.Linear(13, 13), nn.Linear(13, 13)
        self.right.weight = self.left.weight
        self.frozen = nn.Parameter(torch.randn(13), requires_grad=False)
        self.unused = nn.Parameter(torch.ones(3))
        # With one row, a second rank holds nothing of it.
        self.rare = nn.Parameter(torch.zeros(1, 13))
        # Large enough for the native copy, and for the threads that move large gradients.
        self.wide = nn.Parameter(torch.zeros(21_001, 13))
        self.head = nn.Linear(13, 3, dtype=torch.float32 if sharded else torch.bfloat16)

    def forward(self, x: Tensor) -> Tensor:
        x = self.right(self.left(self.first(x)).tanh()) + self.frozen + self.wide.mean(0)
        if self.sharded or random.random() < 0.1:
            x = x + self.rare
        return self.head(x.to(self.head.weight.dtype)).float()


def build_model(sharded: bool = False) -> Awkward:
    torch.manual_seed(0)
    return Awkward(sharded)


def build_optimizer(model: nn.Module, lr: float = 0.01):
    optimizer = torch.optim.AdamW(model.parameters(), lr=lr, weight_decay=0.1)
    return optimizer, torch.optim.lr_scheduler.MultiStepLR(optimizer, [7, 30, 90], gamma=0.7)


def backward(model: Awkward, points: Tensor, labels: Tensor) -> Tensor:
    """Accumulates over two micro-batches, unless the model is sharded."""
    device = model.frozen.device
    pieces = 1 if model.sharded else 2
    total = torch.zeros((), device=device)
    for x, y in zip(points.to(device).chunk(pieces), labels.to(device).chunk(pieces), strict=True):
        loss = cross_entropy(model(x), y) / pieces
        loss.backward()
        total += loss.detach()
    return total


def flip(tensor: Tensor) -> None:
    """Changes the last element's lowest bit, unknown to autograd, as damaged memory would."""
    tensor.data.view(-1)[-1:].view(torch.uint8)[0] ^= 1
