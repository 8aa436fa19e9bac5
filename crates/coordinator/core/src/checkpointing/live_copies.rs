//! Which checkpoints would survive the loss of one more machine, domain or rank.

use spareline_protocol::Step;

use super::{CheckpointManager, ClusterView, spread::Separation};
use crate::run_state::Checkpoint;

impl CheckpointManager {
    /// Whether live hosts have two copies of each shard, as far apart as the cluster allows.
    pub(super) fn is_spread(&self, cluster: &ClusterView, checkpoint: &Checkpoint) -> bool {
        let separation = Separation::of(cluster);
        let mut holders =
            checkpoint.shards.iter().map(|it| self.inventories.holders(cluster, &it.shard));
        checkpoint.on_disks && holders.all(|it| separation.pair(cluster, &it).is_some())
    }

    /// The checkpoints after the newest one that is in the store, or spread over live disks.
    pub fn fragile(&self, cluster: &ClusterView) -> Vec<Step> {
        let is_fragile = |it: &&Checkpoint| !it.is_durable() && !self.is_spread(cluster, it);
        cluster.catalog.restorable().rev().take_while(is_fragile).map(|it| it.step).collect()
    }
}
