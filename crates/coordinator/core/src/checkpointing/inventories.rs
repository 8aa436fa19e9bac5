//! Which host has which shard, as the shard stores have reported it.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{HostId, Inventory, Now, Shard, ShardId, Step, Timeouts};

use super::ClusterView;
use crate::run_state::PlacedShard;

#[derive(Default)]
pub struct Inventories {
    /// By host, whether it has sent an inventory in its current session.
    has_reported: Vec<bool>,
    /// The hosts whose disks may have more than their inventories list.
    unsure: BTreeSet<HostId>,
    /// Those of the inventories that list any shard.
    disks: BTreeMap<HostId, HostDisk>,
    holders: BTreeMap<Shard, Vec<HostId>>,
    /// Shards that are only in a host's memory. Other hosts can fetch them, but they do not count as
    /// copies.
    in_memory: BTreeMap<Shard, Vec<HostId>>,
    troubles: BTreeMap<HostId, String>,
    /// When each host last failed or was slow.
    failed_at: BTreeMap<HostId, Now>,
    /// When each host's disk was last found to finish no write, or to refuse one. A slow link says nothing of that.
    hung_at: BTreeMap<HostId, Now>,
    /// Increases whenever an inventory is added or forgotten.
    pub version: u64,
}

struct HostDisk {
    shards: BTreeSet<Shard>,
    in_memory: Vec<Shard>,
    saved: Vec<Shard>,
    damaged: Vec<Shard>,
}

impl Inventories {
    /// Returns whether the host has found more damage since its last inventory.
    pub fn update(&mut self, host: HostId, inventory: &Inventory) -> bool {
        let known = self.disks.get(&host).map_or(&[][..], |disk| &disk.damaged);
        let has_new_damage = inventory.damaged.iter().any(|shard| !known.contains(shard));
        self.forget(host);
        let shards: BTreeSet<_> = inventory.shards.iter().copied().collect();
        for shard in &shards {
            let holders = self.holders.entry(*shard).or_default();
            holders.insert(holders.partition_point(|&other| other < host), host);
        }
        let in_memory = inventory.in_memory.clone();
        in_memory.iter().for_each(|shard| self.in_memory.entry(*shard).or_default().push(host));
        let (saved, damaged) = (inventory.saved.clone(), inventory.damaged.clone());
        if shards.len() + in_memory.len() + saved.len() + damaged.len() > 0 {
            self.disks.insert(host, HostDisk { shards, in_memory, saved, damaged });
        }
        self.has_reported.resize(self.has_reported.len().max(host.index() + 1), false);
        self.has_reported[host.index()] = true;
        self.unsure.extend(inventory.may_have_more.then_some(host));
        if let Some(trouble) = &inventory.disk_trouble {
            self.troubles.insert(host, trouble.clone());
        }
        has_new_damage
    }

    pub fn forget(&mut self, host: HostId) {
        self.version += 1;
        self.troubles.remove(&host);
        self.unsure.remove(&host);
        self.has_reported.get_mut(host.index()).into_iter().for_each(|it| *it = false);
        let Some(disk) = self.disks.remove(&host) else { return };
        disk.shards.iter().for_each(|shard| unlist(&mut self.holders, host, shard));
        disk.in_memory.iter().for_each(|shard| unlist(&mut self.in_memory, host, shard));
    }

    /// Forgets the shards that are only in memory, and returns the hosts that have any.
    pub fn take_in_memory(&mut self) -> BTreeSet<HostId> {
        std::mem::take(&mut self.in_memory).into_values().flatten().collect()
    }

    pub fn count_in_memory(&self, host: HostId) -> usize {
        self.disks.get(&host).map_or(0, |disk| disk.in_memory.len())
    }

    pub fn newest_step(&self) -> Option<Step> {
        self.holders.keys().next_back().map(|shard| shard.id.step)
    }

    /// Forgets the live hosts' files of every `unwanted` shard, sound or damaged, and returns them by
    /// host.
    pub fn take_unwanted(
        &mut self,
        cluster: &ClusterView,
        unwanted: impl Fn(&Shard) -> bool,
    ) -> BTreeMap<HostId, Vec<Shard>> {
        let mut taken = BTreeMap::new();
        for (&host, disk) in self.disks.iter_mut().filter(|(host, _)| cluster.is_alive(**host)) {
            let mut files: Vec<_> = disk.shards.extract_if(.., &unwanted).collect();
            files.iter().for_each(|shard| unlist(&mut self.holders, host, shard));
            files.extend(disk.damaged.extract_if(.., |shard| unwanted(shard)));
            if !files.is_empty() {
                disk.saved.retain(|shard| !unwanted(shard));
                taken.insert(host, files);
            }
        }
        taken
    }

