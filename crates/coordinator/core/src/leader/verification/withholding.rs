//! Decides which groups may stand in for one whose batch has ended a process.
//!
//! `run_state/withheld.rs` says what follows. A launcher's report comes a little after the connection
//! has closed, so the last group with the state waits for that before it stands in.

use std::time::Duration;

use spareline_protocol::{GroupSet, HostId, Now, ScriptActivity, ScriptError};

use super::fatal_batches::{FatalBatches, PATIENCE};
use crate::{
    leader::View,
    run_state::{Cause, Entry, Membership, Phase, RunState},
};

/// After an exception, a process takes seconds to exit.
const REPORT_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Withholding {
    /// The host whose launcher's report the last group waits for, and until when.
    awaited: Option<(HostId, Now)>,
}

impl Withholding {
    /// Turns an eviction into a pause, if a lone group would get a batch that may have ended a process.
    pub fn spare_last_group(&mut self, view: View, fatal: &FatalBatches, next: &mut Membership) {
        let closed = next.faults.iter().filter(|it| it.cause == Cause::Closed);
        if view.run_state.are_batches_fixed()
            && view.run_state.position() == view.run_state.committed()
            && next.participants.len() == 1
            && let Some(host) =
                closed.map(|it| it.host).find(|&it| fatal.may_have_died_of_batch(view, it))
        {
            self.awaited = Some((host, view.now + REPORT_WAIT));
            next.participants = GroupSet::default();
        }
    }

    pub fn note(&mut self, run_state: &RunState, error: &ScriptError) {
        if matches!(error.during, ScriptActivity::Killed(_)) {
            self.awaited.take_if(|it| Some(it.0) == run_state.assignments().named(&error.host));
        }
    }

    /// The log now says who may have the batch.
    pub fn stop_waiting(&mut self) {
        self.awaited = None;
    }

    /// Whether a paused run may go on with these groups.
    pub fn allows(&self, view: View, groups: &GroupSet) -> bool {
        let is_waiting = groups.len() == 1 && self.awaited.is_some_and(|it| view.now < it.1);
        !is_waiting && !view.run_state.withholds_from(groups)
    }
}

/// Lets any group try a batch whose takers do not come back. At worst that costs a restore.
pub(super) fn release(view: View) -> Option<Entry> {
    let (of, _) = view.run_state.withheld().next()?;
    let is_overdue = view.run_state.phase() == Phase::BelowQuorum
        && view.now > view.timing().round_began_at + view.timeouts().step_retry * PATIENCE;
    is_overdue.then(|| Entry::Withhold { of, takers: GroupSet::default() })
}

pub(crate) fn warning(run_state: &RunState) -> Option<String> {
    let (group, _) = run_state.withheld().next().filter(|_| run_state.needs_withheld_batch())?;
    Some(format!(
        "step {} needs a batch of {group} that has ended processes. New ones try it again, while \
         another group keeps the state",
        run_state.committed().next()
    ))
}
