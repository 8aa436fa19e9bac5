//! What the votes' times say: where each step's time went, and which machines have delayed it.
//!
//! `delays` finds the hosts that one commit has waited for, `ledger` adds those up for each host, and
//! `summary` has the rest of a step's figures. All of this runs after the commit has been announced, and its
//! work grows with the sections, not with the hosts. A new leader begins without any of it.

mod delays;
mod ledger;
mod sections;
mod summary;

use std::collections::VecDeque;

use spareline_protocol::StepPhase;

pub(super) use self::delays::{Delays, find as find_delays};
use self::summary::Ended;
pub use self::{
    delays::Delay,
    ledger::{Account, Ledger},
    summary::{Finish, StepSummary},
};
use super::context::Context;
use crate::run_state::Change;

/// Enough to show the slowest step of a hundred.
const STEPS_KEPT: usize = 100;

/// The latest steps' times, and the hosts' accounts.
#[derive(Default)]
pub struct StepTimings {
    /// Oldest first.
    steps: VecDeque<StepSummary>,
    ledger: Ledger,
    unread: Option<Ended>,
}

impl StepTimings {
    /// The latest steps that this leader has committed, oldest first.
    pub fn steps(&self) -> &VecDeque<StepSummary> {
        &self.steps
    }

    /// What each host has lately cost.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Call this before the next round is announced.
    pub(super) fn on_applied(&mut self, cx: &mut Context, changes: &[Change]) {
        if !changes.iter().any(|it| matches!(it, Change::Committed { .. })) {
            return;
        }
        self.unread = Some(Ended {
            step: cx.run_state.committed(),
            began_at: cx.hosts.timing.step_began_at,
            proposed_at: cx.hosts.timing.commit_proposed_at,
            committed_at: cx.now,
            is_fair: changes.len() == 1,
            disks: cx.storage.sums.writes.take_disk_waits(),
        });
    }

    /// Reads the votes of a step that has just committed. Returns its delays, if its groups can be compared.
    pub(super) fn on_wake(&mut self, cx: &mut Context) -> Option<Delays> {
        let votes = cx.hosts.take_former_votes();
        let (ended, votes) = self.unread.take().zip(votes)?;
        cx.hosts.timing.changes.note_votes(&votes);
        let sync = delays::usual_sync(&votes);
        sync.into_iter().for_each(|it| cx.hosts.timing.syncs.push(it));
        let (groups, unevenness) = std::mem::take(&mut cx.hosts.timing.busiest);
        let (view, mut summary) = (cx.view(), StepSummary::of(&ended, &votes));
        let delays = (ended.is_fair && !groups.is_empty()).then(|| {
            let disk = |&(host, time)| Delay::of(host, StepPhase::Sync, time);
            let mut delays = find_delays(view.run_state, &votes, &groups);
            delays.extend(ended.disks.iter().map(disk));
            delays::excuse_usual_syncs(sync, &mut delays);
            Delays { groups, unevenness, took: summary.took, delays }
        });
        if let Some(Delays { delays, .. }) = delays.as_ref().filter(|it| it.unevenness.is_zero()) {
            self.ledger.record(delays, view.timing().step.get());
            summary.last =
                delays.iter().filter(|it| !it.cost.is_zero()).max_by_key(|it| it.cost).copied();
        }
        if let Some(previous) = self.steps.back_mut().filter(|it| it.step.next() == ended.step) {
            previous.complete(&votes);
        }
        if self.steps.len() == STEPS_KEPT {
            self.steps.pop_front();
        }
        self.steps.push_back(summary);
        delays
    }
}
