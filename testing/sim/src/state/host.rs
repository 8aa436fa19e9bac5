//! A host's machine and its disk.

use std::collections::BTreeMap;

use spareline_coordinator_core::checkpointing::ModelShardStore;
use spareline_host_core::Host;
use spareline_protocol::{HostJob, LogId, PlacementHint, RunId, Shard, SumFile};

use crate::{
    shape::Shape,
    state::{
        connection::{ConnectionId, Purpose},
        fault::Disk,
        link::Link,
        sum_disk::SumDisk,
        trainer::Trainer,
    },
    time::Time,
};

#[derive(Clone, Default)]
pub struct HostDisk {
    pub shard_store: ModelShardStore,
    pub sums: SumDisk,
    pub remembered: Option<(RunId, LogId)>,
    /// The value that `remembered` falls back to if the machine loses power.
    pub synced: Option<(RunId, LogId)>,
}

impl HostDisk {
    /// Whether the disk has the shard's file, which may have damage that nobody has found yet.
    pub fn lists(&self, shard: &Shard) -> bool {
        self.shard_store.shards.contains(shard)
    }

    pub fn shards(&self) -> Vec<Shard> {
        self.shard_store.shards.iter().copied().collect()
    }

    /// The latest log entry that the host remembers.
    pub fn log_id(&self) -> Option<LogId> {
        self.remembered.map(|(_, log_id)| log_id)
    }
}

#[derive(Default)]
pub struct HostNode {
    pub name: String,
    pub domain: u32,
    /// The number of its machine within the domain.
    pub chassis: u32,
    pub placement_hint: PlacementHint,
    /// What its next process says of its job.
    pub job: HostJob,
    pub disk: HostDisk,
    pub backup: HostDisk,
    /// The shards and the sums that the disk had lacked until a backup took its place, and when that was.
    pub regained_shards: BTreeMap<Shard, Time>,
    pub regained_sums: BTreeMap<SumFile, Time>,
    /// It was drained. The next process of its name runs on another machine, with an empty disk.
    pub is_handed_back: bool,
    /// When it last found a damaged shard.
    pub found_damage_at: Option<Time>,

    pub machine: Option<Host>,
    /// The process was started with the folder of another run.
    pub is_stray: bool,
    pub trainer: Trainer,
    pub link: Link,
    /// Its outgoing connections. `None` marks a lost peer, which is dialled again on demand.
    pub dialled: BTreeMap<Purpose, Option<ConnectionId>>,
    pub has_shard_store: bool,
    /// When the thread of the stored sums will have done its tasks, and how many those are.
    pub sum_disk_busy_until: Time,
    /// How many times as long as usual the disk takes for its sums, if it is slow.
    pub sum_disk_slowdown: Option<u32>,
    /// The phase in which this machine is slow, and by how much in each step.
    pub delay: Option<(spareline_protocol::StepPhase, DelayByStep)>,
    pub sum_tasks_queued: u32,
    /// The sums that it has handed to that thread in whole, and when. Oldest first.
    pub unsynced_sums: Vec<(SumFile, Time)>,
    /// The sums that a backup has brought back since its last process, of which nobody can know.
    pub unreported_sums: Vec<SumFile>,
    /// The files of the latest round for which the host has begun a stripe of its own.
    pub own_sums: Vec<SumFile>,
}

impl HostNode {
    pub fn all(shape: &Shape) -> Vec<Self> {
        let size = shape.spec.hosts_per_domain;
        let mut slots = shape.spec.slots();
        let places = (0..shape.domains())
            .flat_map(|domain| (0..size + shape.spares_per_domain).map(move |nth| (domain, nth)));
        let host = |(domain, nth)| {
            let slot = if nth < size { slots.next() } else { None };
            let placement_hint = if shape.has_placement_hints {
                slot.map_or(PlacementHint::Spare, PlacementHint::Slot)
            } else {
                PlacementHint::Any
            };
            let chassis = nth / shape.machine_size;
            Self {
                name: format!("d{domain}h{nth}"),
                domain,
                chassis,
                placement_hint,
                ..Self::default()
            }
        };
        places.map(host).collect()
    }

    pub fn shut_down(&mut self, loses_power: bool) {
        (self.machine, self.trainer, self.has_shard_store) = (None, Trainer::default(), false);
        self.dialled.clear();
        self.link = Link::default();
        (self.sum_disk_busy_until, self.sum_tasks_queued) = Default::default();
        self.unsynced_sums.clear();
        if loses_power {
            self.disk.sums.lose_power();
            self.disk.remembered = self.disk.synced;
        }
    }

    pub fn back_up(&mut self) {
        self.backup = self.disk.clone();
    }

    pub fn swap_disk(&mut self, disk: Disk, now: Time) {
        match disk {
            Disk::Kept => {}
            Disk::Empty => self.disk = HostDisk::default(),
            Disk::Old => {
                let files = self.backup.sums.files.keys();
                self.unreported_sums
                    .extend(files.filter(|it| !self.disk.sums.files.contains_key(it)));
                let lost = std::mem::replace(&mut self.disk, self.backup.clone());
                let shards = self.disk.shards().into_iter();
                let shards = shards.filter(|it| !lost.shard_store.has_sound(it));
                self.regained_shards.extend(shards.map(|it| (it, now)));
                let is_new = |it: &&SumFile| !lost.sums.files.get(it).is_some_and(|it| it.is_whole);
                let sums = self.disk.sums.files.keys().filter(is_new);
                self.regained_sums.extend(sums.map(|&it| (it, now)));
            }
            Disk::Damaged => self.disk.remembered = self.disk.synced,
        }
    }
}

pub type DelayByStep = fn(u64) -> std::time::Duration;
