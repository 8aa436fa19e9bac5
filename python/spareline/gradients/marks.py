"""Checksums of gradients as autograd leaves them. `checks/gradient_edits.py` compares with them.

A checksum for each tensor in each micro-batch would take longer than a model of small tensors does.
So one call covers a bucket's worth of gradients, or what is left when the backward pass ends. And
once two passes have accumulated equally often, the accumulations before the last are *skipped*.

If a skipped accumulation turns out to be the last, its gradient was unguarded, and the pass must be
repeated. After that nothing is skipped any more, so a process repeats at most one pass.
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import chain, compress, count, islice
from operator import add, attrgetter, lt, sub

import torch
from torch import Tensor

from spareline import _native
from spareline.encoding.tensors import storage_of, to_device
from spareline.gradients.inspection import Inspection
from spareline.gradients.schedule import Countdown
from spareline.layout import local, local_piece, local_pieces
from spareline.pytorch import torch_compat
from spareline.pytorch.cuda_graphs import graphs
from spareline.pytorch.torch_compat import count_writes, gradient_of
from spareline.state import device_digest

# Gradients that are not contiguous are copied for their checksums. This bounds the copies.
_COPIED_BYTES_MAX = 64 << 20


class Marks:
    """It knows a parameter by its index. Call `begin` and `end` around each pass."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameters = parameters
        self._gpu = next((it.device.index for it in parameters if it.is_cuda), None)
        #: The streams on which gradients have come, by handle. FSDP2 has one of its own.
        self._streams: dict[int, torch.cuda.Stream] = {}
        #: By the number of micro-batches: `_needed` of the latest pass, and whether that of the
        #: pass before was the same.
        self._history: dict[int | None, tuple[list[int], bool]] = {}
        self._has_been_short = False
        #: If this is set before the first pass, it takes the checksums.
        self.inspection: Inspection | None = None
        device = parameters[0].device if parameters else "cpu"
        #: It is one tensor, since an object for each gradient would bring on garbage collections.
        self._checksums = torch.zeros(len(parameters), dtype=torch.int64, device=device)
        self._flush_untraced = torch.compiler.disable(self._flush)
        self.begin()

    def begin(
        self, microbatches: int | None = None, bucket_bytes: int = 0, *, may_skip: bool = False
    ) -> None:
        self._microbatches, self._bucket_bytes = microbatches, bucket_bytes
        #: How often autograd has given each gradient, now and when the first mark was needed.
        self.arrivals = [0] * len(self._parameters)
        self._needed: list[int] | None = None
        due, is_steady = self._history.get(microbatches, ([], False))
        self._due = due if may_skip and is_steady and not self._has_been_short else self.arrivals
        self._countdown: Countdown | None = None
        #: The gradients whose latest accumulation was skipped.
        self.skipped: set[int] = set()
        #: Autograd's count of writes at each gradient's latest mark.
        self.writes: dict[int, int] = {}
        #: The gradients that have a mark. It may still wait for its checksum.
        self.marked: set[int] = set()
        #: Those, by `address_of`. Unlike sets, such dicts are nothing to the garbage collector.
        self.by_storage: dict[int | None, dict[int, None]] = defaultdict(dict)
        self._waiting: dict[int, Tensor] = {}
        self._waiting_bytes = 0
        #: The backward pass at whose end they get them.
        self._backward: int | None = None

    def count_arrival(self, index: int) -> bool:
        """Returns whether this accumulation needs a mark."""
        self.arrivals[index] += 1
        if self.arrivals[index] < self._due[index]:
            self.skipped.add(index)
            return False
        return True

    def count_down(self, countdown: Countdown, but_not: Container[int]) -> None:
        """Leaves the accumulations that will be skipped to the hook, without `count_arrival`."""
        pairs = enumerate(map(sub, self._due, self.arrivals))
        counts = [0 if left < 2 or index in but_not else left - 1 for index, left in pairs]
        if any(counts):
            self._countdown = countdown
            countdown.start(counts)
            self.arrivals[:] = map(add, self.arrivals, counts)
            self.skipped.update(compress(count(), counts))

    def mark_arrival(self, index: int, gradient: Tensor | None) -> None:
        """From a hook. The checksum follows with its bucket, or before `backward` returns."""
        self._note(index, gradient)
        self.skipped.discard(index)
        gpu = self._gpu
        if gpu is not None and (it := torch_compat.current_stream_handle(gpu)) not in self._streams:
            self._streams[it] = torch.cuda.current_stream(gpu)
        backward = torch_compat.current_backward()
        if backward is None or self._waiting_bytes >= self._bucket_bytes:
            self._flush()
        elif backward != self._backward:
            self._backward = backward
            torch_compat.call_after_backward(self._flush_untraced)

    def mark(self, indices: Sequence[int]) -> None:
        """Marks these gradients as they are now."""
        if not indices:
            return
        self._stop_countdown()
        for index in indices:
            self._note(index, gradient_of(self._parameters[index]))
            self.skipped.discard(index)
        self._flush()

    def catch_up(self, indices: Sequence[int]) -> None:
        """These marks are needed now. Skipped gradients get late ones, and stay in `skipped`."""
        if indices and self._needed is None and any(self.arrivals):
            self._stop_countdown()
            self._needed, self._due = self.arrivals.copy(), self.arrivals
            for index in self.skipped:
                self._note(index, gradient_of(self._parameters[index]))
        if not self._waiting.keys().isdisjoint(indices):
            self._flush()

    def differ(self, gradients: Mapping[int, Tensor], *, is_last: bool = False) -> Tensor:
        """For each, whether it has another checksum than its mark. Call `catch_up` first.

        The comparison `is_last` if the body has called `run.step`.
        """
        with _plainly():
            places = to_device(list(gradients), self._checksums.device, torch.int64)
            has_all = is_last and len(gradients) == len(self._parameters)
            if has_all and self.inspection and (found := self.inspection.hash_all()) is not None:
                return (found != self._checksums).index_select(0, places)
            return self._checksums_of(gradients) != self._checksums.index_select(0, places)

    def _checksums_of(self, gradients: Mapping[int, Tensor]) -> Tensor:
        if self.inspection is None:
            return checksums_of(gradients.values())
        indices, hash_some = iter(gradients), self.inspection.hash_some
        rows = _in_rows(gradients.values())
        return torch.cat([hash_some(list(islice(indices, len(it))), it) for it in rows])

    def _stop_countdown(self) -> None:
        if self._countdown is not None:
            self.arrivals[:] = map(sub, self.arrivals, self._countdown.stop())
            self.skipped.intersection_update(compress(count(), self.arrivals))
            self._countdown = None

    def _flush(self) -> None:
        """Queues the checksums of the waiting gradients. In a capture they have no values yet."""
        waiting, self._waiting, self._waiting_bytes = self._waiting, {}, 0
        if waiting and graphs.capture is None:
            for stream in self._streams.values():
                if stream != (current := torch.cuda.current_stream(self._gpu)):
                    current.wait_stream(stream)
            with _plainly():
                places = to_device(list(waiting), self._checksums.device, torch.int64)
                self._checksums.index_copy_(0, places, self._checksums_of(waiting))

    def end(self) -> None:
        """Learns from a pass that has trained."""
        needed = self._needed or self.arrivals.copy()
        before, _ = self._history.get(self._microbatches, ([], False))
        self._has_been_short |= any(map(lt, needed, before))
        self._history[self._microbatches] = needed, needed == before

    def _note(self, index: int, gradient: Tensor | None) -> None:
        if gradient is None:
            self.marked.discard(index)
            self._waiting.pop(index, None)
            return
        self.writes[index], self._waiting[index] = count_writes(gradient), gradient
        self.marked.add(index)
        piece = local_piece(gradient)
        self._waiting_bytes += piece.numel() * piece.itemsize
        if (address := address_of(piece)) is not None:
            self.by_storage[address][index] = None


