//! Counts the tries of a step that hangs. `faults/hangs.rs` says what follows from them.

use spareline_protocol::{HostPhase, Now};

use crate::run_state::{Cause, Evidence, Fault, RunState};

/// The hangs that have paused the run.
#[derive(Debug, Default)]
pub(crate) struct Hangs {
    /// How often the run has gone on after one, since it last committed a step.
    pub retries: u32,
    /// Whether the present pause has one.
    pub is_open: bool,
    pub retried_at: Option<Now>,
}

impl Hangs {
    /// Call this for each fault that the log has applied.
    pub fn note_fault(&mut self, run_state: &RunState, fault: Fault) {
        let Evidence::Overdue { phase, limit, .. } = fault.evidence else { return };
        let timeouts = &run_state.spec().timeouts;
        self.is_open |= fault.cause == Cause::Hung
            && !matches!(phase, HostPhase::Idle | HostPhase::Resync | HostPhase::Rendezvous)
            && !(phase == HostPhase::LoadBatch && run_state.reads_a_stream())
            && limit >= timeouts.outage.min(timeouts.no_peers)
            && !run_state.phase().is_working();
    }

    pub fn note_work(&mut self, now: Now) {
        if std::mem::take(&mut self.is_open) {
            (self.retries, self.retried_at) = (self.retries + 1, Some(now));
        }
    }

    pub fn note_commit(&mut self) {
        self.retries = 0;
    }
}
