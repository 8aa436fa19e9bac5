"""The passes over a portion between its collectives: packing, adding, and the checks of both.

`Passes` has them in PyTorch's operators, for any device, any type on the wire and any replay. It
avoids sums in a wider type, because CUDA would first write a copy of twice the size.
`NativePasses` serves the usual round on a CPU, with one call and one pass over memory for each
method, and `NativePacking` a CPU's round in stages. All give the same average, norm, hashes and
checksums.
"""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from functools import cache, cached_property, partial
from itertools import groupby
from typing import Any

import numpy as np
import torch
from torch import Tensor

from spareline import _native
from spareline._native import Allotment, Stage
from spareline.encoding.tensors import to_device
from spareline.gradients.bucketing import ROW_FLOATS, Bucketing, Portion
from spareline.gradients.checksums import Checksums, of_words
from spareline.gradients.fingerprint import fingerprint, sources_of
from spareline.gradients.gradient import Offer
from spareline.gradients.sum_buffer import SumBuffer
from spareline.pytorch import torch_compat

# A copy of this many in float64 still fits a large GPU's cache.
_CONVERTED_FLOATS_MAX = 1 << 22


@dataclass(frozen=True)
class Settings:
    bucketing: Bucketing
    buffer: SumBuffer
    #: The type in which gradients travel.
    wire_dtype: torch.dtype = torch.float32
    #: The parameters whose averaged gradients count towards `Report.norm_squared`, by index.
    measured: Collection[int] = ()
    #: Whether the kernel of `packing` may serve.
    is_fused: bool = False

    @cached_property
    def measured_bytes(self) -> list[list[tuple[int, int]]]:
        """Their ranges in each portion. Each costs launches, so neighbours are joined."""
        spans: list[tuple[int, int]] = []
        for first, last in sorted(self.bucketing.spans[index] for index in self.measured):
            spans.append((spans.pop()[0] if spans and spans[-1][1] == first else first, last))
        return [
            [
                (4 * (max(first, start) - start), 4 * (min(last, stop) - start))
                for first, last in spans
                if max(first, start) < min(last, stop)
            ]
            for portions in self.bucketing.portions
            for _, start, stop in portions
        ]


