//! Chooses the checkpoint to restore: the newest that is usable now, whatever was chosen before.
//!
//! A wrong choice costs a second restore, and a needless wait stalls the whole run. So the choice
//! waits only for answers that could change it, and no longer than replaying from the next older
//! checkpoint would take. A checkpoint that was passed over is not waited for again, but the leader
//! keeps looking at it, and restores it if it becomes usable before the replay has got there.

use std::{cell::LazyCell, collections::BTreeSet, time::Duration};

use spareline_protocol::{
    CheckpointCommand, HostId, Job, Now, Outcome, ShardId, Step, StorageTask, Timeouts,
};

use super::{
    CheckpointAction, CheckpointManager, ClusterView,
    pending::{BadRead, Choice, Purpose, Search, ShardWait},
};
use crate::run_state::{CatalogEntry, Checkpoint, PlacedShard, Tier};

/// A live host gets this many times as long to send its inventory as an absent one gets to return,
/// because it is verifying its shards first.
const REPORT_TIMEOUT_FACTOR: u32 = 6;
/// A search is abandoned if the leader has not asked for it in this long.
const SEARCH_LAPSES_AFTER: Duration = Duration::from_secs(3);
const ORIGIN_SOUGHT_EVERY: Duration = Duration::from_secs(1);

impl CheckpointManager {
    /// For a run that cannot go on without a restore: returns the newest checkpoint that can be
    /// loaded, step 0 for the seed, or `None` if the choice is not made yet.
    pub fn choose_restore(&mut self, now: Now, cluster: &ClusterView) -> Option<Step> {
        let rests = |it: &Search| now < it.last_asked + super::pace::choice_gap(cluster);
        if self.is_choosing() && self.search.as_ref().is_some_and(rests) {
            return None;
        }
        self.continue_search(now, cluster, Purpose::Restore);
        // Saves are abandoned, because one that completed after the choice would make the choice
        // out of date.
        self.saves.clear();
        if self.proposals.is_unsettled() {
            return None;
        }
        match self.first_usable(now, cluster, cluster.catalog.restorable().rev()) {
            Choice::Usable(step) => Some(step),
            Choice::Undecided => None,
            Choice::Nothing => self.is_step_zero_usable(now, cluster).then_some(Step(0)),
        }
    }

    /// For a run that is loading or replaying, and could go on without another checkpoint: looks for
    /// the newest one from step `from` on.
    pub fn look_ahead(&mut self, now: Now, cluster: &ClusterView, from: Step) -> Choice {
        self.continue_search(now, cluster, Purpose::Shortcut);
        let ahead = cluster.catalog.restorable().rev().take_while(|it| it.step >= from);
        self.first_usable(now, cluster, ahead)
    }

    /// The hosts that may have any shard ahead of the replay. The log lists two holders, and a new
    /// leader learns of a further copy, such as a former holder's, only from that host.
    pub fn possible_holders(&self, cluster: &ClusterView) -> BTreeSet<HostId> {
        let has_any =
            cluster.catalog.restorable().any(|it| it.on_disks && it.step > cluster.position);
        let is_heard = |host| cluster.is_alive(host) && self.inventories.has_reported_all(host);
        cluster.host_ids().filter(|&host| has_any && !is_heard(host)).collect()
    }

    /// Forgets what earlier reads have shown, so that [`Self::check_target`] reads every shard anew.
    pub fn begin_check(&mut self, step: Step) {
        self.forget_verified(|(it, _)| it == step);
        self.doubted.retain(|id| id.step != step);
        self.bad_in_store.retain(|id, _| id.step != step);
        self.store_down_since = None;
    }

    /// Whether hosts could load the target of a rewind. Training and saves go on meanwhile.
    pub fn check_target(&mut self, now: Now, cluster: &ClusterView, step: Step) -> Choice {
        self.continue_search(now, cluster, Purpose::Rewind);
        self.first_usable(now, cluster, cluster.catalog.get(step).into_iter())
    }

    /// Why the run's origin cannot be loaded, if a restore has found nothing else to load.
    pub fn origin_trouble(&self) -> Option<&str> {
        let search =
            self.search.as_ref().filter(|it| self.is_choosing() && it.candidate.is_none())?;
        search.origin.as_ref()?.1.as_ref().err().map(String::as_str)
    }

    /// What a restore is waiting for, if that is the store.
    pub fn shard_wait(&self) -> Option<ShardWait> {
        self.search.as_ref()?.wait
    }

