//! Collects the votes of the round in flight, and compares their digests.

mod group_pass;

use std::time::Duration;

use spareline_protocol::{
    Ballot, Digest, GroupId, HostId, Now, PassTotal, Rank, SectionVote, Slot, Step, StepTimes,
    Tally, Vote,
};

pub(crate) use self::group_pass::GroupPass;
use super::medians::median;
use crate::run_state::RunState;

/// All hosts wait from the last vote until the commit. So votes are summed up as they come, and
/// little is left to do after the last.
#[derive(Debug, Default)]
pub(crate) struct Votes {
    by_group: Vec<GroupVotes>,
    ranks: usize,
    section_ranks: usize,
    has_leads: bool,
    /// How many sections have yet to vote.
    missing: usize,
    /// Whether some voter has named a group that it waited for.
    has_waits: bool,
    /// When the last missing vote came.
    pub completed_at: Option<Now>,
}

#[derive(Debug, Default)]
struct GroupVotes {
    version: u64,
    /// Empty unless the group participates.
    sections: Vec<Section>,
    /// These two are set once every section has voted.
    tally: Option<Tally>,
    pass: Option<GroupPass>,
}

#[derive(Clone, Debug, Default)]
struct Section {
    /// The votes that have come one by one: from hosts without a lead, or by exception.
    singles: Ballot,
    vote: Option<SectionVote>,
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

/// Counting.
impl Votes {
    /// Begins the round in flight.
    pub fn new(run_state: &RunState) -> Self {
        let (spec, participants) = (run_state.spec(), run_state.participants());
        let (ranks, section_ranks) =
            (spec.hosts_per_group as usize, spec.ranks_per_relay() as usize);
        let sections = ranks.div_ceil(section_ranks);
        let empty = |group| GroupVotes {
            version: run_state.assignments().group_version(group),
            sections: vec![
                Section::default();
                sections * usize::from(participants.contains(group))
            ],
            ..GroupVotes::default()
        };
        let (by_group, missing) =
            (spec.group_ids().map(empty).collect(), participants.len() * sections);
        let has_leads = spec.uses_relays();
        Self { by_group, ranks, section_ranks, has_leads, missing, ..Self::default() }
    }

    /// Counts the vote of a slot among the participants.
    pub fn record(&mut self, slot: Slot, vote: Vote) {
        let (nth, first, ranks) = self.place(slot);
        let group = &mut self.by_group[slot.group.index()];
        let singles = &mut group.sections[nth].singles;
        singles.record(slot.rank.index() - first.rank.index(), vote);
        if let Some(vote) = singles.sum(first, ranks, group.version) {
            self.record_section(vote);
        }
    }

    /// Counts a vote of the round in flight. Returns false unless it is that of a participant's whole section.
    pub fn record_section(&mut self, vote: SectionVote) -> bool {
        let (nth, first, ranks) = self.place(vote.first);
        let Some(group) = self.by_group.get_mut(first.group.index()) else { return false };
        let is_whole = (vote.first, vote.ranks as usize, vote.group_version)
            == (first, ranks, group.version)
            && vote.pass.as_ref().is_none_or(|it| it.norms_squared.len() == ranks);
        let Some(section) = group.sections.get_mut(nth).filter(|_| is_whole) else { return false };
        self.has_waits |= !vote.waits.is_empty();
        self.missing -= usize::from(section.vote.replace(vote).is_none());
        let votes = || group.sections.iter().map(|it| it.vote.as_ref());
        if votes().all(|it| it.is_some()) {
            group.tally = votes().flatten().map(|it| it.tally).reduce(Tally::and);
            let add = |all: PassTotal, it: &SectionVote| Some(all.and(it.pass.as_ref()?));
            group.pass = votes().flatten().try_fold(PassTotal::default(), add).map(GroupPass::from);
        }
        true
    }

    /// The number of a slot's section within its group, that section's first slot, and its size.
    fn place(&self, slot: Slot) -> (usize, Slot, usize) {
        let nth = slot.rank.index() / self.section_ranks;
        let first = nth * self.section_ranks;
        let ranks = self.section_ranks.min(self.ranks.saturating_sub(first));
        (nth, Slot { rank: Rank(first as u32), ..slot }, ranks)
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0 && self.tallies().next().is_some()
    }

    /// Whether there is an entry for each section of the participants, and `missing` counts the empty
    /// ones.
    pub fn fits(&self, run_state: &RunState) -> bool {
        let mut groups = run_state.spec().group_ids().zip(&self.by_group);
        let sections = self.by_group.iter().flat_map(|it| &it.sections);
        groups.all(|(group, votes)| match run_state.participants().contains(group) {
            true => {
                !votes.sections.is_empty()
                    && votes.version == run_state.assignments().group_version(group)
            }
            false => votes.sections.is_empty(),
        }) && sections.filter(|it| it.vote.is_none()).count() == self.missing
    }
}

/// What the votes say.
impl Votes {
    fn tallies(&self) -> impl Iterator<Item = Tally> {
        self.by_group.iter().filter_map(|votes| votes.tally)
    }

    /// The sections that have voted.
    pub fn sections(&self) -> impl Iterator<Item = &SectionVote> {
        self.by_group.iter().flat_map(|it| &it.sections).filter_map(|it| it.vote.as_ref())
    }