    pub fn has_reported(&self, host: HostId) -> bool {
        self.has_reported.get(host.index()) == Some(&true)
    }

    /// Whether the host is known to have no intact shard besides those that it has reported.
    pub fn has_reported_all(&self, host: HostId) -> bool {
        self.has_reported(host) && !self.unsure.contains(&host)
    }

    /// The file that the host last made of its own state under this ID.
    pub fn saved(&self, host: HostId, id: ShardId) -> Option<Shard> {
        self.disks.get(&host)?.saved.iter().find(|shard| shard.id == id).copied()
    }

    /// The live hosts that have exactly this file on disk, in ascending order.
    pub fn holders(&self, cluster: &ClusterView, shard: &Shard) -> Vec<HostId> {
        let listed = self.holders.get(shard).into_iter().flatten().copied();
        listed.filter(|&host| cluster.is_alive(host)).collect()
    }

    /// The live hosts that a restore can get this shard from.
    pub fn sources(&self, cluster: &ClusterView, shard: &Shard) -> Vec<HostId> {
        let listed = self.holders.get(shard).into_iter().chain(self.in_memory.get(shard));
        listed.flatten().copied().filter(|&host| cluster.is_alive(host)).collect()
    }

    /// The live hosts that a save can copy or upload this shard from: its holders, or else the host
    /// that has saved it to memory.
    pub fn senders(&self, cluster: &ClusterView, shard: &Shard) -> Vec<HostId> {
        let holders = self.holders(cluster, shard);
        if holders.is_empty() { self.savers_to_memory(cluster, shard).collect() } else { holders }
    }

    fn savers_to_memory(
        &self,
        cluster: &ClusterView,
        shard: &Shard,
    ) -> impl Iterator<Item = HostId> {
        let listed = self.in_memory.get(shard).into_iter().flatten().copied();
        listed.filter(|&host| cluster.is_alive(host) && self.saved(host, shard.id) == Some(*shard))
    }

    /// Whether the shard has any [sender](Self::senders).
    pub fn is_held(&self, cluster: &ClusterView, shard: &Shard) -> bool {
        self.holders
            .get(shard)
            .is_some_and(|hosts| hosts.iter().any(|&host| cluster.is_alive(host)))
            || self.savers_to_memory(cluster, shard).next().is_some()
    }

    /// The hosts that have this shard according to the catalog or their last inventory, but are absent
    /// or have not sent an inventory in their present session.
    pub fn silent<'a>(
        &'a self,
        cluster: &'a ClusterView,
        placed: &'a PlacedShard,
    ) -> impl Iterator<Item = HostId> + 'a {
        let reported = self.holders.get(&placed.shard).into_iter().flatten();
        let unrecorded = reported.filter(|host| !placed.holders.contains(host));
        let known = placed.holders.iter().chain(unrecorded).copied();
        known.filter(|&host| !(cluster.is_alive(host) && self.has_reported(host)))
    }

    pub fn troubles(&self) -> &BTreeMap<HostId, String> {
        &self.troubles
    }

    pub fn can_write(&self, host: HostId) -> bool {
        !self.troubles.contains_key(&host)
    }

    pub fn quarantine(&mut self, now: Now, host: HostId) {
        self.failed_at.insert(host, now);
    }

    pub fn note_hang(&mut self, now: Now, host: HostId) {
        self.hung_at.insert(host, now);
        self.quarantine(now, host);
    }

    pub fn seems_hung(&self, now: Now, host: HostId) -> bool {
        self.hung_at.get(&host).is_some_and(|&at| now < at + Timeouts::DISK_QUARANTINE)
    }

    /// Whether a write to the host's disk would probably fail or hang.
    pub fn lacks_disk(&self, now: Now, host: HostId) -> bool {
        !self.can_write(host) || self.seems_hung(now, host)
    }

    pub fn is_quarantined(&self, now: Now, host: HostId) -> bool {
        self.failed_at.get(&host).is_some_and(|&at| now < at + Timeouts::DISK_QUARANTINE)
    }
}

fn unlist(lists: &mut BTreeMap<Shard, Vec<HostId>>, host: HostId, shard: &Shard) {
    if let Some(hosts) = lists.get_mut(shard) {
        hosts.retain(|&other| other != host);
        if hosts.is_empty() {
            lists.remove(shard);
        }
    }
}
