//! Chooses the checkpoint to restore.
//!
//! A wrong choice costs a second restore, and a needless wait stalls the whole run. So the choice
//! waits only for answers that could change it, and no longer than replaying from the next older
//! checkpoint would take. A checkpoint that is skipped stays in the catalog.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{CheckpointCommand, Job, Now, Outcome, ShardId, Step, StorageTask};

use super::{
    CheckpointAction, CheckpointManager, ClusterView,
    pending::{RestoreChoice, StoreWait},
};
use crate::run_state::{CatalogEntry, Checkpoint, PlacedShard};

/// A live host gets this many times as long to send its inventory as an absent one gets to return,
/// because it is verifying its shards first.
const REPORT_TIMEOUT_FACTOR: u32 = 6;
/// A choice is abandoned if the leader has not asked for it in this long.
const CHOICE_LAPSES_AFTER: Duration = Duration::from_secs(3);

#[derive(PartialEq, Eq)]
enum Availability {
    Usable,
    Undecided,
    Lost,
}

impl CheckpointManager {
    /// Returns the newest checkpoint that can be loaded, step 0 for the seed, or `None` if the
    /// choice is not made yet.
    ///
    /// While a checkpoint is loading, an older step means that the checkpoint has become
    /// unreadable. The answer may depend on jobs, so [`Self::poll`] must be called meanwhile.
    pub fn choose_restore(&mut self, now: Now, cluster: &ClusterView) -> Option<Step> {
        self.sync_with_log(now, cluster);
        // Saves are abandoned, because one that completed after the choice would make the choice
        // out of date.
        self.saves.clear();
        let choice = RestoreChoice {
            began: now,
            last_asked: now,
            verified: BTreeSet::new(),
            expected: None,
            store_wait: None,
        };
        let choice = self.choice.get_or_insert(choice);
        (choice.last_asked, choice.store_wait) = (now, None);
        if self.proposals.is_unsettled() {
            return None;
        }
        let ceiling = cluster.loading.unwrap_or(Step(u64::MAX));
        for checkpoint in cluster.catalog.restorable().rev().filter(|c| c.step <= ceiling) {
            self.choice.iter_mut().for_each(|it| it.expected = Some(checkpoint.step));
            match self.availability(now, cluster, checkpoint) {
                Availability::Usable => return Some(checkpoint.step),
                Availability::Undecided => return None,
                Availability::Lost => {
                    let step = checkpoint.step;
                    self.report(now, format!("checkpoint {step} was not available for a restore"));
                }
            }
        }
        self.choice.iter_mut().for_each(|it| it.expected = Some(Step(0)));
        self.jobs.cancel(|_, job| matches!(job, Job::Download { .. }));
        Some(Step(0))
    }

    /// What the choice of a checkpoint is waiting for, if that is the store.
    pub fn store_wait(&self) -> Option<StoreWait> {
        self.choice.as_ref()?.store_wait
    }

    /// Whether hosts still need checkpoint shards. The log alone cannot tell: if the run is held
    /// right after a restore, it counts as loading even after every host has its state.
    pub(super) fn is_reading_back(&self, cluster: &ClusterView) -> bool {
        let has_loaded =
            cluster.loading.is_some() && cluster.living().all(|(_, view)| !view.needs_state);
        self.is_restoring(cluster) && !has_loaded
    }

    pub(super) fn is_restoring(&self, cluster: &ClusterView) -> bool {
        self.choice.is_some() || cluster.loading.is_some()
    }

    pub(super) fn drop_lapsed_choice(&mut self, now: Now, cluster: &ClusterView) {
        let lapsed = |choice: &mut RestoreChoice| now > choice.last_asked + CHOICE_LAPSES_AFTER;
        if cluster.loading.is_none() {
            self.choice.take_if(lapsed);
        }
    }

