# mypy: ignore-errors
"""The digest as a Triton kernel. Only `device_digest.py` imports this, as Triton may be missing."""

import triton
import triton.language as tl

_ROW_WORDS = tl.constexpr(2048)
_MULTIPLIER = tl.constexpr(0x5851F42D4C957F2D)


@triton.jit
def add_tiles(tiles, total, scrambled: tl.constexpr):
    """Adds the digest of one tile to `total`. Integers add up the same in any order."""
    tile = tiles + 4 * tl.program_id(0).to(tl.int64)
    address, words = tl.load(tile), tl.load(tile + 1).to(tl.int32)
    width, key = tl.load(tile + 2), tl.load(tile + 3)
    if width == 4:
        digest = _weighted_sum(address.to(tl.pointer_type(tl.int32)), words, key, scrambled)
    elif width == 2:
        digest = _weighted_sum(address.to(tl.pointer_type(tl.int16)), words, key, scrambled)
    else:
        digest = _weighted_sum(address.to(tl.pointer_type(tl.int8)), words, key, scrambled)
    tl.atomic_add(total, digest, sem="relaxed")


@triton.jit
def _weighted_sum(first, words, key, scrambled: tl.constexpr):
    sums = tl.zeros([_ROW_WORDS], tl.int64)
    for start in range(0, words, _ROW_WORDS):
        index = start + tl.arange(0, _ROW_WORDS)
        row = tl.load(first + index, mask=index < words, other=0)
        weights = key + 2 * index
        if scrambled:
            weights *= _MULTIPLIER
            weights = (weights ^ (weights >> 29)) * _MULTIPLIER
            weights = (weights ^ (weights >> 32)) | 1
        sums += row.to(tl.int64) * weights
    return tl.sum(sums)
