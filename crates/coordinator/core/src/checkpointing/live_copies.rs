//! Which checkpoints would survive the loss of one more machine, domain or rank.
//!
//! The log only knows that a checkpoint had two copies once. The status, `save` and `stop` go by this.

use spareline_protocol::{HostId, Step};

use super::{CheckpointManager, ClusterView, HostView, spread::Separation};
use crate::run_state::{CatalogEntry, Checkpoint};

impl CheckpointManager {
    /// Whether live hosts have two copies of each shard, as far apart as the cluster allows. A host that
    /// the end of a job has sent away counts with what it had then.
    pub(super) fn is_spread(&self, cluster: &ClusterView, checkpoint: &Checkpoint) -> bool {
        let separation = Separation::of(cluster);
        let was_spread_at_end = checkpoint.step <= cluster.ended_at
            && !cluster.catalog.fragile_at_end().contains(&checkpoint.step);
        // A job's signals do not all come at once, so its first hosts leave as if they were drained.
        let is_job_going =
            cluster.living().all(|(_, it)| it.signalled_at.is_some() || it.slot.is_none());
        // A new leader has heard of no signal. But since the last end, only that or a drain dismisses.
        let was_signalled = |it: HostView| {
            it.signalled_at.is_some() || checkpoint.step > cluster.ended_at && !it.leaving
        };
        let is_at_rest = |host: &&HostId| {
            let dismissed = cluster.host(**host).filter(|it| it.dismissed);
            dismissed.is_some_and(|it| was_spread_at_end || is_job_going && was_signalled(it))
        };
        checkpoint.on_disks
            && checkpoint.shards.iter().all(|placed| {
                let mut holders = self.inventories.holders(cluster, &placed.shard);
                holders.extend(placed.holders.iter().filter(is_at_rest));
                separation.pair(cluster, &holders).is_some()
            })
    }

    /// The checkpoints after the newest one that is in the store, or spread over live disks.
    pub fn fragile(&self, cluster: &ClusterView) -> Vec<Step> {
        let is_fragile = |it: &&Checkpoint| !it.is_durable() && !self.is_spread(cluster, it);
        cluster.catalog.restorable().rev().take_while(is_fragile).map(|it| it.step).collect()
    }

    /// Call this before a stop ends the run, after which no host can be asked. Returns whether the log
    /// knows which checkpoints are fragile.
    pub fn log_fragile(&mut self, cluster: &ClusterView) -> bool {
        self.proposals.settle(cluster);
        let fragile = self.fragile(cluster);
        if fragile != cluster.catalog.fragile_at_end() && !self.proposals.is_noting_fragile() {
            self.proposals.add(CatalogEntry::FragileAtEnd(fragile));
        }
        !self.proposals.is_noting_fragile()
    }
}
