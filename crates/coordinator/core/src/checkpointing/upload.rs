//! Uploads checkpoints from the hosts' disks to the store, one checkpoint at a time.

use std::collections::BTreeSet;

use spareline_protocol::{GroupId, HostId, Job, Manifest, Now, Outcome, Refusal, ShardId, Step};

use super::{
    CheckpointManager, ClusterView, pace::BATCH_MAX, pending::Upload, store_health::RETRY_AFTER,
};
use crate::run_state::{CatalogEntry, Checkpoint, RecordState, Tier};

impl CheckpointManager {
    pub(super) fn advance_upload(&mut self, now: Now, cluster: &ClusterView) {
        let is_reading_back = self.is_reading_back(cluster);
        if cluster.spec.store.is_none()
            || is_reading_back && !self.awaits_upload(cluster)
            || !self.store.may_try(now)
        {
            return;
        }
        match cluster.catalog.record() {
            RecordState::NewStore => return self.write_record(now, cluster, true),
            RecordState::Outdated => self.write_record(now, cluster, false),
            RecordState::Written => {}
        }
        if !is_reading_back {
            self.retire_from_store(now, cluster);
            self.clear_torn_uploads(now, cluster);
        }
        // Downloads for a search would cancel the uploads again.
        if self.candidate().is_some()
            && self.jobs.iter().any(|(_, job)| matches!(job, Job::Download { .. }))
        {
            return;
        }
        // They take turns with a limited store's bandwidth, since the cause may also be a short outage.
        if !is_reading_back && self.refused_upload().is_some_and(|it| it.is_scrubs_turn) {
            self.assign_scrub_jobs(now, cluster);
        }
        if is_reading_back || !self.is_scrub_first(cluster) {
            self.assign_uploads(now, cluster);
        }
        if !is_reading_back && !self.has_upload_precedence(cluster) {
            self.assign_scrub_jobs(now, cluster);
        }
    }

    /// Whether an upload gets all of the store's bandwidth, and a scrub none. A manifest needs none.
    fn has_upload_precedence(&self, cluster: &ClusterView) -> bool {
        (cluster.spec.store_mbit > 0 || cluster.stopping)
            && self.is_sending(cluster)
            && self.refused_upload().is_none()
    }

    fn is_sending(&self, cluster: &ClusterView) -> bool {
        self.upload.as_ref().is_some_and(|upload| {
            cluster.catalog.get(upload.step).is_some_and(|it| upload.sent.len() < it.shards.len())
        })
    }

    /// The upload, if the store keeps refusing it. That may be full.
    fn refused_upload(&self) -> Option<&Upload> {
        let has_lasted = |(first, last): (Now, Now)| last >= first + RETRY_AFTER * 6;
        self.upload.as_ref().filter(|it| it.refused.is_some_and(has_lasted))
    }

    pub(super) fn on_upload_refused(&mut self, now: Now) {
        if let Some(upload) = &mut self.upload {
            upload.refused.get_or_insert((now, now)).1 = now;
            (upload.is_scrubs_turn, upload.wants_room) = (true, true);
        }
    }

    /// A sweep removes a torn upload only after a later one, for which there may be no room.
    fn clear_torn_uploads(&mut self, now: Now, cluster: &ClusterView) {
        let Some(before) = self.refused_upload().filter(|it| it.wants_room).map(|it| it.step)
        else {
            return;
        };
        if !self.jobs.iter().any(|(_, job)| matches!(job, Job::ClearTorn { .. })) {
            self.upload.iter_mut().for_each(|it| it.wants_room = false);
            let after = cluster.catalog.steps_in(Tier::Store).pop().unwrap_or_default();
            self.assign_store_job(now, cluster, Job::ClearTorn { after, before });
        }
    }