    /// Whether hosts still need checkpoint shards. The log alone cannot tell: if the run is held
    /// right after a restore, it counts as loading even after every host has its state.
    pub(super) fn is_reading_back(&self, cluster: &ClusterView) -> bool {
        // The hosts that have joined last are the likeliest to lack a state.
        let has_loaded =
            cluster.loading.is_some() && cluster.living().rev().all(|(_, view)| !view.needs_state);
        self.is_restoring(cluster) && !has_loaded
    }

    pub(super) fn is_restoring(&self, cluster: &ClusterView) -> bool {
        self.is_choosing() || cluster.loading.is_some()
    }

    /// Whether the run waits for [`Self::choose_restore`].
    pub(super) fn is_choosing(&self) -> bool {
        self.purpose() == Some(Purpose::Restore)
    }

    fn purpose(&self) -> Option<Purpose> {
        self.search.as_ref().map(|search| search.purpose)
    }

    /// The checkpoint that the search is reading or has found. Retention leaves it alone.
    pub(super) fn candidate(&self) -> Option<Step> {
        self.search.as_ref()?.candidate
    }

    pub(super) fn drop_lapsed_search(&mut self, now: Now, cluster: &ClusterView) {
        if cluster.loading.is_none() {
            self.search.take_if(|search| has_lapsed(now, search));
        }
    }

    fn continue_search(&mut self, now: Now, cluster: &ClusterView, purpose: Purpose) {
        self.sync_with_log(now, cluster);
        // What an earlier search has read may be out of date, and a look ahead has waited for nothing.
        let has_lapsed = self.search.as_ref().is_some_and(|search| has_lapsed(now, search));
        if has_lapsed || purpose == Purpose::Restore && !self.is_restoring(cluster) {
            self.search = None;
            self.forget_reads(cluster);
        }
        let search = self.search.get_or_insert_with(|| Search { began: now, ..Search::default() });
        (search.last_asked, search.purpose, search.wait) = (now, purpose, None);
    }

