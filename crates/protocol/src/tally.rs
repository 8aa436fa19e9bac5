//! Votes, and what those of one section add up to.
//!
//! A section's lead adds up its ranks' votes, so that the leader's work for a step grows with sections
//! and not with ranks. The leader does the same with the votes that reach it one by one.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Generation, GroupId, Rank, SectionTimes, Slot, Step, StepPhase, StepTimes, Summary,
};

/// A host's promise that it has the whole reduced gradient of a round, and will apply it if the
/// step commits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    /// The generation of the round. The leader ignores a vote from any other.
    pub generation: Generation,
    /// The step that the host votes to commit.
    pub step: Step,
    /// The digest of the state that the host computed its gradient from.
    pub digest: Digest,
    /// This rank's part of the squared norm of the reduced gradient.
    pub norm_squared: f64,
    /// Of the gradient of its own group's batch. This saves a report in every ordinary step.
    pub summary: Option<Summary>,
    /// For display, and for a policy that skips steps by their loss.
    pub loss: Option<f32>,
    /// Where the host's time has gone in this step.
    pub times: StepTimes,
    /// If the host reduced blocks: the group whose gradient came last, and how long after all the
    /// others.
    pub waited: Option<(GroupId, Duration)>,
    /// The trainer found, during this step or an earlier one, that training must end, as when its
    /// data does. If that still stands, the leader finishes the run instead of committing this step.
    pub stop_asked_in: Option<Step>,
    /// Whether the host has sent its part of the round's transfer.
    pub has_transferred: bool,
    /// Whether most of the sum has stayed on the host's device, so that no peer can fetch it.
    pub is_sum_partial: bool,
    /// In a replay, how many of the round's [later sums](crate::Round::later_sums) the host has too.
    pub later_sums: u8,
}

impl Vote {
    /// The last step whose sum the host has.
    pub fn reach(&self) -> Step {
        Step(self.step.0.saturating_add(self.later_sums.into()))
    }
}

/// The votes of one section's ranks in one round, as they come in.
#[derive(Clone, Debug, Default)]
pub struct Ballot {
    votes: Vec<Option<Vote>>,
    count: usize,
}

impl Ballot {
    /// Counts the vote of the section's `nth` rank. A repeated vote counts once.
    pub fn record(&mut self, nth: usize, vote: Vote) {
        self.votes.resize(self.votes.len().max(nth + 1), None);
        self.count += usize::from(self.votes[nth].replace(vote).is_none());
    }

    /// The vote of the section's `nth` rank.
    pub fn vote(&self, nth: usize) -> Option<&Vote> {
        self.votes.get(nth)?.as_ref()
    }

    /// How many ranks have voted.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The vote of the section that has these `ranks` from `first` on, once each of them has voted.
    pub fn sum(&self, first: Slot, ranks: usize, group_version: u64) -> Option<SectionVote> {
        let is_complete = self.count == ranks && self.votes.len() == ranks;
        let &Vote { generation, step, .. } = self.vote(0).filter(|_| is_complete)?;
        let votes = || self.votes.iter().flatten();
        let by_rank = || (first.rank.0..).map(Rank).zip(votes());
        let summaries = votes().map(|it| it.summary).collect::<Option<Vec<_>>>();
        let has_waits = votes().any(|it| it.waited.is_some());
        Some(SectionVote {
            generation,
            step,
            first,
            ranks: ranks as u32,
            group_version,
            digests: Digest(votes().map(|it| it.digest.0).fold(0, mix)),
            tally: by_rank().map(|(rank, vote)| Tally::of(rank, vote)).reduce(Tally::and)?,
            times: SectionTimes::of(by_rank().map(|(rank, vote)| (rank, &vote.times)))?,
            pass: summaries.map(|it| PassTotal::of(first.rank, &it)),
            waits: votes().filter(|_| has_waits).map(|it| it.waited).collect(),
            lanes: votes().map(|it| (it.digest, it.norm_squared)).collect(),
        })
    }
}

/// Every rank of one section has voted in this round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SectionVote {
    /// See [`Vote::generation`].
    pub generation: Generation,
    /// See [`Vote::step`].
    pub step: Step,
    /// The section's first slot.
    pub first: Slot,
    /// How many ranks it has.
    pub ranks: u32,
    /// The version of the group by which the sender knew which process has which rank.
    pub group_version: u64,
    /// One hash of the ranks' digests. It changes whenever a single one does.
    pub digests: Digest,
    /// The ranks' times, losses and flags.
    pub tally: Tally,
    /// Where the ranks' time has gone.
    pub times: SectionTimes,
    /// The pass on the group's own batch, if it had one.
    pub pass: Option<PassTotal>,
    /// Each rank's [`Vote::waited`], or nothing if none has one.
    pub waits: Vec<Option<(GroupId, Duration)>>,
    /// Each rank's [`Vote::digest`] and [`Vote::norm_squared`], for the log. All groups have the same, so
    /// only the first participant sends them.
    pub lanes: Vec<(Digest, f64)>,
}

/// The times, losses and flags of some ranks of one group.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// The longest time that a rank took by itself, and that rank. One that waited is not the slowest.
    pub slowest: (Duration, Rank),
    /// The longest [`StepTimes::took`].
    pub took: Duration,
    /// The longest [`StepTimes::excused`].
    pub excused: Duration,
    /// The sum of the losses, and their number.
    pub losses: (f64, u32),
    /// The latest [`Vote::stop_asked_in`].
    pub stop_asked_in: Option<Step>,
    /// Whether every rank has [`Vote::has_transferred`].
    pub has_transferred: bool,
    /// Whether any has [`Vote::is_sum_partial`].
    pub is_sum_partial: bool,
    /// The fewest [`Vote::later_sums`].
    pub later_sums: u8,
}

