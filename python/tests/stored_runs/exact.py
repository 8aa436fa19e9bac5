"""A tiny model whose gradients have the same bits on every CPU. It knows nothing of Spareline.

All operations are elementwise, every factor is a power of two, and no sum has more than two terms
that are not integers. So neither a fused multiply-add nor another order of a sum changes a bit.
Only AdamW's own update may round differently, and no gradient depends on what it updates.
"""

import torch
from torch import Tensor, nn

WIDTH = 12
#: By update, by group and by rank: the integers that a pass has trained on.
Updates = list[list[list[list[int]]]]


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.by_sgd = nn.Parameter(torch.arange(float(WIDTH)).reshape(4, 3))
        self.by_adam = nn.Parameter(torch.ones(WIDTH))

    def forward(self, x: Tensor) -> Tensor:
        slope = x.view(4, 3) + self.by_sgd.detach() / 4
        return (self.by_sgd * slope).sum() + (self.by_adam * x).sum()


def build_optimizers(model: Model):
    sgd = torch.optim.SGD([model.by_sgd], lr=0.25, momentum=0.5)
    adam = torch.optim.AdamW([model.by_adam], lr=0.125)
    return [sgd, adam], torch.optim.lr_scheduler.StepLR(sgd, step_size=7, gamma=0.5)


def replay(updates: Updates) -> dict[str, Tensor]:
    """The weights of one plain process after these updates."""
    model = Model()
    optimizers, scheduler = build_optimizers(model)
    parameters = list(model.parameters())

    def mean(gradients: list) -> list[Tensor]:
        return [sum(terms) / len(terms) for terms in zip(*gradients, strict=True)]

    def gradient(x: list[int]) -> tuple[Tensor, ...]:
        return torch.autograd.grad(model(torch.tensor(x).float()), parameters)

    for groups in updates:
        averages = mean([mean([gradient(x) for x in ranks]) for ranks in groups])
        for parameter, average in zip(parameters, averages, strict=True):
            parameter.grad = average
        for optimizer in optimizers:
            optimizer.step()
        scheduler.step()
    return model.state_dict()


def assert_has_had(weights: dict[str, Tensor], updates: Updates) -> None:
    expected = replay(updates)
    torch.testing.assert_close(weights, expected)
    assert torch.equal(weights["by_sgd"], expected["by_sgd"])
