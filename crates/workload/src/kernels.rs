//! The arithmetic, on runs of parameters that fit a core's cache.
//!
//! Rust never fuses or reorders float operations, so the vectorised loops give the same bits on
//! every processor. Integer arithmetic is spelled `wrapping`, since overflow checks would keep
//! the loops from being vectorised.

use multiversion::multiversion;

/// The most parameters that one call takes.
pub const RUN: usize = 2048;

/// A little-endian f32 at any alignment.
pub type Word = [u8; 4];

const PARAMETER_STREAM: u32 = 0;
const TARGET_STREAM: u32 = 1;
const FIRST_GROUP_STREAM: u32 = 2;

#[inline(always)]
pub fn mix(mut x: u32) -> u32 {
    x = (x ^ x >> 16).wrapping_mul(0x7feb_352d);
    x = (x ^ x >> 15).wrapping_mul(0x846c_a68b);
    x ^ x >> 16
}

/// An endless sequence of numbers in [-1, 1), one for each parameter.
#[derive(Clone, Copy)]
pub struct Noise(u32);

impl Noise {
    fn new(seed: u32, stream: u32, nth: u32) -> Self {
        Self(mix(mix(mix(seed).wrapping_add(stream)).wrapping_add(nth)))
    }

    pub fn parameters(seed: u32) -> Self {
        Self::new(seed, PARAMETER_STREAM, 0)
    }

    pub fn target(seed: u32) -> Self {
        Self::new(seed, TARGET_STREAM, 0)
    }

    pub fn batch(seed: u32, group: u32, batch: u64) -> Self {
        Self::new(seed, FIRST_GROUP_STREAM.wrapping_add(group), batch as u32)
    }

    /// The same sequence from the parameter `first` on.
    pub fn skip(self, first: u64) -> Self {
        Self(self.0.wrapping_add(first as u32))
    }

    #[inline(always)]
    pub fn at(self, index: usize) -> f32 {
        const SCALE: f32 = 1.0 / (1 << 23) as f32;
        // 24 bits convert exactly, and processors convert signed integers faster.
        (mix(self.0.wrapping_add(index as u32)) >> 8) as i32 as f32 * SCALE - 1.0
    }
}

#[multiversion(targets("x86_64+avx2"))]
pub fn fill(values: &mut [f32], noise: Noise) {
    for (index, value) in values.iter_mut().enumerate() {
        *value = noise.at(index);
    }
}

/// Writes one group's part, and returns the sum of the squared errors.
#[multiversion(targets("x86_64+avx2"))]
pub fn part(p: &[f32], target: Noise, batch: Noise, out: &mut [Word]) -> f32 {
    let mut squares = [0.0; RUN];
    for (index, ((p, out), square)) in p.iter().zip(out).zip(&mut squares).enumerate() {
        let error = p - target.at(index);
        *square = error * error;
        *out = (error + 0.25 * batch.at(index)).to_le_bytes();
    }
    let mut sums = [0.0f32; 32];
    for squares in squares.as_chunks::<32>().0 {
        sums = std::array::from_fn(|lane| sums[lane] + squares[lane]);
    }
    sums.iter().sum()
}

/// One step of the optimizer, with the sum of `count` parts.
#[multiversion(targets("x86_64+avx2"))]
pub fn update(p: &mut [f32], m: &mut [f32], v: &mut [f32], sum: &[Word], count: f32) {
    const RATE: f32 = 1.0 / (1 << 9) as f32;
    const EPSILON: f32 = 1.0 / (1 << 20) as f32;
    for (((p, m), v), sum) in p.iter_mut().zip(m).zip(v).zip(sum) {
        let g = f32::from_le_bytes(*sum) / count;
        *m = 0.875 * *m + 0.125 * g;
        *v = 0.984375 * *v + 0.015625 * (g * g);
        *p -= (RATE * *m) / (v.sqrt() + EPSILON);
    }
}

/// What the `nth` tensor (p, m or v) adds to the digest, for a run that begins at `first`.
#[multiversion(targets("x86_64+avx2"))]
pub fn digest(words: &[Word], first: u64, nth: usize) -> u64 {
    // The weight 6i + 2n + 1 is split at the run's start, which leaves 32-bit multiplications.
    let (mut plain, mut weighted) = (0u64, 0u64);
    for (index, word) in (0..RUN as u32).zip(words) {
        let bits = u64::from(u32::from_le_bytes(*word));
        plain = plain.wrapping_add(bits);
        weighted = weighted.wrapping_add(bits.wrapping_mul(u64::from(index)));
    }
    let first_weight = first.wrapping_mul(6).wrapping_add(2 * nth as u64 + 1);
    plain.wrapping_mul(first_weight).wrapping_add(weighted.wrapping_mul(6))
}