class Passes:
    """Those of one host in one round, over `flat`, which `SumBuffer.begin` has given."""

    def __init__(self, settings: Settings, flat: Tensor, rank: int, allotment: Allotment) -> None:
        self._settings, self._bucketing, self.flat = settings, settings.bucketing, flat
        self._rank, self._hosts, self._gradients = rank, allotment.hosts, len(allotment.workers)
        #: This host's part in the exchange of so many floats.
        self.stages = cache(partial(allotment.stages, rank))
        self.stage_count = len(self.stages(self._bucketing.portion_floats))
        self._floats = self._bucketing.gradients(flat)
        self.checksums = Checksums(self._bucketing, self._hosts, flat.device, settings.wire_dtype)
        #: For a lone gradient, the fingerprint of each bucket's packed copy. That is right even if
        #: the loop raced the copy.
        self.hashes = flat.new_zeros(len(self._bucketing.buckets), dtype=torch.int64)
        #: For each portion, the squared norm of its measured parameters' average.
        self.squares = flat.new_zeros(len(self._bucketing.portion_lengths), dtype=torch.float64)

    @property
    def is_alone(self) -> bool:
        """Whether the packed gradient is the average already."""
        return self._hosts == self._gradients == 1 and self._settings.wire_dtype == torch.float32

    def pack(
        self, index: int, offers: Sequence[Offer]
    ) -> Iterator[tuple[Portion, list[Tensor], Tensor]]:
        """Gives each portion of the bucket, each gradient's copy, and its place in the buffer.

        That place is also the first copy. The loop's gradients stay as they are, so that a round
        can be redone without a new pass.
        """
        bucketing, bucket = self._bucketing, self._bucketing.buckets[index]
        target = self._floats[bucket.start : bucket.stop]
        # The further gradients of a replay stay in host memory: the warm-up left no room for them.
        further = [torch.zeros_like(target, device="cpu") for _ in offers[1:]]
        for source, offer in zip(further, offers[1:], strict=True):
            _copy(bucketing.views(source, bucket.members, bucket.start), offer)
        if target.is_cpu:  # It may have held a sum whose damage only another host has seen.
            self._floats.index_fill_(0, bucketing.paddings[index], 0)
        if offers:
            in_buffer = self._settings.buffer.views(self.flat).plain
            copy = _copy([in_buffer[member] for member in bucket.members], offers[0])
            if not further:
                self.hashes[index] = fingerprint(bucketing, index, copy, target.device)
        for each in bucketing.portions[index]:
            place = slice(each.start - bucket.start, each.stop - bucket.start)
            into = target[place]
            parts = [into] * bool(offers) + [source[place] for source in further]
            if not self.is_alone:
                totals = self.checksums.totals[each.number].zero_()
                for part in parts:
                    size = torch.linalg.vector_norm(part.view(-1, ROW_FLOATS), 1, 1).sum()
                    totals[:2].add_(torch.stack([_total(part), size.double()]).to(target.device))
            yield each, parts, into

    def note_sent(self, blocks: Tensor, lengths: Sequence[int]) -> None:
        """A gradient from `pack`, or a partial sum, will leave in blocks of these lengths."""
        _add_checksums(self.checksums.sent, blocks, lengths)

    def add(self, scratch: Tensor, stage: Stage) -> Tensor:
        """The sum of the blocks that have come in this stage's turns."""
        end = 0
        for _, lengths in stage.turns:
            blocks = scratch[end : (end := end + sum(lengths))]
            _add_checksums(self.checksums.received, blocks, lengths)
        return add_in_order(scratch[:end].view(-1, stage.width), stage.order, scratch.device)

    def average(self, of: Portion, scratch: Tensor, stage: Stage) -> None:
        """Adds the last stage's blocks. Their mean then fills `scratch`, for the all-gather."""
        mean, shared = self.add(scratch, stage) / self._divisor, stage.shared
        copies = scratch.view(self._settings.wire_dtype)[: sum(shared)].view(-1, stage.width)
        rounded = copies.copy_(mean)[0]
        _add_checksums(self.checksums.sent, rounded, shared)
        self.checksums.totals[of.number, 2].add_(_total(rounded))

    def pass_on(self, blocks: Tensor, stage: Stage) -> None:
        """Blocks of the average that have come will leave in this stage's all-gather.

        Call `note_received` afterwards. A bit that flips here then shows in one of the checksums.
        """
        _add_checksums(self.checksums.sent, blocks, stage.shared)

    def note_received(self, blocks: Tensor, lengths: Sequence[int]) -> None:
        """Blocks of the average have come."""
        _add_checksums(self.checksums.received, blocks, lengths)

    def average_alone(self, of: Portion, parts: Sequence[Tensor], into: Tensor) -> None:
        """As a lane would, for a host that has all gradients."""
        wire = self._settings.wire_dtype
        (stage,), rounded = self.stages(len(into)), [each.to(wire) for each in parts]
        torch.div(add_in_order(rounded, stage.order, into.device), self._divisor, out=into)
        self.checksums.totals[of.number, 2] = _total(into.copy_(into.to(wire)))

    def finish(self, of: Portion, average: Tensor) -> None:
        """Follows the portion's last `note_received`, or its packing if there is no other host."""
        spans = self._settings.measured_bytes[of.number]
        if spans and average.is_cpu:
            figures = _native.finish_portion(_memory(average), 1, average.nbytes, (0, 0), spans)
            self.squares[of.number] = figures[2]
        elif spans:
            # Only float64 clips by the very factor that one process would, so this converts.
            measured = (average[first // 4 : last // 4] for first, last in spans)
            pieces = [piece for each in measured for piece in each.split(_CONVERTED_FLOATS_MAX)]
            norms = torch_compat.foreach_norm(pieces, 2, dtype=torch.float64)
            self.squares[of.number] = torch.stack(norms).square().sum()

    def finish_all_reduce(self, of: Portion, result: Tensor, *, is_divided: bool) -> None:
        """In place of `note_sent` and all that follows it."""
        if not is_divided:
            result.div_(self._divisor)
        checksum, own = of_words(result.view(torch.int64)), self.stages(len(result))[-1].added
        self.checksums.sent.add_(checksum)
        self.checksums.received.add_(checksum)
        self.checksums.totals[of.number, 2] = _total(result[slice(*own)])
        if result.is_cpu:
            self.finish(of, result)
        elif spans := self._settings.measured_bytes[of.number]:
            rows = (result[first // 4 : last // 4].view(-1, ROW_FLOATS) for first, last in spans)
            norms = torch.cat([torch.linalg.vector_norm(each, dim=1) for each in rows])
            self.squares[of.number] = norms.double().square_().sum()

    @cached_property
    def _divisor(self) -> Tensor:
        # Given a number, CUDA would multiply by its inverse, which rounds differently.
        return self._floats.new_full((), self._gradients)


class NativePacking(Passes):
    """For float32 on a CPU, in whole portions, if no host has several gradients.

    Each call of PyTorch's would also hand Python's lock to the loop's thread, and take it back.
    """

    def __init__(self, settings: Settings, flat: Tensor, rank: int, allotment: Allotment) -> None:
        super().__init__(settings, flat, rank, allotment)
        self._bytes, self._squares = flat.numpy(), self.squares.numpy()
        self._totals = self.checksums.totals.numpy()
        self._sent, self._received, self._hashes = (
            each.numpy().view(np.uint64)
            for each in (self.checksums.sent, self.checksums.received, self.hashes)
        )
        #: The checksums of the blocks of the portion that was packed last.
        self._packed: list[int] = []

    def pack(
        self, index: int, offers: Sequence[Offer]
    ) -> Iterator[tuple[Portion, list[Tensor], Tensor]]:
        if not offers:
            yield from super().pack(index, offers)
            return
        (offer,), bucketing, hashed = offers, self._bucketing, 0
        sources = sources_of(bucketing, index, offer)
        for each in bucketing.portions[index]:
            offset = 4 * (each.start - bucketing.buckets[index].start)
            packed = sources.pack(self._bytes_of(each), offset, self._block_bytes(each))
            hashed, self._packed = hashed + packed[0], packed[1]
            if not self.is_alone:
                self._totals[each.number] = *packed[2:], 0
            into = self._floats[each.start : each.stop]
            yield each, [into], into
        self._hashes[index] = hashed % 2**64

    def note_sent(self, blocks: Tensor, lengths: Sequence[int]) -> None:
        before = self._sent.sum(keepdims=True)
        super().note_sent(blocks, lengths)
        # A bit that has flipped since the packing is in the blocks' checksums, but not in this one.
        if self._packed:
            packed, self._packed = np.array(self._packed, np.uint64), []
            self._sent[self._rank : self._rank + 1] += packed + before - self._sent.sum()

    def _bytes_of(self, of: Portion) -> np.ndarray:
        return self._bytes[4 * of.start : 4 * of.stop]

    def _block_bytes(self, of: Portion) -> int:
        return 4 * (of.stop - of.start)


class NativePasses(NativePacking):
    """For one stage that adds the ranks' gradients in turn."""

    def note_sent(self, blocks: Tensor, lengths: Sequence[int]) -> None:
        self._sent[: len(self._packed)] += np.array(self._packed, np.uint64)

    def average(self, of: Portion, scratch: Tensor, stage: Stage) -> None:
        blocks = _memory(scratch)[: 4 * self._hosts * stage.width].reshape(self._hosts, -1)
        count, senders = self._gradients, np.flatnonzero(stage.turns[0][1])
        received, sent, self._totals[of.number, 2] = _native.average_blocks(
            blocks[:count].ravel(), count
        )
        blocks[count:] = blocks[0]
        self._received[senders] += np.array(received, np.uint64)
        self._sent += np.uint64(sent)

    def note_received(self, blocks: Tensor, lengths: Sequence[int]) -> None:
        """`finish` takes these checksums in its pass."""

    def finish(self, of: Portion, average: Tensor) -> None:
        if self.is_alone:
            super().finish(of, average)
            return
        received, _ = self._finish(of, 1, (0, 0))
        self._received[: len(received)] += np.array(received, np.uint64)

    def finish_all_reduce(self, of: Portion, result: Tensor, *, is_divided: bool) -> None:
        start, stop = self.stages(of.stop - of.start)[0].added
        divisor = 1 if is_divided else self._gradients
        checksums, self._totals[of.number, 2] = self._finish(of, divisor, (4 * start, 4 * stop))
        checksum = np.uint64(sum(checksums) % 2**64)
        self._sent += checksum
        self._received += checksum

    def _finish(
        self, of: Portion, divisor: int, summed: tuple[int, int]
    ) -> tuple[list[int], float]:
        spans = self._settings.measured_bytes[of.number]
        checksums, total, self._squares[of.number] = _native.finish_portion(
            self._bytes_of(of), divisor, self._block_bytes(of), summed, spans
        )
        return checksums, total

    def _block_bytes(self, of: Portion) -> int:
        return 4 * self.stages(of.stop - of.start)[0].gathered[0]


def is_in_turn(order: list[Any]) -> bool:
    """Whether this `Stage.order` adds the rows from the first to the last."""
    return order == list(range(len(order)))


def add_in_order(rows: Tensor | Sequence[Tensor], order: list[Any], device: torch.device) -> Tensor:
    """As `add_up`, in this `Stage.order`."""
    if isinstance(rows, Tensor) and list not in map(type, order):
        return add_rows(rows, None if order == list(range(len(rows))) else order)
    terms = [rows[it] if isinstance(it, int) else add_in_order(rows, it, device) for it in order]
    return add_up([terms[0].to(device), *terms[1:]])


def add_rows(rows: Tensor, order: Sequence[int] | None = None) -> Tensor:
    """As `add_up`, for these rows or for all."""
    if rows.is_cpu and rows.dtype == torch.float32:
        total, *others = (rows.numpy()[each] for each in order or range(len(rows)))
        with np.errstate(all="ignore"):
            for row in others:
                total += row
        return torch.from_numpy(total)
    if rows.is_cpu or rows.dtype != torch.float32 or len(order or rows) == 1:
        return add_up(rows.unbind() if order is None else [rows[each] for each in order])
    # One launch for any number of rows. In this kernel one thread adds each column from the first
    # index to the last, whereas the order of `sum` depends on the shape.
    if order is None:
        indices = torch.arange(len(rows), device=rows.device)
    else:
        indices = to_device(order, rows.device, torch.int64)
    return torch.nn.functional.embedding_bag(indices[None], rows.contiguous(), mode="sum")[0]


def add_up(parts: Sequence[Tensor]) -> Tensor:
    """The sum in float32, from the first to the last. It may overwrite the first."""
    total = parts[0].float()
    if total.is_cuda and len(parts) > 1:
        total += 0.0  # The kernel of `add_rows` starts from zero, and so never gives -0.0.
    for part in parts[1:]:
        total += part.to(total.device)
    return total


def _add_checksums(checksums: Tensor, blocks: Tensor, lengths: Sequence[int]) -> None:
    """Adds those of the blocks of these lengths, by rank. After its end, `blocks` begins again.

    Neighbours of one length share a launch, so a larger lane takes no more of those.
    """
    if blocks.is_cpu:
        words = blocks if blocks.dtype == torch.float32 else blocks.view(torch.uint8)
        return _native.note_blocks(_memory(checksums), _memory(words), lengths, blocks.itemsize)
    rank = start = 0
    for length, run in groupby(lengths):
        end = rank + len(list(run))
        while length and rank < end:
            count = min(end - rank, (len(blocks) - start) // length)
            words = blocks[start : start + count * length].view(torch.int64).view(count, -1)
            ranks = end - rank if length == len(blocks) else count
            checksums[rank : rank + ranks].add_(of_words(words))
            rank, start = rank + ranks, (start + count * length) % len(blocks)
        rank = end


def _total(floats: Tensor) -> Tensor:
    """The sum of the elements, in float64."""
    if floats.is_cpu:
        # Torch would first convert the whole tensor, and such temporaries make the heap grow.
        with np.errstate(all="ignore"):
            return torch.from_numpy(np.asarray(floats.float().numpy().sum(dtype=np.float64)))
    whole = len(floats) // ROW_FLOATS * ROW_FLOATS
    rows = floats[:whole].view(-1, ROW_FLOATS).sum(1, dtype=torch.float32)
    total = rows.sum(dtype=torch.float64)
    return total if whole == len(floats) else total + floats[whole:].sum(dtype=torch.float64)


def _memory(floats: Tensor) -> np.ndarray:
    """Unlike torch's views, numpy's do not hand Python's lock to another thread."""
    return floats.numpy().view(np.uint8)


def _copy(views: Sequence[Tensor], offer: Offer) -> Offer:
    """Copies each gradient to its view, or zeroes that. Returns the views that got a gradient."""
    pairs = list(zip(views, offer.reached, strict=True))
    if unreached := [view for view, is_reached in pairs if not is_reached]:
        torch_compat.foreach_zero_(unreached)
    copy = Offer([view if is_reached else None for view, is_reached in pairs], None)
    if copy.present:
        # A gradient that was set aside is in host memory.
        torch_compat.foreach_copy_(copy.present, offer.present)
    return copy
