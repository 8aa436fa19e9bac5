//! Collects the votes of the round in flight, and compares their digests.

use std::time::Duration;

use spareline_protocol::{Digest, GroupId, HostId, Rank, Slot, Step, Vote};

use super::timing::median;
use crate::run_state::RunState;

/// All hosts wait from the last vote until the commit. So votes are summed up as they come, and
/// little is left to do after the last.
#[derive(Debug, Default)]
pub(crate) struct Votes {
    by_group: Vec<GroupVotes>,
    missing: usize,
    /// For each rank, the digest of its first vote.
    first_digests: Vec<Option<Digest>>,
    /// Whether some vote has had another digest than that.
    has_dissent: bool,
    /// Whether some voter has named a group that it waited for.
    has_waits: bool,
}

#[derive(Debug, Default)]
struct GroupVotes {
    /// Empty unless the group participates.
    by_rank: Vec<Option<Vote>>,
    missing: usize,
    /// Set once every rank has voted.
    tally: Option<Tally>,
}

/// What the votes of one group add up to.
#[derive(Clone, Copy, Debug)]
struct Tally {
    /// The rank with the longest time of its own. One that waited is not the slowest.
    slowest: Rank,
    took: Duration,
    excused: Duration,
    /// The sum of the losses, and their number.
    losses: (f64, u32),
    stop_asked_in: Option<Step>,
    has_transferred: bool,
    is_sum_partial: bool,
}