@contextmanager
def _plainly() -> Iterator[None]:
    """Outside the script's modes, as those of activation checkpointing and a default device."""
    with torch_compat.outside_modes(), torch_compat.without_function_modes(), torch.no_grad():
        yield


def address_of(tensor: Tensor) -> int | None:
    """That of its storage."""
    is_plain = type(tensor) is Tensor and tensor.layout == torch.strided and not tensor.is_nested
    if is_plain and (first := tensor.data_ptr()):
        return first - int(tensor.storage_offset()) * tensor.itemsize
    return None if (storage := storage_of(tensor)) is None else storage.data_ptr()


def _elements(gradient: Tensor) -> Tensor:
    """This rank's, in a row. A sparse gradient has the same before and after `coalesce`."""
    values = torch_compat.awaited(local(torch_compat.awaited(gradient))).detach()
    values = (values.coalesce() if values.is_sparse else values).to_dense()
    values = torch.view_as_real(values.resolve_conj()) if values.is_complex() else values
    return values.resolve_neg().contiguous().view(-1)


def checksums_of(gradients: Iterable[Tensor]) -> Tensor:
    """One int64 for each, which any flipped bit changes. It does not wait for a GPU."""
    found = [_checksums(each) for each in _in_rows(gradients)]
    return found[0] if len(found) == 1 else torch.cat(found)


def are_nonzero(gradients: Iterable[Tensor]) -> Tensor:
    """One bool for each. It does not wait for a GPU."""
    with _plainly():
        norms = (torch_compat.foreach_norm(each, 1) for each in _in_rows(gradients))
        return torch.stack(list(chain.from_iterable(norms))) != 0


def _in_rows(gradients: Iterable[Tensor]) -> Iterator[list[Tensor]]:
    """Contiguous tensors with the same values, in as few lists as the copies allow."""
    rows: list[Tensor] = []
    copied_bytes = 0
    for each in local_pieces(gradients):
        is_plain = type(each) is Tensor and each.layout == torch.strided and each.is_contiguous()
        if not is_plain or each.is_neg() or each.is_complex():
            if copied_bytes >= _COPIED_BYTES_MAX:
                yield rows
                rows, copied_bytes = [], 0
            each = _elements(each)
            copied_bytes += each.nbytes
        rows.append(each)
    yield rows


def _checksums(rows: list[Tensor]) -> Tensor:
    if not rows[0].is_cpu:
        words = [it if it.itemsize <= 4 else it.detach().view(-1).view(torch.int32) for it in rows]
        return device_digest.digest_each(words)
    places = list(map(Tensor.data_ptr, rows)), list(map(attrgetter("nbytes"), rows))
    return torch.tensor(_native.hash_each(*places, rows), dtype=torch.int64, device="cpu")
