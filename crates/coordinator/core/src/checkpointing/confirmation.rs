//! Looks at the store before an operator is told that a checkpoint is there.
//!
//! The catalog only knows that the store had it once. A held run gives the store no work, so
//! nothing else would notice that it has been emptied since.

use spareline_protocol::{Job, Now, Outcome, Step};

use super::{CheckpointManager, ClusterView, upload::manifest};
use crate::run_state::{CatalogEntry, Checkpoint, Tier};

impl CheckpointManager {
    /// Has hosts look for the store's newest checkpoint, for the pinned ones that could be uploaded
    /// again, and for those that an outage has left in doubt. Only those that they find count as durable.
    /// They read all of one that has the present state, since no later save will replace that.
    pub fn confirm_store(&mut self, cluster: &ClusterView) {
        let newest = cluster.catalog.newest_in(Tier::Store);
        let pinned = cluster.catalog.in_tier(Tier::Disks).filter(|it| it.is_pinned);
        self.unconfirmed
            .extend(pinned.filter(|it| it.is_durable()).map(|it| it.step).chain(newest));
        let unanswered = cluster.catalog.in_tier(Tier::Store).filter(|it| it.is_unanswered);
        self.unconfirmed.extend(unanswered.map(|it| it.step));
        let is_present = |it: &&Checkpoint| cluster.rewinds.resumes_at(it.step) == cluster.position;
        for checkpoint in cluster.catalog.restorable().filter(is_present) {
            self.read_back(cluster, checkpoint.step);
        }
        self.is_store_unchecked = false;
        // An answer that is on its way may be older than the question.
        self.jobs.cancel(|_, job| matches!(job, Job::Confirm(_)));
    }

    /// Whether the catalog may still list a checkpoint as durable that hosts do not find.
    pub fn is_confirming(&self) -> bool {
        !self.unconfirmed.is_empty() || !self.unread.is_empty() || self.proposals.is_doubting()
    }

    /// Call this when a stop ends before it has begun to save.
    pub fn stop_without_a_look(&mut self) {
        self.is_store_unchecked = true;
    }

    /// Whether the last host went away, or a stop ended, before any host had looked at the store.
    /// A read that has failed without a verdict counts too.
    pub fn is_store_unchecked(&self) -> bool {
        self.is_store_unchecked
    }

    /// Has hosts look for the checkpoints that an accepted loss or a move of the store has left in doubt.
    fn seek_unseen(&mut self, cluster: &ClusterView) {
        for checkpoint in cluster.catalog.iter() {
            let (step, [on_disks, _]) = (checkpoint.step, checkpoint.is_unseen());
            if on_disks && self.is_on_live_disks(cluster, checkpoint) {
                self.proposals.add(CatalogEntry::Seen { step, tier: Tier::Disks });
            }
            let answers = [
                CatalogEntry::Seen { step, tier: Tier::Store },
                CatalogEntry::Incomplete { step },
                CatalogEntry::Unanswered { step },
            ];
            if checkpoint.awaits_look() && !answers.iter().any(|it| self.proposals.has(it)) {
                self.unconfirmed.insert(step);
            }
        }
    }

    pub(super) fn advance_confirmation(&mut self, now: Now, cluster: &ClusterView) {
        self.seek_unseen(cluster);
        let stored = |step: &Step| {
            cluster
                .catalog
                .get(*step)
                .filter(|it| it.is_durable() || it.in_store && it.is_unanswered)
        };
        // A stop must not wait for hosts that are gone.
        if !(self.unconfirmed.is_empty() && self.unread.is_empty())
            && cluster.living().next().is_none()
        {
            self.unconfirmed.clear();
            self.unread.clear();
            self.is_store_unchecked = true;
        }
        self.unconfirmed.retain(|step| stored(step).is_some());
        if let Some(checkpoint) = self.unconfirmed.last().and_then(stored)
            && self.store.may_try(now)
            && !self.jobs.iter().any(|(_, job)| matches!(job, Job::Confirm(_)))
        {
            let job = Job::Confirm(Box::new(manifest(cluster, checkpoint)));
            self.assign_store_job(now, cluster, job);
        }
        self.advance_reads(now, cluster);
    }

    pub(super) fn on_confirmed(&mut self, cluster: &ClusterView, step: Step, outcome: &Outcome) {
        self.unconfirmed.remove(&step);
        if *outcome != Outcome::Done {
            self.unread.retain(|it, _| it.id.step != step);
        }
        let is_unseen = |it: &Checkpoint| it.unseen_in.contains(&Tier::Store) || it.is_unanswered;
        if *outcome == Outcome::Done && cluster.catalog.get(step).is_some_and(is_unseen) {
            self.proposals.add(CatalogEntry::Seen { step, tier: Tier::Store });
        }
        // A store that does not answer has lost nothing. But no stop may count on it, so the label
        // is given if an upload can take it away again.
        let can_be_uploaded =
            |it: &Checkpoint| it.on_disks || cluster.rewinds.resumes_at(step) == cluster.position;
        let doubt = match outcome {
            Outcome::Done => None,
            // The copy of a moved store may still be under way, so each save and stop looks again.
            Outcome::Missing(_) if may_be_on_its_way(cluster, step) => {
                Some(CatalogEntry::Unanswered { step })
            }
            Outcome::Missing(_) | Outcome::Damaged(_) => Some(CatalogEntry::Incomplete { step }),
            _ => cluster
                .catalog
                .get(step)
                .is_some_and(can_be_uploaded)
                .then_some(CatalogEntry::Unanswered { step }),
        };
        if let Some(doubt) = doubt {
            self.progress.forget(Tier::Store, step);
            self.proposals.add(doubt);
        }
    }

    /// The entry for a copy in the store that an operator's read has found damaged.
    pub fn on_damage_reported(&mut self, step: Step) -> CatalogEntry {
        self.progress.forget(Tier::Store, step);
        CatalogEntry::Incomplete { step }
    }

    /// Call this once when a stop begins to save. A write that was delayed may have put a retired
    /// checkpoint's manifest back, and a run that has stopped sweeps no more.
    ///
    /// A stop that `has_time` also reads the pins that the disks could still repair.
    pub fn begin_stop(&mut self, cluster: &ClusterView, has_time: bool) {
        self.confirm_store(cluster);
        for pin in cluster.catalog.in_tier(Tier::Disks).filter(|it| has_time && it.is_pinned) {
            self.read_back(cluster, pin.step);
        }
        self.swept.clear();
    }

    /// Whether a stop has nothing more to wait for in the store, besides its last step.
    pub fn has_settled_store(&self, cluster: &ClusterView) -> bool {
        if cluster.spec.store.is_none() || cluster.living().next().is_none() {
            return true;
        }
        let is_owed = |it: &Checkpoint| {
            it.is_pinned_in(Tier::Disks)
                && !self.occupied.contains(&it.step)
                && self.is_on_live_disks(cluster, it)
        };
        let is_swept = self.swept == Self::kept_by_sweep(cluster) && !self.is_expiring(cluster)
            || self.store.trouble.is_some()
            || self.is_reading_back(cluster);
        !self.is_confirming() && is_swept && !cluster.catalog.in_tier(Tier::Disks).any(is_owed)
    }
}

/// One that is unseen since an accepted loss is not: the lost entries may have deleted it.
fn may_be_on_its_way(cluster: &ClusterView, step: Step) -> bool {
    let has_moved = |it: &Checkpoint| it.unseen_in.contains(&Tier::Store) && !it.may_have_lost_pin;
    cluster.catalog.get(step).is_some_and(has_moved)
}
