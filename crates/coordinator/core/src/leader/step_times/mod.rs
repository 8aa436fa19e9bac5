//! What the votes' times say: where each step's time went, and which machines have delayed it.
//!
//! `delays` finds the hosts that one commit has waited for, `ledger` adds those up for each host, and
//! `summary` has the rest of a step's figures. All of this runs after the commit has been announced, and its
//! work grows with the sections, not with the hosts. A new leader begins without any of it.

mod delays;
mod ledger;
mod summary;

use std::collections::VecDeque;

use spareline_protocol::StepPhase;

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
        let is_fair = |it: &Change| match it {
            Change::Committed { groups, batches, .. } => {
                Some(changes.len() == 1 && groups.len() == *batches as usize)
            }
            _ => None,
        };
        let Some(is_fair) = changes.iter().find_map(is_fair) else { return };
        self.unread = Some(Ended {
            step: cx.run_state.committed(),
            began_at: cx.hosts.timing.step_began_at,
            proposed_at: cx.hosts.timing.commit_proposed_at,
            committed_at: cx.now,
            is_fair,
            disks: cx.storage.sums.writes.take_disk_waits(),
        });
    }

    pub(super) fn on_wake(&mut self, cx: &mut Context) {
        let votes = cx.hosts.take_former_votes();
        let Some((ended, votes)) = self.unread.take().zip(votes) else { return };
        let (view, mut summary) = (cx.view(), StepSummary::of(&ended, &votes));
        if ended.is_fair {
            let disk = |&(host, time)| Delay::of(host, StepPhase::Sync, time);
            let found = delays::find(view.run_state, &votes).into_iter();
            let found = Vec::from_iter(found.chain(ended.disks.iter().map(disk)));
            self.ledger.record(&found, view.timing().step.get());
            summary.last =
                found.into_iter().filter(|it| !it.cost.is_zero()).max_by_key(|it| it.cost);
        }
        if let Some(previous) = self.steps.back_mut().filter(|it| it.step.next() == ended.step) {
            previous.complete(&votes);
        }
        if self.steps.len() == STEPS_KEPT {
            self.steps.pop_front();
        }
        self.steps.push_back(summary);
    }
}
