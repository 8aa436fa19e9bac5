"""The last message of a round, which every host of the lane sends to every other."""

from dataclasses import dataclass
from itertools import accumulate, pairwise
from typing import Generic, NamedTuple, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from spareline.gradients.checksums import Findings, of_words
from spareline.gradients.link_speeds import Word
from spareline.gradients.schedule import Schedule

# Without this, zeroed memory would pass for a message.
_SEAL = 0x5EA1ED

_Words = TypeVar("_Words")


def seal_of(message: Tensor) -> Tensor:
    """The last word of a message. It shows a flipped bit, and the garbage of an aborted call."""
    return of_words(message) + _SEAL


class Header(NamedTuple, Generic[_Words]):
    """A host's message begins with these fields, in int32. The notes of its gradients follow."""

    #: For each bucket, 1 if what the host has sent is not its final gradient.
    is_stale: _Words
    #: For each bucket, what the host wishes for in the next step's `Schedule`.
    places: _Words
    turns: _Words
    pauses: _Words
    is_wary: _Words
    #: The checksum of the buffers that go with the host's first gradient.
    carried: _Words
    #: A `Word` for `link_speeds`.
    links: _Words
    #: `Checksums.words`.
    checksums: _Words


def encode(header: Header[Tensor], notes: list[Tensor]) -> Tensor:
    message = torch.cat([*header, *(each.view(torch.int32) for each in notes)])
    return torch.cat([message, seal_of(message).view(1)])


def encoded_length(header: Header[Tensor], notes: list[Tensor]) -> int:
    return sum(map(Tensor.numel, [*header, *notes])) + 1


def decode(headers: NDArray[np.int32], buckets: int) -> Header[NDArray[np.int32]]:
    """Those of all hosts at once. Each field has a row for each host."""
    sizes = [*[buckets] * 4, 1, 1, len(Word._fields)]
    edges = [0, *accumulate(sizes), None]
    return Header(*(headers[:, start:stop] for start, stop in pairwise(edges)))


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
    links: list[Word]

    @classmethod
    def of(
        cls,
        headers: Header[NDArray[np.int32]],
        rank: int,
        has_finite_notes: bool,
        norm_squared: float,
        findings: Findings,
    ) -> "Report":
        is_damaged = findings.has_wrong_sum or bool(findings.damaged_paths)
        return cls(
            stale=np.flatnonzero(headers.is_stale.any(0) | is_damaged).tolist(),
            own_stale=np.flatnonzero(headers.is_stale[rank]).tolist(),
            schedule=Schedule(
                headers.places.max(0).tolist(),
                headers.turns.max(0).tolist(),
                np.flatnonzero(headers.pauses.any(0)).tolist(),
                bool(headers.is_wary.any()),
            ),
            has_overflowed=not (has_finite_notes and findings.is_finite),
            norm_squared=norm_squared,
            damaged_paths=findings.damaged_paths,
            is_damaged=is_damaged,
            links=list(map(Word._make, headers.links.tolist())),
        )
