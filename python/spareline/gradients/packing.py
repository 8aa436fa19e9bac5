"""A fused kernel: one pass for a bucket that leaves, and one for a gradient that is handed in."""

from collections.abc import Iterator, Sequence
from itertools import accumulate, chain, compress
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
import torch
from torch import Tensor

from spareline._native import Allotment
from spareline.encoding.tensors import to_device
from spareline.fused import can_use
from spareline.fused.tiles import Integers, cut
from spareline.gradients import fingerprint
from spareline.gradients.bucketing import Bucketing, Portion
from spareline.gradients.gradient import Offer
from spareline.gradients.passes import Passes, Settings
from spareline.gradients.sum_buffer import SumBuffer


class _Table(NamedTuple):
    #: The lengths of the blocks of each portion, for which the tiles were cut.
    blocks: object
    tiles: Tensor


#: By the bucket's index, or `None` for all buckets.
_tables: WeakKeyDictionary[Bucketing, dict[int | None, _Table]] = WeakKeyDictionary()


def is_used(device: torch.device) -> bool:
    return can_use(agrees, device)


class FusedPacking(Passes):
    """For float32 on a GPU, in whole portions, if no host has several gradients.

    The checks are those of the gradient as it was read, so a bit that flips in its copy shows too.
    """

    def __init__(self, settings: Settings, flat: Tensor, rank: int, allotment: Allotment) -> None:
        super().__init__(settings, flat, rank, allotment)
        #: The checksums of the blocks of each portion that has yet to leave, by its address.
        self._packed: dict[int, Tensor] = {}

    def pack(
        self, index: int, offers: Sequence[Offer]
    ) -> Iterator[tuple[Portion, list[Tensor], Tensor]]:
        portions = self._bucketing.portions[index]
        if not (
            offers and portions and _can_scan(self._bucketing, index, offers[0], self.flat.device)
        ):
            self._packed.clear()
            yield from super().pack(index, offers)
            return
        blocks = [self.stages(it.stop - it.start)[0].turns[0][0] for it in portions]
        tiles = _table(self._bucketing, index, blocks, self.flat.device)
        checksums = self.hashes.new_zeros(len(portions), self._hosts)
        totals = self.checksums.totals
        totals = torch.empty_like(totals) if self.is_alone else totals
        totals[portions[0].number : portions[-1].number + 1].zero_()
        self.hashes[index].zero_()
        _scan(tiles, offers, self.hashes, totals, checksums, self._floats.view(torch.int32))
        for each, of_blocks in zip(portions, checksums, strict=True):
            into = self._floats[each.start : each.stop]
            self._packed[into.data_ptr()] = of_blocks
            yield each, [into], into

    def note_sent(self, blocks: Tensor, lengths: Sequence[int]) -> None:
        if (of_blocks := self._packed.pop(blocks.data_ptr(), None)) is None:
            super().note_sent(blocks, lengths)
        else:
            self.checksums.sent.add_(of_blocks)


def inspect(
    bucketing: Bucketing, offers: Sequence[Offer], device: torch.device
) -> tuple[Tensor, Tensor]:
    """As `fingerprint.inspect`."""
    if not all(_can_scan(bucketing, *each, device) for each in enumerate(offers)):
        return fingerprint.inspect(bucketing, offers, device)
    tiles = _table(bucketing, None, [], device)
    hashes = torch.zeros(len(bucketing.parameters), dtype=torch.int64, device=device)
    moments = torch.empty(len(tiles), 2, dtype=torch.float64, device=device)
    _scan(tiles, offers, hashes, moments)
    return hashes, moments.sum(0)


