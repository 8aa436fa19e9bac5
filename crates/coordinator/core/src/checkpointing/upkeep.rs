//! Looking after the disks' tier: making lost copies again, and clearing what is not needed.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{CheckpointCommand, HostId, Job, Now, Shard, Source, Step, StorageTask};

use super::{
    CheckpointManager, ClusterView, Order,
    retention::{self, Candidate, KEPT_PER_TIER},
    spread::Distance,
};
use crate::run_state::{CatalogEntry, Checkpoint, Placed, Tier};

/// A holder that is away for less than this is expected back, with its disk.
pub(super) const BRIEF_ABSENCE: Duration = Duration::from_secs(2);
/// Repairs share the network with training, so a large loss is mended a little at a time.
const REPAIRS_MAX: usize = 256;
/// A survey walks every shard of every checkpoint. These keep it to a small part of the leader's
/// time when things change, and to next to nothing when they do not.
const SURVEY_GAP_PER_HOST: Duration = Duration::from_micros(400);
const IDLE_SURVEY_GAP_PER_HOST: Duration = Duration::from_millis(4);

impl CheckpointManager {
    /// The shards of which a copy is being made, each with the host that makes it.
    pub(super) fn copying(&self) -> BTreeMap<Shard, HostId> {
        let copies = self.jobs.iter().filter_map(|(host, job)| match job {
            Job::Copy(source) => Some((source.shard, host)),
            _ => None,
        });
        copies.collect()
    }

    /// Orders one more copy. Returns false if no host is fit for it.
    pub(super) fn copy(
        &mut self,
        now: Now,
        cluster_view: &ClusterView,
        distance: Distance,
        shard: Shard,
        holders: &[HostId],
    ) -> bool {
        let Some(host) = self.rota.next(now, cluster_view, &self.stock, distance, holders) else {
            return false;
        };
        self.jobs.assign(
            now,
            host,
            Job::Copy(Source { shard, holders: cluster_view.peers(holders) }),
        );
        true
    }

    pub(super) fn is_on_live_disks(
        &self,
        cluster_view: &ClusterView,
        checkpoint: &Checkpoint,
    ) -> bool {
        checkpoint.shards.iter().all(|placed| self.stock.is_held(cluster_view, &placed.shard))
    }

    /// The recorded holders that are silent, but probably not for long.
    pub(super) fn expected_back(&self, cluster_view: &ClusterView, placed: &Placed) -> Vec<HostId> {
        let is_expected = |&host: &HostId| {
            cluster_view
                .host(host)
                .is_some_and(|view| view.alive || view.absent_for < BRIEF_ABSENCE)
        };
        self.stock.silent(cluster_view, placed).filter(is_expected).collect()
    }

    /// Goes through the checkpoints on disks, newest first.
    pub(super) fn survey(&mut self, now: Now, cluster_view: &ClusterView, orders: &mut Vec<Order>) {
        // Repairs would take the network from a restore.
        if self.is_reading_back(cluster_view) || !self.is_survey_due(now, cluster_view) {
            return;
        }
        self.out_of_reach.clear();
        self.short_of_copies = 0;
        let mut tier: Vec<Candidate> = Vec::new();
        for checkpoint in cluster_view.catalog.in_tier(Tier::Disks).rev() {
            let step = checkpoint.step;
            let missing = checkpoint.shards.iter();
            let missing: Vec<_> =
                missing.filter(|p| !self.stock.is_held(cluster_view, &p.shard)).collect();
            let is_readable = missing.is_empty();
            if is_readable && tier.iter().filter(|newer| newer.is_readable).count() < KEPT_PER_TIER
            {
                self.repair(now, cluster_view, checkpoint);
            }
            if !checkpoint.in_store
                && missing.iter().any(|p| self.expected_back(cluster_view, p).is_empty())
            {
                self.out_of_reach.insert(step);
            }
            if is_readable && step <= cluster_view.position {
                self.last_loaded = self.last_loaded.filter(|&loaded| loaded >= step);
            }
            let is_in_use = self.upload.as_ref().is_some_and(|upload| upload.step == step);
            tier.push(Candidate { step, is_readable, is_in_use });
        }
        // Until its first step, a restore may still fall back to any older checkpoint.
        if self.is_restoring(cluster_view) {
            return;
        }
        for step in retention::expired(&tier) {
            self.proposals.add(CatalogEntry::Retire { step, tier: Tier::Disks });
        }
        self.clear_disks(cluster_view, orders);
    }

