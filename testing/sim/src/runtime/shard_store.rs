//! Schedules the work of each host's shard store, and decides which other hosts it can reach.

use std::time::Duration;

use spareline_coordinator_core::{
    checkpointing::{ModelShardStore, ModelStore},
    run_state::Tier,
};
use spareline_host_core::{Event, SnapshotId};
use spareline_protocol::{Job, JobId, Outcome, Shard, ShardId, Snapshot, Source, StorageTask};

use crate::{
    state::{
        event::{BackgroundWork, Local, ShardStoreWork},
        fault::Fault,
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

    /// Lets the host work on its disk, and shows the checker which files have gone in that.
    fn use_disk(&mut self, node: Node, work: impl FnOnce(&mut ModelShardStore, &mut ModelStore)) {
        let host = &mut self.hosts[node.0];
        let is_sound = |shard: &Shard| host.disk.shard_store.has_sound(shard);
        let (mut sound, damaged): (Vec<_>, Vec<_>) =
            host.disk.shards().into_iter().partition(is_sound);
        let in_memory = host.disk.shard_store.in_memory.clone();
        work(&mut host.disk.shard_store, &mut self.store);
        for &freed in in_memory.difference(&host.disk.shard_store.in_memory) {
            self.checker.in_memory.remove(&(freed, node));
        }
        for shard in damaged.into_iter().filter(|shard| !host.disk.lists(shard)) {
            host.found_damage_at = Some(self.now);
            if host.disk.shard_store.damaged.contains(&shard) {
                self.checker.found_damaged_at.insert(shard, self.now);
            }
        }
        // A log that has lost its end may have forgotten that it has dismissed the host.
        let is_member = !host.is_handed_back || self.checker.log.tips.len() > 1;
        for shard in host.disk.shards().into_iter().filter(|_| is_member) {
            let since = self.checker.copies.entry((shard, node)).or_insert(self.now);
            if !sound.contains(&shard) {
                *since = self.now;
            }
        }
        sound.retain(|shard| !host.disk.lists(shard));
        sound.iter().for_each(|&shard| _ = self.checker.copies.remove(&(shard, node)));
        self.check_removals(Tier::Disks, sound);
    }

    /// Runs a job, which may read from the store, or remove files there.
    fn run_job(&mut self, node: Node, job_id: JobId, job: &Job) {
        let is_had = matches!(job, Job::Copy(source) if self.can_fetch(node, source));
        let misread = match job {
            Job::Download { shard, .. } | Job::Scrub { shard, .. } if self.misreads(shard) => {
                Some(*shard)
            }
            _ => None,
        };
        let before = (!matches!(job, Job::Copy(_))).then(|| self.store.shards.clone());
        if let Job::Upload { shard, .. } = job
            && !self.store.shards.contains(shard)
        {
            self.checker.uploaded_at.insert(*shard, self.now);
        }
        self.store.damaged.extend(misread);
        self.use_disk(node, |disk, store| disk.work(job_id, store, |_| is_had));
        misread.inspect(|shard| _ = self.store.damaged.remove(shard));
        let removed = before.into_iter().flatten().filter(|it| !self.store.shards.contains(it));
        self.check_removals(Tier::Store, Vec::from_iter(removed));
        let jobs = self.hosts[node.0].disk.shard_store.inventory().jobs;
        self.check_store_job(node, job, jobs.contains(&(job_id, Some(Outcome::Done))));
    }

    /// Whether this read from the store is the one that a fault spoils. That ends all such faults.
    fn misreads(&mut self, shard: &Shard) -> bool {
        let is_read =
            self.store.shards.contains(shard) && !self.store.is_down && !self.store.is_absent;
        let is_spoilt = is_read && self.has(|fault| *fault == Fault::BadRead);
        if is_spoilt {
            self.heal_all_but(|fault| *fault != Fault::BadRead);
            // Nobody can tell a shard that is read wrongly twice in a row from a damaged one.
            if !self.checker.misread.insert(*shard) {
                self.checker.store_troubled_at = Some(self.now);
            }
        } else if is_read {
            self.checker.misread.remove(shard);
        }
        is_spoilt
    }

    pub(super) fn start_shard_store(&mut self, node: Node) {
        self.use_disk(node, |disk, _| *disk = std::mem::take(disk).restarted());
        self.hosts[node.0].has_shard_store = true;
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
        let known = self.hosts[node.0].disk.shard_store.open_jobs().map(|(job_id, _)| job_id);
        let known: Vec<_> = known.collect();
        self.use_disk(node, |disk, _| disk.storage_task(storage_task));
        let shard_store = &self.hosts[node.0].disk.shard_store;
        let open = Vec::from_iter(shard_store.open_jobs().map(|(id, job)| (id, job.clone())));
        self.hosts[node.0].link.retain_jobs(|job_id| open.iter().any(|(id, _)| *id == job_id));
        for (job_id, job) in open.into_iter().filter(|(job_id, _)| !known.contains(job_id)) {
            let work = ShardStoreWork::Job(job_id);
            match job {
                Job::Copy(source) => {
                    self.transfer(self.fetch_delay(node, &source), node, &source.shard, work);
                }
                Job::Upload { shard, .. }
                | Job::Download { shard, .. }
                | Job::Scrub { shard, .. } => {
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

    pub(crate) fn keep(&mut self, node: Node, work: ShardStoreWork) {
        self.hosts[node.0].disk.shard_store.is_full = self.is_disk_full(node);
        (self.store.is_down, self.store.is_absent) = (self.is_store_down(), self.is_store_absent());
        self.store.is_origin_gone = self.is_origin_cleared;
        let do_shards_hang = self.has(|it| *it == Fault::ShardsHang(node));
        match work {
            ShardStoreWork::Store(shard)
                if do_shards_hang
                    && !self.hosts[node.0].disk.shard_store.for_memory.contains(&shard.id) => {}
            ShardStoreWork::Store(shard) => {
                self.use_disk(node, |disk, _| disk.save(shard));
                if self.hosts[node.0].disk.shard_store.in_memory.contains(&shard) {
                    self.checker.in_memory.insert((shard, node));
                }
            }
            ShardStoreWork::Fetch(source) => {
                let bytes =
                    self.can_fetch(node, &source).then(|| self.files[&source.shard].clone());
                return self.tell_host(node, Event::Fetched(source.shard.id, bytes));
            }
            ShardStoreWork::Job(job_id) => {
                let job =
                    self.hosts[node.0].disk.shard_store.open_jobs().find(|job| job.0 == job_id);
                let hangs = |job: &Job| match job {
                    Job::Copy(_) => do_shards_hang,
                    Job::Verify(_) => false,
                    _ => self.has(|it| *it == Fault::MountHangs(node)),
                };
                if let Some(job) = job.map(|(_, job)| job.clone()).filter(|it| !hangs(it)) {
                    self.run_job(node, job_id, &job);
                }
            }
            ShardStoreWork::Scrub => self.use_disk(node, |disk, _| disk.scrub()),
            ShardStoreWork::SendInventory => {}
        }
        let inventory = self.hosts[node.0].disk.shard_store.inventory();
        self.tell_host(node, Event::Inventory(inventory));
    }
}
