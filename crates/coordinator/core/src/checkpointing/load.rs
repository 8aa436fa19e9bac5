//! Tells each host where the shards of its rank are, while a checkpoint is being chosen or loaded.

use std::collections::{BTreeSet, btree_map::Entry};

use spareline_protocol::{HostId, Job, Now, Rank, RestoreId};

use super::{
    CheckpointAction, CheckpointManager, ClusterView,
    load_plan::{Holders, LaneSources},
};
use crate::run_state::{Checkpoint, PlacedShard};

impl CheckpointManager {
    pub(super) fn advance_load(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        actions: &mut Vec<CheckpointAction>,
    ) {
        let Some(checkpoint) = cluster.loading.and_then(|step| cluster.catalog.get(step)) else {
            return;
        };
        // If the leader is already considering an older checkpoint, downloads of this one would
        // cancel the downloads of that one.
        let expected = self.choice.as_ref().and_then(|choice| choice.expected);
        if checkpoint.in_store && expected.is_none_or(|step| step == checkpoint.step) {
            self.download(now, cluster, &self.missing_for_restore(cluster, checkpoint));
        }
        self.load_plan.set_target(cluster.restore, checkpoint.step);
        for (rank, shards) in by_rank(checkpoint) {
            let holders =
                find(cluster, shards, |placed| self.inventories.sources(cluster, &placed.shard));
            let lane = self.load_plan.lanes.entry(rank).or_default();
            if lane.holders != holders {
                *lane = LaneSources { holders, told: BTreeSet::new() };
            }
        }
        self.load_plan.send(cluster.restore, cluster, actions);
    }

    /// Lets hosts start fetching the checkpoint that is likely to be chosen, while its holders
    /// verify it.
    pub(super) fn prefetch(&mut self, cluster: &ClusterView, actions: &mut Vec<CheckpointAction>) {
        let expected = self.choice.as_ref().filter(|_| cluster.loading.is_none());
        let Some(checkpoint) = expected.and_then(|choice| cluster.catalog.get(choice.expected?))
        else {
            return;
        };
        let restore = RestoreId(cluster.restore.0 + 1);
        self.load_plan.set_target(restore, checkpoint.step);
        let likely = |placed: &PlacedShard| {
            let checking =
                self.inventories.silent(cluster, placed).filter(|&host| cluster.is_alive(host));
            self.inventories.sources(cluster, &placed.shard).into_iter().chain(checking).collect()
        };
        // While hosts return from a blackout, the holders keep changing. So each lane is told only
        // once, as soon as each of its shards has a holder. The restore itself corrects the list.
        for (rank, shards) in by_rank(checkpoint) {
            if let Entry::Vacant(lane) = self.load_plan.lanes.entry(rank) {
                let holders = find(cluster, shards, likely);
                if holders.iter().all(|(_, hosts)| !hosts.is_empty()) {
                    lane.insert(LaneSources { holders, told: BTreeSet::new() });
                }
            }
        }
        self.load_plan.send(restore, cluster, actions);
    }

    /// Has one host download each missing shard from the store. That host then serves it like any
    /// other holder.
    pub(super) fn download(&mut self, now: Now, cluster: &ClusterView, missing: &[&PlacedShard]) {
        let moving: BTreeSet<_> = self.jobs.transfers().map(|(shard, _)| *shard).collect();
        let waiting = missing.iter().filter(|placed| {
            !moving.contains(&placed.shard)
                && !self.damaged_in_store.contains(&placed.shard.id)
                && self.expected_back(cluster, placed).is_empty()
        });
        let waiting: Vec<_> = waiting.map(|placed| placed.shard).collect();
        let Some(step) = waiting.first().map(|shard| shard.id.step) else { return };
        if !self.store.may_try(now) {
            return;
        }
        // The run is paused until these downloads finish, so they get the store's whole bandwidth.
        self.jobs.cancel(|_, job| match job {
            Job::Download { shard, .. } => shard.id.step != step,
            _ => matches!(job, Job::Upload { .. }),
        });
        let (count, bytes_per_s) = self.jobs.allowance(cluster, &waiting);
        for shard in waiting.into_iter().take(count) {
            // A host with a full disk is eligible too, because it can serve the shard from memory.
            let able = cluster.living().filter(|&(host, _)| self.inventories.has_reported(host));
            // A host of the shard's own rank is preferred, because it needs the bytes anyway.
            let best = able.min_by_key(|&(host, view)| {
                let elsewhere = view.slot.is_none_or(|slot| slot.rank != shard.id.rank);
                let load = self.jobs.count_on(host) + self.inventories.count_in_memory(host);
                let is_slow = self.inventories.is_quarantined(now, cluster, host)
                    && self.inventories.can_write(host);
                (self.store.has_failed_lately(now, host), is_slow, elsewhere, load)
            });
            if let Some((host, _)) = best {
                self.jobs.assign(now, cluster, host, Job::Download { shard, bytes_per_s });
            }
        }
    }
}

fn by_rank(checkpoint: &Checkpoint) -> impl Iterator<Item = (Rank, &[PlacedShard])> {
    let lanes = checkpoint.shards.chunk_by(|a, b| a.shard.id.rank == b.shard.id.rank);
    lanes.map(|shards| (shards[0].shard.id.rank, shards))
}

fn find(
    cluster: &ClusterView,
    shards: &[PlacedShard],
    hosts_of: impl Fn(&PlacedShard) -> Vec<HostId>,
) -> Holders {
    let holders_of = |placed: &PlacedShard| {
        let hosts = hosts_of(placed);
        (placed.shard, hosts.iter().copied().zip(cluster.peers(&hosts)).collect())
    };
    shards.iter().map(holders_of).collect()
}
