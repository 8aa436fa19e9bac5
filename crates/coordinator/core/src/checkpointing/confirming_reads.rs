//! Reads a checkpoint back from the store before a save, a pin or a stop counts on that copy.
//!
//! A look finds only sizes, and the copy may have been damaged since its upload.

use std::collections::BTreeSet;

use spareline_protocol::{Job, Now, Outcome, Shard, Step};

use super::{CheckpointManager, ClusterView};
use crate::run_state::{CatalogEntry, Tier};

impl CheckpointManager {
    /// Has hosts read the store's copy of a checkpoint, if there is one. The disks keep theirs meanwhile.
    pub fn read_back(&mut self, cluster: &ClusterView, step: Step) {
        // If it began anew, frequent commands could keep a read from ever ending.
        if let Some(checkpoint) = cluster.catalog.get(step).filter(|it| it.in_store)
            && !self.is_being_read(step)
        {
            self.unread.extend(checkpoint.shards.iter().map(|placed| (placed.shard, false)));
        }
    }

    /// Leaves it at the sizes, for a job whose time is running out. A read that has failed once goes on.
    pub fn cut_reads_short(&mut self) {
        let dropped = self.unread.extract_if(.., |_, is_doubted| !*is_doubted);
        let dropped = BTreeSet::from_iter(dropped.map(|(shard, _)| shard));
        if !dropped.is_empty() {
            self.jobs.cancel(
                |_, job| matches!(job, Job::Scrub { shard, .. } if dropped.contains(shard)),
            );
        }
    }

    pub(super) fn is_being_read(&self, step: Step) -> bool {
        self.unread.keys().any(|it| it.id.step == step)
    }

    pub(super) fn advance_reads(&mut self, now: Now, cluster: &ClusterView) {
        let is_durable = |step| cluster.catalog.get(step).is_some_and(|it| it.is_durable());
        let (unconfirmed, proposals) = (&self.unconfirmed, &self.proposals);
        let is_looked_for = |step| {
            unconfirmed.contains(&step)
                || proposals.has(&CatalogEntry::Seen { step, tier: Tier::Store })
        };
        self.unread.retain(|it, _| is_durable(it.id.step) || is_looked_for(it.id.step));
        if self.unread.is_empty() {
            return;
        }
        if self.jobs.paced_reads(now).any(|shard| self.unread.contains_key(shard)) {
            self.progress.at = now;
        }
        // A stop's uploads go first, since the store has nothing of them yet. So do a restore's downloads.
        if cluster.stopping && self.upload.is_some()
            || self.jobs.iter().any(|(_, job)| matches!(job, Job::Download { .. }))
            || !self.store.may_try(now)
        {
            return;
        }
        let moving = BTreeSet::from_iter(self.jobs.transfers().map(|(shard, _)| *shard));
        let is_due = |it: &Shard| !is_looked_for(it.id.step) && !moving.contains(it);
        let waiting = Vec::from_iter(self.unread.keys().rev().copied().filter(is_due));
        self.assign_reads(now, cluster, waiting);
    }

    pub(super) fn on_read(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        shard: &Shard,
        outcome: &Outcome,
    ) {
        let Some(is_doubted) = self.unread.get_mut(shard) else { return };
        match outcome {
            Outcome::Done => {
                self.unread.remove(shard);
                self.progress.note_read(now);
            }
            // The fault may be the host's, so it counts only if a second read agrees.
            _ if !std::mem::replace(is_doubted, true) => {}
            _ => {
                if let Outcome::Missing(why) | Outcome::Damaged(why) = outcome {
                    self.report_damage(now, shard.id.step, why);
                }
                self.on_confirmed(cluster, shard.id.step, outcome);
                // An only copy that has not answered gets no label, so nothing else would tell.
                self.is_store_unchecked |= !self.proposals.is_doubting();
            }
        }
    }
}
