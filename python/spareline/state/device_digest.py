"""The weighted sum of `digest.py`, over tensors that are on a GPU."""

import logging
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cache, partial

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from spareline.pytorch import torch_compat

#: The weight of the first word, and the words: int8, int16 or int32.
Run = tuple[int, Tensor]
#: Queues the digest on the current stream. The result is one int64, which wraps.
Launch = Callable[[], Tensor]
_Keys = NDArray[np.int64]
_Hashes = tuple[Tensor, Tensor]

# What one block of the kernel's threads reads. A gigabyte makes enough tiles to fill any GPU.
_TILE_WORDS = 1 << 15
# Without the kernel, small tensors are joined to save launches. This bounds the scratch to 200 MB.
_BATCH_WORDS_MAX = 1 << 23
# The kernel has the same constant.
_MULTIPLIER = 0x5851F42D4C957F2D

_log = logging.getLogger(__name__)


def prepare(runs: Sequence[Run]) -> Launch:
    """The runs are on one device, and must stay where they are."""
    return (with_kernel if _has_kernel(runs[0][1].device) else with_torch)(runs)


def hash_each(tensors: Sequence[Tensor], positions: Sequence[int], device: torch.device) -> _Hashes:
    """Queues one int64 for each contiguous float32 tensor, and the signed sum of them all.

    The digest is *scrambled*: each weight is hashed first, so regular edits cannot cancel out. One
    bit of that hash is the sign with which the element goes into the sum, which is a float64.
    A tensor's position in its bucket decides its weights.
    """
    way = hash_with_kernel if _has_kernel(device) else hash_with_torch
    return way(tensors, np.array(positions, np.int64) << 40 | 1, device)


def digest_each(tensors: Sequence[Tensor]) -> Tensor:
    """Queues one int64 for each contiguous tensor. An element has at most four bytes."""
    return (each_with_kernel if _has_kernel(tensors[0].device) else each_with_torch)(tensors)


def each_with_kernel(tensors: Sequence[Tensor]) -> Tensor:
    device, count = tensors[0].device, len(tensors)
    tiles = _tiles(np.full(count, _MULTIPLIER), tensors, device, np.arange(count))
    totals = torch.zeros(count, dtype=torch.int64, device=device)
    with torch.cuda.device(device):
        _add_tiles(tiles, totals)
    return totals


def each_with_torch(tensors: Sequence[Tensor]) -> Tensor:
    words = (it.detach().view(-1).view(getattr(torch, f"int{8 * it.itemsize}")) for it in tensors)
    return torch.stack([with_torch([(_MULTIPLIER, each)])() for each in words])


def hash_with_kernel(tensors: Sequence[Tensor], keys: _Keys, device: torch.device) -> _Hashes:
    tiles = _tiles(keys, tensors, device, np.arange(len(tensors)))
    totals = torch.zeros(len(tensors), dtype=torch.int64, device=device)
    sums = torch.empty((len(tiles), 4), dtype=torch.float32, device=device)[:, 0]
    with torch.cuda.device(device):
        _add_tiles(tiles, totals, sums)
    return totals, sums.sum(dtype=torch.float64)


def hash_with_torch(tensors: Sequence[Tensor], keys: _Keys, device: torch.device) -> _Hashes:
    totals = torch.zeros(len(tensors), dtype=torch.int64, device=device)
    signed = torch.zeros((), dtype=torch.float64, device=device)
    for total, key, tensor in zip(totals, keys.tolist(), tensors, strict=True):
        for batch in _batches([(key, tensor.detach().view(-1).view(torch.int32))]):
            joined, weights = _joined(batch, device)
            weights *= _MULTIPLIER
            weights = (weights ^ (weights >> 29)) * _MULTIPLIER
            weights = (weights ^ (weights >> 32)) | 1
            signed += (weights.int() & -(1 << 31) ^ joined).view(torch.float32).sum()
            total += weights.mul_(joined).sum()
    return totals, signed


def with_kernel(runs: Sequence[Run]) -> Launch:
    """One launch that reads each word once, however many tensors there are."""
    device, keys = runs[0][1].device, np.array([_signed(key) for key, _ in runs], np.int64)
    tiles = _tiles(keys, [words for _, words in runs], device)

    def launch(_keep_alive: Sequence[Run] = runs) -> Tensor:
        total = torch.zeros((), dtype=torch.int64, device=device)
        with torch.cuda.device(device):
            _add_tiles(tiles, total)
        return total

    return launch


