"""The numbers that the loop hands in beside its gradient: the loss, its divisor and statistics.

They travel after the gradient as float32, and are summed over the groups with it.

    | the divisor | each statistic, in the order of the names |

An integer travels as four digits in base 4096. Their sums are exact in float32 for up to 4,096
groups, so a count of tokens is never rounded.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import torch
import torch.distributed as dist
from torch import Tensor

from spareline.errors import refusal
from spareline.tensors import is_sharded

Number = Tensor | float | int

_DIGIT_BITS = 12
_DIGITS = 4


@dataclass(frozen=True)
class Metrics:
    """The arguments of `Run.step`."""

    loss: Number | None = None
    divide_by: Number | None = None
    stats: Mapping[str, Number] = field(default_factory=dict)


class _Statistic(NamedTuple):
    shape: torch.Size
    is_integer: bool
    #: `None` for a Python number.
    device: torch.device | None

    @property
    def floats(self) -> int:
        return self.shape.numel() * (_DIGITS if self.is_integer else 1)


class MetricsFormat:
    """Which metrics a step has. The warm-up pass decides that for the whole run."""

    def __init__(self, first: Metrics, device: torch.device) -> None:
        self._device = device
        self._has_divisor = first.divide_by is not None
        self._statistics = {name: _describe(first.stats[name]) for name in sorted(first.stats)}
        is_used = self._has_divisor or self._statistics
        self.floats = 1 + sum(each.floats for each in self._statistics.values()) if is_used else 0

    def pack(
        self, metrics: Metrics, group: dist.ProcessGroup | None
    ) -> tuple[Number | None, Tensor | None]:
        """The loss and the floats to sum, for the whole group if the model is sharded over one."""
        self._check(metrics)
        if group is None and not self.floats:
            return metrics.loss, None
        loss = self._tensor(0 if metrics.loss is None else metrics.loss).mean()
        divisor = self._tensor(1 if metrics.divide_by is None else metrics.divide_by).sum()
        has_loss = self._tensor(metrics.loss is not None)
        stats = [self._tensor(metrics.stats[name]).flatten() for name in self._statistics]
        values = torch.cat([torch.stack([has_loss, loss, divisor]), *stats])
        if group is not None:
            values = over_ranks(values, group)
        sizes = [each.shape.numel() for each in self._statistics.values()]
        pieces = zip(self._statistics.values(), values[3:].split(sizes), strict=True)
        floats = [values[2:3], *(_digits(x) if each.is_integer else x for each, x in pieces)]
        group_loss = values[1] if metrics.loss is not None or group is not None else None
        return group_loss, torch.cat(floats).float() if self.floats else None

    def unpack(self, summed: Tensor) -> dict[str, Number]:
        """The statistics, from the sum of all groups' floats."""
        stats: dict[str, Number] = {}
        pieces = summed[1:].split([each.floats for each in self._statistics.values()])
        for (name, each), piece in zip(self._statistics.items(), pieces, strict=False):
            value = (_from_digits(piece) if each.is_integer else piece).view(each.shape)
            stats[name] = value.item() if each.device is None else value.to(each.device)
        return stats

    def _check(self, metrics: Metrics) -> None:
        if (metrics.divide_by is not None) != self._has_divisor:
            raise refusal(
                "run.step() was given `divide_by` for some batches and not for others",
                "pass it for every batch, including the first",
            )
        for name in sorted(metrics.stats.keys() | self._statistics.keys()):
            first = self._statistics.get(name)
            now = _describe(metrics.stats[name]) if name in metrics.stats else None
            if not (first and now and now.shape == first.shape) or (
                first.is_integer and not now.is_integer
            ):
                raise refusal(
                    f"stats[{name!r}] is missing, new, or of another shape or type than at first",
                    "pass the same statistics to every call of run.step(), with zeros if need be",
                )

    def _tensor(self, value: Number) -> Tensor:
        if isinstance(value, Tensor):
            value = value.detach()
            value = value.full_tensor() if is_sharded(value) else value  # type: ignore[attr-defined]
        return torch.as_tensor(value, dtype=torch.float64, device=self._device)


def over_ranks(values: Tensor, group: dist.ProcessGroup) -> Tensor:
    """Combines the ranks' `[has_loss, loss, divisor, *statistics]` into those of their group.

    FSDP2 averages the ranks' gradients, so their losses and divisors are averaged too. Their
    statistics are summed. Every rank adds in the same order, and gets the same bits.
    """
    rows = [torch.empty_like(values) for _ in range(group.size())]
    dist.all_gather(rows, values, group)
    total = torch.stack(rows).sum(0)
    total[1] /= total[0].clamp(min=1)
    total[2] /= group.size()
    return total


def _describe(value: Number) -> _Statistic:
    tensor = torch.as_tensor(value)
    device = value.device if isinstance(value, Tensor) else None
    return _Statistic(tensor.shape, not tensor.is_floating_point(), device)


def _shifts(like: Tensor) -> Tensor:
    return torch.arange(_DIGITS, device=like.device)[:, None] * _DIGIT_BITS


def _digits(integers: Tensor) -> Tensor:
    digits = integers.long() >> _shifts(integers)
    digits[:-1] &= (1 << _DIGIT_BITS) - 1  # The last digit keeps the sign.
    return digits.flatten().double()


def _from_digits(digits: Tensor) -> Tensor:
    return (digits.view(_DIGITS, -1).long() << _shifts(digits)).sum(0)
