//! Tells every host of a commit and of the next round.
//!
//! A commit has a digest for each rank, which is most of its size in a large run. A host checks
//! only its own rank's, so each link gets only the digests of the hosts behind it.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use spareline_protocol::{Down, LogId, Notice, Rank, Round, Step, StepRecord};

use super::sessions::{LinkId, Session};
use crate::run_state::{Role, RunState};

/// For each link, the ranks that the hosts behind it have been told to hold.
pub(crate) type LinkRanks = Arc<BTreeMap<LinkId, Range<u32>>>;

/// A [`Notice::Advance`] for every link.
#[derive(Debug)]
pub(crate) struct Announcement {
    log_id: LogId,
    records: Vec<StepRecord>,
    round: Round,
    ranks: u32,
    /// Any other link gets every digest.
    link_ranks: LinkRanks,
}

pub(crate) fn link_ranks(sessions: &[Session], ranks: u32) -> LinkRanks {
    let mut by_link = BTreeMap::<_, Range<u32>>::new();
    for session in sessions {
        let role = session.told.assignment.map(|(role, _)| role);
        let Some(link) = session.link.filter(|_| role != Some(Role::Spare)) else { continue };
        let slot = role.and_then(Role::target_slot);
        let own = slot.map_or(0..ranks, |slot| slot.rank.0..slot.rank.0 + 1);
        let all = by_link.entry(link).or_insert(own.clone());
        *all = all.start.min(own.start)..all.end.max(own.end);
    }
    Arc::new(by_link)
}

impl Announcement {
    /// Announces the round in flight, and the steps after `heard`.
    pub(crate) fn new(run_state: &RunState, heard: Step, link_ranks: LinkRanks) -> Self {
        Self {
            log_id: run_state.log_id(),
            records: run_state.records_since((run_state.restore(), heard)),
            round: run_state.round(),
            ranks: run_state.spec().hosts_per_group,
            link_ranks,
        }
    }

    /// The messages for these links, each with the links that get it.
    pub fn divide(self, links: impl Iterator<Item = LinkId>) -> Vec<(Down, Vec<LinkId>)> {
        let mut by_ranks = BTreeMap::<_, Vec<_>>::new();
        for link in links {
            let ranks = self.link_ranks.get(&link).map_or((0, self.ranks), |it| (it.start, it.end));
            by_ranks.entry(ranks).or_default().push(link);
        }
        by_ranks
            .into_iter()
            .map(|((start, end), links)| (self.message(start..end), links))
            .collect()
    }

    fn message(&self, ranks: Range<u32>) -> Down {
        let trimmed = |record: &StepRecord| {
            let digests = record.digests.iter().skip(ranks.start as usize).take(ranks.len());
            StepRecord { digests: digests.copied().collect(), ..record.clone() }
        };
        Down::All(Notice::Advance {
            log_id: self.log_id,
            records: self.records.iter().map(trimmed).collect(),
            first_rank: Rank(ranks.start),
            round: self.round.clone().into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Generation, GroupId, Slot};

    use super::*;
    use crate::leader::hosts::sessions::Told;

    #[test]
    fn a_link_needs_the_ranks_behind_it_and_all_of_them_if_one_is_unknown() {
        let slot = |rank| Slot { group: GroupId(0), rank: Rank(rank) };
        let holds = |rank| Some(Role::Assigned { slot: slot(rank), since: Generation(1) });
        let hosts = [
            (0, holds(5)),
            (0, holds(3)),
            (0, Some(Role::Spare)),
            (1, Some(Role::Replacement(slot(2)))),
            (2, holds(1)),
            (2, None),
        ];
        let sessions = hosts.map(|(link, role)| Session {
            link: Some(LinkId(link)),
            told: Told { assignment: role.map(|role| (role, 1)), ..Told::default() },
            ..Session::default()
        });
        assert_eq!(Vec::from_iter(link_ranks(&sessions, 8).values().cloned()), [3..6, 2..3, 0..8]);
    }
}