    fn availability(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        checkpoint: &Checkpoint,
    ) -> Availability {
        let step = checkpoint.step;
        let missing = self.missing_for_restore(cluster, checkpoint);
        if missing.is_empty() {
            return self.verify(now, cluster, checkpoint);
        }
        let fallback = self.fallback(cluster, step);
        let wait_limit = replay_time(cluster, fallback, step).max(cluster.timeouts().holder_wait);
        // The restore that is being repeated has waited for the newer checkpoints already.
        let was_passed_over = cluster.retried_restore.is_some_and(|chosen| step > chosen);
        let is_damaged = |placed: &&PlacedShard| self.damaged_in_store.contains(&placed.shard.id);
        if checkpoint.in_store && !missing.iter().any(is_damaged) {
            let limit = match fallback {
                _ if was_passed_over => Some(Duration::ZERO),
                // Step 0 is another run's checkpoint, which that run may have removed since. So the
                // wait has no limit.
                Step(0) if cluster.spec.origin.is_some() => None,
                Step(0) => Some(wait_limit.max(cluster.timeouts().store_wait)),
                _ => Some(wait_limit),
            };
            // Waiting costs nothing while too few hosts are alive to replay.
            let limit = limit.filter(|_| self.quorate_since.is_some());
            let left_since =
                |since: Now| limit.map(|it| it.saturating_sub(now.saturating_sub(since)));
            let missing_since =
                missing.iter().filter_map(|it| self.missing_in_store.get(&it.shard.id));
            let missing_since = missing_since.min().copied();
            // Only a download proves that the store has the bytes, so it comes before the choice. Once
            // this checkpoint has been passed over, its downloads would displace those of the next.
            if missing_since.and_then(left_since) != Some(Duration::ZERO) {
                self.download(now, cluster, &missing);
            }
            let Some(since) = missing_since.into_iter().chain(self.store_down_since).min() else {
                return Availability::Undecided;
            };
            let time_left = left_since(since);
            if time_left != Some(Duration::ZERO) {
                let wait = Some(StoreWait { step, fallback, time_left });
                self.choice.iter_mut().for_each(|choice| choice.store_wait = wait);
                return Availability::Undecided;
            }
        }
        if !was_passed_over
            && missing.iter().all(|placed| self.may_reappear(now, cluster, placed, wait_limit))
        {
            Availability::Undecided
        } else {
            Availability::Lost
        }
    }

