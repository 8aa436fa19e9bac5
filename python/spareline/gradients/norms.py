"""The norm by which a CPU clips a whole gradient, with the bits of `clip_grad_norm_`.

PyTorch takes the norm of each tensor's norm, and reads memory too slowly for a commit to hide that.
So the exchange's thread takes each bucket's norms while later buckets travel.
"""

from collections.abc import Sequence
from itertools import chain

import numpy as np
import torch
from torch import Tensor

from spareline.gradients.bucketing import Bucketing
from spareline.gradients.views import Views
from spareline.pytorch import torch_compat


class Norms:
    """Those of one round's sum."""

    def __init__(self, bucketing: Bucketing) -> None:
        self._bucketing = bucketing
        #: The buckets that have no norms yet, each with how many of its portions still travel.
        self._travelling: dict[int, int] = {}
        #: A tensor for each parameter would outlast the step, and bring on garbage collections.
        self._by_bucket: dict[int, Tensor] = {}

    def begin_bucket(self, index: int) -> None:
        """Also if it is sent again."""
        self._travelling[index] = len(self._bucketing.portions[index])

    def end_portion(self, index: int) -> None:
        self._travelling[index] -= 1

    def take(self, views: Views) -> None:
        """Measures the buckets that have arrived."""
        for index in [index for index, portions in self._travelling.items() if not portions]:
            del self._travelling[index]
            members = self._bucketing.buckets[index].members
            norms = torch_compat.foreach_norm([views.plain[each] for each in members], 2)
            self._by_bucket[index] = torch.stack(norms)

    def total(self, views: Views, is_reached: Sequence[object]) -> Tensor | None:
        """Follows the round. `None` if no parameter has a gradient."""
        self.take(views)
        assert not self._travelling
        members = (self._bucketing.buckets[index].members for index in self._by_bucket)
        # The sum's bits depend on its order, which is that of the parameters.
        places = np.argsort(list(chain.from_iterable(members)))[np.array(is_reached, bool)]
        norms = torch.cat(list(self._by_bucket.values()))[torch.from_numpy(places)]
        return torch.linalg.vector_norm(norms) if len(norms) else None
