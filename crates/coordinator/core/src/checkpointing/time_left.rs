//! What still fits before a stop's deadline: which waits, which hosts and which pins.

use std::time::Duration;

use spareline_protocol::Now;

use super::{CheckpointManager, ClusterView, HostView, StopDeadline};
use crate::run_state::Checkpoint;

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

    /// Whether the last step would still reach the store in time after the upload of this pin, or
    /// only the pin can, because its upload has begun.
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
                || (began + upload..now + upload).contains(&deadline.killed_at)
        })
    }

    fn upload_takes(&self, cluster: &ClusterView, checkpoint: &Checkpoint) -> Option<Duration> {
        let bytes: u64 = checkpoint.shards.iter().map(|it| it.shard.size_bytes).sum();
        let at_cap = bytes.checked_div(cluster.spec.store_mbit.saturating_mul(125));
        self.measured.upload.max(at_cap.map(Duration::from_millis))
    }
}
