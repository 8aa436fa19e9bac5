//! Maintains the checkpoints on the hosts' disks: replaces lost copies, and removes shards that are
//! no longer needed.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{
    CheckpointCommand, HostId, Job, Now, Shard, Slot, Source, Step, StorageTask, Timeouts,
};

use super::{
    CheckpointAction, CheckpointManager, ClusterView, HostView,
    cluster_view::AfterMoves,
    pace,
    retention::{self, KEPT_ON_DISKS, TierEntry},
    spread::Separation,
};
use crate::run_state::{CatalogEntry, Checkpoint, PlacedShard, Tier};

/// The most copies that are made at once to replace lost ones, because they share the network with
/// training.
const REPAIRS_MAX: usize = 256;
/// While nothing changes, scans of the disks are this many times as far apart.
const IDLE_SCAN_FACTOR: u32 = 10;

impl CheckpointManager {
    /// The shards of which a copy is being made, each with the host that makes it.
    pub(super) fn copying(&self) -> BTreeMap<Shard, HostId> {
        let copies = self.jobs.iter().filter_map(|(host, job)| match job {
            Job::Copy(source) => Some((source.shard, host)),
            _ => None,
        });
        copies.collect()
    }

    /// Has one more copy of a shard made. Returns false if no host is suitable.
    pub(super) fn copy(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        separation: Separation,
        shard: Shard,
        holders: &[HostId],
    ) -> bool {
        let next = self.copy_targets.next(now, cluster, &self.inventories, separation, holders);
        let Some(host) =
            next.or_else(|| separation.first_of_another_pair(cluster, &self.inventories, holders))
        else {
            return false;
        };
        self.jobs.assign(
            now,
            cluster,
            host,
            Job::Copy(Source { shard, holders: cluster.peers(holders) }),
        );
        true
    }

    pub(super) fn is_on_live_disks(&self, cluster: &ClusterView, checkpoint: &Checkpoint) -> bool {
        checkpoint.shards.iter().all(|placed| self.inventories.is_held(cluster, &placed.shard))
    }

    /// The holders that have sent no inventory, but will probably do so soon.
    pub(super) fn expected_back(&self, cluster: &ClusterView, placed: &PlacedShard) -> Vec<HostId> {
        let is_expected = |&host: &HostId| {
            cluster
                .host(host)
                .is_some_and(|view| view.alive || view.absent_for < Timeouts::HOLDER_ABSENCE)
        };
        self.inventories.silent(cluster, placed).filter(is_expected).collect()
    }

    /// Repairs and retires the checkpoints on the disks, newest first.
    pub(super) fn scan_disks(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        actions: &mut Vec<CheckpointAction>,
    ) {
        // Repairs would compete with a restore for the network.
        if self.is_reading_back(cluster) || !self.is_disk_scan_due(now, cluster) {
            return;
        }
        let unreadable = cluster.catalog.iter().filter(|it| !it.on_disks && !it.is_durable());
        self.unavailable = unreadable.map(|checkpoint| checkpoint.step).collect();
        self.under_replicated = 0;
        let mut tier: Vec<TierEntry> = Vec::new();
        let kept = match cluster.spec.store {
            Some(_) => KEPT_ON_DISKS,
            None => cluster.spec.keep_last_checkpoints as usize,
        };
        let checked = cluster.catalog.last_checked();
        for checkpoint in cluster.catalog.in_tier(Tier::Disks).rev() {
            let step = checkpoint.step;
            let missing = checkpoint.shards.iter();
            let missing: Vec<_> =
                missing.filter(|p| !self.inventories.is_held(cluster, &p.shard)).collect();
            let is_readable = missing.is_empty();
            let is_pinned = checkpoint.is_pinned_in(Tier::Disks)
                || checked == Some(step) && !checkpoint.is_durable();
            if is_readable
                && (is_pinned || tier.iter().filter(|newer| newer.is_readable).count() < kept)
            {
                self.repair(now, cluster, checkpoint);
            }
            if !checkpoint.is_durable()
                && missing.iter().any(|p| self.expected_back(cluster, p).is_empty())
            {
                self.unavailable.insert(step);
            }
            // An abandoned, diverged or lone checkpoint is kept like any other, but replaces none.
            let is_readable = is_readable && checkpoint.is_restorable() && checkpoint.is_complete();
            if is_readable && step <= cluster.position {
                self.last_loaded = self.last_loaded.filter(|&loaded| loaded >= step);
            }
            let is_in_use = is_pinned
                || checkpoint.awaits_look()
                || self.is_being_read(step)
                || self.may_be_lost_pin(cluster, checkpoint)
                || self.candidate() == Some(step)
                || self.upload.as_ref().is_some_and(|upload| upload.step == step);
            tier.push(TierEntry { step, is_readable, is_in_use });
        }
        // Nothing is removed during a restore, which may still have to use any older checkpoint.
        if self.is_restoring(cluster) {
            return;
        }
        self.retained_up_to = cluster.catalog.newest_in(Tier::Disks);
        for step in retention::expired(&tier, kept) {
            self.proposals.add(CatalogEntry::Expire { step, tier: Tier::Disks });
        }
        // No step commits until a save frees the gradient log, and the disks have no room for that save.
        let lacks_room = cluster.lacks_disk && !self.inventories.troubles().is_empty();
        if lacks_room {
            let is_stored =
                |&step: &Step| cluster.catalog.get(step).is_some_and(Checkpoint::is_durable);
            for step in retention::expired(&tier, 1).into_iter().filter(is_stored) {
                self.proposals.add(CatalogEntry::Expire { step, tier: Tier::Disks });
            }
        }
        self.clear_disks(now, cluster, lacks_room, actions);
    }

