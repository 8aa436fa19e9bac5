//! Holds and saves a run that is about to lose a majority of its coordinators, or the last copy of a
//! rank's state.
//!
//! The job's other signals may come any time later, and nothing could be saved then. If none comes,
//! the hold lapses once the coordinators are back, or a host that stays has the state.

use std::time::Duration;

use spareline_protocol::Now;

use super::notice::LastCopies;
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

    pub(super) fn majority_leaving_since(&self, now: Now) -> Option<Now> {
        self.wanted_since.filter(|_| now <= self.heard_at + LAPSE)
    }

    pub fn is_saving(&self, now: Now) -> bool {
        now < self.saving_until
    }

    pub(super) fn propose(
        &mut self,
        cx: &mut Context,
        copies: Option<&LastCopies>,
    ) -> Option<Entry> {
        let Context { now, run_state, .. } = *cx;
        let has_lapsed = now > self.heard_at + LAPSE;
        if has_lapsed {
            (self.wanted_since, self.saving_until) = (None, Now::ZERO);
        }
        let deadline = cx.storage.checkpoints.stop_deadline();
        let is_state_leaving = copies.zip(deadline).is_some_and(|(copies, deadline)| {
            !copies.has_successors || now > deadline.save_by() || run_state.is_suspended()
        });
        // Without a store, a checkpoint and the gradient log on the other ranks' disks are as good.
        let has_store = run_state.spec().store.is_some();
        if is_state_leaving && !has_store {
            cx.storage.checkpoints.request_save();
        }
        if self.wanted_since.is_none() && !(is_state_leaving && has_store) {
            self.has_asked_store = false;
            let is_over =
                has_lapsed && (deadline.is_none() || !has_store) && run_state.is_suspended();
            return is_over.then_some(Entry::Suspend(false));
        }
        if !run_state.is_suspended() {
            return (!cx.view().is_asked_to_stop()).then_some(Entry::Suspend(true));
        }
        // A run that has been held for long may have lost its checkpoint in the store unnoticed.
        if run_state.is_held() && !std::mem::replace(&mut self.has_asked_store, true) {
            cx.with_cluster(|it, cluster| it.confirm_store(cluster));
        }
        let is_saved = run_state.is_held()
            && cx.with_cluster(|it, cluster| !it.is_confirming() && it.is_saved(cluster));
        if run_state.is_held() && !is_saved {
            cx.storage.checkpoints.request_save();
        }
        let (view, since) = (cx.view(), self.wanted_since?);
        let can_save = last_vote::has_voters(view) || view.has_hosts_for_quorum();
        self.saving_until = if can_save && !is_saved {
            cx.storage.checkpoints.progressed_at().max(since) + view.timeouts().final_save
        } else {
            Now::ZERO
        };
        None
    }
}
