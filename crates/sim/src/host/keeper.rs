//! When a model keeper does its work, and whom it can reach for that.

use std::time::Duration;

use spareline_core::host::{Event, Snapshot, SnapshotId};
use spareline_protocol::{Chore, Job, Shard, ShardId, Source, Ticket};

use super::Errand;
use crate::{Node, World, dice::secs, world::Local};

/// What a holder that does not answer costs.
const FETCH_TIME_MAX: Duration = secs(3);

pub enum KeeperWork {
    Store(Shard),
    Fetch(Source),
    Job(Ticket),
    Scrub,
    TakeStock,
}

impl World {
    pub(crate) fn keep_after(&mut self, delay: Duration, node: Node, work: KeeperWork) {
        if self.hosts[node.0].has_keeper {
            let delay = delay + self.dice.up_to(self.shape.share_time * self.slowdown(node));
            self.after(delay, node, Local::Host(Errand::Keeper(Box::new(work))));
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
        self.keep_after(self.fetch_delay(node, &source), node, KeeperWork::Fetch(source));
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
            let delay = match job {
                Job::Copy(source) => self.fetch_delay(node, &source),
                _ => Duration::ZERO,
            };
            self.keep_after(delay, node, KeeperWork::Job(ticket));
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
        self.store.is_down = self.is_store_down();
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
                    matches!(job, Some(Job::Copy(source)) if self.can_fetch(node, &source));
                self.hosts[node.0].disk.keeper.work(ticket, &mut self.store, |_| is_had);
            }
            KeeperWork::Scrub => self.hosts[node.0].disk.keeper.scrub(),
            KeeperWork::TakeStock => {}
        }
        let inventory = self.hosts[node.0].disk.keeper.inventory();
        self.judge.copies.extend(inventory.shards.iter().map(|&shard| (shard, node)));
        self.tell_host(node, Event::Inventory(inventory));
    }
}
