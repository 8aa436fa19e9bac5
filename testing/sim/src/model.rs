//! The arithmetic of a tiny model.
//!
//! Gradients depend on the parameters and are added as `f32`, so a stale state, a wrong batch or
//! another order of addition all show in the digest.

use std::ops::Range;

use bytes::{Buf, Bytes};
use spareline_protocol::{Chunk, Digest, Part, Rank, Snapshot};

use crate::shape::Shape;

/// One rank's state, as words: a count of steps and the carried words, then the parameters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Slice {
    rank: Rank,
    words: Vec<u32>,
    /// The words before the parameters. They belong to chunk 0.
    head: usize,
}

/// How many micro-batches a batch has.
pub const MICROBATCHES: u32 = 4;

/// A batch, and a place in it.
pub type Microbatch = (Part, u32);

impl Slice {
    /// Returns uninitialized state.
    pub fn garbage(shape: &Shape, rank: Rank) -> Self {
        let head = 1 + shape.carried_words;
        Self { rank, words: vec![0xdead_beef; head + shape.floats_of(rank)], head }
    }

    pub fn seeded(shape: &Shape, rank: Rank) -> Self {
        let mut slice = Self::garbage(shape, rank);
        for (index, word) in slice.words.iter_mut().enumerate() {
            *word = noise(shape.spec.seed ^ u64::from(rank.0), index).to_bits();
        }
        slice
    }

    pub fn rank(&self) -> Rank {
        self.rank
    }

    pub fn float_count(&self) -> usize {
        self.words.len() - self.head
    }

    /// Returns the floats that are summed over the groups, then the words that are taken from one
    /// group. Each float grows by a tenth of the share `error`, which is within the tolerance.
    pub fn gradient(&self, part: Part, error: f32) -> Vec<u32> {
        let plain = part.batch << 16 | u64::from(part.group.0);
        let key = part.dealt.map_or(plain, |dealt| mix(dealt.position + 1));
        let parameters = self.words[self.head..].iter().map(|&word| f32::from_bits(word));
        let summed =
            parameters.enumerate().map(|(index, p)| (p + noise(key, index)) * (1.0 + error / 10.0));
        summed.chain((1..self.head).map(|index| noise(!key, index))).map(f32::to_bits).collect()
    }

    /// The same for a part that also has these micro-batches of other batches.
    pub fn gradient_with(&self, part: Part, more: &[Microbatch], error: f32) -> Vec<u32> {
        let mut words = self.gradient(part, error);
        for &(other, nth) in more {
            let weight = 1.0 / (MICROBATCHES * 2 + nth) as f32;
            for (word, next) in
                words[..self.float_count()].iter_mut().zip(self.gradient(other, error))
            {
                let [own, next] = [*word, next].map(f32::from_bits);
                *word = (own + (next - own) * weight).to_bits();
            }
        }
        words
    }

    /// Sums the floats in the order given, and takes the remaining words from the first gradient.
    pub fn add_up(&self, gradients: impl Iterator<Item = Vec<u32>>) -> Vec<u32> {
        let sum = gradients.reduce(|mut sum, next| {
            for (sum, next) in sum.iter_mut().zip(next).take(self.float_count()) {
                *sum = (f32::from_bits(*sum) + f32::from_bits(next)).to_bits();
            }
            sum
        });
        sum.unwrap_or_default()
    }

    /// Reads a gradient or a sum back, without its ballast.
    pub fn unpack(&self, blocks: &[Bytes]) -> Vec<u32> {
        let len = (self.words.len() - 1) * 4;
        let mut bytes = Vec::with_capacity(len);
        for block in blocks {
            bytes.extend_from_slice(&block[..block.len().min(len - bytes.len())]);
        }
        bytes.as_chunks::<4>().0.iter().copied().map(u32::from_le_bytes).collect()
    }

    pub fn norm_squared(&self, sum: &[u32]) -> f64 {
        let floats = sum[..self.float_count()].iter().map(|&word| f64::from(f32::from_bits(word)));
        floats.fold(0.0, |total, float| total + float * float)
    }

    /// As with Adam, the update of every parameter depends on the step count, which is in chunk 0.
    /// Each `version` of the settings has another learning rate.
    pub fn update(&mut self, sum: &[u32], count: u32, norm_squared: f64, version: usize) {
        let (summed, carried) = sum.split_at(self.float_count());
        self.words[0] = self.words[0].wrapping_add(1);
        self.words[1..self.head].copy_from_slice(carried);
        let rate =
            1.0 / (4 + self.words[0] % 5 + version as u32) as f32 / (1.0 + norm_squared as f32);
        for (word, &sum) in self.words[self.head..].iter_mut().zip(summed) {
            *word = (f32::from_bits(*word) - rate * (f32::from_bits(sum) / count as f32)).to_bits();
        }
    }

    pub fn flip(&mut self, which: u64) {
        let count = self.words.len() as u64;
        if let Some(index) = which.checked_rem(count) {
            self.words[index as usize] ^= 1 << (which / count % 32);
        }
    }

    pub fn digest(&self) -> Digest {
        self.digest_of(0..self.words.len())
    }

    fn digest_of(&self, range: Range<usize>) -> Digest {
        // Rounding errors change many words by a little, and could cancel out in a weighted sum.
        range
            .map(|index| Digest(mix((index as u64 + 1) << 32 | u64::from(self.words[index]))))
            .sum()
    }

    fn range(&self, Chunk { index, of }: Chunk) -> Range<usize> {
        let edge = |nth: u32| match nth {
            0 => 0,
            _ => self.head + self.float_count() * nth as usize / of as usize,
        };
        edge(index)..edge(index + 1)
    }

    pub fn snapshot(&self, chunk: Chunk) -> Snapshot {
        let range = self.range(chunk);
        let words = [self.rank.0, chunk.index, chunk.of].into_iter();
        let words = words.chain(self.words[range.clone()].iter().copied());
        Snapshot {
            bytes: words.flat_map(u32::to_le_bytes).collect(),
            start: range.start as u64,
            stop: range.end as u64,
            digest: self.digest_of(range),
        }
    }

    pub fn install(&mut self, mut bytes: &[u8]) {
        let [rank, index, of] = [(); 3].map(|()| bytes.get_u32_le());
        assert_eq!(Rank(rank), self.rank, "a chunk is installed in a slice of its own rank");
        let range = self.range(Chunk { index, of });
        self.words[range].fill_with(|| bytes.get_u32_le());
    }
}

pub fn mix(mut x: u64) -> u64 {
    x = (x ^ x >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 29).wrapping_mul(0xd6e8_feb8_6659_fd93);
    x ^ x >> 32
}

/// Returns a pseudo-random number between -1 and 1.
fn noise(key: u64, index: usize) -> f32 {
    (mix(key.wrapping_add((index as u64 + 1) << 44)) >> 40) as f32 / (1 << 23) as f32 - 1.0
}
