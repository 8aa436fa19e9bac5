//! The hosts that may be starting, which a stop waits for if it cannot save without them.
//!
//! A process sends nothing before it joins, so any absent host may be one.

use spareline_protocol::{Now, Timeouts};

use crate::{
    leader::View,
    run_state::{RunState, Tier},
};

/// What launchers have said of hosts that the leader has yet to see.
pub(super) struct StartingHosts {
    expected_until: Now,
    awaited_since: Option<Now>,
}

impl StartingHosts {
    /// The launchers have yet to speak to a new leader.
    pub fn new(now: Now, run_state: &RunState) -> Self {
        let expected_until = now + Timeouts::launcher_poll(run_state.spec().slot_count()) * 2;
        Self { expected_until, awaited_since: None }
    }

    /// A launcher on a busy machine may miss some polls.
    pub fn note(&mut self, now: Now, run_state: &RunState) {
        self.expected_until =
            Self::new(now, run_state).expected_until + run_state.spec().timeouts.outage;
    }

    pub fn reset_wait(&mut self) {
        self.awaited_since = None;
    }

    /// Whether an operator's stop that would give up for want of hosts goes on waiting.
    pub fn are_awaited(&mut self, view: View) -> bool {
        let (run_state, catalog) = (view.run_state, view.run_state.catalog());
        let tier = if run_state.spec().store.is_some() { Tier::Store } else { Tier::Disks };
        let saved =
            run_state.steps().rewinds().resumes_at(catalog.newest_in(tier).unwrap_or_default());
        let is_announced = view.now < self.expected_until;
        // A checkpoint needs two hosts, or one and the store.
        let lacks_second = run_state.assignments().hosts().len() < 2
            && (is_announced || tier == Tier::Disks && run_state.spec().slot_count() > 1);
        saved < run_state.committed()
            && !run_state.is_job_ending()
            && (!view.has_hosts_for_quorum() || lacks_second)
            && (is_announced || !run_state.is_stop_hurried())
            && view.now <= *self.awaited_since.get_or_insert(view.now) + view.timeouts().final_save
    }
}
