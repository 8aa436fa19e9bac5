# mypy: ignore-errors
"""The digest as a Triton kernel. Import it only for a launch, as Triton may be missing."""

import triton
import triton.language as tl

_ROW_WORDS = tl.constexpr(2048)
_MULTIPLIER = tl.constexpr(0x5851F42D4C957F2D)


@triton.jit
def add_tiles(tiles, total, sums):
    """Adds the digest of one tile to its place in `total`. Integers add up the same in any order.

    With `sums` the words are float32, the digest is scrambled, and the tile's signed sum is stored.
    """
    row = 4 * tl.program_id(0).to(tl.int64)
    address, words = tl.load(tiles + row), tl.load(tiles + row + 1).to(tl.int32)
    place_and_width, key = tl.load(tiles + row + 2), tl.load(tiles + row + 3)
    width = place_and_width & 7
    if sums is not None:
        digest, signed = _scrambled_sums(address.to(tl.pointer_type(tl.int32)), words, key)
        tl.store(sums + row, signed)
    elif width == 4:
        digest = _weighted_sum(address.to(tl.pointer_type(tl.int32)), words, key)
    elif width == 2:
        digest = _weighted_sum(address.to(tl.pointer_type(tl.int16)), words, key)
    else:
        digest = _weighted_sum(address.to(tl.pointer_type(tl.int8)), words, key)
    tl.atomic_add(total + (place_and_width >> 3), digest, sem="relaxed")


@triton.jit
def _weighted_sum(first, words, key):
    sums = tl.zeros([_ROW_WORDS], tl.int64)
    for start in range(0, words, _ROW_WORDS):
        index = start + tl.arange(0, _ROW_WORDS)
        row = tl.load(first + index, mask=index < words, other=0)
        sums += row.to(tl.int64) * (key + 2 * index)
    return tl.sum(sums)


@triton.jit
def _scrambled_sums(first, words, key):
    sums, signed = tl.zeros([_ROW_WORDS], tl.int64), tl.zeros([_ROW_WORDS], tl.float32)
    for start in range(0, words, _ROW_WORDS):
        index = start + tl.arange(0, _ROW_WORDS)
        row = tl.load(first + index, mask=index < words, other=0)
        weights = scrambled(key + 2 * index)
        sums += row.to(tl.int64) * weights
        floats = row.to(tl.float32, bitcast=True)
        signed += tl.where(weights.to(tl.int32) < 0, -floats, floats)
    return tl.sum(sums), tl.sum(signed)


@triton.jit
def scrambled(weights):
    weights = weights * _MULTIPLIER
    weights = (weights ^ (weights >> 29)) * _MULTIPLIER
    return (weights ^ (weights >> 32)) | 1
