//! Choosing the checkpoint to fall back to.
//!
//! A wrong choice costs a second restore, and a needless wait stalls the whole run. So the choice
//! waits only for answers that could change it, and no longer than going without would cost.
//! A checkpoint that is passed over stays in the catalog, unless the store has shown it damaged.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{CheckpointCommand, Job, Now, Outcome, ShardId, Step, StorageTask};

use super::{CheckpointManager, ClusterView, Order};
use crate::run_state::{CatalogEntry, Checkpoint, Placed, Tier};

const TIMEOUT_MIN: Duration = Duration::from_secs(10);
/// The least wait for an absent store when the alternative is step 0. It outlasts a late mount
/// or the restart of a file server.
const STORE_TIMEOUT_MIN: Duration = Duration::from_secs(120);
/// A host that is alive is reading its shards back, which takes longer than a reconnect.
const REPORT_TIMEOUT_FACTOR: u32 = 6;
/// The leader has dropped the question if it has not asked for this long.
const QUESTION_LAPSES_AFTER: Duration = Duration::from_secs(3);

/// A choice that is being made.
pub struct Inquiry {
    began: Now,
    last_asked: Now,
    /// Checkpoints whose holders have been told to read them back.
    verified: BTreeSet<Step>,
    /// The step that has been chosen, or that the choice is waiting to be sure of.
    pub expected: Option<Step>,
    store_wait: Option<StoreWait>,
}

/// A restore is waiting for a store that is absent or failing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreWait {
    /// The checkpoint that it needs.
    pub step: Step,
    /// What it will restore if it gives up.
    pub fallback: Step,
    /// `None`: it does not give up by itself.
    pub time_left: Option<Duration>,
}

#[derive(PartialEq, Eq)]
enum Prospect {
    Usable,
    Undecided,
    Lost,
}

impl CheckpointManager {
    /// The newest checkpoint that can be loaded, step 0 for the seed, or `None` to ask again.
    ///
    /// While a checkpoint is loading, an answer below it means that it can no longer be had.
    /// The answer may depend on jobs, so [`Self::poll`] must go on meanwhile.
    pub fn choose_restore(&mut self, now: Now, cluster_view: &ClusterView) -> Option<Step> {
        self.follow(now, cluster_view);
        // A save that completed after the choice would make it the wrong one.
        self.saves.clear();
        let inquiry = Inquiry {
            began: now,
            last_asked: now,
            verified: BTreeSet::new(),
            expected: None,
            store_wait: None,
        };
        let inquiry = self.inquiry.get_or_insert(inquiry);
        (inquiry.last_asked, inquiry.store_wait) = (now, None);
        if self.proposals.is_unsettled() {
            return None;
        }
        let ceiling = cluster_view.loading.unwrap_or(Step(u64::MAX));
        for checkpoint in cluster_view.catalog.iter().rev().filter(|c| c.step <= ceiling) {
            self.inquiry.iter_mut().for_each(|it| it.expected = Some(checkpoint.step));
            match self.prospect(now, cluster_view, checkpoint) {
                Prospect::Usable => return Some(checkpoint.step),
                Prospect::Undecided => return None,
                Prospect::Lost => {
                    let step = checkpoint.step;
                    self.report(now, format!("checkpoint {step} could not be had for a restore"));
                }
            }
        }
        self.inquiry.iter_mut().for_each(|it| it.expected = Some(Step(0)));
        self.jobs.cancel(|_, job| matches!(job, Job::Download { .. }));
        Some(Step(0))
    }

    pub fn store_wait(&self) -> Option<StoreWait> {
        self.inquiry.as_ref()?.store_wait
    }

    /// Whether hosts still need checkpoint shards. A run that is held right after a restore takes
    /// no step, so the log goes on calling it loading after every host has its state.
    pub(super) fn is_reading_back(&self, cluster_view: &ClusterView) -> bool {
        let has_loaded = cluster_view.loading.is_some()
            && cluster_view.living().all(|(_, view)| !view.needs_state);
        self.is_restoring(cluster_view) && !has_loaded
    }

