//! Looks in the store for a checkpoint that the log lists only on the disks.
//!
//! The log hears of an upload after its manifest is written. If the job is killed in between, and the
//! next one lacks its disks, only the store can show that the checkpoint is not lost. The same holds for an
//! upload whose entry is among those of an accepted loss.

use spareline_protocol::{Job, Now, Outcome, Step};

use super::{CheckpointManager, ClusterView, pending::SoughtUpload, upload::manifest};
use crate::run_state::{CatalogEntry, Checkpoint};

impl CheckpointManager {
    /// Whether the store has yet to say if it has a checkpoint ahead of the replay.
    pub fn may_store_have_more(&self, cluster: &ClusterView) -> bool {
        let ahead = cluster.catalog.restorable().rev().take_while(|it| it.step > cluster.position);
        ahead.into_iter().any(|it| self.may_be_uploaded(cluster, it))
    }

    /// A sweep may be removing a retired checkpoint, so finding that one would prove nothing.
    fn may_be_uploaded(&self, cluster: &ClusterView, checkpoint: &Checkpoint) -> bool {
        cluster.spec.store.is_some()
            && !checkpoint.in_store
            && !cluster.catalog.retired().any(|id| id == checkpoint.id())
            && self.sought_uploads.get(&checkpoint.step) != Some(&SoughtUpload::Absent)
    }

    /// Has hosts look for the checkpoint until the store answers. Returns whether that answer is
    /// expected soon.
    pub(super) fn seek_upload(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        checkpoint: &Checkpoint,
    ) -> bool {
        let step = checkpoint.step;
        if !self.may_be_uploaded(cluster, checkpoint) {
            return false;
        }
        let sought = *self.sought_uploads.entry(step).or_insert(SoughtUpload::AskedAt(now));
        let is_asking = |job: &Job| matches!(job, Job::Confirm(it) if it.step == step);
        if self.store.may_try(now)
            && !self.proposals.has(&CatalogEntry::Durable { step })
            && !self.jobs.iter().any(|(_, job)| is_asking(job))
        {
            let job = Job::Confirm(Box::new(manifest(cluster, checkpoint)));
            self.assign_store_job(now, cluster, job);
        }
        matches!(sought, SoughtUpload::AskedAt(at) if now < at + cluster.timeouts().holder_wait)
    }

    /// Whether the entries of an accepted loss may have pinned and uploaded this checkpoint. Retention
    /// waits for the store's answer, because the sweep would remove that upload.
    pub(super) fn may_be_lost_pin(&self, cluster: &ClusterView, checkpoint: &Checkpoint) -> bool {
        checkpoint.may_have_lost_pin && self.may_be_uploaded(cluster, checkpoint)
    }

    pub(super) fn seek_lost_pins(&mut self, now: Now, cluster: &ClusterView) {
        for checkpoint in cluster.catalog.iter().filter(|it| it.may_have_lost_pin) {
            self.seek_upload(now, cluster, checkpoint);
        }
    }

    pub(super) fn on_upload_sought(&mut self, step: Step, outcome: &Outcome) {
        let Some(sought) = self.sought_uploads.get_mut(&step) else { return };
        match outcome {
            Outcome::Done => self.proposals.add(CatalogEntry::Durable { step }),
            Outcome::StoreFailed(_) | Outcome::Failed(_) => *sought = SoughtUpload::Unknown,
            Outcome::Missing(_) | Outcome::Damaged(_) | Outcome::Occupied => {
                *sought = SoughtUpload::Absent;
            }
        }
    }
}
