"""The weighted sum of `digest.py`, over tensors that are on a GPU."""

import logging
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cache, partial
from itertools import accumulate, chain

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from spareline import torch_compat

#: The weight of the first word, and the words: int8, int16 or int32.
Run = tuple[int, Tensor]
#: Queues the digest on the current stream. The result is one int64, which wraps.
Launch = Callable[[], Tensor]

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


def hash_each(lists: Sequence[Sequence[Tensor]], device: torch.device) -> Tensor:
    """Queues one int64 for each list of contiguous float32 tensors.

    The digest is *scrambled*: each weight is hashed first, so regular edits cannot cancel out.
    """
    keys = [np.arange(len(each)) << 40 | 1 for each in lists]
    # Triton would compile the kernel a second time for a total that is not aligned to 16 bytes.
    totals = torch.zeros((len(lists), 2), dtype=torch.int64, device=device)[:, 0]
    if not _has_kernel(device):
        for total, own_keys, tensors in zip(totals, keys, lists, strict=True):
            words = (each.view(-1).view(torch.int32) for each in tensors)
            if runs := list(zip(own_keys.tolist(), words, strict=True)):
                total.copy_(with_torch(runs, scrambled=True)())
        return totals
    tiles, counts = _tiles(np.concatenate(keys), list(chain.from_iterable(lists)), device)
    firsts = list(accumulate(map(len, lists), initial=0))
    lengths = np.diff(np.append(0, counts.cumsum())[firsts]).tolist()
    with torch.cuda.device(device):
        for total, own_tiles in zip(totals, tiles.split(lengths), strict=True):
            _add_tiles(own_tiles, total, scrambled=True)
    return totals


def with_kernel(runs: Sequence[Run], scrambled: bool = False) -> Launch:
    """One launch that reads each word once, however many tensors there are."""
    device, keys = runs[0][1].device, np.array([_signed(key) for key, _ in runs], np.int64)
    tiles, _ = _tiles(keys, [words for _, words in runs], device)

    def launch(_keep_alive: Sequence[Run] = runs) -> Tensor:
        total = torch.zeros((), dtype=torch.int64, device=device)
        with torch.cuda.device(device):
            _add_tiles(tiles, total, scrambled)
        return total

    return launch


def with_torch(runs: Sequence[Run], scrambled: bool = False) -> Launch:
    """The same from torch's own operations, which need no compiler but move many more bytes."""
    return partial(_add_batches, list(_batches(runs)), runs[0][1].device, scrambled)


@cache
def _has_kernel(device: torch.device) -> bool:
    # Triton comes with PyTorch on Linux, but needs a C compiler and a GPU that it knows.
    probe = [(3, torch.arange(-9, 5, device=device).to(torch.int32))]
    try:
        found = [int(with_kernel(probe, scrambled)()) for scrambled in (False, True)]
    except Exception as error:
        _log.warning("digests will be slow, as Triton does not work here: %s", error)
        return False
    expected = [int(with_torch(probe, scrambled)()) for scrambled in (False, True)]
    assert found == expected, "the kernel gives a wrong digest"
    return True


def _add_tiles(tiles: Tensor, total: Tensor, scrambled: bool) -> None:
    from spareline.state.digest_kernel import add_tiles

    if count := tiles.shape[0]:
        # There are no floats, but Triton 3.9 warns unless it is told.
        add_tiles[(count,)](tiles, total, scrambled, enable_fp_fusion=False)


def _tiles(
    keys: NDArray[np.int64], words: Sequence[Tensor], device: torch.device
) -> tuple[Tensor, NDArray[np.int64]]:
    """A row for each tile: its address, its number of words, their width and the first weight.

    Also gives the number of tiles of each tensor.
    """
    columns = [list(map(it, words)) for it in (Tensor.data_ptr, Tensor.numel, Tensor.element_size)]
    table = np.array([*columns, keys], np.int64).T
    counts = -(-table[:, 1] // _TILE_WORDS)
    tiles = table.repeat(counts, axis=0)
    starts = (np.arange(len(tiles)) - (counts.cumsum() - counts).repeat(counts)) * _TILE_WORDS
    tiles[:, 0] += starts * tiles[:, 2]
    tiles[:, 1] = np.minimum(tiles[:, 1] - starts, _TILE_WORDS)
    tiles[:, 3] += 2 * starts
    on_host = torch.from_numpy(np.ascontiguousarray(tiles)).pin_memory()
    return on_host.to(device, non_blocking=True), counts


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


def _add_batches(batches: list[list[Run]], device: torch.device, scrambled: bool) -> Tensor:
    total = torch.zeros((), dtype=torch.int64, device=device)
    for batch in batches:
        joined = torch.cat([words for _, words in batch]) if len(batch) > 1 else batch[0][1]
        weights = torch.arange(0, 2 * len(joined), 2, device=device)
        shifts, start = [], 0
        for key, words in batch:
            shifts.append(_signed(key - 2 * start))
            start += len(words)
        torch_compat.foreach_add_(weights.split([len(words) for _, words in batch]), shifts)
        if scrambled:
            weights *= _MULTIPLIER
            weights = (weights ^ (weights >> 29)) * _MULTIPLIER
            weights = (weights ^ (weights >> 32)) | 1
        total += weights.mul_(joined).sum()
    return total


def _signed(value: int) -> int:
    return (value + (1 << 63)) % (1 << 64) - (1 << 63)