    fn is_disk_scan_due(&mut self, now: Now, cluster: &ClusterView) -> bool {
        let (at, was) = self.last_disk_scan.unzip();
        let gap = pace::disk_scan_gap(cluster);
        let has_passed = |gap| at.is_none_or(|at| now >= at + gap);
        if !has_passed(gap) {
            return false;
        }
        let condition = |view: HostView| match view.rank() {
            _ if !view.alive => u64::from(view.absent_for < Timeouts::HOLDER_ABSENCE),
            None => 2,
            Some(rank) => 3 + u64::from(rank.0),
        };
        let hosts = cluster.unusual().flat_map(|(host, view)| [host.0.into(), condition(view)]);
        let hosts = hosts.chain([cluster.hosts.slots_version()]);
        let checkpoints = cluster
            .catalog
            .iter()
            .flat_map(|c| [c.step.0, c.on_disks.into(), c.is_durable().into()]);
        let mix = |hash: u64, value: u64| {
            (hash.rotate_left(5) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        let fingerprint = hosts.chain(checkpoints).fold(self.inventories.version, mix);
        let is_due = was != Some(fingerprint) || has_passed(gap * IDLE_SCAN_FACTOR);
        if is_due {
            self.last_disk_scan = Some((now, fingerprint));
        }
        is_due
    }

    pub(super) fn repair(&mut self, now: Now, cluster: &ClusterView, checkpoint: &Checkpoint) {
        let separation = Separation::of(cluster);
        let copying = self.copying();
        let mut allowed = REPAIRS_MAX.saturating_sub(copying.len());
        let mut moved = Vec::new();
        for placed in checkpoint.shards.iter() {
            let holders = self.inventories.holders(cluster, &placed.shard);
            let hoped = [holders.clone(), self.expected_back(cluster, placed)].concat();
            let recorded: Vec<_> =
                placed.holders.iter().copied().filter(|host| hoped.contains(host)).collect();
            // The shards of a host that is leaving are moved in `departures`.
            if separation.pair(cluster, &recorded).is_some()
                || holders.iter().any(|&host| cluster.is_leaving(host))
            {
                continue;
            }
            if let Some(pair) = separation.pair(cluster, &holders) {
                moved.push((placed.shard.id, pair));
                continue;
            }
            // After a stop, the first hosts have loaded while the other holders are still starting.
            let may_have_it = |host: &HostId| {
                hoped.contains(host) || cluster.host(*host).is_some_and(|it| it.dismissed)
            };
            let is_resuming = cluster.loading.is_some()
                && placed.holders.iter().all(may_have_it)
                && separation.pair(cluster, &placed.holders).is_some();
            self.under_replicated += usize::from(!is_resuming);
            if allowed > 0
                && !copying.contains_key(&placed.shard)
                && !self.is_saving_for_stop(cluster)
            {
                allowed -= 1;
                let senders = self.inventories.senders(cluster, &placed.shard);
                self.copy(now, cluster, separation, placed.shard, &senders);
            }
        }
        if !moved.is_empty() && !self.proposals.is_moving() {
            self.proposals.add(CatalogEntry::Moved { step: checkpoint.step, holders: moved });
        }
    }

    /// Sets aside the shards of steps after `known_until`, which was the last committed step before
    /// the commit that has just been made. Such shards are from a log that has lost its last
    /// entries. The run is about to reach their steps, where it would remove them as failed saves.
    pub(super) fn set_aside_unknown(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        known_until: Step,
        actions: &mut Vec<CheckpointAction>,
    ) {
        if self.inventories.newest_step() <= Some(known_until) {
            return;
        }
        for (host, shards) in
            self.inventories.take_unwanted(cluster, |shard| shard.id.step > known_until)
        {
            actions.push(CheckpointAction::Tell(
                host,
                CheckpointCommand::StorageTask(StorageTask::SetAside(shards)),
            ));
            let what = "hosts have shards of steps that this log does not know; they are kept in \
                        each host's shards/RUN/set-aside until an operator removes them";
            self.report(now, what.into());
        }
    }

    /// Removes the shards of retired checkpoints and of failed saves.
    fn clear_disks(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        lacks_room: bool,
        actions: &mut Vec<CheckpointAction>,
    ) {
        let saving = self.proposals.completing().chain(self.saves.iter().map(|save| save.step));
        let in_use: Vec<Step> = saving.chain(self.last_loaded).chain(self.candidate()).collect();
        let is_wanted = |shard: &Shard| {
            let checkpoint = cluster.catalog.get(shard.id.step).filter(|it| it.on_disks);
            let listed = checkpoint.and_then(|it| it.shard(shard.id));
            listed.is_some_and(|placed| placed.shard == *shard) || in_use.contains(&shard.id.step)
        };
        self.jobs.cancel(|_, job| matches!(job, Job::Copy(source) if !is_wanted(&source.shard)));
        // A step that the run has not passed may be saved again. A delayed removal could then
        // delete a shard that the new save has counted. If only that removal makes room for the new
        // save, the save waits until the hosts have reported it.
        let kept_from = if lacks_room { cluster.position.next() } else { cluster.position };
        let unwanted = |shard: &Shard| shard.id.step < kept_from && !is_wanted(shard);
        for (host, shards) in self.inventories.take_unwanted(cluster, unwanted) {
            if shards.iter().any(|it| it.id.step == cluster.position) {
                self.retry_at = now + Timeouts::SAVE_LATE;
            }
            actions.push(CheckpointAction::Tell(
                host,
                CheckpointCommand::StorageTask(StorageTask::Remove(shards)),
            ));
        }
    }
}

/// The leader no longer wants a change of assignment if it has not asked for this long.
const MOVE_LAPSES_AFTER: Duration = Duration::from_secs(1);

impl CheckpointManager {
    /// Whether these hosts may take these slots now. If that would leave all copies of a shard of
    /// the newest checkpoint in one rank, another copy is ordered first, and the answer is no.
    ///
    /// A paused run never waits, and no run waits for a copy that no host can take.
    pub fn may_move(&mut self, now: Now, cluster: &ClusterView, moves: &[(HostId, Slot)]) -> bool {
        let waiting = self.move_wait.take().filter(|&(_, asked)| now < asked + MOVE_LAPSES_AFTER);
        let since = waiting.map_or(now, |(since, _)| since);
        let changes_rank = |&(host, slot): &(HostId, Slot)| {
            cluster.host(host).is_some_and(|view| view.rank() != Some(slot.rank))
        };
        if cluster.paused
            || now >= since + Timeouts::MOVE_WAIT_MAX
            || !moves.iter().any(changes_rank)
        {
            return true;
        }
        let mut on_disks = cluster.catalog.in_tier(Tier::Disks).rev();
        let Some(newest) =
            on_disks.find(|it| it.is_restorable() && self.is_on_live_disks(cluster, it))
        else {
            return true;
        };
        let hosts = AfterMoves(cluster.hosts, moves.iter().copied().collect());
        let after = ClusterView { hosts: &hosts, digests: &|_| None, ..*cluster };
        let (separation, copying) = (Separation::of(cluster), self.copying());
        for &PlacedShard { shard, .. } in newest.shards.iter() {
            let holders = self.inventories.holders(cluster, &shard);
            let is_crowded = holders.iter().any(|it| hosts.1.contains_key(it))
                && separation.pair(cluster, &holders).is_some()
                && separation.pair(&after, &holders).is_none();
            if is_crowded
                && (copying.contains_key(&shard)
                    || self.copy(now, &after, separation, shard, &holders))
            {
                self.move_wait = Some((since, now));
            }
        }
        self.move_wait.is_none()
    }
}