impl Tally {
    fn of(rank: Rank, vote: &Vote) -> Self {
        let &Vote { ref times, stop_asked_in, has_transferred, is_sum_partial, later_sums, .. } =
            vote;
        let (took, excused) = (times.took(), times.excused());
        let slowest = (took - excused - times.get(StepPhase::Collectives), rank);
        let losses = vote.loss.map_or((0.0, 0), |loss| (loss.into(), 1));
        Self {
            slowest,
            took,
            excused,
            losses,
            stop_asked_in,
            has_transferred,
            is_sum_partial,
            later_sums,
        }
    }

    /// The tally of the ranks of both.
    pub fn and(self, other: Self) -> Self {
        Self {
            slowest: self.slowest.max(other.slowest),
            took: self.took.max(other.took),
            excused: self.excused.max(other.excused),
            losses: (self.losses.0 + other.losses.0, self.losses.1.saturating_add(other.losses.1)),
            stop_asked_in: self.stop_asked_in.max(other.stop_asked_in),
            has_transferred: self.has_transferred && other.has_transferred,
            is_sum_partial: self.is_sum_partial || other.is_sum_partial,
            later_sums: self.later_sums.min(other.later_sums),
        }
    }
}

/// What consecutive ranks have made of one batch. It is enough to tell that a gradient is ordinary, and to
/// log it, but not to compare it with another machine's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PassTotal {
    /// The sum of the ranks' summaries.
    pub whole: Summary,
    /// A hash of those summaries, which does not depend on how the ranks are cut into sections.
    pub fingerprint: u64,
    /// Each rank's [`Summary::norm_squared`].
    pub norms_squared: Vec<f64>,
}

impl PassTotal {
    /// The total of the ranks from `first` on.
    pub fn of(first: Rank, ranks: &[Summary]) -> Self {
        let hashes = (u64::from(first.0)..).zip(ranks).map(|(rank, it)| {
            [rank, it.norm_squared.to_bits(), it.sum.to_bits(), it.hash].into_iter().fold(0, mix)
        });
        Self {
            whole: ranks.iter().copied().sum(),
            fingerprint: hashes.fold(0, u64::wrapping_add),
            norms_squared: ranks.iter().map(|it| it.norm_squared).collect(),
        }
    }

    /// Appends the next ranks. Norms are added rank by rank, so that they have the same bits in any cut.
    pub fn and(mut self, next: &Self) -> Self {
        let norm_squared = next.norms_squared.iter().fold(self.whole.norm_squared, |a, b| a + b);
        self.whole = Summary { norm_squared, ..[self.whole, next.whole].into_iter().sum() };
        self.fingerprint = self.fingerprint.wrapping_add(next.fingerprint);
        self.norms_squared.extend(&next.norms_squared);
        self
    }
}

/// Adds a word to a hash. Every step can be undone, so another word always gives another hash.
pub fn mix(hash: u64, word: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let spread = |it: u64| (it ^ (it >> 32)).wrapping_mul(ODD);
    spread(spread(spread(hash ^ word)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn vote(rank: u32) -> Vote {
        let norm_squared = 0.1 * 7_f64.powi(rank as i32);
        Vote {
            generation: Generation(1),
            step: Step(2),
            digest: Digest(rank.into()),
            norm_squared,
            summary: Some(Summary { norm_squared, sum: 1.0, hash: 5, ..Summary::default() }),
            loss: Some(1.5),
            times: StepTimes::from_iter([(
                StepPhase::Pass,
                Duration::from_millis(u64::from(rank % 5)),
            )]),
            waited: None,
            stop_asked_in: (rank == 1).then_some(Step(1)),
            has_transferred: rank != 6,
            is_sum_partial: rank == 3,
            later_sums: 0,
        }
    }

    fn section(first: u32, votes: impl IntoIterator<Item = Vote>) -> SectionVote {
        let mut ballot = Ballot::default();
        votes.into_iter().enumerate().for_each(|(nth, vote)| ballot.record(nth, vote));
        ballot.sum(Slot { group: GroupId(0), rank: Rank(first) }, ballot.count(), 1).unwrap()
    }

    #[test]
    fn a_repeated_vote_does_not_stand_for_a_missing_one() {
        let (mut ballot, first) = (Ballot::default(), Slot { group: GroupId(0), rank: Rank(0) });
        for nth in [0, 2, 2] {
            ballot.record(nth, vote(0));
        }
        assert_eq!(ballot.sum(first, 3, 1), None);
        ballot.record(1, vote(0));
        assert!(ballot.sum(first, 3, 1).is_some());
    }

    #[test]
    fn any_cut_into_sections_adds_up_to_the_same_bits() {
        let whole = section(0, (0..8).map(vote));
        assert_eq!((whole.tally.slowest.1, whole.tally.losses), (Rank(4), (12.0, 8)));
        for cut in 1..8 {
            let (a, b) = (section(0, (0..cut).map(vote)), section(cut, (cut..8).map(vote)));
            assert_eq!(a.tally.and(b.tally), whole.tally);
            assert_eq!(Some(a.pass.unwrap().and(&b.pass.unwrap())), whole.pass);
        }
    }

    #[test]
    fn the_hash_shows_digests_that_are_swapped_or_have_the_same_bit_flipped() {
        let hash = |digests: [u64; 2]| {
            section(0, digests.map(|it| Vote { digest: Digest(it), ..vote(0) })).digests
        };
        assert_ne!(hash([3, 4]), hash([4, 3]));
        for bit in (0..64).map(|it| 1 << it) {
            assert_ne!(hash([3, 4]), hash([3 ^ bit, 4 ^ bit]));
        }
    }
}
