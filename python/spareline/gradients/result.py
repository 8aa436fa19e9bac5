"""What a pass has left, once the device has finished it."""

from typing import NamedTuple

from torch import Tensor


class PassResult(NamedTuple):
    #: That of the state after the pass, and the entries that have changed in a way it cannot show.
    digest: int
    changed_extras: list[str]
    #: The gradient's squared norm, sum and hash, and the `extras_hash`. `None` if a collective of
    #: the pass was aborted.
    summary: tuple[float, float, int, int] | None = None
    loss: float | None = None
    is_finite: bool = False
    #: How many ranks of a sharded model have set the flag that travels with their metrics.
    flags: Tensor | int = 0
    #: The batch's `divide_by`, which is its weight in the step's loss.
    divisor: float = 1
    buffers_norm: float = 0
    #: Those of the group's batch, if the script counts them. Rank 0 counts for its group.
    tokens: int = 0
