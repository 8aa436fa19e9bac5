"""The last message of a round, which every host of the lane sends to every other."""

from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch import Tensor

from spareline.gradients.schedule import Schedule
from spareline.parallel.communicator import PeerLostError

#: Neither zeroed memory nor the garbage of an aborted collective is likely to have this value.
SEAL = 0x5EA1ED


class Header(NamedTuple):
    """A host's message begins with these fields, in int32. The notes of its gradients follow."""

    #: For each bucket, 1 if what the host has sent is not its final gradient.
    is_stale: Tensor
    #: For each bucket, what the host wishes for in the next step's `Schedule`.
    places: Tensor
    turns: Tensor
    #: 1 unless a part of the sum that the host has checked is infinite.
    is_finite: Tensor
    #: `SEAL`.
    seal: Tensor

    @staticmethod
    def widths(buckets: int) -> list[int]:
        return [buckets, buckets, buckets, 1, 1]

    def encode(self) -> Tensor:
        return torch.cat([each.to(torch.int32).view(-1) for each in self])

    @classmethod
    def decode(cls, rows: Tensor, buckets: int) -> "Header":
        """The headers of all hosts at once. Each field has a row for each host."""
        return cls(*rows.split(cls.widths(buckets), dim=1))


@dataclass(frozen=True)
class Report:
    """What all hosts have told one another. Only `own_stale` differs between them."""

    #: The buckets that some host has sent in another state than their final one.
    stale: list[int]
    own_stale: list[int]
    schedule: Schedule
    has_overflowed: bool
    norm_squared: float

    @classmethod
    def of(
        cls, headers: Header, rank: int, has_finite_notes: bool, norm_squared: float
    ) -> "Report":
        # NCCL may give up by itself, and then raises nothing.
        if not (headers.seal == SEAL).all():
            raise PeerLostError("a peer's report did not arrive")
        return cls(
            stale=headers.is_stale.any(0).nonzero().flatten().tolist(),
            own_stale=headers.is_stale[rank].nonzero().flatten().tolist(),
            schedule=Schedule(headers.places.amax(0).tolist(), headers.turns.amax(0).tolist()),
            has_overflowed=not (has_finite_notes and headers.is_finite.all()),
            norm_squared=norm_squared,
        )
