//! The hosts as the checkpoint manager sees them.

use std::{cell::OnceCell, collections::BTreeSet};

use spareline_protocol::{HostId, HostPhase, Slot};

use crate::{
    checkpointing::{HostView, Hosts},
    leader::View,
    run_state::Role,
};

pub(super) struct HostLookup<'a> {
    view: View<'a>,
    /// The hosts that are about to be dismissed.
    going: &'a BTreeSet<HostId>,
    unusual: OnceCell<Vec<HostId>>,
}

impl<'a> HostLookup<'a> {
    pub fn new(view: View<'a>, going: &'a BTreeSet<HostId>) -> Self {
        Self { view, going, unusual: OnceCell::new() }
    }
}

impl Hosts for HostLookup<'_> {
    fn count(&self) -> usize {
        self.view.run_state.assignments().hosts().len()
    }

    fn get(&self, host: HostId) -> HostView {
        let view @ View { run_state, .. } = self.view;
        let record = run_state.assignments().host(host);
        let (slot, is_working) = (record.slot(), view.participates(host));
        HostView {
            peer: record.peer,
            domain: record.domain,
            machine: record.machine,
            dismissed: record.role == Role::Dismissed,
            slot,
            replaces: record.role.target_slot().filter(|_| slot.is_none()),
            state_rank: view.holding(host).map(|held| held.rank),
            alive: self.is_alive(host),
            leaving: view.is_leaving(host),
            absent_for: view.missing_for(host),
            current: is_working || slot.is_some() && view.is_current(host),
            signalled_at: view
                .session(host)
                .report
                .leaving
                .then_some(view.session(host).staying_at),
            in_user_code: view.session(host).report.activity.phase == HostPhase::UserCode,
            unsaved: view.session(host).report.unsaved,
            needs_state: record.role.target_slot().is_some() && !is_working && !view.has_copy(host),
        }
    }

    fn is_alive(&self, host: HostId) -> bool {
        self.view.is_alive(host) && !self.view.is_dismissed(host) && !self.going.contains(&host)
    }

    fn zone(&self, host: HostId) -> &str {
        &self.view.run_state.assignments().host(host).zone
    }

    fn holder(&self, slot: Slot) -> Option<HostId> {
        self.view.run_state.assignments().holder(slot)
    }

    fn unusual(&self) -> &[HostId] {
        self.unusual.get_or_init(|| {
            let unassigned =
                self.view.run_state.assignments().unassigned().filter_map(|(host, it)| {
                    (it.role != Role::Spare || self.view.holding(host).is_some()).then_some(host)
                });
            let mut hosts = Vec::from_iter(unassigned.chain(self.view.absent_hosts()));
            hosts.extend(self.view.leavers().union(self.going));
            hosts.sort();
            hosts.dedup();
            hosts
        })
    }

    fn slots_version(&self) -> u64 {
        let run_state = self.view.run_state;
        let versions =
            run_state.spec().group_ids().map(|it| run_state.assignments().group_version(it));
        versions.max().unwrap_or(0)
    }
}