    fn assign_uploads(&mut self, now: Now, cluster: &ClusterView) {
        let Some(checkpoint) = self.choose_upload(now, cluster) else { return };
        if self.has_upload_precedence(cluster) {
            self.cancel_scrub_jobs(cluster.stopping);
        }
        let Some(upload) = &self.upload else { return };
        let moving: BTreeSet<_> = self.jobs.transfers().map(|(shard, _)| shard.id).collect();
        let unsent = checkpoint.shards.iter().map(|placed| placed.shard);
        let unsent: Vec<_> = unsent.filter(|shard| !upload.sent.contains(&shard.id)).collect();
        if unsent.is_empty() {
            if !self.jobs.iter().any(|(_, job)| matches!(job, Job::Publish { .. })) {
                let manifest = Box::new(manifest(cluster, checkpoint));
                let retired = cluster.catalog.retired().filter(|id| id.step == manifest.step);
                // The checkpoint's own manifest may be there, and damaged.
                let retired = retired.chain(checkpoint.in_store.then(|| checkpoint.id())).collect();
                let loss = cluster.catalog.given_up_at(checkpoint.step);
                self.assign_store_job(now, cluster, Job::Publish { manifest, retired, loss });
            }
            return;
        }
        let waiting: Vec<_> = unsent
            .into_iter()
            .filter(|shard| !moving.contains(&shard.id) && self.inventories.is_held(cluster, shard))
            .collect();
        let (count, bytes_per_s) = self.jobs.allowance(cluster, &waiting);
        for shard in waiting.into_iter().take(count) {
            let load = |&host: &HostId| {
                let is_cut_off = self.store.has_stalled(now, cluster, host);
                let goes_first = self.stop_deadline.is_some()
                    && self.goes_first(cluster, cluster.hosts.get(host));
                (
                    is_cut_off,
                    self.inventories.is_quarantined(now, host),
                    goes_first,
                    self.jobs.count_on(host),
                )
            };
            let mut holders = self.inventories.senders(cluster, &shard);
            let first = self.store.failure_count % holders.len();
            holders.rotate_left(first);
            if let Some(host) = holders.into_iter().min_by_key(load) {
                self.jobs.assign(now, cluster, host, Job::Upload { shard, bytes_per_s });
            }
        }
    }

    fn write_record(&mut self, now: Now, cluster: &ClusterView, is_new_store: bool) {
        let is_writing = self.jobs.iter().any(|(_, job)| matches!(job, Job::Record { .. }));
        if !is_writing && !self.proposals.is_recording() {
            let record = Box::new((cluster.record)());
            self.assign_store_job(now, cluster, Job::Record { record, is_new_store });
        }
    }

