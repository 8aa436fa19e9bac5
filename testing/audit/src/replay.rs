//! The simulated workload, written a second time from its definition.
//!
//! No parameter depends on another, so the model is cut into blocks that fit the first-level
//! cache and each block goes through the whole log alone. The model is never held in memory.

use std::{collections::BTreeMap, ops::Range};

use multiversion::multiversion;
use rayon::prelude::*;

use crate::{log::Batches, record::Step, run::Workload};

const BLOCK: usize = 1024;

/// What a run must have computed.
pub struct Replay {
    /// By rank, then by step from 0.
    digests: Vec<Vec<u64>>,
    /// How the claimed parameters compare with those after the last step.
    pub differences: Differences,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Differences {
    pub count: u64,
    pub first: Option<u64>,
}

impl Differences {
    fn and(self, other: Differences) -> Differences {
        let first = self.first.into_iter().chain(other.first).min();
        Differences { count: self.count + other.count, first }
    }
}

impl Replay {
    /// Replays `steps`. `claimed_bits` may be empty.
    /// The steps in `rewinds` go back to the state of an earlier step.
    pub fn new(
        workload: Workload,
        ranks: u32,
        steps: &[Batches],
        rewinds: &BTreeMap<Step, Step>,
        claimed_bits: &[u32],
    ) -> Replay {
        let keys = Keys { rewinds: rewinds.clone(), ..Keys::new(workload.seed, steps) };
        let slices = (0..ranks).into_par_iter().map(|rank| slice(workload, ranks, rank));
        let (digests, differences): (_, Vec<_>) =
            slices.map(|slice| replay_slice(&keys, slice, claimed_bits)).unzip();
        let differences = differences.into_iter().fold(Differences::default(), Differences::and);
        Replay { digests, differences }
    }

    pub fn digest(&self, rank: u32, step: Step) -> Option<u64> {
        self.digests.get(rank as usize)?.get(usize::try_from(step).ok()?).copied()
    }
}

/// The parameters that `rank` holds.
pub fn slice(workload: Workload, ranks: u32, rank: u32) -> Range<u64> {
    let edge = |rank: u32| workload.parameters * u64::from(rank) / u64::from(ranks);
    edge(rank)..edge(rank + 1)
}

fn replay_slice(keys: &Keys, slice: Range<u64>, claimed_bits: &[u32]) -> (Vec<u64>, Differences) {
    let nothing = || (vec![0u64; keys.steps.len() + 1], Differences::default());
    let blocks = (0..(slice.end - slice.start).div_ceil(BLOCK as u64)).into_par_iter();
    let sums = blocks.fold(nothing, |(mut digests, differences), number| {
        let start = slice.start + number * BLOCK as u64;
        let mut block = Block::seeded(keys, start..slice.end.min(start + BLOCK as u64));
        replay_block(&mut block, keys, &mut digests);
        (digests, differences.and(block.compare(claimed_bits)))
    });
    sums.reduce(nothing, |(mut digests, differences), (others, more)| {
        for (digest, other) in digests.iter_mut().zip(others) {
            *digest = digest.wrapping_add(other);
        }
        (digests, differences.and(more))
    })
}

/// Replays every step on one block, and adds the block's part to each step's digest. Rust never
/// fuses or reorders float operations, so wider vectors give the same bits.
#[multiversion(targets("x86_64+avx2"))]
fn replay_block(block: &mut Block, keys: &Keys, digests: &mut [u64]) {
    digests[0] = digests[0].wrapping_add(block.digest());
    let mut saved = BTreeMap::from([(0, block.clone())]);
    for ((step, groups), digest) in (1..).zip(&keys.steps).zip(&mut digests[1..]) {
        match keys.rewinds.get(&step).and_then(|to| saved.get(to)) {
            Some(earlier) => block.clone_from(earlier),
            None => block.step(groups),
        }
        if keys.rewinds.values().any(|&to| to == step) {
            saved.insert(step, block.clone());
        }
        *digest = digest.wrapping_add(block.digest());
    }
}

/// The keys of every stream of noise that the log calls for.
struct Keys {
    parameters: u32,
    target: u32,
    /// For each step, a key for each of its groups.
    steps: Vec<Vec<u32>>,
    rewinds: BTreeMap<Step, Step>,
}

impl Keys {
    fn new(seed: u32, steps: &[Batches]) -> Keys {
        let key = |stream: u32, n: u32| mix(mix(mix(seed).wrapping_add(stream)).wrapping_add(n));
        let key_of = |&(group, batch): &(u32, u64)| key(group.wrapping_add(2), batch as u32);
        let steps = steps.iter().map(|batches| batches.iter().map(key_of).collect()).collect();
        Keys { parameters: key(0, 0), target: key(1, 0), steps, rewinds: BTreeMap::new() }
    }
}

#[inline(always)]
fn mix(mut x: u32) -> u32 {
    x = (x ^ (x >> 16)).wrapping_mul(0x7feb_352d);
    x = (x ^ (x >> 15)).wrapping_mul(0x846c_a68b);
    x ^ (x >> 16)
}

#[inline(always)]
fn noise(index: u32, key: u32) -> f32 {
    // 24 bits fit an i32, which vector units convert in one instruction.
    (mix(index.wrapping_add(key)) >> 8) as i32 as f32 * (1.0 / (1 << 23) as f32) - 1.0
}

/// Consecutive parameters with their optimizer state. Entries from `len` on are unused.
#[derive(Clone)]
struct Block {
    start: u32,
    len: usize,
    target: [f32; BLOCK],
    p: [f32; BLOCK],
    m: [f32; BLOCK],
    v: [f32; BLOCK],
}

impl Block {
    fn seeded(keys: &Keys, range: Range<u64>) -> Block {
        let start = range.start as u32;
        let stream = |key| std::array::from_fn(|at| noise(start.wrapping_add(at as u32), key));
        Block {
            start,
            len: (range.end - range.start) as usize,
            target: stream(keys.target),
            p: stream(keys.parameters),
            m: [0.0; BLOCK],
            v: [0.0; BLOCK],
        }
    }

