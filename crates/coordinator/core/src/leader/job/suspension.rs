//! Holds and saves a run whose majority of coordinators is about to go.
//!
//! The hosts' signals may come any time later, and they can save nothing without a leader. If none
//! comes, the hosts keep their state, and the hold lapses once the coordinators are back.

use std::time::Duration;

use spareline_protocol::Now;

use super::stop::is_too_late_to_read;
use crate::{
    leader::{context::Context, verification::last_vote},
    run_state::Entry,
};

/// A coordinator that is about to go says so many times a second, also to a new leader.
const LAPSE: Duration = Duration::from_secs(2);

pub(crate) struct Suspension {
    /// When a coordinator last said so, or else when this leader took office.
    heard_at: Now,
    wanted_since: Option<Now>,
    /// Until when the coordinators are to wait for the save, unless that gets on.
    saving_until: Now,
    has_asked_store: bool,
}

impl Suspension {
    pub fn new(now: Now) -> Self {
        Self { heard_at: now, wanted_since: None, saving_until: Now::ZERO, has_asked_store: false }
    }

    pub fn on_majority_leaving(&mut self, cx: &mut Context) {
        self.heard_at = cx.now;
        if self.wanted_since.is_none() && cx.run_state.ending().is_none() {
            self.wanted_since = Some(cx.now);
            self.saving_until = cx.now + cx.run_state.spec().timeouts.final_save;
            cx.clock.wake_now();
        }
    }

    pub fn is_saving(&self, now: Now) -> bool {
        now < self.saving_until
    }

    pub fn propose(&mut self, cx: &mut Context) -> Option<Entry> {
        let Context { now, run_state, .. } = *cx;
        if now > self.heard_at + LAPSE {
            *self = Self::new(self.heard_at);
            return run_state.is_suspended().then_some(Entry::Suspend(false));
        }
        let since = self.wanted_since?;
        if !run_state.is_suspended() {
            return (!cx.view().is_asked_to_stop()).then_some(Entry::Suspend(true));
        }
        // A run that has been held for long may have lost its checkpoint in the store unnoticed.
        if run_state.is_held() && !std::mem::replace(&mut self.has_asked_store, true) {
            cx.with_cluster(|it, cluster| it.confirm_store(cluster));
        }
        if is_too_late_to_read(cx.view(), since) {
            cx.storage.checkpoints.cut_reads_short();
        }
        let is_saved = run_state.is_held()
            && cx.with_cluster(|it, cluster| !it.is_confirming() && it.is_saved(cluster));
        if run_state.is_held() && !is_saved {
            cx.storage.checkpoints.request_save();
        }
        let view = cx.view();
        let can_save = last_vote::has_voters(view) || view.has_hosts_for_quorum();
        self.saving_until = if can_save && !is_saved {
            cx.storage.checkpoints.progressed_at().max(since) + view.timeouts().final_save
        } else {
            Now::ZERO
        };
        None
    }
}