    pub(super) fn is_restoring(&self, cluster_view: &ClusterView) -> bool {
        self.inquiry.is_some() || cluster_view.loading.is_some()
    }

    pub(super) fn drop_lapsed_inquiry(&mut self, now: Now, cluster_view: &ClusterView) {
        let lapsed = |inquiry: &mut Inquiry| now > inquiry.last_asked + QUESTION_LAPSES_AFTER;
        if cluster_view.loading.is_none() {
            self.inquiry.take_if(lapsed);
        }
    }

    fn prospect(
        &mut self,
        now: Now,
        cluster_view: &ClusterView,
        checkpoint: &Checkpoint,
    ) -> Prospect {
        let step = checkpoint.step;
        let missing = self.missing_for_restore(cluster_view, checkpoint);
        if missing.is_empty() {
            return self.verify(now, cluster_view, checkpoint);
        }
        let fallback = self.fallback(cluster_view, step);
        let heartbeat_timeout = replay_time(cluster_view, fallback, step).max(TIMEOUT_MIN);
        let is_damaged = |placed: &&Placed| self.damaged_in_store.contains(&placed.shard.id);
        if checkpoint.in_store && !missing.iter().any(is_damaged) {
            // Only a download proves that the store has the bytes, so it comes before the choice.
            self.download(now, cluster_view, &missing);
            let Some(down_since) = self.store_down_since else { return Prospect::Undecided };
            let limit = match fallback {
                // The other run may have cleared that checkpoint away since.
                Step(0) if cluster_view.spec.origin.is_some() => None,
                Step(0) => Some(heartbeat_timeout.max(STORE_TIMEOUT_MIN)),
                _ => Some(heartbeat_timeout),
            };
            // Waiting is free while too few hosts are left to replay anything.
            let limit = limit.filter(|_| self.quorate_since.is_some());
            let time_left = limit.map(|limit| limit.saturating_sub(now.saturating_sub(down_since)));
            if time_left != Some(Duration::ZERO) {
                let wait = Some(StoreWait { step, fallback, time_left });
                self.inquiry.iter_mut().for_each(|inquiry| inquiry.store_wait = wait);
                return Prospect::Undecided;
            }
        }
        if missing
            .iter()
            .all(|placed| self.may_turn_up(now, cluster_view, placed, heartbeat_timeout))
        {
            Prospect::Undecided
        } else {
            Prospect::Lost
        }
    }

