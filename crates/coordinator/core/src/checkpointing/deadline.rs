//! Keeps a run that is meant to save from training on for ever without a checkpoint.
//!
//! Copies yield to gradients, so on a full link only a pause lets them through. Behind a cut they never
//! come, and each further step would be lost with one disk. Uploads yield too. A late one gets an equal share
//! of the link and no pause, because the store itself may be what is slow.

use spareline_protocol::{Job, Now, Step};

use super::{CheckpointManager, ClusterView};

/// A short `boot_wait_s` must not make an ordinary save overdue.
const FINAL_SAVES: u32 = 5;

impl CheckpointManager {
    pub(super) fn check_deadline(&mut self, now: Now, cluster: &ClusterView) {
        let (every, timeouts) = (cluster.spec.checkpoint_every_steps, cluster.timeouts());
        let is_missed = |(at, step): (Now, Step)| {
            now > at + timeouts.boot_wait.max(timeouts.final_save * FINAL_SAVES)
                && cluster.position.0 >= step.0.saturating_add(every)
        };
        let upload = self.upload.as_ref().map(|it| (it.began, it.step));
        self.jobs.set_upload_late(upload.is_some_and(is_missed));
        let is_of_a_save =
            |job: &Job| matches!(job, Job::Copy(it) if self.is_saving(it.shard.id.step));
        self.deadline.is_copying = every > 0
            && self.deadline.due_since.is_some_and(is_missed)
            && self.jobs.iter().any(|it| is_of_a_save(it.1));
    }

    /// Whether a save has been due for long and for a whole interval, and live hosts are trying to copy
    /// it. Without those, a pause would gain nothing.
    pub fn is_copying_past_deadline(&self) -> bool {
        self.deadline.is_copying
    }
}
