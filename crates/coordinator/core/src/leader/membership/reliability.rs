//! How often each host and machine has failed, so that the slots go to those that fail least.
//!
//! The log counts the failures that cost a group its step. A spare that crashes or freezes costs
//! nothing, so only the leader counts that. Otherwise a bad machine would look better the longer it
//! is kept idle.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{HostId, MachineId, Now, Step};

use crate::{
    leader::{Presence, View},
    placement::FAILURES_TOLERATED_MAX,
    run_state::{HostRecord, Role},
};

/// The search for unreliable holders visits every host, and so does that for their successors.
const SEARCH_GAP_MIN: Duration = Duration::from_millis(250);
const SEARCH_GAP_PER_SLOT: Duration = Duration::from_micros(200);

#[derive(Debug, Default)]
pub(crate) struct Reliability {
    /// How often each host has failed as a spare, and after which step it last did.
    as_spare: BTreeMap<HostId, (u32, Step)>,
    /// The hosts that were not alive at the last poll, unless the run was paused then.
    absent: Option<BTreeSet<HostId>>,
    search_at: Now,
}

impl Reliability {
    /// Counts the spares that have gone since the last call. A pause says nothing about any one host.
    pub fn observe(&mut self, view: View) {
        let (run_state, step) = (view.run_state, view.run_state.position());
        let absent = (!view.is_paused()).then(|| BTreeSet::from_iter(view.absent_hosts()));
        let before = std::mem::replace(&mut self.absent, absent);
        let (Some(absent), Some(before)) = (&self.absent, before) else { return };
        self.as_spare.retain(|_, (_, last)| HostRecord::is_recent(*last, step));
        for &host in absent.difference(&before) {
            let session = view.session(host);
            let relay = run_state.relay_of(host).filter(|_| session.relayed);
            // One that has only just lost its slot for this very failure has not heard of that.
            if run_state.assignments().host(host).role == Role::Spare
                && session.report.activity.group_version == 0
                && view.presence(host) != Presence::Awaited
                && !(session.report.leaving || session.report.restarting || view.is_muted(host))
                && relay.is_none_or(|it| view.is_alive(it))
            {
                let entry = self.as_spare.entry(host).or_default();
                *entry = (entry.0 + 1, step);
            }
        }
    }

    /// The host's recent failures, with a slot or without.
    pub fn failures(&self, view: View, host: HostId) -> u32 {
        let record = view.run_state.assignments().host(host);
        let is_recent = record.recent_failure(view.run_state.position()).is_some();
        record.failure_count * u32::from(is_recent) + self.as_spare.get(&host).map_or(0, |it| it.0)
    }

    /// Orders the spares. Those that were slow, that computed wrongly, or whose machine keeps failing
    /// are the last choice.
    pub fn ranking<'a>(&'a self, view: View<'a>) -> impl Fn(HostId) -> u32 + 'a {
        let failing = failing_machines(view);
        move |host| {
            let record = view.run_state.assignments().host(host);
            let marks = record.trust.caught
                + u32::from(view.is_known_slow(host))
                + u32::from(failing.contains(&record.machine));
            // One that has recovered or was cleared may be slow after all, so an untried spare goes first.
            let was_slow = view.run_state.assignments().slowness(host).is_some();
            self.failures(view, host) + u32::from(was_slow) + marks * FAILURES_TOLERATED_MAX
        }
    }

    /// The holders that should make way for a better spare. It is empty between two searches.
    pub fn unreliable_holders(&mut self, view: View) -> Vec<HostId> {
        // A lone group would have to wait for the resync.
        if view.now < self.search_at || view.run_state.participants().len() < 2 {
            return Vec::new();
        }
        let slots = view.run_state.spec().slot_count() as u32;
        self.search_at = view.now + SEARCH_GAP_MIN + SEARCH_GAP_PER_SLOT * slots;
        let holders = view.run_state.assignments().hosts().filter(|(_, it)| it.slot().is_some());
        let is_unreliable = |&host: &HostId| self.failures(view, host) > FAILURES_TOLERATED_MAX;
        holders.map(|(host, _)| host).filter(is_unreliable).collect()
    }
}

/// The machines on which one host after another has failed. Hosts that failed together count once.
fn failing_machines(view: View) -> BTreeSet<MachineId> {
    let (hosts, step) = (view.run_state.assignments().hosts(), view.run_state.position());
    let failures = hosts.filter_map(|(_, it)| Some((it.machine, it.recent_failure(step)?)));
    let failures = Vec::from_iter(BTreeSet::from_iter(failures));
    let by_machine = failures.chunk_by(|a, b| a.0 == b.0);
    by_machine.filter(|it| it.len() > FAILURES_TOLERATED_MAX as usize).map(|it| it[0].0).collect()
}
