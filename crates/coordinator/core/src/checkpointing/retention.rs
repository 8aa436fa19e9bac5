//! Which checkpoints a tier no longer needs.
//!
//! A checkpoint expires only because newer ones have replaced it, and never because its shards
//! cannot be found: a host that is away, or a disk that is restored, may bring them back.

use spareline_protocol::Step;

/// How many checkpoints the disks keep if the run has a store. The second is for when the newest
/// turns out to be damaged.
pub const KEPT_ON_DISKS: usize = 2;

/// What retention needs to know about one checkpoint in a tier.
#[derive(Clone, Copy, Debug)]
pub struct TierEntry {
    pub step: Step,
    /// Whether a restore could read every shard from this tier now.
    pub is_readable: bool,
    /// The catalog keeps it longer, or an upload or a replay depends on it.
    pub is_in_use: bool,
}

/// The checkpoints that have `kept` newer readable ones, and are not in use.
pub fn expired(tier: &[TierEntry], kept: usize) -> Vec<Step> {
    let is_replaced = |old: &TierEntry| {
        tier.iter().filter(|new| new.step > old.step && new.is_readable).count() >= kept
    };
    tier.iter().filter(|old| is_replaced(old) && !old.is_in_use).map(|old| old.step).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter for each checkpoint, from step 0 on: readable, unreadable, or in use.
    fn expired_of(tier: &str) -> Vec<u64> {
        let candidate = |(step, letter)| TierEntry {
            step: Step(step),
            is_readable: letter != '?',
            is_in_use: letter == 'u',
        };
        let tier: Vec<_> = (0..).zip(tier.chars()).map(candidate).collect();
        expired(&tier, KEPT_ON_DISKS).into_iter().map(|step| step.0).collect()
    }

    #[test]
    fn the_two_newest_stay() {
        assert_eq!(expired_of("rr"), []);
        assert_eq!(expired_of("rrrr"), [0, 1]);
    }

    #[test]
    fn unreadable_checkpoints_replace_nothing() {
        assert_eq!(expired_of("r???"), []);
        assert_eq!(expired_of("rr??r"), [0]);
    }

    #[test]
    fn an_unreadable_checkpoint_stays_until_it_is_replaced() {
        assert_eq!(expired_of("?r"), []);
        assert_eq!(expired_of("?rr"), [0]);
    }

    #[test]
    fn a_checkpoint_in_use_stays() {
        assert_eq!(expired_of("urrr"), [1]);
    }
}
