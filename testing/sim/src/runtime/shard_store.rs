//! Schedules the work of each host's shard store, and decides which other hosts it can reach.

use std::time::Duration;

use spareline_host_core::{Event, Snapshot, SnapshotId};
use spareline_protocol::{Job, Shard, ShardId, Source, StorageTask};

use crate::{
    state::{
        event::{BackgroundWork, Local, ShardStoreWork},
        link::{Flow, OnSent},
        node::Node,
    },
    time::secs,
    world::World,
};

/// A fetch waits this long for a holder that does not answer.
const FETCH_TIME_MAX: Duration = secs(3);

impl World {
    pub(crate) fn keep_after(&mut self, delay: Duration, node: Node, work: ShardStoreWork) {
        if self.hosts[node.0].has_shard_store {
            let delay = delay + self.rng.up_to(self.shape.chunk_time * self.slowdown(node));
            self.after(delay, node, Local::Host(BackgroundWork::ShardStore(Box::new(work))));
        }
    }

    /// Like [`Self::keep_after`], for work that must first move a shard over the host's link.
    fn transfer(&mut self, delay: Duration, node: Node, shard: &Shard, work: ShardStoreWork) {
        if delay.is_zero() && self.shape.link_bytes_per_s.is_some() {
            self.enqueue(node, Flow::Checkpoints, shard.size_bytes, OnSent::Checkpoint(work));
        } else {
            self.keep_after(delay, node, work);
        }
    }

    pub(super) fn start_shard_store(&mut self, node: Node) {
        let host = &mut self.hosts[node.0];
        host.disk.shard_store = std::mem::take(&mut host.disk.shard_store).restarted();
        host.has_shard_store = true;
        self.keep_after(Duration::ZERO, node, ShardStoreWork::SendInventory);
    }

    pub(super) fn save(&mut self, node: Node, id: SnapshotId, shard: ShardId) {
        let snapshot = self.take_snapshot(node, shard.chunk);
        let is_copied = snapshot.map(|snapshot| self.begin_store(node, shard, snapshot)).is_some();
        self.tell_host(node, Event::Saved(id, is_copied));
    }

    fn begin_store(&mut self, node: Node, id: ShardId, snapshot: Snapshot) {
        let Snapshot { bytes, start, stop, digest } = snapshot;
        let mut checksum = [0; 32];
        checksum[..8].copy_from_slice(&digest.0.to_le_bytes());
        let size_bytes = match self.shape.link_bytes_per_s {
            Some(_) => self.shape.chunk_bytes(id.chunk),
            None => bytes.len() as u64,
        };
        let shard = Shard { id, start, stop, size_bytes, digest, checksum };
        self.files.insert(shard, bytes);
        self.keep_after(Duration::ZERO, node, ShardStoreWork::Store(shard));
    }

    pub(super) fn begin_fetch(&mut self, node: Node, source: Source) {
        let (delay, shard) = (self.fetch_delay(node, &source), source.shard);
        self.transfer(delay, node, &shard, ShardStoreWork::Fetch(source));
    }

    pub(super) fn do_storage_task(&mut self, node: Node, storage_task: StorageTask) {
        let shard_store = &mut self.hosts[node.0].disk.shard_store;
        let known: Vec<_> = shard_store.open_jobs().map(|(job_id, _)| job_id).collect();
        if let StorageTask::Remove(shards) | StorageTask::SetAside(shards) = &storage_task {
            self.checker
                .copies
                .retain(|(shard, holder)| *holder != node || !shards.contains(shard));
        }
        shard_store.storage_task(storage_task);
        let open = Vec::from_iter(shard_store.open_jobs().map(|(id, job)| (id, job.clone())));
        self.hosts[node.0].link.retain_jobs(|job_id| open.iter().any(|(id, _)| *id == job_id));
        for (job_id, job) in open.into_iter().filter(|(job_id, _)| !known.contains(job_id)) {
            let work = ShardStoreWork::Job(job_id);
            match job {
                Job::Copy(source) => {
                    self.transfer(self.fetch_delay(node, &source), node, &source.shard, work);
                }
                Job::Upload { shard, .. } | Job::Download { shard, .. } => {
                    self.transfer(Duration::ZERO, node, &shard, work);
                }
                _ => self.keep_after(Duration::ZERO, node, work),
            }
        }
        self.keep_after(Duration::ZERO, node, ShardStoreWork::SendInventory);
    }

    fn fetch_delay(&self, node: Node, source: &Source) -> Duration {
        let is_mute = |&peer| !self.can_talk(node, Self::node_of(peer));
        if source.holders.first().is_some_and(is_mute) { FETCH_TIME_MAX } else { Duration::ZERO }
    }

    /// Whether some holder can serve the shard. A holder that finds its file damaged reports that.
    fn can_fetch(&mut self, node: Node, source: &Source) -> bool {
        source.holders.iter().any(|&peer| {
            let holder = Self::node_of(peer);
            if !self.is_running(peer) || !self.can_talk(node, holder) {
                return false;
            }
            let is_sound = self.hosts[holder.0].disk.shard_store.can_serve(&source.shard);
            if !is_sound {
                self.keep_after(Duration::ZERO, holder, ShardStoreWork::Scrub);
            }
            is_sound
        })
    }

    pub(super) fn keep(&mut self, node: Node, work: ShardStoreWork) {
        self.hosts[node.0].disk.shard_store.is_full = self.is_disk_full(node);
        (self.store.is_down, self.store.is_absent) = (self.is_store_down(), self.is_store_absent());
        match work {
            ShardStoreWork::Store(shard) => {
                self.checker.written_at.insert(shard.id.step, self.now);
                self.hosts[node.0].disk.shard_store.save(shard);
            }
            ShardStoreWork::Fetch(source) => {
                let bytes =
                    self.can_fetch(node, &source).then(|| self.files[&source.shard].clone());
                return self.tell_host(node, Event::Fetched(source.shard.id, bytes));
            }
            ShardStoreWork::Job(job_id) => {
                let job =
                    self.hosts[node.0].disk.shard_store.open_jobs().find(|job| job.0 == job_id);
                let job = job.map(|(_, job)| job.clone());
                let is_had =
                    matches!(&job, Some(Job::Copy(source)) if self.can_fetch(node, source));
                self.hosts[node.0].disk.shard_store.work(job_id, &mut self.store, |_| is_had);
                job.inspect(|job| self.check_store_job(node, job));
            }
            ShardStoreWork::Scrub => self.hosts[node.0].disk.shard_store.scrub(),
            ShardStoreWork::SendInventory => {}
        }
        let inventory = self.hosts[node.0].disk.shard_store.inventory();
        self.checker.copies.extend(inventory.shards.iter().map(|&shard| (shard, node)));
        self.tell_host(node, Event::Inventory(inventory));
    }
}
