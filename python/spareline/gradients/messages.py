"""An all-to-all in which a host sends and receives only where it has something to move.

The backends' own all-to-all exchanges an empty message with every other rank. So it needs a
connection to each, and waits for the most distant one, or for ever if one has left.
"""

import threading
from collections.abc import Callable, Sequence
from datetime import timedelta
from functools import partial
from typing import NamedTuple

import torch
import torch.distributed as dist
from torch import Tensor

from spareline import timeouts
from spareline.parallel.waiter import Wait
from spareline.pytorch import torch_compat

#: A block, and the backend's rank at the other end.
_Blocks = list[tuple[Tensor, int]]


class AllToAll(NamedTuple):
    into: Tensor
    of: Tensor
    #: The length of each rank's block in those two.
    expected: Sequence[int]
    sent: Sequence[int]


class Messages:
    """Blocks that travel over Gloo. It is like a `Work`, but knows of its end without a `wait`."""

    def __init__(self, works: list[dist.Work], then: Callable[[], object]) -> None:
        self._works, self._then = works, then
        self._has_ended = threading.Event()
        self._error: str | None = None

    def watch(self, on_error: Callable[[str], object], on_end: Callable[[], object]) -> None:
        """Calls these on another thread."""

        def wait_for_all() -> bool:
            # After an error the other works may still write, until `on_error` has ended them.
            while self._works:
                try:
                    self._works.pop().wait(timeouts.BACKEND_MIN)
                except RuntimeError as error:
                    self._error = self._error or str(error)
                    on_error(self._error)
            self._has_ended.set()
            on_end()
            return True

        Wait(wait_for_all)

    def is_completed(self) -> bool:
        return self._has_ended.is_set()

    def wait(self, _timeout: timedelta = timedelta(0)) -> bool:
        self._has_ended.wait()
        if self._error is not None:
            raise dist.DistNetworkError(self._error)
        self._then()
        return True


def expect(
    group: dist.ProcessGroup, ranks: Sequence[int], into: Tensor, lengths: Sequence[int], tag: int
) -> list[dist.Work]:
    """Posts the receives of a later `launch` over Gloo.

    Gloo sends a block only once it has heard of its receive. A host that is behind would otherwise
    wait for a round trip in every stage, for blocks that could have been there already.
    """
    incoming = _blocks(into, lengths, ranks)
    _take(incoming, group.rank())
    return _post(group, incoming, [], tag)


def launch(
    group: dist.ProcessGroup,
    ranks: Sequence[int],
    calls: Sequence[AllToAll],
    tag: int,
    receives: list[dist.Work],
    *,
    uses_nccl: bool,
) -> Messages | None:
    """NCCL's messages are queued for the current stream. They match by order, and Gloo's by `tag`.

    Args:
        ranks: The backend's rank for each rank of the lane.
        calls: NCCL runs them at the same time, as one kernel. Gloo takes only one.
        receives: What `expect` has given for that one, if anything.
    """
    if uses_nccl:
        blocks = [_cut(each, ranks, group.rank()) for each in calls]
        if any(map(any, blocks)):
            with torch_compat.as_one_batch(group, calls[0].into.device):
                for incoming, outgoing in blocks:
                    _post(group, incoming, outgoing, 0)
        return None
    (call,) = calls
    # Gloo's own messages cannot have a GPU's memory.
    staged = call._replace(into=call.into.cpu(), of=call.of.cpu())
    incoming, outgoing = _cut(staged, ranks, group.rank())
    works = receives + _post(group, [] if receives else incoming, outgoing, tag)
    return Messages(works, partial(call.into.copy_, staged.into) if call.into.is_cuda else bool)


def _cut(call: AllToAll, ranks: Sequence[int], own_rank: int) -> tuple[_Blocks, _Blocks]:
    """The blocks that come and those that go. This host's own is copied at once."""
    blocks = _blocks(call.into, call.expected, ranks), _blocks(call.of, call.sent, ranks)
    own_in, own_out = (_take(each, own_rank) for each in blocks)
    if own_in is not None and own_out is not None and own_in.data_ptr() != own_out.data_ptr():
        own_in.copy_(own_out)
    return blocks


def _post(
    group: dist.ProcessGroup, incoming: _Blocks, outgoing: _Blocks, tag: int
) -> list[dist.Work]:
    works = [group.recv([block], peer, tag) for block, peer in incoming]
    return works + [group.send([block], peer, tag) for block, peer in outgoing]


def _blocks(whole: Tensor, lengths: Sequence[int], ranks: Sequence[int]) -> _Blocks:
    """After its end, `whole` begins again."""
    used = [(length, rank) for length, rank in zip(lengths, ranks, strict=True) if length]
    sizes, blocks, at = [length for length, _ in used], list[Tensor](), 0
    if sizes and sum(sizes) == len(whole):
        blocks += torch.split_with_sizes(whole, sizes)
    for size in sizes[len(blocks) :]:
        blocks.append(whole[at : at + size])
        at = (at + size) % len(whole)
    return [(block, rank) for block, (_, rank) in zip(blocks, used, strict=True)]


def _take(blocks: _Blocks, rank: int) -> Tensor | None:
    place = next((nth for nth, (_, peer) in enumerate(blocks) if peer == rank), None)
    return None if place is None else blocks.pop(place)[0]