    /// Those of one group.
    pub fn sections_of(&self, group: GroupId) -> impl Iterator<Item = &SectionVote> {
        let sections = self.by_group.get(group.index()).into_iter().flat_map(|it| &it.sections);
        sections.filter_map(|it| it.vote.as_ref())
    }

    /// The ranks of a group that may have kept the others waiting, each with the first rank that it stands for.
    /// Of a section that votes as one, only the busiest is known.
    pub fn busy_ranks(&self, group: GroupId) -> impl Iterator<Item = (Rank, Rank, &StepTimes)> {
        let sections = self.by_group.get(group.index()).into_iter().flat_map(|it| &it.sections);
        sections.filter_map(|it| Some((it, it.vote.as_ref()?))).flat_map(move |(section, vote)| {
            let (first, (busiest, times)) = (vote.first.rank, &vote.times.busiest);
            let singles = (0..vote.ranks * u32::from(!self.has_leads)).filter_map(move |nth| {
                let rank = Rank(first.0 + nth);
                Some((rank, rank, &section.singles.vote(nth as usize)?.times))
            });
            singles.chain(self.has_leads.then_some((first, *busiest, times)))
        })
    }

    /// The section that has this rank in each group, with the rank's place in it.
    fn lane(&self, rank: Rank) -> impl Iterator<Item = (GroupId, &Section, usize)> + Clone {
        let (nth, place) = (rank.index() / self.section_ranks, rank.index() % self.section_ranks);
        let groups = (0..).map(GroupId).zip(&self.by_group);
        groups.filter_map(move |(group, it)| Some((group, it.sections.get(nth)?, place)))
    }

    /// The digest and the sum's squared norm that the first host of this lane has voted with.
    fn first_of_lane(&self, rank: Rank) -> Option<(GroupId, Digest, f64)> {
        let (group, section, place) = self.lane(rank).next()?;
        let summed = section.vote.as_ref().and_then(|it| it.lanes.get(place).copied());
        let single = || section.singles.vote(place).map(|it| (it.digest, it.norm_squared));
        summed.or_else(single).map(|(digest, norm_squared)| (group, digest, norm_squared))
    }

    /// What a group has made of its own batch, once all of it has voted.
    pub fn pass(&self, group: GroupId) -> Option<&GroupPass> {
        self.by_group.get(group.index())?.pass.as_ref()
    }

    /// The slowest rank of a group, and how long the group took for its gradient. Time in user
    /// code, data loading or a snapshot does not count.
    pub fn slowest(&self, group: GroupId) -> Option<(Slot, Duration)> {
        let Tally { slowest: (_, rank), took, excused, .. } = self.by_group[group.index()].tally?;
        Some((Slot { group, rank }, took.saturating_sub(excused)))
    }

    /// The host whose gradient most of a lane's reducers had to wait for, and for how long.
    pub fn laggard(&self, rank: Rank) -> Option<(Slot, Duration)> {
        let lane = self.has_waits.then(|| self.lane(rank))?;
        let waits = lane.filter_map(|(_, it, place)| *it.vote.as_ref()?.waits.get(place)?);
        let group = majority(waits.clone().map(|(group, _)| group))?;
        let lags = waits.filter_map(|(named, lag)| (named == group).then_some(lag));
        let tally = self.by_group.get(group.index()).and_then(|votes| votes.tally);
        let excused = tally.map(|it| it.excused).unwrap_or_default();
        Some((Slot { group, rank }, median(lags)?.saturating_sub(excused)))
    }

    /// The squared norm of the whole reduced gradient. The hosts of a lane have measured the same
    /// sum, so one vote of each rank is enough. Ranks are added in order.
    pub fn norm_squared(&self) -> f64 {
        (0..self.ranks as u32).filter_map(|it| self.first_of_lane(Rank(it))).map(|it| it.2).sum()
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

    /// How many of the round's later sums every voter has.
    pub fn later_sums(&self) -> u8 {
        self.tallies().map(|it| it.later_sums).min().unwrap_or(0)
    }

    /// `None` if the sections' votes are not enough to tell, and some rank's own has not come.
    pub fn check_digests(&self, run_state: &RunState) -> Option<DigestCheck> {
        let has_dissent = |rank| {
            let mut hashes =
                self.lane(rank).map(|(_, it, _)| it.vote.as_ref().map(|it| it.digests));
            hashes.next().is_some_and(|first| hashes.any(|it| it != first))
        };
        let ranks = || run_state.spec().ranks();
        let dissent = Vec::from_iter(ranks().step_by(self.section_ranks).map(has_dissent));
        let voters = |rank: Rank| {
            let holder = |group| run_state.assignments().holder(Slot { group, rank });
            if dissent[rank.index() / self.section_ranks] {
                let voter = |(group, it, place): (_, &Section, _)| {
                    Some((holder(group)?, it.singles.vote(place)?.digest))
                };
                self.lane(rank).map(voter).collect()
            } else {
                // If all votes of a lane are equal, one of them can stand for the rest.
                let (group, digest, _) = self.first_of_lane(rank)?;
                Some(vec![(holder(group)?, digest)])
            }
        };
        let lanes = ranks().map(voters).collect::<Option<Vec<Vec<_>>>>()?;
        Some(DigestCheck::of(run_state, |rank| lanes[rank.index()].clone()))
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
