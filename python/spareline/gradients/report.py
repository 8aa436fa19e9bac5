"""The last message of a round, which every host of the lane sends to every other."""

from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch import Tensor

from spareline.gradients.checksums import of_words
from spareline.gradients.schedule import Schedule

# Without this, zeroed memory would pass for a message.
_SEAL = 0x5EA1ED


def seal_of(message: Tensor) -> Tensor:
    """The last word of a message. It shows a flipped bit, and the garbage of an aborted call."""
    return (of_words(message) + _SEAL).to(torch.int32)


class Header(NamedTuple):
    """A host's message begins with these fields, in int32. The notes of its gradients follow."""

    #: For each bucket, 1 if what the host has sent is not its final gradient.
    is_stale: Tensor
    #: For each bucket, what the host wishes for in the next step's `Schedule`.
    places: Tensor
    turns: Tensor
    #: 1 unless a part of the sum that the host has checked is infinite.
    is_finite: Tensor
    #: The checksum of the buffers that go with the host's first gradient.
    carried: Tensor
    #: `Checksums.take`.
    checksums: Tensor

    def encode(self) -> Tensor:
        return torch.cat([each.to(torch.int32).view(-1) for each in self])

    @classmethod
    def decode(cls, rows: Tensor, buckets: int) -> "Header":
        """The headers of all hosts at once. Each field has a row for each host."""
        widths = [buckets, buckets, buckets, 1, 1]
        return cls(*rows.split([*widths, rows.shape[1] - sum(widths)], dim=1))


@dataclass(frozen=True)
class Report:
    """What all hosts have told one another. Only `own_stale` differs between them."""

    #: The buckets that some host has sent in another state than their final one, or else all
    #: of them if something was damaged on its way.
    stale: list[int]
    own_stale: list[int]
    schedule: Schedule
    has_overflowed: bool
    norm_squared: float
    #: The sender and the receiver of each damaged block.
    damaged_paths: list[list[int]]
    is_damaged: bool

    @classmethod
    def of(
        cls,
        headers: Header,
        rank: int,
        has_finite_notes: bool,
        norm_squared: float,
        damaged_paths: list[list[int]],
        has_wrong_sum: bool,
    ) -> "Report":
        is_damaged = has_wrong_sum or bool(damaged_paths)
        return cls(
            stale=(headers.is_stale.any(0) | is_damaged).nonzero().flatten().tolist(),
            own_stale=headers.is_stale[rank].nonzero().flatten().tolist(),
            schedule=Schedule(headers.places.amax(0).tolist(), headers.turns.amax(0).tolist()),
            has_overflowed=not (has_finite_notes and headers.is_finite.all()),
            norm_squared=norm_squared,
            damaged_paths=damaged_paths,
            is_damaged=is_damaged,
        )