impl Tally {
    fn of(by_rank: &[Option<Vote>]) -> Option<Self> {
        let votes = || by_rank.iter().flatten();
        let own_time = |(it, _): &(&Vote, u32)| it.took.saturating_sub(it.excused + it.blocked);
        let losses = votes().filter_map(|vote| vote.loss);
        Some(Self {
            slowest: Rank(votes().zip(0..).max_by_key(own_time)?.1),
            took: votes().map(|vote| vote.took).max()?,
            excused: votes().map(|vote| vote.excused).max()?,
            losses: losses.fold((0.0, 0), |(sum, n), loss| (sum + f64::from(loss), n + 1)),
            stop_asked_in: votes().filter_map(|vote| vote.stop_asked_in).max(),
            has_transferred: votes().all(|vote| vote.has_transferred),
            is_sum_partial: votes().any(|vote| vote.is_sum_partial),
        })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum DigestCheck {
    /// Every lane agrees. This holds each rank's digest.
    Agreed(Vec<Digest>),
    /// These hosts have a wrong state, with the given digests. If a lane has no majority, all of
    /// its hosts are listed.
    Outvoted(Vec<(HostId, Digest)>),
    /// A whole lane disagrees with the digest that the log has for this state.
    Diverged(Rank),
}

impl Votes {
    pub fn new(run_state: &RunState) -> Self {
        let mut votes = Self::default();
        votes.reset(run_state);
        votes
    }

    /// Begins the round in flight. The hosts wait for this, so it keeps the memory of the last.
    pub fn reset(&mut self, run_state: &RunState) {
        let (spec, participants) = (run_state.spec(), run_state.participants());
        let ranks = spec.hosts_per_group as usize;
        self.by_group.resize_with(spec.groups as usize, GroupVotes::default);
        for (group, votes) in spec.group_ids().zip(&mut self.by_group) {
            (votes.missing, votes.tally) =
                (if participants.contains(group) { ranks } else { 0 }, None);
            votes.by_rank.clear();
            votes.by_rank.resize_with(votes.missing, || None);
        }
        self.missing = participants.len() * ranks;
        (self.first_digests, self.has_dissent, self.has_waits) = (vec![None; ranks], false, false);
    }

    /// Counts the vote of a slot among the participants.
    pub fn record(&mut self, slot: Slot, vote: Vote) {
        let group = &mut self.by_group[slot.group.index()];
        if group.by_rank[slot.rank.index()].replace(vote).is_none() {
            group.missing -= 1;
            self.missing -= 1;
        }
        if group.missing == 0 {
            group.tally = Tally::of(&group.by_rank);
        }
        let first = *self.first_digests[slot.rank.index()].get_or_insert(vote.digest);
        self.has_dissent |= first != vote.digest;
        self.has_waits |= vote.waited.is_some();
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0 && self.tallies().next().is_some()
    }

    /// Whether there is an entry for each slot of the participants, and `missing` counts the empty
    /// ones.
    pub fn fits(&self, run_state: &RunState) -> bool {
        let mut groups = run_state.spec().group_ids().zip(&self.by_group);
        groups.all(|(group, votes)| {
            votes.by_rank.is_empty() != run_state.participants().contains(group)
                && votes.by_rank.iter().filter(|vote| vote.is_none()).count() == votes.missing
        }) && self.by_group.iter().map(|votes| votes.missing).sum::<usize>() == self.missing
    }

    fn tallies(&self) -> impl Iterator<Item = Tally> {
        self.by_group.iter().filter_map(|votes| votes.tally)
    }

    /// The votes of one lane.
    fn lane(&self, rank: Rank) -> impl Iterator<Item = (GroupId, &Vote)> + Clone {
        let groups = (0..).map(GroupId).zip(&self.by_group);
        groups.filter_map(move |(group, it)| Some((group, it.by_rank.get(rank.index())?.as_ref()?)))
    }

    /// The slowest rank of a group, and how long the group took for its gradient. Time in user
    /// code, data loading or a snapshot does not count.
    pub fn slowest(&self, group: GroupId) -> Option<(Slot, Duration)> {
        let Tally { slowest: rank, took, excused, .. } = self.by_group[group.index()].tally?;
        Some((Slot { group, rank }, took.saturating_sub(excused)))
    }

    /// The host whose gradient most of a lane's reducers had to wait for, and for how long.
    pub fn laggard(&self, rank: Rank) -> Option<(Slot, Duration)> {
        let waits = self.has_waits.then(|| self.lane(rank))?.filter_map(|(_, vote)| vote.waited);
        let group = majority(waits.clone().map(|(group, _)| group))?;
        let lags = waits.filter_map(|(named, lag)| (named == group).then_some(lag));
        let tally = self.by_group.get(group.index()).and_then(|votes| votes.tally);
        let excused = tally.map(|it| it.excused).unwrap_or_default();
        Some((Slot { group, rank }, median(lags)?.saturating_sub(excused)))
    }

    /// The squared norm of the whole reduced gradient. The hosts of a lane have measured the same
    /// sum, so one vote of each rank is enough. Ranks are added in order.
    pub fn norm_squared(&self) -> f64 {
        let any_vote = |rank| self.lane(Rank(rank)).next();
        (0..).map_while(any_vote).map(|(_, vote)| vote.norm_squared).sum()
    }

    pub fn loss(&self) -> Option<f32> {
        let losses = self.tallies().map(|it| it.losses);
        let (sum, count) = losses.fold((0.0, 0), |(sum, count), it| (sum + it.0, count + it.1));
        (count > 0).then(|| (sum / f64::from(count)) as f32)
    }

    /// The latest step during which a voter's script asked that training end.
    pub fn stop_asked_in(&self) -> Option<Step> {
        self.tallies().filter_map(|it| it.stop_asked_in).max()
    }

    /// Whether every voter has sent its part of a state transfer.
    pub fn have_all_transferred(&self) -> bool {
        self.tallies().all(|it| it.has_transferred)
    }

    /// Whether any voter would refuse the sum to a standby.
    pub fn is_sum_partial(&self) -> bool {
        self.tallies().any(|it| it.is_sum_partial)
    }

    pub fn check_digests(&self, run_state: &RunState) -> DigestCheck {
        let check = |voters_max| {
            DigestCheck::of(run_state, |rank| {
                let voter = |(group, vote): (_, &Vote)| {
                    Some((run_state.assignments().holder(Slot { group, rank })?, vote.digest))
                };
                self.lane(rank).filter_map(voter).take(voters_max).collect()
            })
        };
        // If all votes of each lane are equal, one of them can stand for the rest.
        match (!self.has_dissent).then(|| check(1)) {
            Some(agreed @ DigestCheck::Agreed(_)) => agreed,
            _ => check(usize::MAX),
        }
    }
}

impl DigestCheck {
    /// Compares the digests of each lane's voters with the log, or else with each other.
    pub fn of(run_state: &RunState, voters: impl Fn(Rank) -> Vec<(HostId, Digest)>) -> Self {
        let logged = run_state.steps().digests(run_state.position());
        let (mut agreed, mut outvoted) = (Vec::new(), Vec::new());
        for rank in run_state.spec().ranks() {
            let lane = voters(rank);
            let digests = lane.iter().map(|&(_, digest)| digest);
            let right = match logged.map(|logged| logged[rank.index()]) {
                Some(logged) if digests.clone().any(|digest| digest == logged) => Some(logged),
                Some(_) => return Self::Diverged(rank),
                None => majority(digests),
            };
            agreed.extend(right);
            outvoted.extend(lane.into_iter().filter(|&(_, digest)| Some(digest) != right));
        }
        if outvoted.is_empty() { Self::Agreed(agreed) } else { Self::Outvoted(outvoted) }
    }
}

/// The value that more than half have, if there is one.
fn majority<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let middle = *values.get(values.len() / 2)?;
    (values.iter().filter(|&&value| value == middle).count() * 2 > values.len()).then_some(middle)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tie_has_no_majority() {
        let of = |digests: &[u64]| majority(digests.iter().copied().map(Digest));
        assert_eq!(of(&[7, 1, 7]), Some(Digest(7)));
        assert_eq!(of(&[7]), Some(Digest(7)));
        assert_eq!(of(&[7, 1]), None);
        assert_eq!(of(&[7, 7, 1, 2]), None);
    }
}
