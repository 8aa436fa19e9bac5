//! Bounds what checkpoints cost the leader, whatever the size of the run.
//!
//! The manager's work follows the shards, and a checkpoint has few. It is done in passes, each of
//! which is short, and is followed by a rest in proportion to what it had to visit.

use std::time::Duration;

use super::ClusterView;
use crate::run_state::Tier;

/// A state of 6 TB then has shards of 730 MB. The log's entry, the manifest and the list that each
/// host gets in a restore all grow with their number.
pub const SHARDS_MAX: usize = 8192;
/// A snapshot may hold a whole chunk in memory. A third of a slice is no larger than its gradient.
const CHUNKS_ALWAYS_ALLOWED: usize = 3;
/// The most hosts that one call gives new jobs.
pub const BATCH_MAX: usize = 4096;
/// A visit to a shard or a host takes about a microsecond.
const REST_PER_VISIT: Duration = Duration::from_micros(10);
/// A scan of the disks is seldom urgent, so it rests this many times as long.
const DISK_SCAN_FACTOR: u32 = 20;

/// Into how many chunks a rank's state may be cut.
pub fn chunks_max(cluster: &ClusterView) -> usize {
    (SHARDS_MAX / cluster.spec.hosts_per_group as usize).max(CHUNKS_ALWAYS_ALLOWED)
}

/// The time from a pass over so many shards to the next. Finding the unusual hosts takes a glance at the spares.
pub fn gap(cluster: &ClusterView, shards: usize) -> Duration {
    REST_PER_VISIT * (shards + cluster.hosts.unusual().len().max(cluster.hosts.count() / 16)) as u32
}

pub fn disk_scan_gap(cluster: &ClusterView) -> Duration {
    let shards = cluster.catalog.in_tier(Tier::Disks).map(|it| it.shards.len()).sum();
    gap(cluster, shards) * DISK_SCAN_FACTOR
}

/// The time between two looks for a checkpoint to restore. A small run needs none.
pub fn choice_gap(cluster: &ClusterView) -> Duration {
    let shards = cluster.catalog.restorable().next_back().map_or(0, |it| it.shards.len());
    Duration::from_millis((shards as u64 / 100).min(250))
}
