//! When a model keeper does its work, and whom it can reach for that.

use std::time::Duration;

use spareline_host_core::{Event, Snapshot, SnapshotId};
use spareline_protocol::{Chore, Job, Shard, ShardId, Source};

use crate::{
    state::{
        event::{Errand, KeeperWork, Local},
        link::{Cargo, Flow},
        process::Node,
    },
    time::secs,
    world::World,
};

/// What a holder that does not answer costs.
const FETCH_TIME_MAX: Duration = secs(3);

impl World {
    pub(crate) fn keep_after(&mut self, delay: Duration, node: Node, work: KeeperWork) {
        if self.hosts[node.0].has_keeper {
            let delay = delay + self.dice.up_to(self.shape.share_time * self.slowdown(node));
            self.after(delay, node, Local::Host(Errand::Keeper(Box::new(work))));
        }
    }

    /// Like [`Self::keep_after`], for work that must first move a shard over the host's link.
    fn transfer(&mut self, delay: Duration, node: Node, shard: &Shard, work: KeeperWork) {
        if delay.is_zero() && self.shape.link_bytes_per_s.is_some() {
            let bytes = self.shape.share_bytes(shard.id.share);
            self.enqueue(node, Flow::Checkpoints, bytes, Cargo::Checkpoint(work));
        } else {
            self.keep_after(delay, node, work);
        }
    }

    pub(super) fn start_keeper(&mut self, node: Node) {
        let host = &mut self.hosts[node.0];
        host.disk.keeper = std::mem::take(&mut host.disk.keeper).restarted();
        host.has_keeper = true;
        self.keep_after(Duration::ZERO, node, KeeperWork::TakeStock);
    }

    pub(super) fn save(&mut self, node: Node, id: SnapshotId, shard: ShardId) {
        let snapshot = self.take_snapshot(node, shard.share);
        let is_copied = snapshot.map(|snapshot| self.begin_store(node, shard, snapshot)).is_some();
        self.tell_host(node, Event::Saved(id, is_copied));
    }

    fn begin_store(&mut self, node: Node, id: ShardId, snapshot: Snapshot) {
        let Snapshot { bytes, start, stop, digest } = snapshot;
        let mut checksum = [0; 32];
        checksum[..8].copy_from_slice(&digest.0.to_le_bytes());
        let shard = Shard { id, start, stop, size_bytes: bytes.len() as u64, digest, checksum };
        self.files.insert(shard, bytes);
        self.keep_after(Duration::ZERO, node, KeeperWork::Store(shard));
    }

    pub(super) fn begin_fetch(&mut self, node: Node, source: Source) {
        let (delay, shard) = (self.fetch_delay(node, &source), source.shard);
        self.transfer(delay, node, &shard, KeeperWork::Fetch(source));
    }

    pub(super) fn do_chore(&mut self, node: Node, chore: Chore) {
        let keeper = &mut self.hosts[node.0].disk.keeper;
        let known: Vec<_> = keeper.open_jobs().map(|(ticket, _)| ticket).collect();
        if let Chore::Remove(ids) | Chore::SetAside(ids) = &chore {
            self.judge.copies.retain(|(shard, holder)| *holder != node || !ids.contains(&shard.id));
        }
        keeper.chore(chore);
        let new = keeper.open_jobs().filter(|(ticket, _)| !known.contains(ticket));
        for (ticket, job) in Vec::from_iter(new.map(|(ticket, job)| (ticket, job.clone()))) {
            let work = KeeperWork::Job(ticket);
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
        self.keep_after(Duration::ZERO, node, KeeperWork::TakeStock);
    }

    fn fetch_delay(&self, node: Node, source: &Source) -> Duration {
        let is_mute = |&peer| !self.can_talk(node, Self::node_of(peer));
        if source.holders.first().is_some_and(is_mute) { FETCH_TIME_MAX } else { Duration::ZERO }
    }

    /// A holder that reads a damaged file notices, and removes it.
    fn can_fetch(&mut self, node: Node, source: &Source) -> bool {
        source.holders.iter().any(|&peer| {
            let holder = Self::node_of(peer);
            if !self.is_running(peer) || !self.can_talk(node, holder) {
                return false;
            }
            let is_sound = self.hosts[holder.0].disk.keeper.can_serve(&source.shard);
            if !is_sound {
                self.keep_after(Duration::ZERO, holder, KeeperWork::Scrub);
            }
            is_sound
        })
    }

    pub(super) fn keep(&mut self, node: Node, work: KeeperWork) {
        self.hosts[node.0].disk.keeper.is_full = self.is_disk_full(node);
        (self.store.is_down, self.store.is_absent) = (self.is_store_down(), self.is_store_absent());
        match work {
            KeeperWork::Store(shard) => drop(self.hosts[node.0].disk.keeper.store(shard)),
            KeeperWork::Fetch(source) => {
                let bytes =
                    self.can_fetch(node, &source).then(|| self.files[&source.shard].clone());
                return self.tell_host(node, Event::Fetched(source.shard.id, bytes));
            }
            KeeperWork::Job(ticket) => {
                let job = self.hosts[node.0].disk.keeper.open_jobs().find(|job| job.0 == ticket);
                let job = job.map(|(_, job)| job.clone());
                let is_had =
                    matches!(&job, Some(Job::Copy(source)) if self.can_fetch(node, source));
                self.hosts[node.0].disk.keeper.work(ticket, &mut self.store, |_| is_had);
                job.inspect(|job| self.judge_store_job(node, job));
            }
            KeeperWork::Scrub => self.hosts[node.0].disk.keeper.scrub(),
            KeeperWork::TakeStock => {}
        }
        let inventory = self.hosts[node.0].disk.keeper.inventory();
        self.judge.copies.extend(inventory.shards.iter().map(|&shard| (shard, node)));
        self.tell_host(node, Event::Inventory(inventory));
    }
}
