//! A coordinator's machine and its disk.

use std::collections::{BTreeSet, VecDeque};

use spareline_consensus::{Image, Write};
use spareline_coordinator_core::machine::{Coordinator, Effect, Snapshotter};
use spareline_monitor::timeline::Timeline;
use spareline_protocol::{LogId, Now};

use crate::{
    state::{connection::ConnectionId, fault::Disk},
    time::Time,
};

/// A damaged disk has lost this many writes.
const WRITES_LOST_TO_DAMAGE: usize = 2;

#[derive(Default)]
pub struct CoordinatorNode {
    pub machine: Option<Coordinator>,
    pub snapshotter: Option<Snapshotter>,
    pub timeline: Timeline,
    /// When its metrics are read next, on its own clock.
    pub scrape_at: Now,
    /// The connections that have sent a testimony.
    pub links: BTreeSet<ConnectionId>,
    /// A write that has not been synced yet, followed by the effects that must wait for it.
    pub effects: VecDeque<Effect>,
    pub disk: Image,
    pub backup: Image,
    /// The disk as it was before the writes in `last_writes`.
    pub before_last_writes: Image,
    pub last_writes: VecDeque<Write>,
    /// The highest entry, and the highest index, that any of its disks has held.
    pub persisted: LogId,
    pub highest_index: u64,
    /// How its disk went back, until it has caught up again.
    pub bad_disk: Option<Disk>,
    pub has_caught_up_once: bool,
    /// The latest ending that it has applied, and when. This is on its disk.
    pub known_ending: Option<(LogId, Time)>,
}

impl CoordinatorNode {
    pub fn shut_down(&mut self) {
        self.machine = None;
        (self.timeline, self.scrape_at) = Default::default();
        self.links.clear();
        self.effects.clear();
    }

    pub fn back_up(&mut self) {
        self.backup = self.disk.clone();
    }

    pub fn swap_disk(&mut self, disk: Disk) {
        self.disk = match disk {
            Disk::Kept => return,
            Disk::Empty => Image::default(),
            Disk::Old => self.backup.clone(),
            Disk::Damaged => self.before_last_writes.clone(),
        };
        self.before_last_writes = self.disk.clone();
        self.last_writes.clear();
        (self.bad_disk, self.known_ending) = (Some(disk), None);
    }

    pub fn write(&mut self, write: Write) {
        self.disk.apply(&write);
        self.persisted = self.persisted.max(self.disk.last());
        self.highest_index = self.highest_index.max(self.disk.last().index);
        self.last_writes.push_back(write);
        if self.last_writes.len() > WRITES_LOST_TO_DAMAGE {
            self.last_writes.pop_front().inspect(|old| self.before_last_writes.apply(old));
        }
    }
}
