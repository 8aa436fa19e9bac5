//! Reads the store's newest checkpoints back, before retention deletes older ones in their favour.
//!
//! Nothing else reads the store while a run trains, so the log would count a checkpoint that has been
//! damaged or removed there. Uploads go first, until too many checkpoints wait for their deletion.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use spareline_protocol::{Job, Now, Outcome, Shard, Step};

use super::{
    CheckpointManager, ClusterView,
    pending::Scrub,
    retention::{self, TierEntry},
};
use crate::run_state::{CatalogEntry, Checkpoint, Tier};

/// A run that keeps more checkpoints than this reads only the newest.
const CHECKPOINTS_READ_MAX: usize = 5;
/// For this long an upload, which has checked every byte and then every size, stands for a read.
const UPLOAD_TRUSTED_FOR: Duration = Duration::from_secs(2);
/// A stop has saved by then, and leaves a longer scrub to the next job.
const STOP_WAITS_FOR: Duration = Duration::from_secs(5);
/// With this many checkpoints waiting for their deletion, the next upload waits until they have gone.
const BACKLOG_MAX: usize = 2;
/// An upload cancels the reads that share a limited store, so only one shard in this many is read at once.
const WAVES: usize = 4;
const RETRY_AFTER: Duration = Duration::from_secs(1);

impl CheckpointManager {
    /// Retires the checkpoints that newer ones have replaced, once those have been read.
    pub(super) fn expire_after_scrub(&mut self, now: Now, cluster: &ClusterView) {
        self.published.retain(|&(_, at)| now < at + UPLOAD_TRUSTED_FOR);
        let kept = cluster.spec.keep_last_checkpoints as usize;
        let tier = self.store_tier(cluster);
        let readable = Vec::from_iter(tier.iter().filter(|it| it.is_readable).map(|it| it.step));
        let newest = &readable[readable.len().saturating_sub(kept.min(CHECKPOINTS_READ_MAX))..];
        let backlog = retention::expired(&tier, kept).len();
        let is_outdated = |it: &mut Scrub| {
            backlog == 0
                || !it.steps.iter().all(|step| readable.contains(step))
                || it.trouble.is_some() && it.steps != newest
        };
        if self.scrub.take_if(is_outdated).is_some() {
            self.cancel_scrub_jobs(false);
        }
        if backlog == 0 {
            return;
        }
        // A limited store may get its next checkpoint before the scrub ends. Reads of the newest
        // still count then, so those come first, and one checkpoint is read for two uploads.
        let reads_ahead = cluster.spec.store_mbit > 0 && backlog < BACKLOG_MAX && !cluster.stopping;
        // Only where reads would hold up an upload is more than the latest one trusted.
        let trusted = if cluster.spec.store_mbit > 0 { CHECKPOINTS_READ_MAX } else { 1 };
        let fresh = self.published.iter().rev().take(trusted).filter(|_| kept > 1 && !reads_ahead);
        let doubted = || self.scrub.iter().flat_map(|it| &it.doubted);
        let fresh = fresh.map(|it| it.0).filter(|&step| doubted().all(|it| it.step != step));
        let fresh = Vec::from_iter(fresh);
        let scrub = self.scrub.get_or_insert_with(|| Scrub { began: now, ..Scrub::default() });
        if scrub.steps != newest {
            let steps = newest.iter().filter(|&it| !scrub.steps.contains(it));
            let shards = steps.filter_map(|&it| cluster.catalog.get(it)).flat_map(|it| &*it.shards);
            scrub.unread.extend(shards.map(|placed| placed.shard));
            scrub.unread.retain(|it| newest.contains(&it.id.step) && !fresh.contains(&it.id.step));
            scrub.steps = newest.to_vec();
            let is_wanted = |it: &Shard| scrub.unread.contains(it) || self.unread.contains_key(it);
            self.jobs.cancel(|_, job| matches!(job, Job::Scrub { shard, .. } if !is_wanted(shard)));
        }
        scrub.is_urgent = backlog >= BACKLOG_MAX && scrub.trouble.is_none();
        scrub.is_long = now > scrub.began + STOP_WAITS_FOR;
        if let Some(done) = self.scrub.take_if(|it| it.unread.is_empty()) {
            // The checkpoint that is on its way takes the last free place.
            self.is_making_room |=
                done.is_urgent || self.upload.is_some() || self.proposals.is_publishing();
            for step in retention::expired(&tier, kept) {
                self.proposals.add(CatalogEntry::Expire { step, tier: Tier::Store });
            }
        }
    }