    /// The shards that no live host has, except those of lanes that have finished loading them.
    pub(super) fn missing_for_restore<'a>(
        &self,
        cluster: &ClusterView,
        checkpoint: &'a Checkpoint,
    ) -> Vec<&'a PlacedShard> {
        let ranks_where = |needs_state: bool| -> BTreeSet<_> {
            let hosts = cluster.living().filter(|(_, view)| view.needs_state == needs_state);
            hosts.filter_map(|(_, view)| Some(view.target_slot()?.rank)).collect()
        };
        let is_loading = cluster.loading == Some(checkpoint.step);
        let loaded =
            if is_loading { &ranks_where(false) - &ranks_where(true) } else { BTreeSet::new() };
        let needed = checkpoint.shards.iter().filter(|p| !loaded.contains(&p.shard.id.rank));
        needed
            .filter(|placed| self.inventories.sources(cluster, &placed.shard).is_empty())
            .collect()
    }

    /// The newest checkpoint before `step` that seems to be readable, or step 0.
    fn fallback(&self, cluster: &ClusterView, step: Step) -> Step {
        let mut older =
            cluster.catalog.restorable().rev().filter(|checkpoint| checkpoint.step < step);
        let fallback = older.find(|checkpoint| {
            (checkpoint.is_durable() && self.store_down_since.is_none())
                || self.is_on_live_disks(cluster, checkpoint)
        });
        fallback.map_or(Step(0), |checkpoint| checkpoint.step)
    }

    fn may_reappear(
        &self,
        now: Now,
        cluster: &ClusterView,
        placed: &PlacedShard,
        wait_limit: Duration,
    ) -> bool {
        // Waiting costs nothing while too few hosts are alive to replay. After a blackout, the
        // absent hosts get `holder_wait` from the moment that enough hosts are back.
        let quorate_for = self.quorate_since.map_or(Duration::ZERO, |at| now.saturating_sub(at));
        self.inventories.silent(cluster, placed).any(|host| match cluster.host(host) {
            Some(view) if view.alive => {
                let welcomed = self.unreported.get(&host).map(|waiting| waiting.since);
                let since = welcomed.or(self.choice.as_ref().map(|choice| choice.began));
                let limit = wait_limit.saturating_mul(REPORT_TIMEOUT_FACTOR);
                since.is_none_or(|since| now.saturating_sub(since) < limit)
            }
            Some(view) => {
                view.absent_for < wait_limit || quorate_for < cluster.timeouts().holder_wait
            }
            None => false,
        })
    }

    /// Has the holders verify their shards. Damage that the periodic scrub has not reached yet
    /// would otherwise show only halfway through loading. Reading also fills their page caches.
    fn verify(&mut self, now: Now, cluster: &ClusterView, checkpoint: &Checkpoint) -> Availability {
        let step = checkpoint.step;
        let Some(choice) = self.choice.as_mut().filter(|_| cluster.loading != Some(step)) else {
            return Availability::Usable;
        };
        if choice.verified.insert(step) {
            let holders = checkpoint.shards.iter();
            let holders: BTreeSet<_> = holders
                .flat_map(|placed| self.inventories.holders(cluster, &placed.shard))
                .collect();
            holders
                .into_iter()
                .for_each(|host| self.jobs.assign(now, cluster, host, Job::Verify(step)));
        }
        // One verified copy of each shard is enough, so that a host with a stuck disk cannot hold
        // up the run.
        let reading = self.jobs.iter().filter(|(_, job)| **job == Job::Verify(step));
        let reading: BTreeSet<_> = reading.map(|(host, _)| host).collect();
        let in_doubt = checkpoint.shards.iter().any(|placed| {
            let holders = self.inventories.sources(cluster, &placed.shard);
            !holders.is_empty() && holders.iter().all(|host| reading.contains(host))
        });
        if in_doubt { Availability::Undecided } else { Availability::Usable }
    }

    pub(super) fn on_downloaded(&mut self, now: Now, id: ShardId, outcome: &Outcome) {
        let step = id.step;
        match outcome {
            Outcome::Done => {
                self.store_down_since = None;
                self.missing_in_store.remove(&id);
            }
            Outcome::Missing(_) => {
                self.store_down_since = None;
                self.missing_in_store.entry(id).or_insert(now);
            }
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

    /// Frees what the last restore needed. It labels the checkpoints that it could not read from the
    /// store.
    pub(super) fn tidy_after_restore(
        &mut self,
        cluster: &ClusterView,
        actions: &mut Vec<CheckpointAction>,
    ) {
        if !self.is_restoring(cluster) {
            let free = |host| {
                CheckpointAction::Tell(
                    host,
                    CheckpointCommand::StorageTask(StorageTask::FreeMemory),
                )
            };
            actions.extend(self.inventories.take_in_memory().into_iter().map(free));
            self.store_down_since = None;
            self.jobs.cancel(|_, job| matches!(job, Job::Download { .. }));
            let missing = std::mem::take(&mut self.missing_in_store).into_keys();
            for ShardId { step, .. } in missing.chain(std::mem::take(&mut self.damaged_in_store)) {
                self.proposals.add(CatalogEntry::Incomplete { step });
            }
        }
    }
}

fn replay_time(cluster: &ClusterView, from: Step, to: Step) -> Duration {
    cluster.step_time.saturating_mul((to.0 - from.0).try_into().unwrap_or(u32::MAX))
}