def agrees(device: torch.device) -> bool:
    """Whether the kernel and the operators find the same in a sample."""
    values = torch.arange(50_000, device=device).mul(7).remainder(101).sub(50).float()
    tensors = list(values.split([3, 0, 40_001, 9_000, 996]))
    bucketing = Bucketing(tensors)
    offers = [Offer([*tensors[:3], None, tensors[4]], None)]
    found = []
    for kind, look in (FusedPacking, inspect), (Passes, fingerprint.inspect):
        settings = Settings(bucketing, buffer := SumBuffer(bucketing, device))
        passes = kind(settings, buffer.begin().zero_(), 1, Allotment(3, range(3)))
        for _, _, packed in passes.pack(0, offers):
            passes.note_sent(packed, passes.stages(len(packed))[0].turns[0][0])
        hashes, (squares, signed) = look(bucketing, offers, device)
        exact = passes.flat, passes.hashes, passes.checksums.words(has_paths=True), hashes, signed
        found.append((exact, float(squares)))
    (ours, our_squares), (theirs, their_squares) = found
    return all(map(torch.equal, ours, theirs)) and abs(our_squares / their_squares - 1) < 1e-5


def _can_scan(bucketing: Bucketing, index: int, offer: Offer, device: torch.device) -> bool:
    """A gradient that was set aside is in host memory. One may have been resized, or freed."""
    members, present = compress(bucketing.buckets[index].members, offer.reached), offer.present
    return (
        offer.is_plain
        and all(each.device == device for each in present[:1])
        and [each.shape for each in present] == [bucketing.shapes[each] for each in members]
        and all(map(Tensor.data_ptr, filter(Tensor.numel, present)))
    )


def _scan(
    tiles: Tensor,
    offers: Sequence[Offer],
    hashes: Tensor,
    moments: Tensor,
    checksums: Tensor | None = None,
    target: Tensor | None = None,
) -> None:
    from spareline.fused.kernels import scan

    is_reached = np.array(list(chain.from_iterable(each.reached for each in offers)), bool)
    addresses = np.zeros(len(is_reached), np.int64)
    addresses[is_reached] = [it.data_ptr() for each in offers for it in each.present]
    sources = to_device(torch.from_numpy(addresses), tiles.device, torch.int64)
    if len(tiles):
        with torch.cuda.device(tiles.device):
            arguments = tiles, sources, hashes, moments, checksums, target
            scan[(len(tiles),)](*arguments, num_warps=8, enable_fp_fusion=False)


def _table(
    bucketing: Bucketing, index: int | None, blocks: list[list[int]], device: torch.device
) -> Tensor:
    """Only the gradients' addresses differ from step to step, and it has none of those."""
    known = _tables.setdefault(bucketing, {})
    if index not in known or known[index].blocks != blocks:
        if index is None:
            parts = [_rows(bucketing, each, []) for each in range(len(bucketing.buckets))]
            firsts = accumulate((len(each.members) for each in bucketing.buckets), initial=0)
            for part, first in zip(parts, firsts, strict=False):
                part[:, 5] = part[:, 0] = part[:, 0] + first
        else:
            parts = [_rows(bucketing, index, blocks)]
        rows = torch.from_numpy(np.concatenate(parts))
        known[index] = _Table(blocks, to_device(rows, device, torch.int64))
    return known[index].tiles


def _rows(bucketing: Bucketing, index: int, blocks: list[list[int]]) -> Integers:
    """The columns are those that `kernels.scan` reads."""
    bucket = bucketing.buckets[index]
    starts = np.array([bucketing.spans[each][0] for each in bucket.members], np.int64)
    stops = bucket.start + np.cumsum([it for each in blocks for it in each], dtype=np.int64)
    lengths = [bucketing.shapes[each].numel() for each in bucket.members]
    tensors, firsts, counts = cut(starts.tolist(), lengths, stops.tolist())
    places, keys = starts[tensors] + firsts, (tensors << 40 | 1) + 2 * firsts
    of_blocks = stops.searchsorted(places, side="right")
    of_portions = bucketing.portions[index][0].number + of_blocks // len(blocks[0]) if blocks else 0
    columns = tensors, firsts, counts, keys, places, index, of_blocks, of_portions
    return np.stack(np.broadcast_arrays(*columns), axis=1).astype(np.int64)
