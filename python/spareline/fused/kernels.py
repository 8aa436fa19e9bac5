# mypy: ignore-errors
"""Import this only to launch a kernel, as Triton may be missing.

Each program has a row of a table, which names a *tile*: a run of one tensor's float32 elements.
"""

import triton
import triton.language as tl

from spareline.state.digest_kernel import scrambled

_ROW = tl.constexpr(1024)
# With twice as many elements at a time, the registers leave room for only one program on each core.
_ADAM_ROW = tl.constexpr(512)


@triton.jit
def scan(tiles, sources, hashes, moments, checksums, target):
    """Adds a tile's hash to its place. `sources` has each tensor's address, or 0 for zeros.

    Without a `target` it stores the tile's sum of squares and its signed sum. Otherwise it copies
    the tile there, and adds to its block's checksum and to its portion's two totals.
    """
    row = tiles + 8 * tl.program_id(0).to(tl.int64)
    address, first = tl.load(sources + tl.load(row)), tl.load(row + 1)
    count, key, place = tl.load(row + 2).to(tl.int32), tl.load(row + 3), tl.load(row + 4)
    source = address.to(tl.pointer_type(tl.int32)) + first
    readable = tl.where(address != 0, count, 0)
    hashed, checksum = tl.zeros([_ROW], tl.int64), tl.zeros([_ROW], tl.int64)
    sums, sizes = tl.zeros([_ROW], tl.float32), tl.zeros([_ROW], tl.float32)
    for start in range(0, count, _ROW):
        index = start + tl.arange(0, _ROW)
        words = tl.load(source + index, mask=index < readable, other=0)
        floats, weights = words.to(tl.float32, bitcast=True), scrambled(key + 2 * index)
        hashed += words.to(tl.int64) * weights
        if target is None:
            sums += tl.where(weights.to(tl.int32) < 0, -floats, floats)
            sizes += floats * floats
        else:
            tl.store(target + place + index, words, mask=index < count)
            checksum += words.to(tl.int64) & 0xFFFFFFFF
            sums += floats
            sizes += tl.abs(floats)
    tl.atomic_add(hashes + tl.load(row + 5), tl.sum(hashed), sem="relaxed")
    total, size = tl.sum(sums.to(tl.float64)), tl.sum(sizes.to(tl.float64))
    if target is None:
        tl.store(moments + 2 * tl.program_id(0), size)
        tl.store(moments + 2 * tl.program_id(0) + 1, total)
    else:
        # A checksum adds words of 64 bits, in which every second element is the upper half.
        halves = checksum << (32 * ((place + tl.arange(0, _ROW)) & 1))
        tl.atomic_add(checksums + tl.load(row + 6), tl.sum(halves), sem="relaxed")
        tl.atomic_add(moments + 3 * tl.load(row + 7), total, sem="relaxed")
        tl.atomic_add(moments + 3 * tl.load(row + 7) + 1, size, sem="relaxed")


@triton.jit
def count_steps(members, flags, counts, digests):
    """Advances a parameter's count of steps if it has a gradient, and copies that to `counts`."""
    number = tl.program_id(0)
    row = members + 9 * number
    place, key = tl.load(row + 3).to(tl.pointer_type(tl.float32)), tl.load(row + 7)
    before = tl.load(place)
    after = tl.where(tl.load(flags + number) != 0, before + 1, before)
    tl.store(place, after)
    tl.store(counts + number, after)
    tl.atomic_add(digests, _weighted(before, key), sem="relaxed")
    tl.atomic_add(digests + 2, _weighted(after, key), sem="relaxed")


@triton.jit(do_not_specialize=["is_decoupled"])
def step_adam(
    tiles, members, flags, powers, factor, digests, rate, beta1, beta2, decay, eps, is_decoupled
):
    """Every rounding is where PyTorch's fused kernel has it. `powers` has those of both betas."""
    tile = tiles + 3 * tl.program_id(0).to(tl.int64)
    number, first, count = tl.load(tile), tl.load(tile + 1), tl.load(tile + 2).to(tl.int32)
    row, is_reached = members + 9 * number, tl.load(flags + number) != 0
    at_weights, at_means = _floats(row, first), _floats(row + 1, first)
    at_squares, at_gradient = _floats(row + 2, first), _floats(row + 8, first)
    of_weights, of_means, of_squares = tl.load(row + 4), tl.load(row + 5), tl.load(row + 6)
    size = tl.div_rn(rate, 1 - tl.load(powers + 2 * number))
    root, scale = tl.sqrt_rn(1 - tl.load(powers + 2 * number + 1)), tl.load(factor)
    before = tl.zeros([_ADAM_ROW], tl.int64)
    weights_after, moments_after = tl.zeros([_ADAM_ROW], tl.int64), tl.zeros([_ADAM_ROW], tl.int64)
    for start in range(0, count, _ADAM_ROW):
        index = start + tl.arange(0, _ADAM_ROW)
        is_in, shift = index < count, 2 * (first + index)
        weights = tl.load(at_weights + index, mask=is_in, other=0.0)
        means = tl.load(at_means + index, mask=is_in, other=0.0)
        squares = tl.load(at_squares + index, mask=is_in, other=0.0)
        gradient = tl.load(at_gradient + index, mask=is_in, other=0.0) * scale
        before += _weighted(weights, of_weights + shift)
        before += _weighted(means, of_means + shift) + _weighted(squares, of_squares + shift)
        if is_reached:
            if decay != 0:
                if is_decoupled != 0:
                    weights = tl.fma(-1.0 * (rate * decay), weights, weights)
                else:
                    gradient = tl.fma(weights, decay, gradient)
            squared = gradient * gradient
            means = tl.fma(beta1, means, tl.fma(-1.0 * beta1, gradient, gradient))
            squares = tl.fma(beta2, squares, tl.fma(-1.0 * beta2, squared, squared))
            weights -= tl.div_rn(size * means, tl.div_rn(tl.sqrt_rn(squares), root) + eps)
            tl.store(at_weights + index, weights, mask=is_in)
            tl.store(at_means + index, means, mask=is_in)
            tl.store(at_squares + index, squares, mask=is_in)
        moments = _weighted(means, of_means + shift) + _weighted(squares, of_squares + shift)
        weights_after += tl.where(is_in, _weighted(weights, of_weights + shift), 0)
        moments_after += tl.where(is_in, moments, 0)
    tl.atomic_add(digests, tl.sum(before), sem="relaxed")
    tl.atomic_add(digests + 1, tl.sum(weights_after), sem="relaxed")
    tl.atomic_add(digests + 2, tl.sum(moments_after), sem="relaxed")


@triton.jit
def _floats(address, first):
    return tl.load(address).to(tl.pointer_type(tl.float32)) + first


@triton.jit
def _weighted(floats, weights):
    return floats.to(tl.int32, bitcast=True).to(tl.int64) * weights
