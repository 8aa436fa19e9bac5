//! When a scheduler will kill the job, and how long each wait of the last save may therefore be.
//!
//! The deadline only shortens waits. For example, with 30 s of notice and a save that has been
//! measured at 6 s, a group that is still exporting is waited for 4 s, and the others then save without
//! it. Nothing is given up because the deadline has passed, since the real grace period may be longer.

use std::time::Duration;

use spareline_protocol::{Now, Timeouts};

use super::{CheckpointManager, ClusterView, HostView};
use crate::run_state::Checkpoint;

/// A stop may wait for the step, the vote, a shard, its copy, its upload and the manifest, in turn.
const WAITS: u32 = 6;

/// The time that is left to a job that has had its notice.
#[derive(Clone, Copy, Debug)]
pub struct StopDeadline {
    /// When the signal came.
    pub began: Now,
    /// When the scheduler is expected to kill the job.
    pub killed_at: Now,
    /// What a save and its upload are expected to take. It is zero until one has been measured.
    pub save_takes: Duration,
}

impl StopDeadline {
    /// The limit of a wait that began at `since`: its share of the time that the save does not need.
    pub fn patience(self, since: Now) -> Duration {
        let spare = self.killed_at.saturating_sub(self.save_takes + since.max(self.began));
        (spare / WAITS).max(Timeouts::SAVE_LATE)
    }

    /// Whether a wait that began at `since` has reached its limit.
    pub fn ends_wait(self, now: Now, since: Now) -> bool {
        now > since + self.patience(since)
    }

    /// The middle of the notice. Checks that no save depends on end there.
    pub fn halfway(self) -> Now {
        (self.began + self.killed_at) / 2
    }

    /// When training must end at the latest, even if a step or a hand-over is getting on.
    pub fn save_by(self) -> Now {
        self.halfway().min(self.killed_at.saturating_sub(self.save_takes * 2))
    }
}

/// How long the latest checkpoint took.
#[derive(Default)]
pub struct Measured {
    pub save: Duration,
    pub upload: Option<Duration>,
}

impl CheckpointManager {
    /// The deadline of the present stop or hold, if that has a notice.
    pub fn stop_deadline(&self) -> Option<StopDeadline> {
        self.stop_deadline
    }

    /// Sets when the job will be killed, or that it will not be.
    pub fn set_stop_deadline(&mut self, cluster: &ClusterView, killed_at: Option<Now>) {
        self.stop_deadline = killed_at.map(|killed_at| {
            let newest = cluster.catalog.restorable().next_back();
            let upload = newest.and_then(|it| self.upload_takes(cluster, it)).unwrap_or_default();
            let began = killed_at.saturating_sub(cluster.timeouts().notice);
            StopDeadline { began, killed_at, save_takes: self.measured.save + upload }
        });
    }

    /// The limit of a wait that began at `since`, and that would otherwise be `usual`.
    pub(super) fn patience(&self, since: Now, usual: Duration) -> Duration {
        self.stop_deadline.map_or(usual, |it| it.patience(since).min(usual))
    }

    /// Whether the host is leaving, and not only with the rest of its job. A save avoids such a host.
    pub(super) fn goes_first(&self, cluster: &ClusterView, host: HostView) -> bool {
        let Some((deadline, signalled_at)) = self.stop_deadline.zip(host.signalled_at) else {
            return host.leaving;
        };
        signalled_at + cluster.timeouts().notice + deadline.patience(deadline.began)
            < deadline.killed_at
    }

    /// Whether the last step would still reach the store in time after the upload of this pin.
    pub(super) fn has_time_for_pin(
        &self,
        now: Now,
        cluster: &ClusterView,
        pin: &Checkpoint,
    ) -> bool {
        let Some(deadline) = self.stop_deadline else { return true };
        let began =
            self.upload.as_ref().filter(|it| it.step == pin.step).map_or(now, |it| it.began);
        self.upload_takes(cluster, pin).is_some_and(|upload| {
            let done = now.max(began + upload) + upload;
            done + deadline.patience(deadline.began) < deadline.killed_at
        })
    }

    fn upload_takes(&self, cluster: &ClusterView, checkpoint: &Checkpoint) -> Option<Duration> {
        let bytes: u64 = checkpoint.shards.iter().map(|it| it.shard.size_bytes).sum();
        let at_cap = bytes.checked_div(cluster.spec.store_mbit.saturating_mul(125));
        self.measured.upload.max(at_cap.map(Duration::from_millis))
    }
}
