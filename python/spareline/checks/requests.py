"""The extra passes that a check may ask the loop for."""

from collections.abc import Callable, Generator
from dataclasses import dataclass
from enum import Enum, auto
from typing import TypeAlias, TypeVar

from spareline.data.batch import BatchId

_T = TypeVar("_T")


class Batch(Enum):
    #: That of the first warm-up pass. This pass is thrown away too.
    WARMUP = auto()
    #: Some other batch, for such a pass.
    OTHER = auto()
    #: The first one's micro-batches as a balanced run deals them, up to three times over.
    DEALT_ONCE = auto()
    DEALT_TWICE = auto()
    DEALT_THRICE = auto()
    #: That of the task in progress. The new pass takes the place of the one that has just ended.
    AGAIN = auto()


@dataclass(frozen=True)
class PassRequest:
    #: With a `BatchId`, the body takes a warm-up pass for that of this group and step.
    batch: Batch | BatchId = Batch.WARMUP
    #: For the random generators, in place of the batch's own.
    seed: int | None = None


#: A test that takes several passes. It goes on when the one that it has asked for has run.
Passes: TypeAlias = Generator[PassRequest, None, _T]
#: Such tests by their names. They pass or fail alike in any order, and in any group.
Tests: TypeAlias = dict[str, Callable[[], Passes[None]]]
