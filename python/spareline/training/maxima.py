"""Statistics of which a step needs the largest value, and not the sum.

All that travels with the gradient is added up. So each batch of a step has a row of its own, which
the others leave at zero. A row begins with a 1, which tells a batch's zeros from an absent batch.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor

from spareline import world
from spareline.encoding.tensors import to_device
from spareline.errors import refusal
from spareline.layout import layout_of


@dataclass(frozen=True)
class Maximum:
    """Marks an entry of `stats` whose largest elements are wanted, as for QK-clip.

        run.step(loss, stats={"logit": spareline.Maximum(largest_logit_of_each_head)})

    `Commit.stats` then has each element's maximum over all ranks and batches, in float32.

    Args:
        value: A tensor or a number.
        batches: How many batches a step can have. By default it is the number of groups that the
            run began with. Pass more if the run may grow.
    """

    value: Tensor | float
    batches: int | None = None


def describe(maxima: Mapping[str, Maximum]) -> dict[str, Any]:
    """One rank's, as JSON: the shape, the number of rows, and whether it is a tensor."""
    described = {}
    for name, each in maxima.items():
        if (rows := each.batches or world.known_groups() or 0) < 1:
            raise refusal(
                f"stats[{name!r}] is a Maximum, but the number of a step's batches is not known",
                "pass the number of groups as Maximum(..., batches=)",
            )
        is_tensor = isinstance(each.value, Tensor)
        described[name] = [list(torch.as_tensor(each.value).shape), rows, is_tensor]
    return described


def merge(ranks: Sequence[Mapping[str, Any]]) -> dict[str, Any]:
    merged: dict[str, Any] = {}
    for name, described in (item for each in ranks for item in each.items()):
        if merged.setdefault(name, described) != described:
            raise refusal(
                f"stats[{name!r}] has different shapes on the ranks of one group",
                "give the statistics of different pipeline stages different names",
            )
    return merged


class MaximaFormat:
    def __init__(self, own: Mapping[str, Any], merged: Mapping[str, Any], device: torch.device):
        self._own, self._all, self._device = own, dict(sorted(merged.items())), device
        self._sizes = [math.prod(shape) for shape, *_ in self._all.values()]
        self._rows: int = max((rows for _, rows, _ in self._all.values()), default=0)
        self.floats = self._rows * (1 + sum(self._sizes))

    def pack(
        self,
        maxima: Mapping[str, Maximum],
        row: int,
        max_over_ranks: Callable[[Tensor], Tensor] | None,
    ) -> list[Tensor]:
        if (now := describe(maxima)) != self._own:
            name = min(it for it in {*now, *self._own} if now.get(it) != self._own.get(it))
            raise refusal(
                f"stats[{name!r}] is missing, new, or of another shape or type than at first",
                "pass the same statistics to every call of run.step()",
            )
        if not self._all:
            return []
        if row >= self._rows:
            raise refusal(
                f"a step has more than {self._rows} batches, for which its Maximum has no room",
                "a run that grows, or that makes up batches at the end of its epochs, needs a "
                "larger Maximum(..., batches=); go on with that in a new run --from-store",
                halts_run=True,
            )
        pieces = [
            self._flat(maxima[name].value if name in maxima else -math.inf).expand(size)
            for name, size in zip(self._all, self._sizes, strict=True)
        ]
        values = torch.cat(pieces)
        table = values.new_zeros(self._rows, 1 + len(values))
        table[row, 0], table[row, 1:] = 1, max_over_ranks(values) if max_over_ranks else values
        return [table.flatten()]

    def unpack(self, summed: Tensor) -> dict[str, Tensor | float]:
        if not self._all:
            return {}
        table = summed.view(self._rows, -1)
        largest = table[:, 1:].where(table[:, :1] > 0, -math.inf).amax(0).split(self._sizes)
        return {
            name: it.view(shape).to(self._device) if is_tensor else it.item()
            for (name, (shape, _, is_tensor)), it in zip(self._all.items(), largest, strict=True)
        }

    def _flat(self, value: Tensor | float) -> Tensor:
        if isinstance(value, Tensor):
            value = layout_of(value).as_plain(value.detach())
        return to_device(value, self._device, torch.float64).flatten()
