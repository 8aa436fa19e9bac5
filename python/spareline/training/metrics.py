"""The numbers that the loop hands in beside its gradient: the loss, its divisor and statistics.

They travel after the gradient as float32, and are summed over the groups with it.

    | the divisor | each statistic, in the order of the names | the `maxima` |

An integer travels as four digits in base 4096. Their sums are exact in float32 for up to 4,096
groups, so a count of tokens is never rounded. An integer whose top digit is too large is refused.
A Python integer may become a float later, as a loss term that begins as `0` does. A value with a
fraction then takes the place of the lowest digit.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch
from torch import Tensor

from spareline.encoding.tensors import to_device
from spareline.errors import refusal
from spareline.layout import layout_of
from spareline.training import maxima
from spareline.training.maxima import MaximaFormat, Maximum

Number = Tensor | float | int

_DIGIT_BITS = 12
_DIGITS = 4
# The bits of an exact integer. Ranks add in float64, and groups add each digit in float32.
_FLOAT64_BITS, _FLOAT32_BITS = 53, 24


@dataclass(frozen=True)
class Metrics:
    """The arguments of `Run.step`."""

    loss: Number | None = None
    divide_by: Number | None = None
    stats: Mapping[str, Number] = field(default_factory=dict)
    #: The entries of `stats` that are not to be summed, and the `Run.batch_group` of their pass.
    maxima: Mapping[str, Maximum] = field(default_factory=dict)
    batch_group: int = 0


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
        self._adopt(self.merge([self.describe(first)], 0, [0]))

    @staticmethod
    def describe(first: Metrics) -> Any:
        """One rank's metrics, as JSON."""
        described = {name: _describe(value) for name, value in first.stats.items()}
        stats = {
            name: [list(each.shape), each.is_integer, each.device and each.device.type]
            for name, each in described.items()
        }
        given = {"has_loss": first.loss is not None, "has_divisor": first.divide_by is not None}
        return {**given, "stats": stats, "maxima": maxima.describe(first.maxima)}

    @staticmethod
    def merge(ranks: Sequence[Any], rank: int, duplicates: Sequence[int]) -> Any:
        """The format of one rank of a group, as JSON, from what `describe` gave on each.

        `duplicates` are the ranks that compute on the same tokens as this one, itself included.
        Of those that pass a statistic, only the lowest counts. If that passes zeros, as an early
        pipeline stage may, the lowest that has a loss stands in for it.
        """
        stats: dict[str, Any] = {}
        for name, described in (item for each in ranks for item in each["stats"].items()):
            if stats.setdefault(name, described)[:2] != described[:2]:
                raise refusal(
                    f"stats[{name!r}] has different shapes or types on the ranks of one group",
                    "give the statistics of different pipeline stages different names",
                )

        def names(of: Iterable[Any]) -> set[str]:
            return {name for each in of for name in each["stats"]}

        ours, lower = ranks[rank], [ranks[other] for other in duplicates if other < rank]
        twice = names(it for it in ranks if it["has_loss"])
        twice &= names(it for it in ranks if not it["has_loss"])
        first_with_loss = ours["stats"].keys() - names(it for it in lower if it["has_loss"])
        return {
            "own": ours,
            "counted": sorted(ours["stats"].keys() - names(lower)),
            "stands_in": {it: ours["has_loss"] and it in first_with_loss for it in sorted(twice)},
            "has_divisor": any(each["has_divisor"] for each in ranks),
            "stats": stats | ranks[rank]["stats"],
            "maxima": maxima.merge([it["maxima"] for it in ranks]),
        }

    @classmethod
    def of_group(cls, merged: Any, device: torch.device) -> "MetricsFormat":
        result = cls(Metrics(), device)
        result._adopt(merged)
        return result

    def _adopt(self, merged: Any) -> None:
        def device(kind: str | None) -> torch.device | None:
            return None if kind is None else torch.device(kind) if kind == "cpu" else self._device

        self._has_divisor, self._own_names = merged["own"]["has_divisor"], merged["own"]["stats"]
        self._counted = set(merged["counted"])
        #: The statistics that are summed a second time, and whether this rank then counts.
        self._stands_in: dict[str, bool] = merged.get("stands_in", {})
        self._statistics = {
            name: _Statistic(torch.Size(shape), is_integer, device(kind))
            for name, (shape, is_integer, kind) in sorted(merged["stats"].items())
        }
        #: Whether any rank of the group passes `divide_by`.
        self.is_divided: bool = merged["has_divisor"]
        #: Whether any rank of the group passes `stats`.
        self.has_stats = bool(self._statistics or merged["maxima"])
        self._maxima = MaximaFormat(merged["own"]["maxima"], merged["maxima"], self._device)
        self._sizes = [*(each.floats for each in self._statistics.values()), self._maxima.floats]
        self.floats = 1 + sum(self._sizes) if self.is_divided or self.has_stats else 0

    def pack(
        self,
        metrics: Metrics,
        sum_over_ranks: Callable[[Tensor], Tensor] | None,
        max_over_ranks: Callable[[Tensor], Tensor] | None = None,
    ) -> tuple[Number | None, Tensor | None]:
        """The loss and the floats to sum, for the whole group if the model is sharded over one.

        FSDP2 averages the ranks' gradients, so their losses and divisors are averaged too, over the
        ranks that gave one. Their statistics are summed.
        """
        self._check(metrics)
        largest = self._maxima.pack(metrics.maxima, metrics.batch_group, max_over_ranks)
        if sum_over_ranks is None and not self.floats:
            return metrics.loss, None
        loss = self._tensor(0 if metrics.loss is None else metrics.loss).mean()
        divisor = self.own_divisor(metrics)
        given = [self._tensor(each is not None) for each in (metrics.loss, metrics.divide_by)]
        own = {name: self._tensor(metrics.stats[name]) for name in sorted(metrics.stats)}
        slots = [*((it, it in self._counted) for it in self._statistics), *self._stands_in.items()]
        sizes = [self._statistics[name].shape.numel() for name, _ in slots]
        stats = [
            own[name].flatten() if counts else loss.new_zeros(size)
            for (name, counts), size in zip(slots, sizes, strict=True)
        ]
        values = torch.cat([torch.stack([*given, loss, divisor]), *stats])
        if sum_over_ranks is not None:
            values = sum_over_ranks(values)
        loss, divisor = values[2:4] / values[:2].clamp(min=1)
        divisor = torch.where(values[1] > 0, divisor, 1)
        sums: dict[str, Tensor] = {}
        for (name, _), piece in zip(slots, values[4:].split(sizes), strict=True):
            sums[name] = sums[name].where(sums[name].any(), piece) if name in sums else piece
        pieces = zip(self._statistics.values(), sums.values(), strict=True)
        floats = [divisor[None], *(_digits(x) if each.is_integer else x for each, x in pieces)]
        group_loss = loss if metrics.loss is not None or sum_over_ranks is not None else None
        return group_loss, torch.cat(floats + largest).float() if self.floats else None

    def own_loss(self, metrics: Metrics) -> float | None:
        if metrics.loss is None:
            return None
        return float(self._tensor(metrics.loss).mean().nan_to_num(0, 0, 0))

    def own_divisor(self, metrics: Metrics) -> Tensor:
        return self._tensor(0 if metrics.divide_by is None else metrics.divide_by).sum()

    def own_values(self, metrics: Metrics) -> Tensor:
        """All of this rank's numbers, on the CPU."""
        stats = [metrics.stats[name] for name in sorted(metrics.stats)]
        stats += [metrics.maxima[name].value for name in sorted(metrics.maxima)]
        given = [metrics.loss, metrics.divide_by, *stats]
        values = [self._tensor(0 if each is None else each).flatten() for each in given]
        return torch.cat(values).cpu().float().nan_to_num()

    def read(self, floats: Tensor, groups: int, tokens_in: str) -> tuple[float, int]:
        """Waits for what `pack` has given, and refuses an integer that would be rounded.

        Returns the divisor, and the sum of the statistic `tokens_in` if that is a count.
        """
        floats, shift = floats[: self.floats].cpu(), _DIGIT_BITS * (_DIGITS - 1)
        tokens = 0
        bits = min(_FLOAT64_BITS, _FLOAT32_BITS + shift - (groups - 1).bit_length())
        pieces = floats[1:].split(self._sizes) if self.floats else ()
        for (name, each), piece in zip(self._statistics.items(), pieces, strict=False):
            last_digits = piece[each.floats - each.shape.numel() :]
            if each.is_integer and (last_digits.abs() >= 1 << (bits - shift)).any():
                raise refusal(
                    f"stats[{name!r}] has an integer of 2**{bits} or more, which is too large to "
                    "be summed exactly",
                    "pass it as a float, or count in larger units",
                )
            if name == tokens_in and each.is_integer and piece.isfinite().all():
                tokens = max(0, int(_from_digits(piece).sum()))
        return float(floats[0]) if self.floats else 1, tokens

    def unpack(self, summed: Tensor) -> dict[str, Number]:
        """The statistics, from the sum of all groups' floats."""
        stats: dict[str, Number] = {}
        pieces = summed[1:].split(self._sizes)
        for (name, each), piece in zip(self._statistics.items(), pieces, strict=False):
            value = (_from_digits(piece) if each.is_integer else piece).view(each.shape)
            is_number = each.device is None and value.numel() == 1
            stats[name] = value.item() if is_number else value.to(each.device)
        return stats | self._maxima.unpack(pieces[-1])

    def _check(self, metrics: Metrics) -> None:
        if (metrics.divide_by is not None) != self._has_divisor:
            raise refusal(
                "run.step() was given `divide_by` for some batches and not for others",
                "pass it for every batch, including the first",
            )
        for name in sorted(metrics.stats.keys() | self._own_names.keys()):
            first = self._statistics[name] if name in self._own_names else None
            now = _describe(metrics.stats[name]) if name in metrics.stats else None
            if not (first and now and now.shape == first.shape) or (
                first.is_integer and not now.is_integer and (first.device or first.shape)
            ):
                raise refusal(
                    f"stats[{name!r}] is missing, new, or of another shape or type than at first",
                    "pass the same statistics to every call of run.step(), with zeros if need be",
                )

    def _tensor(self, value: Number) -> Tensor:
        if isinstance(value, Tensor):
            value = value.detach()
            value = layout_of(value).as_plain(value)
        return to_device(value, self._device, torch.float64)


def _describe(value: Number) -> _Statistic:
    # A Python integer may not fit a tensor.
    tensor = torch.as_tensor(0 if isinstance(value, int) else value)
    device = value.device if isinstance(value, Tensor) else None
    return _Statistic(tensor.shape, not tensor.is_floating_point(), device)


def _shifts(like: Tensor) -> Tensor:
    return torch.arange(_DIGITS, device=like.device)[:, None] * _DIGIT_BITS


def _digits(integers: Tensor) -> Tensor:
    digits = integers.long() >> _shifts(integers)
    digits[:-1] &= (1 << _DIGIT_BITS) - 1  # The last digit keeps the sign.
    as_float = integers.where(_shifts(integers) == 0, 0)
    return digits.double().where(integers.frac() == 0, as_float).flatten()


def _from_digits(digits: Tensor) -> Tensor:
    if digits.frac().any():
        return (digits.view(_DIGITS, -1).double() * (1 << _shifts(digits))).sum(0)
    return (digits.view(_DIGITS, -1).long() << _shifts(digits)).sum(0)