    fn is_survey_due(&mut self, now: Now, cluster_view: &ClusterView) -> bool {
        let (at, was) = self.last_survey.unzip();
        let has_passed =
            |gap: Duration| at.is_none_or(|at| now >= at + gap * cluster_view.hosts.len() as u32);
        if !has_passed(SURVEY_GAP_PER_HOST) {
            return false;
        }
        let hosts = cluster_view.hosts.iter().map(|view| match view.rank() {
            _ if !view.alive => u64::from(view.absent_for < BRIEF_ABSENCE),
            None => 2,
            Some(rank) => 3 + u64::from(rank.0),
        });
        let checkpoints = cluster_view
            .catalog
            .iter()
            .flat_map(|c| [c.step.0, c.on_disks.into(), c.in_store.into()]);
        let mix = |hash: u64, value: u64| {
            (hash.rotate_left(5) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        let fingerprint = hosts.chain(checkpoints).fold(self.stock.version, mix);
        let is_due = was != Some(fingerprint) || has_passed(IDLE_SURVEY_GAP_PER_HOST);
        if is_due {
            self.last_survey = Some((now, fingerprint));
        }
        is_due
    }

    fn repair(&mut self, now: Now, cluster_view: &ClusterView, checkpoint: &Checkpoint) {
        let distance = Distance::of(cluster_view);
        let copying = self.copying();
        let mut allowed = REPAIRS_MAX.saturating_sub(copying.len());
        let mut moved = Vec::new();
        for placed in checkpoint.shards.iter() {
            let holders = self.stock.holders(cluster_view, &placed.shard);
            let hoped = [holders.clone(), self.expected_back(cluster_view, placed)].concat();
            let recorded: Vec<_> =
                placed.holders.iter().copied().filter(|host| hoped.contains(host)).collect();
            if distance.pair(cluster_view, &recorded).is_some() {
                continue;
            }
            if let Some(pair) = distance.pair(cluster_view, &holders) {
                moved.push((placed.shard.id, pair));
                continue;
            }
            self.short_of_copies += 1;
            if allowed > 0 && !copying.contains_key(&placed.shard) {
                allowed -= 1;
                self.copy(now, cluster_view, distance, placed.shard, &holders);
            }
        }
        if !moved.is_empty() && !self.proposals.is_moving() {
            self.proposals.add(CatalogEntry::Moved { step: checkpoint.step, holders: moved });
        }
    }

    /// Protects the shards of steps after `known_until`, the log's last step before the commit that
    /// has just been made. They are from a log that has lost its end, and the run is about to reach
    /// their steps, where it would replace them or take them for torn saves.
    pub(super) fn set_aside_unknown(
        &mut self,
        now: Now,
        cluster_view: &ClusterView,
        known_until: Step,
        orders: &mut Vec<Order>,
    ) {
        if self.stock.newest_step() <= Some(known_until) {
            return;
        }
        for (host, ids) in
            self.stock.take_unwanted(cluster_view, |shard| shard.id.step > known_until)
        {
            orders.push(Order::Tell(
                host,
                CheckpointCommand::StorageTask(StorageTask::SetAside(ids)),
            ));
            let what = "hosts have shards of steps that this log does not know; they are kept in \
                        each host's shards/RUN/set-aside until an operator removes them";
            self.report(now, what.into());
        }
    }

    /// Removes retired checkpoints and torn saves.
    fn clear_disks(&mut self, cluster_view: &ClusterView, orders: &mut Vec<Order>) {
        let listed = cluster_view.catalog.in_tier(Tier::Disks).map(|checkpoint| checkpoint.step);
        let mut wanted: Vec<Step> = listed.chain(self.last_loaded).collect();
        wanted.extend(self.proposals.completing().chain(self.saves.iter().map(|save| save.step)));
        self.jobs.cancel(
            |_, job| matches!(job, Job::Copy(source) if !wanted.contains(&source.shard.id.step)),
        );
        // A step that the run has not passed may be saved again, and a removal still on its way
        // could then take a shard that was just counted.
        let unwanted = |shard: &Shard| {
            shard.id.step < cluster_view.position && !wanted.contains(&shard.id.step)
        };
        for (host, ids) in self.stock.take_unwanted(cluster_view, unwanted) {
            orders
                .push(Order::Tell(host, CheckpointCommand::StorageTask(StorageTask::Remove(ids))));
        }
    }
}