def with_torch(runs: Sequence[Run]) -> Launch:
    """The same from torch's own operations, which need no compiler but move many more bytes."""
    return partial(_add_batches, list(_batches(runs)), runs[0][1].device)


@cache
def _has_kernel(device: torch.device) -> bool:
    def probe(
        digest: Callable[..., Launch],
        hash: Callable[..., tuple[Tensor, ...]],
        each: Callable[..., Tensor],
    ) -> list[int]:
        words = torch.arange(-9, 5, device=device).to(torch.int32)
        hashes, signed = hash(words.float().split(9), np.array([1, 5]), device)
        found = digest([(3, words)])(), *hashes, signed, *each(words.split(9))
        return list(map(int, found))

    # Triton comes with PyTorch on Linux, but needs a C compiler and a GPU that it knows.
    try:
        found = probe(with_kernel, hash_with_kernel, each_with_kernel)
    except Exception as error:
        _log.warning("digests will be slow, as Triton does not work here: %s", error)
        return False
    expected = probe(with_torch, hash_with_torch, each_with_torch)
    assert found == expected, "the kernel gives a wrong digest"
    return True


def _add_tiles(tiles: Tensor, total: Tensor, sums: Tensor | None = None) -> None:
    from spareline.state.digest_kernel import add_tiles

    if count := tiles.shape[0]:
        # No float is multiplied, but Triton 3.9 warns unless it is told.
        add_tiles[(count,)](tiles, total, sums, enable_fp_fusion=False)


def _tiles(
    keys: NDArray[np.int64],
    words: Sequence[Tensor],
    device: torch.device,
    places: NDArray[np.int64] | None = None,
) -> Tensor:
    """A row for each tile: its address, its number of words, their width and the first weight.

    Above its three bits, the width has the tensor's place in the result, by default the first.
    """
    columns = [list(map(it, words)) for it in (Tensor.data_ptr, Tensor.numel, Tensor.element_size)]
    table = np.array([*columns, keys], np.int64).T
    counts = -(-table[:, 1] // _TILE_WORDS)
    tiles = table.repeat(counts, axis=0)
    starts = (np.arange(len(tiles)) - (counts.cumsum() - counts).repeat(counts)) * _TILE_WORDS
    tiles[:, 0] += starts * tiles[:, 2]
    tiles[:, 1] = np.minimum(tiles[:, 1] - starts, _TILE_WORDS)
    tiles[:, 3] += 2 * starts
    if places is not None:
        tiles[:, 2] += places.repeat(counts) << 3
    on_host = torch.from_numpy(np.ascontiguousarray(tiles)).pin_memory()
    return on_host.to(device, non_blocking=True)


def _batches(runs: Sequence[Run]) -> Iterator[list[Run]]:
    """Runs of one width, and of a bounded length together."""
    widths = defaultdict(list)
    for key, words in runs:
        for start in range(0, len(words), _BATCH_WORDS_MAX):
            widths[words.dtype].append((key + 2 * start, words[start : start + _BATCH_WORDS_MAX]))
    for pieces in widths.values():
        batch: list[Run] = []
        length = 0
        for key, words in pieces:
            if length + len(words) > _BATCH_WORDS_MAX:
                yield batch
                batch, length = [], 0
            batch.append((key, words))
            length += len(words)
        yield batch


def _add_batches(batches: list[list[Run]], device: torch.device) -> Tensor:
    total = torch.zeros((), dtype=torch.int64, device=device)
    for batch in batches:
        joined, weights = _joined(batch, device)
        total += weights.mul_(joined).sum()
    return total


def _joined(batch: list[Run], device: torch.device) -> tuple[Tensor, Tensor]:
    """All words of the runs, and the weight of each."""
    joined = torch.cat([words for _, words in batch]) if len(batch) > 1 else batch[0][1]
    weights = torch.arange(0, 2 * len(joined), 2, device=device)
    shifts, start = [], 0
    for key, words in batch:
        shifts.append(_signed(key - 2 * start))
        start += len(words)
    torch_compat.foreach_add_(weights.split([len(words) for _, words in batch]), shifts)
    return joined, weights


def _signed(value: int) -> int:
    return (value + (1 << 63)) % (1 << 64) - (1 << 63)
