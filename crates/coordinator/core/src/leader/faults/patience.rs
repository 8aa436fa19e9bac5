//! When a step goes on waiting for a late participant. `hosts/slowness.rs` has the rules.

use std::cell::{LazyCell, OnceCell};

use spareline_protocol::{Blocker, HostPhase};

use super::detector::would_leave_cut_off_group;
use crate::{
    leader::View,
    run_state::{Evidence, Fault},
};

impl View<'_> {
    /// A test of whether the step should go on waiting for a participant that has missed its
    /// deadline. It looks at the whole run at most once, however many hosts are late.
    pub(super) fn patience(&self) -> impl Fn(Fault) -> bool {
        let is_shared = OnceCell::new();
        let has_no_slack =
            LazyCell::new(|| self.run_state.participants().len() <= self.groups_to_keep());
        move |Fault { host, evidence, .. }| {
            use HostPhase::{Compute, Update};
            matches!(evidence, Evidence::Overdue { phase: Compute | Update, .. })
                && !self.has_exhausted_patience(evidence)
                && (self.is_known_slow(host) && *has_no_slack
                    || would_leave_cut_off_group(*self, host)
                    || *is_shared.get_or_init(|| self.is_lateness_shared(evidence)))
        }
    }

    /// Whether over a quarter of the groups are as late as this, and no one machine explains that.
    ///
    /// Those that have only just finished count too. Otherwise the last to finish a pass that was
    /// slow for many would be late alone, and be evicted.
    fn is_lateness_shared(&self, evidence: Evidence) -> bool {
        let Evidence::Overdue { observed, limit, peers_took, .. } = evidence else { return false };
        let margin = limit.saturating_sub(peers_took.unwrap_or(limit));
        let lately = self.now.saturating_sub(observed.saturating_sub(limit).min(margin));
        let computing = self.working_speakers().filter(|&(_, host)| {
            let activity = self.activity(host);
            let is_computing = matches!(activity.phase, HostPhase::Compute | HostPhase::Update)
                && activity.waits_for != Some(Blocker::Peers)
                && !self.has_gradient(host);
            (is_computing || self.session(host).finished_at > lately) && self.is_alive(host)
        });
        self.is_widespread(self.run_state.participants().len() / 4, computing)
    }
}
