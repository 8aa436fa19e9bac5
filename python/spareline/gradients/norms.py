"""The norm by which a CPU clips a whole gradient, with the bits of `clip_grad_norm_`.

PyTorch takes the norm of each tensor's norm, and reads memory too slowly for a commit to hide that.
So the exchange's thread takes each bucket's norms while later buckets travel.
"""

from collections.abc import Sequence
from itertools import compress

import torch
from torch import Tensor

from spareline import torch_compat
from spareline.gradients.bucketing import Bucketing
from spareline.gradients.views import Views


class Norms:
    """Those of one round's sum."""

    def __init__(self, bucketing: Bucketing) -> None:
        self._bucketing = bucketing
        #: The buckets that have no norms yet, each with the number of its slices that still travel.
        self._travelling: dict[int, int] = {}
        self._by_parameter: dict[int, Tensor] = {}

    def begin_bucket(self, index: int) -> None:
        """Also if it is sent again."""
        self._travelling[index] = len(self._bucketing.slices[index])

    def end_slice(self, index: int) -> None:
        self._travelling[index] -= 1

    def take(self, views: Views) -> None:
        """Measures the buckets that have arrived."""
        for index in [index for index, slices in self._travelling.items() if not slices]:
            del self._travelling[index]
            members = self._bucketing.buckets[index].members
            norms = torch_compat.foreach_norm([views.plain[each] for each in members], 2)
            self._by_parameter.update(zip(members, norms, strict=True))

    def total(self, views: Views, is_reached: Sequence[object]) -> Tensor | None:
        """Follows the round. `None` if no parameter has a gradient."""
        self.take(views)
        assert not self._travelling
        norms = [self._by_parameter[each] for each in compress(range(len(is_reached)), is_reached)]
        return torch.linalg.vector_norm(torch.stack(norms)) if norms else None
