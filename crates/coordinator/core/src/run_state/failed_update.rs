//! A committed step that the script cannot apply.
//!
//! An error on some hosts costs only those hosts, and one on all of them costs a restore. If the
//! replay fails at the same step, further restores would not help, and the run halts.

use spareline_protocol::{Ending, Refusal, Step};

use super::{Change, FailedUpdate, RunState};

impl RunState {
    /// Whether this is the first error in the latest step since the latest restore. In a replay the hosts
    /// may still be applying an earlier step, which has shared its commit with the latest.
    pub fn is_new_failure(&self, failed: &FailedUpdate) -> bool {
        let attempt = (failed.restore, failed.step);
        let is_replayed = failed.step < self.position && self.position < self.committed();
        failed.restore == self.restore
            && (failed.step == self.position || is_replayed)
            && self.failed_update.as_ref().is_none_or(|it| (it.restore, it.step) != attempt)
    }

    /// The last step that new settings leave as it is. They also apply to a committed step whose
    /// update has failed, as long as the log has no digest of a state that it has led to.
    pub(super) fn last_settled_step(&self) -> Step {
        let last = self.committed();
        let has_failed = self.failed_update.as_ref().is_some_and(|failed| failed.step == last);
        if has_failed && self.steps.digests(last).is_none() { last.previous() } else { last }
    }

    pub(super) fn note_failed_update(&mut self, failed: FailedUpdate, out: &mut Vec<Change>) {
        if !self.is_new_failure(&failed) {
            return;
        }
        let FailedUpdate { step, why, .. } = failed.clone();
        if self.failed_update.replace(failed).is_some_and(|earlier| earlier.step == step) {
            let cause =
                format!("the update of step {step} has failed again after a restore: {why}");
            let hint = "correct the script and start the run again, with --new-settings if a \
                        hyperparameter or a schedule changes; or go back to a checkpoint with \
                        `spareline rewind --to STEP` or `spareline run --rewind-to STEP`";
            self.end(Ending::Failed(Refusal::bad_script(cause, hint)), out);
        }
    }
}
