//! The made-up digests of scripted hosts.

use spareline_protocol::{Digest, Rank, Step};

/// A cheap hash of two numbers.
pub fn mix(a: u64, b: u64) -> u64 {
    (a.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ b).rotate_left(29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

pub(crate) fn digest(rank: Rank, step: Step) -> Digest {
    Digest(mix(u64::from(rank.0) + 1, step.0))
}
