"""The fingerprint of training state.

A tensor is read as signed words w[0], w[1], ... of its element size, four bytes at most. Its digest
is the sum of w[i] * (key + 2i) modulo 2^64, where the key is an odd hash of its name. Every weight
is odd, so a change to any one word shows. Digests of disjoint pieces of state add up, and a GPU
gets the same result as a CPU without copying anything back.
"""

import json
from collections import defaultdict
from collections.abc import Iterator, Mapping
from functools import cache
from hashlib import blake2b

import torch
from torch import Tensor

from spareline import _native
from spareline.tensors import Memory, as_bytes, memory

MODULUS = 1 << 64

_WORDS = {1: torch.int8, 2: torch.int16, 4: torch.int32}
# Small tensors are joined to save kernel launches. This bounds the scratch memory to 200 MB.
_BATCH_WORDS_MAX = 1 << 23


def of_text(text: str) -> int:
    return int.from_bytes(blake2b(text.encode(), digest_size=8).digest(), "little")


def of_json(value: object) -> int:
    return of_text(json.dumps(value, sort_keys=True))


def of_tensors(tensors: Mapping[str, Tensor]) -> int:
    """Digests each tensor where it is. Returns only when its device has caught up."""
    here = {name: (t.dtype, memory(t)) for name, t in tensors.items() if t.is_cpu}
    elsewhere = {name: tensor for name, tensor in tensors.items() if not tensor.is_cpu}
    return (of_memory(here) + (with_torch(elsewhere) if elsewhere else 0)) % MODULUS


def of_memory(runs: Mapping[str, tuple[torch.dtype, Memory]]) -> int:
    return _native.digest(
        [(_key(name), _word_bytes(dtype), data) for name, (dtype, data) in runs.items()]
    )


def with_torch(tensors: Mapping[str, Tensor]) -> int:
    """The same digest from torch's own operations, which run on any device."""
    sums = [_weighted_sum(batch) for batch in _batches(tensors)]
    return sum(int(part) for part in sums) % MODULUS


@cache
def _key(name: str) -> int:
    return of_text(name) | 1


def _word_bytes(dtype: torch.dtype) -> int:
    return min(dtype.itemsize, 4)


def _batches(tensors: Mapping[str, Tensor]) -> Iterator[list[tuple[int, Tensor]]]:
    """Runs of words of one type on one device, each with the weight of its first word."""
    kinds = defaultdict(list)
    for name, tensor in tensors.items():
        words = as_bytes(tensor).view(_WORDS[_word_bytes(tensor.dtype)])
        for start in range(0, len(words), _BATCH_WORDS_MAX):
            run = words[start : start + _BATCH_WORDS_MAX]
            kinds[words.device, words.dtype].append((_key(name) + 2 * start, run))
    for runs in kinds.values():
        batch: list[tuple[int, Tensor]] = []
        length = 0
        for weight, run in runs:
            if length + len(run) > _BATCH_WORDS_MAX:
                yield batch
                batch, length = [], 0
            batch.append((weight, run))
            length += len(run)
        yield batch


def _weighted_sum(batch: list[tuple[int, Tensor]]) -> Tensor:
    words = torch.cat([run for _, run in batch]) if len(batch) > 1 else batch[0][1]
    weights = torch.arange(0, 2 * len(words), 2, device=words.device)
    shifts, start = [], 0
    for weight, run in batch:
        shifts.append(_signed(weight - 2 * start))
        start += len(run)
    torch._foreach_add_(weights.split([len(run) for _, run in batch]), shifts)
    return weights.mul_(words).sum()


def _signed(value: int) -> int:
    return (value + MODULUS // 2) % MODULUS - MODULUS // 2
