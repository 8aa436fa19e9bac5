//! Collects the votes of the round in flight, and compares their digests.

use std::time::Duration;

use spareline_protocol::{Digest, GroupId, HostId, Rank, Slot, Step, Vote};

use super::timing::median;
use crate::run_state::RunState;

#[derive(Debug)]
pub(super) struct Votes {
    /// By group, then by rank.
    by_group: Vec<Vec<Option<Vote>>>,
    missing: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum DigestCheck {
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
        let mut votes = Self { by_group: Vec::new(), missing: 0 };
        votes.reset(run_state);
        votes
    }

    /// Begins the round in flight. The hosts wait for this, so it keeps the memory of the last.
    pub fn reset(&mut self, run_state: &RunState) {
        let (spec, participants) = (run_state.spec(), run_state.participants());
        let ranks = spec.hosts_per_group as usize;
        self.by_group.resize_with(spec.groups as usize, Vec::new);
        for (group, row) in spec.group_ids().zip(&mut self.by_group) {
            row.clear();
            row.resize_with(if participants.contains(group) { ranks } else { 0 }, || None);
        }
        self.missing = participants.len() * ranks;
    }

    /// Counts the vote of a slot among the participants.
    pub fn record(&mut self, slot: Slot, vote: Vote) {
        if self.by_group[slot.group.index()][slot.rank.index()].replace(vote).is_none() {
            self.missing -= 1;
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0 && self.by_group.iter().any(|members| !members.is_empty())
    }

    /// Whether there is an entry for each slot of the participants, and `missing` counts the empty
    /// ones.
    pub fn fits(&self, run_state: &RunState) -> bool {
        let mut rows = run_state.spec().group_ids().zip(&self.by_group);
        rows.all(|(group, row)| row.is_empty() != run_state.participants().contains(group))
            && self.by_group.iter().flatten().filter(|vote| vote.is_none()).count() == self.missing
    }

    fn all(&self) -> impl Iterator<Item = &Vote> {
        self.by_group.iter().flatten().flatten()
    }

    /// The slowest rank of a group, and how long the group took for its gradient. Time in user
    /// code, data loading or a snapshot does not count, and a rank that waited is not the slowest.
    pub fn slowest(&self, group: GroupId) -> Option<(Slot, Duration)> {
        let by_group =
            || self.by_group[group.index()].iter().zip(0..).filter_map(|(it, n)| it.zip(Some(n)));
        let own_time = |(it, _): &(Vote, u32)| it.took.saturating_sub(it.excused + it.blocked);
        let (_, rank) = by_group().max_by_key(own_time)?;
        let took = by_group().map(|(vote, _)| vote.took).max()?;
        Some((Slot { group, rank: Rank(rank) }, took.saturating_sub(self.excused(group))))
    }

    fn excused(&self, group: GroupId) -> Duration {
        let by_group = self.by_group.get(group.index()).into_iter().flatten().flatten();
        by_group.map(|vote| vote.excused).max().unwrap_or_default()
    }

    /// The host whose gradient most of a lane's reducers had to wait for, and for how long.
    pub fn laggard(&self, rank: Rank) -> Option<(Slot, Duration)> {
        let waits =
            self.by_group.iter().filter_map(|members| members.get(rank.index())?.as_ref()?.waited);
        let group = majority(waits.clone().map(|(group, _)| group))?;
        let lags = waits.filter_map(|(named, lag)| (named == group).then_some(lag));
        Some((Slot { group, rank }, median(lags)?.saturating_sub(self.excused(group))))
    }

    /// The squared norm of the whole reduced gradient. The hosts of a lane have measured the same
    /// sum, so one vote of each rank is enough. Ranks are added in order.
    pub fn norm_squared(&self) -> f64 {
        let any_vote = |rank| self.by_group.iter().find_map(|members| *members.get(rank)?);
        (0..).map_while(any_vote).map(|vote: Vote| vote.norm_squared).sum()
    }

    pub fn loss(&self) -> Option<f32> {
        let losses = self.all().filter_map(|vote| vote.loss);
        let (sum, count) =
            losses.fold((0.0, 0u32), |(sum, n), loss| (sum + f64::from(loss), n + 1));
        (count > 0).then(|| (sum / f64::from(count)) as f32)
    }

    /// The latest step during which a voter's script asked that training end.
    pub fn stop_asked_in(&self) -> Option<Step> {
        self.all().filter_map(|vote| vote.stop_asked_in).max()
    }

    /// Whether every voter has sent its part of a state transfer.
    pub fn have_all_transferred(&self) -> bool {
        self.all().all(|vote| vote.has_transferred)
    }

    /// Whether any voter would refuse the sum to a standby.
    pub fn is_sum_partial(&self) -> bool {
        self.all().any(|vote| vote.is_sum_partial)
    }

    pub fn check_digests(&self, run_state: &RunState) -> DigestCheck {
        DigestCheck::of(run_state, |rank| {
            let vote = |group: GroupId| {
                let host = run_state.assignments().holder(Slot { group, rank })?;
                Some((host, self.by_group[group.index()][rank.index()]?.digest))
            };
            run_state.participants().iter().filter_map(vote).collect()
        })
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
                Some(_) if !run_state.spec().accept_divergence => return Self::Diverged(rank),
                _ => majority(digests),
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
