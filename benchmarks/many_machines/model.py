"""The model of a run, and what its weights should be after each step."""

from collections.abc import Iterable, Mapping
from statistics import fmean

import torch

from spec import Spec

# isort: split
from plain import local
from workload import NOISE, Model, Shape, optimizer_for, target

#: The noise in one gradient is at most this, and AdamW passes on a fraction of it.
TOLERANCE = NOISE


def shape_of(spec: Spec) -> Shape:
    mib = spec.mib // spec.ranks
    return Shape(spec.groups, mib, spec.shortest_pass_s, gbit=0, ranks=spec.ranks, is_noisy=True)


def sample_of(model: Model) -> list[float]:
    """The first weight of this rank's shard of each layer."""
    return [round(float(local(layer.weight.detach())[0, 0]), 8) for layer in model.layers]


@torch.no_grad()
def expected(spec: Spec, groups: Mapping[int, Iterable[int]]) -> dict[int, torch.Tensor]:
    """For each step, the samples of all ranks, as one process of plain PyTorch computes them."""
    model, samples = Model(shape_of(spec)), {}
    optimizer = optimizer_for(model)
    for step in range(1, max(groups) + 1):
        batches = [(step, group, rank) for group in groups[step] for rank in range(spec.ranks)]
        for layer in model.layers:
            towards = fmean(target(*batch, layer.index) for batch in batches)
            (layer.weight.grad,) = layer.gradients(towards, layer.weight)
        optimizer.step()
        columns = [layer.weight.view(spec.ranks, -1)[:, 0] for layer in model.layers]
        samples[step] = torch.stack(columns, 1)
    return samples
