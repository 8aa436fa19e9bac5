//! What the sessions of one group's hosts add up to.
//!
//! In a large run, each visit to a session misses the cache. So what every step or poll needs of a whole
//! group is gathered here as the hosts speak.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{GroupId, PassId, PassOutcome, Rank, Slot};

use super::{sessions::Session, votes::GroupPass};
use crate::run_state::RunState;

#[derive(Debug)]
pub(crate) struct GroupSummary {
    /// The group's version, which changes whenever one of its slots gets another process.
    version: u64,
    /// By rank, the pass on the group's own batch that the slot's host has last reported.
    own_passes: BTreeMap<Rank, (PassId, PassOutcome)>,
    /// The total of that pass, from the group's latest votes. It outlasts their round.
    total: Option<(PassId, GroupPass)>,
    /// The ranks whose hosts have last reported some trouble.
    troubled: BTreeSet<Rank>,
    /// Set once every host has been called to this version's rendezvous in its present session.
    is_called: bool,
}

impl GroupSummary {
    /// That of a group of which no host has been heard.
    pub(super) fn blank(run_state: &RunState, group: GroupId) -> Self {
        Self {
            version: run_state.assignments().group_version(group),
            own_passes: BTreeMap::new(),
            total: None,
            troubled: BTreeSet::new(),
            is_called: false,
        }
    }

    /// `sessions` is by host.
    pub(super) fn of(run_state: &RunState, group: GroupId, sessions: &[Session]) -> Self {
        let mut summary = Self::blank(run_state, group);
        members(run_state, group, sessions).for_each(|(slot, it)| summary.note_report(slot, it));
        summary
    }

    pub(super) fn version(&self) -> u64 {
        self.version
    }

    /// Call this whenever the report of the slot's host has changed.
    pub(super) fn note_report(&mut self, slot: Slot, session: &Session) {
        match own_pass(session, slot.group) {
            Some(pass) => self.own_passes.insert(slot.rank, pass),
            None => self.own_passes.remove(&slot.rank),
        };
        match session.report.trouble {
            Some(_) => self.troubled.insert(slot.rank),
            None => self.troubled.remove(&slot.rank),
        };
    }

    pub(super) fn set_called(&mut self, is_called: bool) {
        self.is_called = is_called;
    }

    pub fn is_called(&self) -> bool {
        self.is_called
    }

    /// Whether some host reports trouble, even if the leader has responded to it.
    pub fn has_trouble(&self) -> bool {
        !self.troubled.is_empty()
    }

    /// What this rank has made of its group's own batch, in that try at a step.
    pub fn own_outcome(&self, rank: Rank, id: PassId) -> Option<PassOutcome> {
        self.own_passes.get(&rank).filter(|it| it.0 == id).map(|it| it.1)
    }

    pub(super) fn set_total(&mut self, total: Option<(PassId, GroupPass)>) {
        self.total = total;
    }

    /// What all ranks together have made of the group's own batch, in that try at a step.
    pub fn total(&self, id: PassId) -> Option<&GroupPass> {
        self.total.as_ref().filter(|it| it.0 == id).map(|it| &it.1)
    }

    /// Whether it says what the sessions do.
    pub(super) fn fits(&self, run_state: &RunState, group: GroupId, sessions: &[Session]) -> bool {
        // A summary's hash stands for its figures, which need not equal themselves.
        let key = |pass: Option<(PassId, PassOutcome)>| {
            pass.map(|(id, it)| (id, it.summary().map(|it| it.hash)))
        };

        self.version == run_state.assignments().group_version(group)
            && members(run_state, group, sessions).all(|(Slot { rank, .. }, session)| {
                key(self.own_passes.get(&rank).copied()) == key(own_pass(session, group))
                    && self.troubled.contains(&rank) == session.report.trouble.is_some()
                    && (!self.is_called || session.told.rendezvous == Some(self.version))
            })
    }
}

fn members<'a>(
    run_state: &'a RunState,
    group: GroupId,
    sessions: &'a [Session],
) -> impl Iterator<Item = (Slot, &'a Session)> {
    let session =
        move |slot| Some((slot, &sessions[run_state.assignments().holder(slot)?.index()]));
    run_state.spec().members(group).filter_map(session)
}

fn own_pass(session: &Session, group: GroupId) -> Option<(PassId, PassOutcome)> {
    let passes = session.report.passes.as_ref()?;
    Some((passes.id, passes.own_outcome(group)?))
}
