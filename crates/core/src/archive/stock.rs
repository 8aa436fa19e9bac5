//! Which host has which shard, by the keepers' own word.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{HostId, Inventory, Now, Shard, ShardId};

use super::Scene;
use crate::ledger::Placed;

/// How long a host that failed or lagged is passed over while others can do the work.
const BENCHED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Stock {
    /// Only hosts that have reported in their present session.
    disks: BTreeMap<HostId, Disk>,
    holders: BTreeMap<Shard, Vec<HostId>>,
    troubles: BTreeMap<HostId, String>,
    benched_until: BTreeMap<HostId, Now>,
    /// Rises with each inventory, and with each that is forgotten.
    pub version: u64,
}

struct Disk {
    shards: BTreeSet<Shard>,
    damaged_count: u64,
}

impl Stock {
    /// Returns whether the host has found more damage since its last inventory.
    pub fn update(&mut self, host: HostId, inventory: &Inventory) -> bool {
        let damaged_before = self.disks.get(&host).map_or(0, |disk| disk.damaged_count);
        self.forget(host);
        let shards: BTreeSet<_> = inventory.shards.iter().copied().collect();
        for shard in &shards {
            let holders = self.holders.entry(*shard).or_default();
            holders.insert(holders.partition_point(|&other| other < host), host);
        }
        self.disks.insert(host, Disk { shards, damaged_count: inventory.damaged_count });
        if let Some(trouble) = &inventory.disk_trouble {
            self.troubles.insert(host, trouble.clone());
        }
        inventory.damaged_count > damaged_before
    }

    pub fn forget(&mut self, host: HostId) {
        self.version += 1;
        self.troubles.remove(&host);
        for shard in self.disks.remove(&host).into_iter().flat_map(|disk| disk.shards) {
            self.unlist(host, &shard);
        }
    }

    /// Strikes out every shard that `unwanted` names, and returns them by host.
    pub fn take_unwanted(
        &mut self,
        scene: &Scene,
        unwanted: impl Fn(&Shard) -> bool,
    ) -> BTreeMap<HostId, Vec<ShardId>> {
        let mut taken = BTreeMap::<_, Vec<_>>::new();
        let shards: Vec<_> = self.holders.keys().copied().filter(unwanted).collect();
        for shard in shards {
            for host in self.holders(scene, &shard) {
                self.unlist(host, &shard);
                self.disks.entry(host).and_modify(|disk| _ = disk.shards.remove(&shard));
                taken.entry(host).or_default().push(shard.id);
            }
        }
        taken
    }

    fn unlist(&mut self, host: HostId, shard: &Shard) {
        if let Some(holders) = self.holders.get_mut(shard) {
            holders.retain(|&other| other != host);
            if holders.is_empty() {
                self.holders.remove(shard);
            }
        }
    }

    pub fn has_reported(&self, host: HostId) -> bool {
        self.disks.contains_key(&host)
    }

    pub fn find(&self, host: HostId, id: ShardId) -> Option<Shard> {
        self.disks.get(&host)?.shards.iter().find(|shard| shard.id == id).copied()
    }

    /// The live hosts that report this very file, in ascending order.
    pub fn holders(&self, scene: &Scene, shard: &Shard) -> Vec<HostId> {
        let listed = self.holders.get(shard).into_iter().flatten().copied();
        listed.filter(|&host| scene.is_alive(host)).collect()
    }

    pub fn is_held(&self, scene: &Scene, shard: &Shard) -> bool {
        self.holders.get(shard).is_some_and(|hosts| hosts.iter().any(|&host| scene.is_alive(host)))
    }

    /// The recorded holders that have not been able to say whether they still have the shard.
    pub fn silent<'a>(
        &'a self,
        scene: &'a Scene,
        placed: &'a Placed,
    ) -> impl Iterator<Item = HostId> + 'a {
        let recorded = placed.holders.iter().copied();
        recorded.filter(|&host| !(scene.is_alive(host) && self.has_reported(host)))
    }

    pub fn troubles(&self) -> &BTreeMap<HostId, String> {
        &self.troubles
    }

    pub fn can_write(&self, host: HostId) -> bool {
        !self.troubles.contains_key(&host)
    }

    pub fn bench(&mut self, now: Now, host: HostId) {
        self.benched_until.insert(host, now + BENCHED_FOR);
    }

    pub fn is_benched(&self, now: Now, host: HostId) -> bool {
        self.benched_until.get(&host).is_some_and(|&until| now < until)
    }
}
