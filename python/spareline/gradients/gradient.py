"""The gradient of one batch, as its pass leaves it."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import count
from operator import attrgetter
from typing import Any

import torch
from torch import Tensor

from spareline.gradients.stream import Event
from spareline.layout import local_pieces
from spareline.pytorch import torch_compat


@dataclass(frozen=True, eq=False)
class Offer:
    """The gradients of one bucket. They are the loop's own tensors, and are only ever read."""

    #: `None` for a parameter that the pass has not reached.
    tensors: list[Tensor | None]
    #: On a GPU, the tensors may be read after this event.
    event: Event
    #: Names the offer to those who must not keep its memory alive.
    serial: int = field(default_factory=count().__next__)

    @cached_property
    def reached(self) -> list[bool]:
        return [each is not None for each in self.tensors]

    @cached_property
    def present(self) -> list[Tensor]:
        return [each for each in self.tensors if each is not None]

    @cached_property
    def is_plain(self) -> bool:
        """Whether all are contiguous float32."""
        dtypes = set(map(attrgetter("dtype"), self.present))
        is_dense = all(map(Tensor.is_contiguous, self.present))
        # The imaginary part of a conjugate is negated only when an operator reads it.
        return dtypes <= {torch.float32} and is_dense and not any(map(Tensor.is_neg, self.present))

    def as_floats(self) -> list[Tensor]:
        """The present ones as contiguous float32, which may take copies."""
        if self.is_plain:
            return self.present
        return [each.float().contiguous().resolve_neg() for each in self.present]


@dataclass(frozen=True)
class Summary:
    """What is known of a gradient only after its pass. The device has finished computing it."""

    #: One for each bucket.
    fingerprints: Tensor
    #: The notes and the carried bytes of `Bucketing`.
    notes: Tensor
    carried: Tensor


@dataclass(eq=False)
class Gradient:
    """Its fields are filled in this order as the pass goes on."""

    #: The step, and the group that the batch belongs to. `None` in a warm-up pass or a check.
    batch: tuple[int, int] | None
    #: The buckets that seemed to be final during the pass, by index.
    early: dict[int, Offer] = field(default_factory=dict)
    #: Every bucket as the loop has left it, or nothing while the loop's body runs.
    final: list[Offer] = field(default_factory=list)
    summary: Summary | None = None

    def tensors(self) -> Iterator[Tensor]:
        offers = (*self.early.values(), *self.final)
        return (each for offer in offers for each in offer.tensors if each is not None)


def plain_gradients(parameters: Sequence[Tensor]) -> list[Any] | None:
    """This host's part of each gradient, if all are dense. It takes no Python call for each."""
    gradients = torch_compat.gradients_of(parameters)
    if torch_compat.have_own_placements(parameters):
        gradients = local_pieces(gradients)
    if set(map(type, gradients)) != {Tensor}:
        return None
    kinds = set(map(attrgetter("layout", "requires_grad"), gradients))
    return gradients if kinds == {(torch.strided, False)} else None
