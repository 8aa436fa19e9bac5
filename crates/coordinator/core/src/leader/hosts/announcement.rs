//! Tells every host of a commit and of the next round.
//!
//! All hosts wait for this, so an ordinary commit goes out first, as one short message for all links.
//! Only a link with a host that follows the run without voting gets the digests. It gets them all, since
//! it may carry voters too.

use std::collections::BTreeSet;

use spareline_protocol::{Down, LogId, Notice, Rank, Round, ShortCommit, Step, StepRecord};

use super::{sessions::LinkId, view::View};
use crate::run_state::RunState;

/// A [`Notice::Committed`] or a [`Notice::Advance`] for every link.
#[derive(Debug)]
pub(crate) struct Announcement {
    log_id: LogId,
    records: Vec<StepRecord>,
    pub round: Round,
    short: Option<ShortCommit>,
    /// The links for which `short` will not do.
    followers: BTreeSet<LinkId>,
}

impl Announcement {
    /// Announces the round in flight, and the steps after `heard`.
    pub(crate) fn new(run_state: &RunState, heard: Step) -> Self {
        Self {
            log_id: run_state.log_id(),
            records: run_state.records_since((run_state.restore(), heard)),
            round: run_state.round(),
            short: None,
            followers: BTreeSet::new(),
        }
    }

    /// Leaves out what follows from the round that was announced before. Each host must still have the
    /// slot that it had in that round.
    pub(crate) fn shorten(&mut self, view: View, former: &Round) {
        let [record] = &self.records[..] else { return };
        self.short = ShortCommit::new(self.log_id, former, record, &self.round);
        self.followers.extend(view.followers().filter_map(|host| view.session(host).link));
    }

    /// The messages for these links, each with the links that get it. The short one comes first.
    pub fn divide(self, links: impl Iterator<Item = LinkId>) -> Vec<(Down, Vec<LinkId>)> {
        let Self { log_id, records, round, short, followers } = self;
        let (voters, others) = links.partition(|it| short.is_some() && !followers.contains(it));
        let short = short.map(|it| (Down::All(Notice::Committed(Box::new(it))), voters));
        let long = Notice::Advance { log_id, records, first_rank: Rank(0), round: round.into() };
        let messages = short.into_iter().chain([(Down::All(long), others)]);
        messages.filter(|(_, links): &(_, Vec<_>)| !links.is_empty()).collect()
    }
}
