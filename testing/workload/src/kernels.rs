//! The arithmetic, on runs of parameters that fit a core's cache.
//!
//! Rust never fuses or reorders float operations, so the vectorised loops give the same bits on
//! every processor. Integer arithmetic is spelled `wrapping`, since overflow checks would keep
//! the loops from being vectorised.

use multiversion::multiversion;
use spareline_protocol::{Digest, Summary};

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

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn fill(values: &mut [f32], noise: Noise) {
    for (value, index) in values.iter_mut().zip(0..RUN) {
        *value = noise.at(index);
    }
}

/// Writes one group's part, and returns the sum of the squared errors.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn part(p: &[f32], target: Noise, batch: Noise, out: &mut [Word]) -> f32 {
    let mut squares = [0.0; RUN];
    for index in 0..p.len().min(out.len()).min(RUN) {
        let error = p[index] - target.at(index);
        squares[index] = error * error;
        out[index] = (error + 0.25 * batch.at(index)).to_le_bytes();
    }
    let mut sums = [0.0f32; 32];
    for squares in squares.as_chunks::<32>().0 {
        sums = std::array::from_fn(|lane| sums[lane] + squares[lane]);
    }
    sums.iter().sum()
}

/// Summarizes a run of a gradient. A NaN or an infinity in it shows in the result.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn summarize(run: &[Word]) -> Summary {
    spareline_host::summarize(run.as_flattened(), 0)
}

/// One step of the optimizer with the sum of `count` parts, on a run that begins at the parameter
/// `first`. Returns the run's digests before and after, which are nearly free because the loop is
/// bound by memory.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn update(
    p: &mut [f32],
    m: &mut [f32],
    v: &mut [f32],
    sum: &[Word],
    count: f32,
    first: u64,
) -> (Digest, Digest) {
    const RATE: f32 = 1.0 / (1 << 9) as f32;
    const EPSILON: f32 = 1.0 / (1 << 20) as f32;
    let (mut before, mut after) = (PartialDigest::default(), PartialDigest::default());
    for ((((p, m), v), sum), &weight) in p.iter_mut().zip(m).zip(v).zip(sum).zip(&WEIGHTS) {
        before.add([*p, *m, *v].map(f32::to_bits), weight);
        let g = f32::from_le_bytes(*sum) / count;
        *m = 0.875 * *m + 0.125 * g;
        *v = 0.984375 * *v + 0.015625 * (g * g);
        *p -= (RATE * *m) / (v.sqrt() + EPSILON);
        after.add([*p, *m, *v].map(f32::to_bits), weight);
    }
    (before.digest(first), after.digest(first))
}

/// The digest of a run of p, m and v that begins at the parameter `first`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn digest(p: &[Word], m: &[Word], v: &[Word], first: u64) -> Digest {
    let mut partial = PartialDigest::default();
    for (((p, m), v), &weight) in p.iter().zip(m).zip(v).zip(&WEIGHTS) {
        partial.add([*p, *m, *v].map(u32::from_le_bytes), weight);
    }
    partial.digest(first)
}

/// What the `nth` of p, m and v adds to [`digest`].
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn digest_of_tensor(nth: usize, words: &[Word], first: u64) -> Digest {
    let mut partial = PartialDigest::default();
    for (word, &weight) in words.iter().zip(&WEIGHTS) {
        partial.add([u32::from_le_bytes(*word), 0, 0], weight.wrapping_add(2 * nth as u32));
    }
    partial.digest(first)
}

/// 6j + 1 for each place j in a run. Read from a table, the weights are known to have 32 bits,
/// and processors multiply those much faster than 64.
static WEIGHTS: [u32; RUN] = {
    let (mut weights, mut place) = ([0; RUN], 0);
    while place < RUN {
        weights[place] = 6 * place as u32 + 1;
        place += 1;
    }
    weights
};

/// The digest of a run as if it began at parameter 0, and what it takes to move it elsewhere.
#[derive(Default)]
struct PartialDigest {
    weighted: u64,
    plain: u64,
}

impl PartialDigest {
    #[inline(always)]
    fn add(&mut self, [p, m, v]: [u32; 3], weight: u32) {
        let term = |bits: u32, more| u64::from(bits) * u64::from(weight.wrapping_add(more));
        let terms = term(p, 0).wrapping_add(term(m, 2)).wrapping_add(term(v, 4));
        self.weighted = self.weighted.wrapping_add(terms);
        self.plain = self.plain.wrapping_add(u64::from(p) + u64::from(m) + u64::from(v));
    }

    fn digest(self, first: u64) -> Digest {
        Digest(self.weighted.wrapping_add(self.plain.wrapping_mul(first).wrapping_mul(6)))
    }
}