    fn store_tier(&self, cluster: &ClusterView) -> Vec<TierEntry> {
        let entry = |it: &Checkpoint| TierEntry {
            step: it.step,
            is_readable: it.is_durable()
                && it.is_restorable()
                && !self.proposals.has(&CatalogEntry::Incomplete { step: it.step }),
            is_in_use: cluster.catalog.is_kept_longer(it)
                || it.awaits_look()
                || [self.last_loaded, self.candidate()].contains(&Some(it.step)),
        };
        let listed = cluster.catalog.in_tier(Tier::Store);
        listed.filter(|it| !self.proposals.is_retiring(it.step, Tier::Store)).map(entry).collect()
    }

    /// Whether the next upload waits, because a store that is never idle would grow without end.
    pub(super) fn is_scrub_first(&self, cluster: &ClusterView) -> bool {
        self.is_making_room && self.upload.is_none() && !cluster.stopping
    }

    /// An urgent scrub has made room only once the files have gone. A sweep that fails holds up nothing.
    pub(super) fn note_room(&mut self, cluster: &ClusterView, is_swept: bool) {
        let is_deleting = self.is_retiring(cluster) || !is_swept && self.store.trouble.is_none();
        self.is_making_room = self.scrub.as_ref().is_some_and(|it| it.is_urgent)
            || self.is_making_room && is_deleting;
    }

    /// Whether checkpoints are about to leave the store, so that a stop should wait for that.
    pub(super) fn is_expiring(&self, cluster: &ClusterView) -> bool {
        self.scrub.as_ref().is_some_and(|it| !it.is_long) || self.is_retiring(cluster)
    }

    fn is_retiring(&self, cluster: &ClusterView) -> bool {
        let mut listed = cluster.catalog.in_tier(Tier::Store);
        listed.any(|it| self.proposals.is_retiring(it.step, Tier::Store))
    }

    pub(super) fn assign_scrub_jobs(&mut self, now: Now, cluster: &ClusterView) {
        let Some(scrub) = self.scrub.as_ref().filter(|it| now >= it.retry_at) else { return };
        let moving = BTreeSet::from_iter(self.jobs.transfers().map(|(shard, _)| *shard));
        let is_due = |shard: &Shard| scrub.trouble.as_ref().is_none_or(|it| it.0 == *shard);
        let mut waiting = Vec::from_iter(scrub.unread.difference(&moving).copied().filter(is_due));
        waiting.sort_by_key(|it| Reverse(it.id.step));
        if cluster.spec.store_mbit > 0 && !scrub.is_urgent {
            let newest = scrub.steps.last().and_then(|&step| cluster.catalog.get(step));
            waiting.truncate(newest.map_or(1, |it| it.shards.len().div_ceil(WAVES)));
        }
        self.assign_reads(now, cluster, waiting);
    }

    /// Has hosts read as many of these shards as the store's bandwidth allows.
    pub(super) fn assign_reads(&mut self, now: Now, cluster: &ClusterView, waiting: Vec<Shard>) {
        let (count, bytes_per_s) = self.jobs.allowance(cluster, &waiting);
        for shard in waiting.into_iter().take(count) {
            if let Some(host) = self.reader_of(now, cluster, shard.id) {
                self.jobs.assign(now, cluster, host, Job::Scrub { shard, bytes_per_s });
            }
        }
    }

    /// The reads that a command waits for go on, unless a stop needs the bandwidth.
    pub(super) fn cancel_scrub_jobs(&mut self, is_for_stop: bool) {
        let is_spared = |shard| !is_for_stop && self.unread.contains_key(&shard);
        self.jobs.cancel(|_, job| matches!(job, Job::Scrub { shard, .. } if !is_spared(*shard)));
    }

    pub(super) fn report_damage(&mut self, now: Now, step: Step, why: &str) {
        self.report(now, format!("the store's copy of checkpoint {step} is damaged: {why}"));
    }

    pub(super) fn on_scrubbed(&mut self, now: Now, shard: &Shard, outcome: &Outcome) {
        let scrub = self.scrub.as_mut().filter(|it| it.unread.contains(shard));
        let (Some(scrub), step) = (scrub, shard.id.step) else { return };
        scrub.trouble.take_if(|it| it.0 == *shard);
        match outcome {
            Outcome::Done => _ = scrub.unread.remove(shard),
            // The fault may be the host's, so it counts only if a second read agrees.
            Outcome::Missing(_) | Outcome::Damaged(_) if scrub.doubted.insert(shard.id) => {}
            Outcome::Missing(why) | Outcome::Damaged(why) => {
                self.progress.forget(Tier::Store, step);
                self.proposals.add(CatalogEntry::Incomplete { step });
                self.report_damage(now, step, why);
            }
            Outcome::StoreFailed(why) | Outcome::Failed(why) => {
                let warning = format!(
                    "older checkpoints stay in the store until checkpoint {step} can be read: {why}"
                );
                (scrub.trouble, scrub.retry_at) = (Some((*shard, warning)), now + RETRY_AFTER);
            }
            Outcome::Occupied => {}
        }
    }
}
