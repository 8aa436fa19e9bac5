//! The rejoin gate's rule: when a replica that cannot trust its disk may vote again.
//!
//! Before it restarted, the replica may have voted and acknowledged entries that its disk no longer
//! shows. So it asks the others, and counts their answers in a [`AnswerCounts`]. A commit is on a
//! majority of the disks. If the replicas that are absent and the disks that may be bad are
//! together fewer than a majority, then a sound disk with that commit is among the answers.
//!
//! The count alone is not enough, because a vote or an acknowledgement of the earlier process can
//! still complete a quorum later. `replica::rejoin` has the steps that rule this out.
//! `tests::model` checks the count and those steps exhaustively.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Terms come in blocks. An election adds one to the term, and the gate moves on to the next block.
const TERMS_PER_BLOCK: u64 = 2_000_000_000;

/// Where in a block its terms may begin. The gate draws this at random, so that replicas whose
/// disks all went back do not use their lost terms again. A log ID therefore identifies the whole
/// log up to it, as a hash would.
pub(crate) const TERM_OFFSETS: Range<u64> = 0..TERMS_PER_BLOCK / 2;

pub(crate) fn block_of(term: u64) -> u64 {
    term / TERMS_PER_BLOCK
}

/// The term at `offset` in the block that lies `blocks` after that of `term`.
pub(crate) fn later_term(term: u64, blocks: u64, offset: u64) -> u64 {
    (block_of(term) + blocks) * TERMS_PER_BLOCK + offset
}

pub(crate) fn majority(replicas: u32) -> u32 {
    replicas / 2 + 1
}

/// What a replica knows about whether its own disk is up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DiskState {
    /// The replica has caught up since its process started.
    Verified,
    /// The disk is intact, but may be an old copy.
    Unverified,
    /// The disk was empty or damaged, and has not been refilled completely.
    Incomplete,
}

/// Counts the answers that a restarted replica has, including its own, by the state of their disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct AnswerCounts {
    verified: u8,
    unverified: u8,
    incomplete: u8,
}

impl AnswerCounts {
    #[must_use]
    pub fn with(mut self, disk: DiskState) -> Self {
        match disk {
            DiskState::Verified => self.verified += 1,
            DiskState::Unverified => self.unverified += 1,
            DiskState::Incomplete => self.incomplete += 1,
        }
        self
    }

    /// Whether every commit must be on an up-to-date disk among the answers, given that at most
    /// `bad_disks_max` disks are bad. More bad disks are tolerated if all of them are known to be
    /// incomplete.
    pub fn is_enough(self, replicas: u32, bad_disks_max: u32) -> bool {
        let suspect = u32::from(self.unverified + self.incomplete).min(bad_disks_max);
        self.absent(replicas) + suspect.max(self.incomplete.into()) < majority(replicas)
    }

    /// Whether every replica has answered, and a majority is verified. There can then be no
    /// candidate or leader that the asker has not heard from, so it can join the current term
    /// without forcing an election.
    pub fn can_keep_term(self, replicas: u32) -> bool {
        self.absent(replicas) == 0 && u32::from(self.verified) >= majority(replicas)
    }

    pub fn has_majority(self, replicas: u32) -> bool {
        self.absent(replicas) + majority(replicas) <= replicas
    }

    pub fn absent(self, replicas: u32) -> u32 {
        replicas - u32::from(self.verified + self.unverified + self.incomplete)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_of_five_are_a_majority() {
        let has_majority =
            |verified| AnswerCounts { verified, ..AnswerCounts::default() }.has_majority(5);
        assert!(has_majority(3) && !has_majority(2));
    }

    #[test]
    fn the_rule_for_each_size() {
        // Replicas, bad disks tolerated, the answers (verified, unverified, incomplete), the
        // verdict.
        let cases = [
            (1, 0, (0, 1, 0), true),
            (1, 0, (0, 0, 1), false),
            (2, 1, (0, 1, 0), false),
            (2, 1, (0, 1, 1), true),
            (3, 1, (1, 1, 0), false),
            (3, 1, (0, 3, 0), true),
            (3, 1, (0, 2, 1), true),
            (3, 1, (1, 0, 2), false),
            (4, 1, (0, 3, 0), true),
            (4, 2, (0, 3, 0), false),
            (5, 1, (0, 4, 0), true),
            (5, 1, (2, 1, 0), false),
            (5, 1, (3, 0, 2), true),
            (5, 1, (2, 0, 2), false),
            (5, 2, (3, 1, 0), true),
            (5, 2, (2, 2, 0), false),
            (5, 2, (2, 1, 1), false),
            (5, 2, (0, 5, 0), true),
        ];
        for (replicas, bad_disks_max, (verified, unverified, incomplete), is_enough) in cases {
            let answer_counts = AnswerCounts { verified, unverified, incomplete };
            let verdict = answer_counts.is_enough(replicas, bad_disks_max);
            assert_eq!(
                verdict, is_enough,
                "{answer_counts:?} of {replicas}, with {bad_disks_max} bad"
            );
        }
    }
}
