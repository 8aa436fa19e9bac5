"""One round's all-reduce, whose result does not depend on the network or on who computed what.

For each bucket:

1. An all-to-all gives every host one block of every group's gradient.
2. The host adds its blocks in float32, in ascending order of group, and divides by their number.
3. A second all-to-all gives every host all the averaged blocks.

That moves as many bytes as a ring all-reduce, whose order of addition depends on the ring. A last
small collective, the report, carries the notes and names the buckets that must be sent again.

On a GPU everything is queued on the side stream, and the host waits only for the report.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import torch
import torch.distributed as dist
from torch import Tensor

from spareline.gradients.backward import Gradient, Offer
from spareline.gradients.fingerprint import fingerprint
from spareline.gradients.layout import Layout
from spareline.gradients.sum_buffer import SumBuffer
from spareline.parallel.communicator import PeerLostError
from spareline.tensors import all_finite

# A report's header ends with this, plus 1 if the host's blocks are finite. It is never 0.
_OVERFLOWED = 1.0


@dataclass(frozen=True)
class Settings:
    layout: Layout
    buffer: SumBuffer
    #: The type in which gradients travel.
    wire_dtype: torch.dtype = torch.float32
    #: The parameters whose averaged gradients count towards `Report.norm_squared`, by index.
    measured: Collection[int] = ()


@dataclass(frozen=True)
class Report:
    """What all hosts have told one another. Only `own_stale` differs between them."""

    #: The buckets that some host has sent in another state than their final one.
    stale: list[int]
    own_stale: list[int]
    #: When the slowest host had each bucket ready, as `BackwardWatcher.ready_at` gives it.
    ready_at: list[float]
    has_overflowed: bool
    norm_squared: float


class _Sent(NamedTuple):
    offers: Sequence[Offer]
    #: Only for a guess. It is of the packed copy, so it is right even if the loop raced the copy.
    fingerprint: Tensor | None


class AllReduce:
    """All hosts must call the same methods for the same buckets, in the same order.

    Args:
        group: `None` if this host is the only participant.
        workers: For each gradient, in the order of addition, the rank that computes it. In a
            replay a rank may have several gradients, or none.
        wait: Waits for one of the group's collectives.
        on_slice: Called each time that a slice of a bucket has been added up.
    """

    def __init__(
        self,
        settings: Settings,
        group: dist.ProcessGroup | None,
        workers: Sequence[int],
        wait: Callable[[dist.Work], object] = dist.Work.wait,
        on_slice: Callable[[], None] = lambda: None,
    ) -> None:
        self._wait_for, self._on_slice = wait, on_slice
        self._settings, self._layout, self._buffer = settings, settings.layout, settings.buffer
        self._group, self._workers = group, list(workers)
        self._rank, self._size = (0, 1) if group is None else (group.rank(), group.size())
        self._counts = [self._workers.count(rank) for rank in range(self._size)]
        self._flat: Tensor | None = None
        self._sent: dict[int, _Sent] = {}
        #: By slice: whether this host's block of the average is finite.
        self._is_finite: dict[int, Tensor] = {}
        #: By slice: the squared norm of the average.
        self._squares: dict[int, Tensor] = {}
        #: The collectives that have not been waited for, each with what must follow it.
        self._in_flight: list[tuple[dist.Work | None, Callable[[], object] | None]] = []
        self._scratch: dict[str, Tensor] = {}

    def send(self, index: int, offers: Sequence[Offer], *, is_guess: bool) -> None:
        """Reduces one bucket. `offers` has it for each of this host's gradients."""
        layout, bucket = self._layout, self._layout.buckets[index]
        for offer in offers:
            self._buffer.stream.wait_for(offer.event)
        # The loop's gradients stay as they are, so that a round can be redone without a new pass.
        target = layout.gradients(self._staging())[bucket.start : bucket.stop]
        sources = [torch.zeros_like(target) if nth else target for nth in range(len(offers))]
        mark = None
        for source, offer in zip(sources, offers, strict=True):
            copies = _pack(layout.views(source, bucket.members, bucket.start), offer.tensors)
            mark = fingerprint(copies, target.device) if is_guess else None
        self._sent[index] = _Sent(offers, mark)
        # A very large parameter goes in slices, which bounds the memory for incoming blocks.
        for start in range(0, len(target), 2 * layout.bucket_floats):
            piece = slice(start, start + 2 * layout.bucket_floats)
            self._reduce(index, bucket.start + start, [s[piece] for s in sources], target[piece])
            self._on_slice()

    def report(self, gradients: Sequence[Gradient], ready_at: Sequence[float]) -> Report:
        """Ends the all-reduce, unless the result names stale buckets. This waits for the device."""
        layout, flat, count = self._layout, self._staging(), len(self._layout.buckets)
        summaries = [each.summary for each in gradients if each.summary is not None]
        notes, carried = layout.notes(flat), layout.carried(flat)
        is_finite = torch.stack([notes.new_ones((), dtype=torch.bool), *self._is_finite.values()])
        own = [
            self._stale(gradients),
            self._on_device(ready_at),
            _OVERFLOWED + is_finite.all().float()[None],
        ]
        header = sum(map(len, own))
        own += [each.notes for each in summaries]
        own += [torch.zeros_like(notes)] * (max(self._counts) - len(summaries))
        rows = torch.cat(own).repeat(self._size)
        rows = self._all_to_all(torch.zeros_like(rows), rows).view(self._size, -1)
        if len(carried):
            if self._rank == self._workers[0]:
                carried.copy_(summaries[0].carried)
            if self._group is not None:
                self._in_flight.append((self._group.broadcast(carried, self._workers[0]), None))
        self._wait()

        by_rank = [list(row.split(len(notes))) for row in rows[:, header:]]
        notes.copy_(_add_up([by_rank[rank].pop(0) for rank in self._workers]))
        self._buffer.mark_final(4 * layout.gradient_floats, layout.size_bytes)
        squares = [notes.new_zeros((), dtype=torch.float64)]
        squares += [self._squares[start] for start in sorted(self._squares)]
        results = rows[:, :header], torch.stack(squares).sum(), all_finite(notes)
        headers, norm_squared, has_finite_notes = (x.to("cpu", non_blocking=True) for x in results)
        self._buffer.stream.synchronize()

        # NCCL may give up by itself, and then raises nothing either.
        if not headers[:, -1].all():
            raise PeerLostError("a peer's report did not arrive")
        stale, latest = headers[:, :count], headers[:, count : 2 * count].amax(0)
        return Report(
            stale=stale.any(0).nonzero().flatten().tolist(),
            own_stale=stale[self._rank].nonzero().flatten().tolist(),
            ready_at=latest.tolist(),
            has_overflowed=_OVERFLOWED in headers[:, -1].tolist() or not has_finite_notes,
            norm_squared=float(norm_squared),
        )

    def drain(self) -> None:
        """After an abort, waits for the collectives that may still write to the buffer."""
        for work, _ in self._in_flight:
            if work is not None:
                with suppress(RuntimeError):
                    self._wait_for(work)
        self._in_flight.clear()
        self._buffer.stream.synchronize()

    def _staging(self) -> Tensor:
        """The buffer is taken late, because the previous step's update uses it until the pass."""
        if self._flat is None:
            self._flat = self._buffer.begin()
        return self._flat

    def _reduce(self, index: int, start: int, sources: list[Tensor], target: Tensor) -> None:
        wire, size = self._settings.wire_dtype, self._size
        width = -(-len(target) // size)
        widths = [max(0, min(width, len(target) - rank * width)) for rank in range(size)]
        mine = widths[self._rank]

        arrived: dict[int, list[Tensor]] = defaultdict(list)
        for turn in range(max(self._counts)):
            expected = [mine if turn < count else 0 for count in self._counts]
            has_part = turn < len(sources)
            outgoing = (sources[turn] if has_part else target[:0]).to(wire)
            sent = widths if has_part else [0] * size
            incoming = self._temporary(f"incoming {turn}", sum(expected))
            incoming = self._all_to_all(incoming, outgoing, expected, sent)
            for rank, block in enumerate(incoming.split(expected)):
                arrived[rank].append(block)
        # The previous slice's second all-to-all has been running beside these.
        self._wait()

        parts = [arrived[rank].pop(0) for rank in self._workers]
        average = _add_up(parts)
        if len(parts) > 1:
            # Given a number, CUDA would multiply by its inverse, which rounds differently.
            average.div_(average.new_full((), len(parts)))
        average = average.to(wire)
        if mine and (len(parts) > 1 or wire != torch.float32):
            self._is_finite[start] = all_finite(average)

        incoming = target if wire == torch.float32 else torch.empty_like(target, dtype=wire)
        outgoing = average
        if size > 1:
            outgoing = self._temporary("outgoing", size * mine)
            outgoing.view(size, mine).copy_(average)
        result = self._all_to_all(incoming, outgoing, widths, [mine] * size)
        self._in_flight.append((None, lambda: self._complete(index, start, target, result)))

    def _temporary(self, name: str, length: int) -> Tensor:
        """Memory in the wire's type. The previous slice must be done with the one of this name.

        A CPU reuses it for the whole round. With fresh memory for each slice, small allocations
        split up what was freed, and glibc's heap grows by a whole gradient.
        """
        device, wire = self._buffer.device, self._settings.wire_dtype
        if device.type != "cpu":
            return torch.empty(length, dtype=wire, device=device)
        if name not in self._scratch:
            # No slice is longer, even after its blocks are rounded up to one width.
            longest = 2 * self._layout.bucket_floats + self._size
            self._scratch[name] = torch.empty(longest, dtype=wire, device=device)
        return self._scratch[name][:length]

    def _complete(self, index: int, start: int, target: Tensor, result: Tensor) -> None:
        if result.data_ptr() != target.data_ptr():
            target.copy_(result)
        self._buffer.mark_final(4 * start, 4 * (start + len(target)))
        members = [i for i in self._layout.buckets[index].members if i in self._settings.measured]
        spans = (self._layout.spans[member] for member in members)
        pieces = [target[max(first - start, 0) : max(last - start, 0)] for first, last in spans]
        if pieces := [piece for piece in pieces if len(piece)]:
            norms = torch._foreach_norm(pieces, 2, dtype=torch.float64)
            self._squares[start] = torch.stack(norms).square().sum()

    def _all_to_all(
        self,
        incoming: Tensor,
        outgoing: Tensor,
        expected: Sequence[int] = (),
        sent: Sequence[int] = (),
    ) -> Tensor:
        """Returns the tensor that holds the incoming blocks after `_wait`."""
        if self._group is None:
            return outgoing
        options = dist.AllToAllOptions()
        work = self._group.alltoall_base(incoming, outgoing, list(expected), list(sent), options)
        # The closure keeps the allocator from reusing what another stream may still be reading.
        self._in_flight.append((work, lambda: outgoing))
        return incoming

    def _wait(self) -> None:
        """NCCL's `wait` holds up only the current stream. Gloo's holds up the thread."""
        while self._in_flight:
            work, then = self._in_flight.pop(0)
            if work is not None:
                self._wait_for(work)
            if then is not None:
                then()

    def _stale(self, gradients: Sequence[Gradient]) -> Tensor:
        """For each bucket, 1 if what this host has sent is not its final gradient."""
        known, guesses = [0.0] * len(self._layout.buckets), {}
        for index, (offers, mark) in self._sent.items():
            final = [each.final[index] for each in gradients]
            if mark is not None and offers[0].reached == final[0].reached:
                guesses[index] = mark
            elif list(offers) != final:
                known[index] = 1.0
        stale = self._on_device(known)
        if guesses:
            assert gradients[0].summary is not None
            actual = gradients[0].summary.fingerprints
            sent = [guesses.get(index, same) for index, same in enumerate(actual)]
            stale += torch.stack(sent) != actual
        return stale

    def _on_device(self, values: Sequence[float]) -> Tensor:
        return to_device(values, self._buffer.device)


def to_device(values: Sequence[float], device: torch.device) -> Tensor:
    """The values as float32. Unlike `torch.tensor`, this does not wait for a GPU."""
    pinned = device.type == "cuda"
    on_host = torch.tensor(values, dtype=torch.float32, device="cpu", pin_memory=pinned)
    return on_host.to(device, non_blocking=True)


def _add_up(parts: Sequence[Tensor]) -> Tensor:
    """The sum in float32, from the first to the last. It may overwrite the first."""
    total = parts[0].float()
    for part in parts[1:]:
        total += part
    return total


def _pack(views: Sequence[Tensor], gradients: Sequence[Tensor | None]) -> list[Tensor]:
    """Copies each gradient to its view, or zeroes that. Returns the views that got a gradient."""
    pairs = list(zip(views, gradients, strict=True))
    if unreached := [view for view, gradient in pairs if gradient is None]:
        torch._foreach_zero_(unreached)
    if copies := [view for view, gradient in pairs if gradient is not None]:
        torch._foreach_copy_(copies, [gradient for gradient in gradients if gradient is not None])
    return copies