    fn first_usable<'a>(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        checkpoints: impl Iterator<Item = &'a Checkpoint>,
    ) -> Choice {
        for checkpoint in checkpoints {
            let step = checkpoint.step;
            self.search.iter_mut().for_each(|search| search.candidate = Some(step));
            match self.examine(now, cluster, checkpoint) {
                Choice::Nothing => {}
                choice => return choice,
            }
            self.forget_verified(|(it, _)| it == step);
            if self.is_choosing() {
                self.report(now, format!("checkpoint {step} was not available for a restore"));
            }
        }
        self.search.iter_mut().for_each(|search| search.candidate = None);
        Choice::Nothing
    }

    fn examine(&mut self, now: Now, cluster: &ClusterView, checkpoint: &Checkpoint) -> Choice {
        let step = checkpoint.step;
        if [Tier::Disks, Tier::Store].into_iter().any(|it| self.proposals.is_retiring(step, it)) {
            return Choice::Undecided;
        }
        let is_loading = cluster.loading == Some(step) && self.purpose() != Some(Purpose::Rewind);
        let missing = self.missing(cluster, checkpoint, is_loading);
        if missing.is_empty() && is_loading {
            return Choice::Usable(step);
        }
        if missing.is_empty() && !checkpoint.is_lone() {
            return self.verify(now, cluster, checkpoint);
        }
        // Only a run that has nothing else to do waits, and it waits once for each checkpoint.
        let was_passed_over =
            cluster.loading.or(cluster.retried_restore).is_some_and(|it| step > it);
        let fallback = self.fallback(cluster, step);
        let patience = (self.is_choosing() && !was_passed_over)
            .then(|| replay_time(cluster, fallback, step).max(cluster.timeouts().holder_wait));
        if missing.is_empty() {
            return self.await_second_copy(now, cluster, checkpoint, patience);
        }
        let may_come = checkpoint.in_store
            && self.try_store(now, cluster, &missing, fallback, patience)
            || self.seek_upload(now, cluster, checkpoint) && patience.is_some()
            || self.may_be_on_unheard_host(now, cluster, patience)
            || missing.iter().all(|placed| self.may_reappear(now, cluster, placed, patience));
        if may_come { Choice::Undecided } else { Choice::Nothing }
    }

    /// Only a complete checkpoint is restored, so a stop's lone one is first copied or uploaded.
    fn await_second_copy(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        checkpoint: &Checkpoint,
        patience: Option<Duration>,
    ) -> Choice {
        let began = self.search.as_ref().map_or(now, |search| search.began);
        let is_in_time = patience.is_some_and(|limit| now < began + limit);
        if !(is_in_time || cluster.is_at_impasse) {
            return Choice::Nothing;
        }
        self.under_replicated = 0;
        self.repair(now, cluster, checkpoint);
        let step = checkpoint.step;
        self.report(
            now,
            format!("checkpoint {step} needs a second host or the store for a restore"),
        );
        Choice::Undecided
    }

    /// Whether a restore waits for an upload that would make its checkpoint complete.
    pub(super) fn awaits_upload(&self, cluster: &ClusterView) -> bool {
        let candidate = self.candidate().and_then(|step| cluster.catalog.get(step));
        (self.is_choosing() || cluster.is_at_impasse) && candidate.is_some_and(Checkpoint::is_lone)
    }

    /// The shards that no live host has. For a checkpoint that `is_loading`, the lanes that have
    /// finished need none.
    pub(super) fn missing<'a>(
        &self,
        cluster: &ClusterView,
        checkpoint: &'a Checkpoint,
        is_loading: bool,
    ) -> Vec<&'a PlacedShard> {
        let replacements = LazyCell::new(|| {
            Vec::from_iter(cluster.unusual().filter(|(_, it)| it.alive && it.replaces.is_some()))
        });
        let has_loaded = |rank| {
            let replacements =
                replacements.iter().copied().filter(|(_, it)| it.rank() == Some(rank));
            let mut lane = cluster.lane(rank, 0).chain(replacements).peekable();
            lane.peek().is_some() && lane.all(|(_, view)| !view.needs_state)
        };
        let is_missing =
            |it: &&PlacedShard| self.inventories.sources(cluster, &it.shard).is_empty();
        let missing = Vec::from_iter(checkpoint.shards.iter().filter(is_missing));
        let lanes = missing.chunk_by(|a, b| a.shard.id.rank == b.shard.id.rank);
        lanes
            .filter(|it| !(is_loading && has_loaded(it[0].shard.id.rank)))
            .flatten()
            .copied()
            .collect()
    }

    /// The newest checkpoint before `step` that seems to be readable, or step 0.
    fn fallback(&self, cluster: &ClusterView, step: Step) -> Step {
        let mut older =
            cluster.catalog.restorable().rev().filter(|checkpoint| checkpoint.step < step);
        older.find(|it| self.seems_readable(cluster, it)).map_or(Step(0), |it| it.step)
    }

    fn seems_readable(&self, cluster: &ClusterView, checkpoint: &Checkpoint) -> bool {
        (checkpoint.is_durable() && self.store_down_since.is_none())
            || self.is_on_live_disks(cluster, checkpoint)
    }

    /// When this choice began to wait for the store to give a checkpoint after `step` that has the
    /// same fallback. One wait stands for them all, as it does if the store is absent.
    fn waited_since(&self, cluster: &ClusterView, step: Step) -> Option<Now> {
        let mut newer = cluster.catalog.restorable().filter(|it| it.step >= step);
        let next_fallback = newer.find(|it| self.seems_readable(cluster, it)).map(|it| it.step);
        let last =
            next_fallback.into_iter().chain(cluster.loading.or(cluster.retried_restore)).min();
        let reads = self.bad_in_store.iter().filter(|(id, read)| {
            id.step > step && last.is_none_or(|last| id.step <= last) && !read.is_damaged
        });
        reads.map(|(_, read)| read.since).min()
    }

    /// Downloads the missing shards of one checkpoint, because only that proves that the store has
    /// them. Returns whether they are still expected to arrive.
    fn try_store(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        missing: &[&PlacedShard],
        fallback: Step,
        patience: Option<Duration>,
    ) -> bool {
        let bad = missing.iter().filter_map(|placed| self.bad_in_store.get(&placed.shard.id));
        let is_damaged = bad.clone().any(|read| read.is_damaged);
        let Some(since) = bad.map(|read| read.since).chain(self.store_down_since).min() else {
            self.download(now, cluster, missing);
            return patience.is_some()
                || cluster.living().any(|(host, _)| self.inventories.has_reported(host));
        };
        let time_left = match patience.filter(|_| !is_damaged) {
            None => Some(Duration::ZERO),
            // Waiting costs nothing while too few hosts are alive to replay.
            Some(_) if self.quorate_since.is_none() => None,
            Some(mut limit) => {
                if fallback == Step(0) {
                    limit = limit.max(cluster.timeouts().store_wait);
                }
                let earlier = self.waited_since(cluster, missing[0].shard.id.step);
                // An outage of the store is waited for from its own beginning.
                let earlier = earlier.filter(|_| self.store_down_since.is_none());
                let since = earlier.map_or(since, |it| it.min(since));
                Some(limit.saturating_sub(now.saturating_sub(since)))
            }
        };
        if time_left == Some(Duration::ZERO) {
            self.probe_store(now, cluster, missing);
            return false;
        }
        self.download(now, cluster, missing);
        let wait = ShardWait { step: missing[0].shard.id.step, fallback, time_left };
        self.search.iter_mut().for_each(|search| search.wait = Some(wait));
        true
    }

    /// Whether a host that is known to have had this shard is still worth waiting for.
    fn may_reappear(
        &self,
        now: Now,
        cluster: &ClusterView,
        placed: &PlacedShard,
        patience: Option<Duration>,
    ) -> bool {
        let timeouts = cluster.timeouts();
        self.inventories.silent(cluster, placed).any(|host| match cluster.host(host) {
            Some(view) if view.alive => {
                let limit = patience.unwrap_or(timeouts.holder_wait);
                self.unreported_for(now, host) < limit.saturating_mul(REPORT_TIMEOUT_FACTOR)
            }
            // Even a search that does not wait allows a holder the time to reconnect.
            Some(view) => {
                view.absent_for < patience.unwrap_or(Timeouts::HOLDER_ABSENCE)
                    || patience.is_some() && self.is_after_blackout(now, cluster)
            }
            None => false,
        })
    }

    /// Whether hosts are still arriving whose disks this leader knows nothing about. The log does not
    /// name every holder: a restore or a replay may have left copies on any host.
    fn may_be_on_unheard_host(
        &self,
        now: Now,
        cluster: &ClusterView,
        patience: Option<Duration>,
    ) -> bool {
        let timeouts = cluster.timeouts();
        let limit =
            if patience.is_some() { timeouts.holder_wait } else { Timeouts::HOLDER_ABSENCE };
        let mut unheard = cluster.host_ids().filter(|&host| !self.inventories.has_reported(host));
        self.search.as_ref().is_some_and(|search| now < search.began + limit)
            && unheard.any(|host| cluster.hosts.get(host).absent_for < limit)
    }

    /// Waiting costs nothing while too few hosts are alive to replay. After a blackout, the absent
    /// hosts get `holder_wait` from the moment that enough hosts are back.
    fn is_after_blackout(&self, now: Now, cluster: &ClusterView) -> bool {
        self.quorate_since.is_none_or(|since| now < since + cluster.timeouts().holder_wait)
    }

    /// For how long a live host has owed its inventory.
    pub(super) fn unreported_for(&self, now: Now, host: HostId) -> Duration {
        if self.welcomed.contains(&host) {
            return Duration::ZERO;
        }
        let welcomed = self.unreported.get(&host).map(|waiting| waiting.since);
        let since = welcomed.or(self.search.as_ref().map(|search| search.began));
        now.saturating_sub(since.unwrap_or(now))
    }

    /// Step 0 of a run that began from another's checkpoint may have been cleared away since. Hosts
    /// that cannot load it exit, and take with them the disks that a better choice would need.
    fn is_step_zero_usable(&mut self, now: Now, cluster: &ClusterView) -> bool {
        let Some(origin) = &cluster.spec.origin else { return true };
        match self.search.as_ref().and_then(|search| search.origin.as_ref()) {
            Some((at, found)) if now < *at + ORIGIN_SOUGHT_EVERY => return found.is_ok(),
            _ if self.jobs.iter().any(|(_, job)| matches!(job, Job::FindOrigin(_))) => {}
            _ => self.assign_store_job(now, cluster, Job::FindOrigin(origin.clone())),
        }
        false
    }

    pub(super) fn on_origin_sought(&mut self, now: Now, outcome: &Outcome) {
        use Outcome::{Damaged, Failed, Missing, StoreFailed};
        let found = match outcome {
            Damaged(why) | Missing(why) | StoreFailed(why) | Failed(why) => Err(why.clone()),
            Outcome::Done | Outcome::Occupied => Ok(()),
        };
        self.store.failure_count += usize::from(found.is_err());
        self.search.iter_mut().for_each(|search| search.origin = Some((now, found.clone())));
    }

    /// Has the holders verify their shards. Damage that the periodic scrub has not reached yet
    /// would otherwise show only halfway through loading. Reading also fills their page caches.
    fn verify(&mut self, now: Now, cluster: &ClusterView, checkpoint: &Checkpoint) -> Choice {
        let step = checkpoint.step;
        let shards = checkpoint.shards.iter();
        for host in shards.flat_map(|placed| self.inventories.holders(cluster, &placed.shard)) {
            if self.search.as_mut().is_some_and(|search| search.verified.insert((step, host))) {
                self.jobs.assign(now, cluster, host, Job::Verify(step));
            }
        }
        // One verified copy of each shard is enough, so that a host with a stuck disk cannot hold
        // up the run.
        let reading = self.jobs.iter().filter(|(_, job)| **job == Job::Verify(step));
        let reading: BTreeSet<_> = reading.map(|(host, _)| host).collect();
        let in_doubt = checkpoint.shards.iter().any(|placed| {
            let holders = self.inventories.sources(cluster, &placed.shard);
            !holders.is_empty() && holders.iter().all(|host| reading.contains(host))
        });
        if in_doubt { Choice::Undecided } else { Choice::Usable(step) }
    }

    pub(super) fn forget_verified(&mut self, is_meant: impl Fn((Step, HostId)) -> bool) {
        self.search.iter_mut().for_each(|search| search.verified.retain(|&it| !is_meant(it)));
    }

    pub(super) fn on_downloaded(&mut self, now: Now, id: ShardId, outcome: &Outcome) {
        match outcome {
            Outcome::Done => {
                self.bad_in_store.remove(&id);
                self.doubted.remove(&id);
            }
            Outcome::Damaged(_) if self.doubted.insert(id) => {
                self.store_down_since = None;
                return;
            }
            Outcome::Missing(_) | Outcome::Damaged(_) => {
                let since = self.bad_in_store.get(&id).map_or(now, |read| read.since);
                let is_damaged = matches!(outcome, Outcome::Damaged(_));
                self.bad_in_store.insert(id, BadRead { since, last: now, is_damaged });
            }
            Outcome::StoreFailed(_) | Outcome::Failed(_) | Outcome::Occupied => {
                self.store_down_since.get_or_insert(now);
                return;
            }
        }
        self.store_down_since = None;
        if let Outcome::Damaged(why) = outcome {
            let step = id.step;
            self.report(now, format!("the store's copy of checkpoint {step} is damaged: {why}"));
        }
    }

    /// Labels the checkpoints that could not be read from the store, once no restore is waiting for
    /// them, and frees what no search needs any more.
    pub(super) fn tidy_after_search(
        &mut self,
        cluster: &ClusterView,
        actions: &mut Vec<CheckpointAction>,
    ) {
        if self.is_restoring(cluster) {
            return;
        }
        for &ShardId { step, .. } in self.bad_in_store.keys() {
            if cluster.catalog.get(step).is_some_and(|it| it.is_durable() || it.is_unanswered) {
                self.proposals.add(CatalogEntry::Incomplete { step });
            }
        }
        // The last save of a stop may be in memory too.
        if self.candidate().is_none() && !cluster.stopping {
            let free = CheckpointCommand::StorageTask(StorageTask::FreeMemory);
            let hosts = self.inventories.take_in_memory().into_iter();
            actions.extend(hosts.map(|host| CheckpointAction::Tell(host, free.clone())));
        }
        if self.search.is_none() {
            self.forget_reads(cluster);
            self.jobs.cancel(|_, job| matches!(job, Job::Download { .. }));
        }
    }

    fn forget_reads(&mut self, cluster: &ClusterView) {
        self.store_down_since = None;
        self.bad_in_store.clear();
        self.doubted.clear();
        self.sought_uploads
            .retain(|&step, _| cluster.catalog.get(step).is_some_and(|it| it.may_have_lost_pin));
    }
}

fn has_lapsed(now: Now, search: &Search) -> bool {
    now > search.last_asked + SEARCH_LAPSES_AFTER
}

fn replay_time(cluster: &ClusterView, from: Step, to: Step) -> Duration {
    cluster.step_time.saturating_mul((to.0 - from.0).try_into().unwrap_or(u32::MAX))
}
