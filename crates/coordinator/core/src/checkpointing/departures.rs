//! Moves shards off the hosts that are leaving, and says which of those hosts are still needed.
//!
//! ```text
//! leaving ──► Copy to hosts that stay ──► the catalog lists those hosts ──► the host may go
//! ```
//!
//! A shard ends up with two copies on hosts that stay. If no such host can take another copy, one
//! copy has to do. That may be on another leaving host, which then waits in its turn.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{HostId, Job, Now, Source, Step};

use super::{CheckpointManager, ClusterView, pace, spread::Separation};
use crate::run_state::{CatalogEntry, PlacedShard, Tier};

/// The most copies that are under way at once, because they share the network with training.
const COPIES_MAX: usize = 256;
/// Periodic saves wait this long at most for the shards of leaving hosts to be copied.
const SAVE_DELAY_MAX: Duration = Duration::from_secs(60);

impl CheckpointManager {
    /// Whether a periodic save should wait. It might have to use a leaving host again, and with
    /// frequent saves that host could then never go.
    pub(super) fn is_moving_shards(&self, now: Now) -> bool {
        self.departures.copying_since.is_some_and(|since| now < since + SAVE_DELAY_MAX)
    }

    /// Has the shards of leaving hosts copied to hosts that stay, and lists the new holders.
    pub(super) fn move_shards_off_leavers(&mut self, now: Now, cluster: &ClusterView) {
        if now < self.departures.next_pass_at {
            return;
        }
        self.departures.without_taker.clear();
        let since = self.departures.copying_since.take().unwrap_or(now);
        if !cluster.unusual().any(|(_, view)| view.alive && view.leaving) {
            return;
        }
        self.departures.next_pass_at = now + pace::disk_scan_gap(cluster);
        let (separation, copying) = (Separation::of(cluster), self.copying());
        let is_anyone_staying = cluster.living().any(|(_, view)| !view.leaving);
        let mut allowed = COPIES_MAX.saturating_sub(copying.len());
        for checkpoint in cluster.catalog.in_tier(Tier::Disks).rev() {
            let (mut moved, is_complete) = (Vec::new(), checkpoint.is_complete());
            for placed @ &PlacedShard { shard, .. } in checkpoint.shards.iter() {
                let holders = self.inventories.holders(cluster, &shard);
                let (leaving, staying): (Vec<_>, Vec<_>) =
                    holders.iter().partition(|&&host| cluster.is_leaving(host));
                let listed: Vec<_> =
                    staying.iter().copied().filter(|host| placed.holders.contains(host)).collect();
                if leaving.is_empty() || separation.pair(cluster, &listed).is_some() {
                    continue;
                }
                if let Some(pair) = separation.pair(cluster, &staying) {
                    moved.push((shard.id, pair));
                    continue;
                }
                if allowed == 0 || copying.contains_key(&shard) {
                    self.departures.copying_since = Some(since);
                    continue;
                }
                let mut apart_from = |hosts: &[HostId]| {
                    self.copy_targets.next(now, cluster, &self.inventories, separation, hosts)
                };
                // The quorum may keep another leaving host for longer than this one.
                let is_last = staying.is_empty() && leaving.len() == 1 && !checkpoint.is_durable();
                // It may also keep them for long, and the copies must not share a rank meanwhile.
                let is_crowded = !staying.is_empty()
                    && !cluster.stopping
                    && separation.pair(cluster, &holders).is_none();
                let taker = is_anyone_staying
                    .then(|| apart_from(&staying))
                    .flatten()
                    .filter(|&host| !cluster.is_leaving(host))
                    .or_else(|| (is_last || is_crowded).then(|| apart_from(&holders)).flatten());
                if let Some(host) = taker {
                    allowed -= 1;
                    self.departures.copying_since = Some(since);
                    let source = Source { shard, holders: cluster.peers(&holders) };
                    self.jobs.assign(now, cluster, host, Job::Copy(source));
                } else {
                    self.departures.without_taker.insert(shard);
                    let best: Vec<_> = staying.iter().chain(&leaving).take(2).copied().collect();
                    // Only two copies that are apart may make a lone checkpoint complete.
                    let may_list = is_complete || separation.pair(cluster, &best).is_some();
                    let is_new = !best.iter().all(|host| placed.holders.contains(host));
                    if may_list && is_new && best.len() == 2 {
                        moved.push((shard.id, best));
                    }
                }
            }
            if !moved.is_empty() && !self.proposals.is_moving() {
                self.proposals.add(CatalogEntry::Moved { step: checkpoint.step, holders: moved });
            }
        }
    }

    /// The step of the checkpoint that is being loaded, if `host` may have a shard of it that no
    /// staying host has. The run has no other state, so even a host that must go waits for this.
    pub fn load_that_needs(&self, cluster: &ClusterView, host: HostId) -> Option<Step> {
        let checkpoint = cluster.catalog.get(cluster.loading?)?;
        let is_needed = |placed: &PlacedShard| {
            let sources = self.inventories.sources(cluster, &placed.shard);
            sources.iter().all(|&it| cluster.is_leaving(it))
                && (sources.contains(&host) || self.expected_back(cluster, placed).contains(&host))
        };
        // Downloaded shards are not moved to other hosts, so a held run would never let them go.
        let may_wait = checkpoint.on_disks || self.is_reading_back(cluster);
        (may_wait && checkpoint.shards.iter().any(is_needed)).then_some(checkpoint.step)
    }

    /// Those of `leavers` whose disks a checkpoint still needs, each with the step of one such
    /// checkpoint. All the others may go at once.
    pub fn needed_disks(
        &self,
        cluster: &ClusterView,
        leavers: &BTreeSet<HostId>,
    ) -> Vec<(HostId, Step)> {
        let (separation, mut going, mut needed) =
            (Separation::of(cluster), leavers.clone(), Vec::new());
        let listed = cluster.catalog.in_tier(Tier::Disks).flat_map(|checkpoint| {
            checkpoint.shards.iter().map(|placed| (placed, checkpoint.is_durable()))
        });
        let completing = self.proposals.completing_shards().map(|placed| (placed, false));
        for (placed, is_durable) in listed.chain(completing) {
            let holders = self.inventories.holders(cluster, &placed.shard);
            // A host that is out of reach is taken to have what the catalog lists.
            let silent = self.inventories.silent(cluster, placed);
            let hosts: Vec<_> = holders.iter().copied().chain(silent).collect();
            let listed = || holders.iter().copied().filter(|host| placed.holders.contains(host));
            for host in hosts {
                if !going.contains(&host) {
                    continue;
                }
                let staying: Vec<_> = listed().filter(|&it| !cluster.is_leaving(it)).collect();
                let can_improve = cluster.is_alive(host)
                    && separation.pair(cluster, &staying).is_none()
                    && !self.departures.without_taker.contains(&placed.shard);
                let is_last = !is_durable && listed().all(|it| going.contains(&it));
                if can_improve || is_last {
                    going.remove(&host);
                    needed.push((host, placed.shard.id.step));
                }
            }
        }
        needed
    }
}