    #[inline(always)]
    fn step(&mut self, group_keys: &[u32]) {
        let mut sums = [0f32; BLOCK];
        let sums = &mut sums[..self.len];
        for &key in group_keys {
            for (at, sum) in sums.iter_mut().enumerate() {
                let noise = noise(self.start.wrapping_add(at as u32), key);
                *sum += (self.p[at] - self.target[at]) + 0.25 * noise;
            }
        }
        let count = group_keys.len() as f32;
        for (at, sum) in sums.iter().enumerate() {
            let g = sum / count;
            self.m[at] = 0.875 * self.m[at] + 0.125 * g;
            self.v[at] = 0.984375 * self.v[at] + 0.015625 * (g * g);
            self.p[at] -= (self.m[at] / 512.0) / (self.v[at].sqrt() + 1.0 / (1 << 20) as f32);
        }
    }

    #[inline(always)]
    fn digest(&self) -> u64 {
        let mut digest = 0u64;
        for (at, p) in self.p[..self.len].iter().enumerate() {
            let base = u64::from(self.start).wrapping_add(at as u64).wrapping_mul(6);
            for (value, odd) in [(*p, 1), (self.m[at], 3), (self.v[at], 5)] {
                let term = u64::from(value.to_bits()).wrapping_mul(base.wrapping_add(odd));
                digest = digest.wrapping_add(term);
            }
        }
        digest
    }

    fn compare(&self, claimed_bits: &[u32]) -> Differences {
        let claimed = claimed_bits.get(self.start as usize..).unwrap_or_default();
        let pairs = (u64::from(self.start)..).zip(self.p[..self.len].iter().zip(claimed));
        let wrong = pairs.filter(|(_, (p, claimed))| p.to_bits() != **claimed);
        let wrong = wrong.map(|(index, _)| Differences { count: 1, first: Some(index) });
        wrong.fold(Differences::default(), Differences::and)
    }
}

/// The parameters of a model of one block after `steps`.
#[cfg(test)]
pub fn final_parameters(
    workload: Workload,
    steps: &[Batches],
    rewinds: &BTreeMap<Step, Step>,
) -> Vec<f32> {
    let keys = Keys { rewinds: rewinds.clone(), ..Keys::new(workload.seed, steps) };
    let mut block = Block::seeded(&keys, 0..workload.parameters);
    replay_block(&mut block, &keys, &mut vec![0; steps.len() + 1]);
    block.p[..block.len].to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{log::Log, record::Group};

    fn check(workload: Workload, steps: &[&[Group]], digests: &[u64], first_bits: &[u32]) {
        for ranks in [1, 3, 7] {
            let batches = Log::default().number_batches(steps.iter().copied());
            let replay = Replay::new(workload, ranks, &batches, &BTreeMap::new(), first_bits);
            for (step, &expected) in (0..).zip(digests) {
                let slices = (0..ranks).map(|rank| replay.digest(rank, step).unwrap());
                assert_eq!(slices.fold(0, u64::wrapping_add), expected, "step {step}");
            }
            assert_eq!(replay.differences, Differences::default());
        }
    }

    #[test]
    fn a_tiny_model_gives_the_known_answers() {
        check(
            Workload { seed: 7, parameters: 5 },
            &[&[0], &[0, 1, 2], &[0, 2]],
            &[0x236fa61298, 0x5571533ffb, 0x55abc3362c, 0x513ba93c08],
            &[0x3f611262, 0xbf035f8c, 0xbe8b69af, 0xbe3e74ab, 0x3f2f4b8a],
        );
    }

    #[test]
    fn forty_eight_groups_with_one_away_give_the_known_answers() {
        let all: Vec<Group> = (0..48).collect();
        let fewer: Vec<Group> = (0..48).filter(|&group| group != 17).collect();
        check(
            Workload { seed: 2027, parameters: 100_003 },
            &[&all, &all, &all, &fewer, &fewer, &all],
            &[
                0x75c12b1b0b9e1c62,
                0x828f26b8bb2908ce,
                0x897d23383a514137,
                0x8d2f9f6fda90777b,
                0x8f1a7b6b302d1674,
                0x9186fd966e1de955,
                0x9304c944df0098d1,
            ],
            &[0xbee1b58a, 0xbf474b55, 0x3f34b565, 0xbeab793b, 0x3f72d1af],
        );
    }
}