    /// The shards that no live host has, except those of lanes that have finished loading them.
    pub(super) fn missing_for_restore<'a>(
        &self,
        cluster_view: &ClusterView,
        checkpoint: &'a Checkpoint,
    ) -> Vec<&'a Placed> {
        let ranks_where = |needs_state: bool| -> BTreeSet<_> {
            let hosts = cluster_view.living().filter(|(_, view)| view.needs_state == needs_state);
            hosts.filter_map(|(_, view)| Some(view.place()?.rank)).collect()
        };
        let is_loading = cluster_view.loading == Some(checkpoint.step);
        let loaded =
            if is_loading { &ranks_where(false) - &ranks_where(true) } else { BTreeSet::new() };
        let needed = checkpoint.shards.iter().filter(|p| !loaded.contains(&p.shard.id.rank));
        needed.filter(|placed| self.stock.sources(cluster_view, &placed.shard).is_empty()).collect()
    }

    /// The newest checkpoint before `step` that seems to be in reach, or step 0.
    fn fallback(&self, cluster_view: &ClusterView, step: Step) -> Step {
        let mut older =
            cluster_view.catalog.iter().rev().filter(|checkpoint| checkpoint.step < step);
        let fallback = older.find(|checkpoint| {
            (checkpoint.in_store && self.store_down_since.is_none())
                || self.is_on_live_disks(cluster_view, checkpoint)
        });
        fallback.map_or(Step(0), |checkpoint| checkpoint.step)
    }

    fn may_turn_up(
        &self,
        now: Now,
        cluster_view: &ClusterView,
        placed: &Placed,
        heartbeat_timeout: Duration,
    ) -> bool {
        // Waiting is free while too few hosts are left to replay anything. After a blackout, the
        // rest get as long to return as if they had only just left.
        let quorate_for = self.quorate_since.map_or(Duration::ZERO, |at| now.saturating_sub(at));
        self.stock.silent(cluster_view, placed).any(|host| match cluster_view.host(host) {
            Some(view) if view.alive => {
                let welcomed = self.unreported.get(&host).map(|waiting| waiting.since);
                let since = welcomed.or(self.inquiry.as_ref().map(|inquiry| inquiry.began));
                let limit = heartbeat_timeout.saturating_mul(REPORT_TIMEOUT_FACTOR);
                since.is_none_or(|since| now.saturating_sub(since) < limit)
            }
            Some(view) => view.absent_for < heartbeat_timeout || quorate_for < TIMEOUT_MIN,
            None => false,
        })
    }

    /// Has the holders read their shards back, since damage that the scrub has not reached yet
    /// would otherwise show only halfway through loading. It also fills their page caches.
    fn verify(
        &mut self,
        now: Now,
        cluster_view: &ClusterView,
        checkpoint: &Checkpoint,
    ) -> Prospect {
        let step = checkpoint.step;
        let Some(inquiry) = self.inquiry.as_mut().filter(|_| cluster_view.loading != Some(step))
        else {
            return Prospect::Usable;
        };
        if inquiry.verified.insert(step) {
            let holders = checkpoint.shards.iter();
            let holders: BTreeSet<_> = holders
                .flat_map(|placed| self.stock.holders(cluster_view, &placed.shard))
                .collect();
            holders.into_iter().for_each(|host| self.jobs.assign(now, host, Job::Verify(step)));
        }
        // One host with a stuck disk must not hold up the run: a sound copy of each is enough.
        let reading = self.jobs.iter().filter(|(_, job)| **job == Job::Verify(step));
        let reading: BTreeSet<_> = reading.map(|(host, _)| host).collect();
        let in_doubt = checkpoint.shards.iter().any(|placed| {
            let holders = self.stock.sources(cluster_view, &placed.shard);
            !holders.is_empty() && holders.iter().all(|host| reading.contains(host))
        });
        if in_doubt { Prospect::Undecided } else { Prospect::Usable }
    }

    pub(super) fn on_downloaded(&mut self, now: Now, id: ShardId, outcome: &Outcome) {
        let step = id.step;
        match outcome {
            Outcome::Done => self.store_down_since = None,
            Outcome::Damaged(why) => {
                self.store_down_since = None;
                self.damaged_in_store.insert(id);
                self.report(
                    now,
                    format!("the store's copy of checkpoint {step} is damaged: {why}"),
                );
            }
            Outcome::StoreFailed(_) | Outcome::Failed(_) | Outcome::Occupied => {
                self.store_down_since.get_or_insert(now);
            }
        }
    }

    /// Frees what the last restore needed. A damaged checkpoint stops counting as durable only now,
    /// because the restore may have wanted its sound shards.
    pub(super) fn tidy_after_restore(
        &mut self,
        cluster_view: &ClusterView,
        orders: &mut Vec<Order>,
    ) {
        if !self.is_restoring(cluster_view) {
            let free =
                |host| Order::Tell(host, CheckpointCommand::StorageTask(StorageTask::FreeMemory));
            orders.extend(self.stock.take_in_memory().into_iter().map(free));
            self.store_down_since = None;
            self.jobs.cancel(|_, job| matches!(job, Job::Download { .. }));
            for ShardId { step, .. } in std::mem::take(&mut self.damaged_in_store) {
                self.proposals.add(CatalogEntry::Retire { step, tier: Tier::Store });
            }
        }
    }
}

fn replay_time(cluster_view: &ClusterView, from: Step, to: Step) -> Duration {
    cluster_view.step_time.saturating_mul((to.0 - from.0).try_into().unwrap_or(u32::MAX))
}