    /// Finishes the upload that has begun, and then skips to the newest checkpoint.
    ///
    /// A queue would fall ever further behind a slow store, and always dropping the old upload
    /// for the new would never finish one.
    fn choose_upload<'a>(&mut self, now: Now, cluster: &ClusterView<'a>) -> Option<&'a Checkpoint> {
        if self.proposals.is_publishing() {
            return None;
        }
        let newest_durable = cluster.catalog.newest_in(Tier::Store);
        let is_candidate = |checkpoint: &&Checkpoint| {
            (Some(checkpoint.step) > newest_durable && checkpoint.is_restorable()
                || checkpoint.is_pinned_in(Tier::Disks))
                && !self.occupied.contains(&checkpoint.step)
                && !self.proposals.is_completing(checkpoint.step)
                && !self.proposals.is_retiring(checkpoint.step, Tier::Disks)
        };
        let candidates = || cluster.catalog.in_tier(Tier::Disks).rev().filter(is_candidate);
        let begun = self.upload.as_ref().and_then(|upload| {
            let checkpoint = cluster.catalog.get(upload.step).filter(is_candidate)?;
            let mut unsent =
                checkpoint.shards.iter().filter(|p| !upload.sent.contains(&p.shard.id));
            let can_finish = unsent.all(|placed| self.inventories.is_held(cluster, &placed.shard));
            let under_way = !upload.sent.is_empty() || self.jobs.transfers().next().is_some();
            Some((checkpoint, can_finish && under_way))
        });
        // A job's time may end after one upload, so its last step waits for no other's shards.
        // Pins are the exception, unless the last step would miss the deadline because of them.
        let is_pin = |it: &&Checkpoint| {
            it.is_pinned
                && self.is_on_live_disks(cluster, it)
                && self.has_time_for_pin(now, cluster, it)
        };
        let last = candidates().next().filter(|it| {
            cluster.stopping
                && it.is_restorable()
                && cluster.rewinds.resumes_at(it.step) == cluster.position
                && self.is_on_live_disks(cluster, it)
        });
        let urgent = last.map(|last| candidates().find(is_pin).unwrap_or(last));
        let chosen = match begun {
            Some((checkpoint, true))
                if urgent.is_none()
                    || checkpoint.is_pinned && self.has_time_for_pin(now, cluster, checkpoint)
                    || !self.is_sending(cluster) =>
            {
                Some(checkpoint)
            }
            _ if urgent.is_some() => urgent,
            _ => {
                let ready: Vec<_> =
                    candidates().filter(|it| self.is_on_live_disks(cluster, it)).collect();
                // A pinned checkpoint takes up disk space until it is in the store, so it goes first.
                let next = ready.iter().find(|it| it.is_pinned).or(ready.first()).copied();
                next.filter(|next| {
                    next.is_pinned || begun.is_none_or(|(begun, _)| next.step > begun.step)
                })
                .or(begun.map(|(checkpoint, _)| checkpoint))
            }
        };
        let step = chosen.map(|checkpoint| checkpoint.step);
        if step != self.upload.as_ref().map(|upload| upload.step) {
            self.cancel_upload_jobs();
            // A store that is full for one checkpoint is so for the next.
            let refused = self.upload.take().and_then(|it| it.refused);
            self.upload = step.map(|step| Upload {
                step,
                began: now,
                sent: BTreeSet::new(),
                refused,
                is_scrubs_turn: true,
                wants_room: false,
            });
        }
        chosen
    }

    /// Ends the upload of this step, if there is one, because other files are about to be listed.
    pub(super) fn abandon_upload_of(&mut self, step: Step) {
        if self.upload.take_if(|upload| upload.step == step).is_some() {
            self.cancel_upload_jobs();
        }
    }

    fn cancel_upload_jobs(&mut self) {
        self.jobs.cancel(|_, job| {
            matches!(job, Job::Upload { .. } | Job::Publish { .. } | Job::ClearTorn { .. })
        });
    }

    pub(super) fn on_uploaded(&mut self, now: Now, id: ShardId) {
        if let Some(upload) = self.upload.as_mut().filter(|upload| upload.step == id.step) {
            upload.sent.insert(id);
            // The time of an outage says nothing about the next upload.
            if upload.refused.take().is_some() {
                upload.began = now;
            }
            self.jobs.cancel(|_, job| matches!(job, Job::Upload { shard, .. } if shard.id == id));
            self.progress.note(now, Tier::Store, id.step, upload.sent.len());
        }
    }

    /// Refuses `forget-store` unless the store is failing, so that an operator cannot give up
    /// checkpoints that still exist.
    pub fn may_forget_store(&self) -> Result<(), Refusal> {
        self.store.trouble.as_ref().map(drop).ok_or_else(|| {
            Refusal::new(
                "the leader has not seen the store fail, so its checkpoints are kept",
                "if the store has only been moved, set `store` to its new location",
            )
        })
    }

    pub(super) fn on_published(&mut self, now: Now, step: Step, outcome: &Outcome) {
        match outcome {
            Outcome::Done => {
                self.bad_in_store.retain(|id, _| id.step != step);
                self.published.push((step, now));
                let took = self.upload.as_ref().map(|it| now.saturating_sub(it.began));
                self.measured.upload = took.or(self.measured.upload);
                self.proposals.add(CatalogEntry::Durable { step });
            }
            // The store lacks a shard that was uploaded, so the upload starts again. Shards that
            // the store still has are not sent twice.
            Outcome::Missing(why) | Outcome::Damaged(why) => {
                self.store.retry_at = now + RETRY_AFTER * 10;
                self.report(now, format!("{why}; do all hosts see the same store?"));
            }
            Outcome::Occupied => {
                self.occupied.insert(step);
                self.request_save_from(step.next());
                self.report(now, format!("the store has a checkpoint of step {step} that this log does not know; it is \
                         kept, and a later step is uploaded instead"));
            }
            Outcome::StoreFailed(_) | Outcome::Failed(_) => return,
        }
        self.upload = None;
    }

    fn retire_from_store(&mut self, now: Now, cluster: &ClusterView) {
        self.expire_after_scrub(now, cluster);
        let keep = Self::kept_by_sweep(cluster);
        self.note_room(cluster, keep == self.swept);
        let sweeping = self.jobs.iter().any(|(_, job)| matches!(job, Job::Sweep { .. }));
        // The sweep does not wait for pending entries: with frequent saves, there always are some.
        if keep != self.swept && !sweeping {
            self.assign_store_job(
                now,
                cluster,
                Job::Sweep { keep, retired: cluster.catalog.retired().collect() },
            );
        }
    }

    /// A checkpoint that is only on the disks may yet be pinned or rewound to, and then uploaded.
    pub(super) fn kept_by_sweep(cluster: &ClusterView) -> Vec<Step> {
        let newest = cluster.catalog.in_tier(Tier::Store).next_back().map(|it| it.step);
        cluster.catalog.iter().map(|it| it.step).filter(|&it| Some(it) <= newest).collect()
    }

    /// Some hosts that could do a job that needs only the store.
    pub(super) fn store_users(&self, cluster: &ClusterView) -> Vec<HostId> {
        let able = cluster.living().map(|(host, _)| host);
        able.filter(|&host| self.inventories.has_reported(host)).take(BATCH_MAX).collect()
    }

    /// Gives a job that needs only the store to some live host.
    pub(super) fn assign_store_job(&mut self, now: Now, cluster: &ClusterView, job: Job) {
        let mut able = self.store_users(cluster);
        let has_stalled = |&host: &HostId| self.store.has_stalled(now, cluster, host);
        if !able.iter().all(has_stalled) {
            able.retain(|it| !has_stalled(it));
        }
        if let Some(turn) = self.store.failure_count.checked_rem(able.len()) {
            self.jobs.assign(now, cluster, able[turn], job);
        }
    }
}

pub(super) fn manifest(cluster: &ClusterView, checkpoint: &Checkpoint) -> Manifest {
    let manifest = Manifest {
        run: cluster.run,
        run_name: cluster.spec.name.clone(),
        origin: cluster.spec.origin.clone(),
        log_id: checkpoint.log_id,
        step: checkpoint.step,
        updates: Some((cluster.updates)(checkpoint.step)),
        saved_in_term: checkpoint.term,
        seed: cluster.spec.seed,
        groups: cluster.groups_max,
        ranks: cluster.spec.hosts_per_group,
        parameters: cluster.parameters,
        shards: checkpoint.shards.iter().map(|placed| placed.shard).collect(),
        step_log: (cluster.step_log)(checkpoint.step),
        skipped_batches: (0..cluster.groups_max)
            .map(|group| (cluster.skips)(checkpoint.step, GroupId(group)))
            .collect(),
        undealt_batches: Vec::new(),
        used_batches: Vec::new(),
    };
    let undealt_batches = (cluster.undealt)(checkpoint.step, manifest.next_batches());
    let used_batches = (cluster.used)(checkpoint.step, manifest.next_batches());
    Manifest { undealt_batches, used_batches, ..manifest }
}
